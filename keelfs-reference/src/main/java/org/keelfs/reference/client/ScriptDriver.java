package org.keelfs.reference.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.keelfs.reference.ChildProcess;

/** Runs a script from this package's resources, which serves one {@link ScriptSession} for each connection to its socket. */
final class ScriptDriver implements ClientDriver {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private final Path socketFile;
    private final ChildProcess process;

    ScriptDriver(
            List<String> interpreter, String scriptName, Map<String, String> environment, String uri, Path directory)
            throws IOException, InterruptedException {
        try (InputStream script = Objects.requireNonNull(ScriptDriver.class.getResourceAsStream(scriptName))) {
            Files.copy(script, directory.resolve(scriptName), StandardCopyOption.REPLACE_EXISTING);
        }
        // Only this user can enter a temporary directory, and its path is short enough for a socket.
        socketFile = Files.createTempDirectory("keelfs-client").resolve("socket");
        List<String> command = new ArrayList<>(List.of("env"));
        environment.forEach((name, value) -> command.add(name + "=" + value));
        command.addAll(interpreter);
        command.addAll(List.of(scriptName, socketFile.toString(), uri));
        Path logFile = directory.resolve("driver.log");
        Files.deleteIfExists(logFile);
        process = ChildProcess.start(command, logFile);
        try {
            process.awaitOutput("driver is listening", START_TIMEOUT);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    static ScriptDriver startHdfsClient(
            List<String> interpreter, String scriptName, Map<String, String> settings, String userName, Path directory)
            throws IOException, InterruptedException {
        ClientSettings.writeFile(directory.resolve("core-site.xml"), settings);
        // Hadoop loads hdfs-default.xml after core-site.xml, so the dfs keys must be in this file too.
        ClientSettings.writeFile(directory.resolve("hdfs-site.xml"), settings);
        Map<String, String> environment =
                new HashMap<>(Map.of("HADOOP_USER_NAME", userName, "HADOOP_CONF_DIR", directory.toString()));
        String kerberosConfig = settings.get(ClientSettings.KERBEROS_CONFIG_KEY);
        if (kerberosConfig != null) {
            environment.put("KRB5_CONFIG", kerberosConfig);
            environment.put("KRB5CCNAME", settings.get(ClientSettings.TICKET_CACHE_KEY));
            environment.put("JDK_JAVA_OPTIONS", "-Djava.security.krb5.conf='" + kerberosConfig + "'");
        }
        return new ScriptDriver(
                interpreter,
                scriptName,
                environment,
                ClientSettings.getDefaultUri(settings).toString(),
                directory);
    }

    @Override
    public ClientSession openSession(Duration timeout) throws IOException {
        return new ScriptSession(SocketChannel.open(UnixDomainSocketAddress.of(socketFile)), timeout);
    }

    @Override
    public void close() throws IOException {
        // descendants() matches the parent by pid alone, and another process may have taken that of an exited driver.
        if (process.getProcess().isAlive()) {
            process.getProcess().descendants().forEach(ProcessHandle::destroyForcibly);
        }
        process.close();
        Files.deleteIfExists(socketFile);
        Files.deleteIfExists(socketFile.resolveSibling(""));
    }
}
