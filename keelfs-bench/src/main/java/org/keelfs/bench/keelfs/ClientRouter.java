package org.keelfs.bench.keelfs;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelfs.cli.Keelfs;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.PortRange;
import org.keelfs.reference.ChildProcess;
import org.keelfs.reference.client.ClientSettings;

/** A {@code keelfs client-router} on the clients' machine, with the configuration that makes clients use it. */
final class ClientRouter implements Closeable {
    private final PortRange port = PortRange.reserve(1);
    private final Map<String, String> clientSettings;
    private final ChildProcess process;

    ClientRouter(LocalCluster cluster, int machineIndex) throws IOException {
        Path directory = cluster.getDirectory().resolve("client-router-" + machineIndex);
        OperatorActions.runCommand(
                cluster, "client-conf", "--output=" + directory, "--router-port=" + port.getFirstPort());
        clientSettings = ClientSettings.readSiteFiles(directory);
        process = ChildProcess.start(
                ChildProcess.buildJavaCommand(
                        List.of(
                                "@" + OperatorActions.findShippedFile("conf/jvm/common.options"),
                                "@" + OperatorActions.findShippedFile("conf/jvm/client-router.options")),
                        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                                .collect(Collectors.joining(File.pathSeparator)),
                        Keelfs.class.getName(),
                        List.of(
                                "client-router",
                                "--single-user-machine",
                                "--dir=" + cluster.getDirectory(),
                                "--port=" + port.getFirstPort())),
                directory.resolve("node.log"));
    }

    Map<String, String> getClientSettings() {
        return clientSettings;
    }

    @Override
    public void close() throws IOException {
        process.close();
        port.close();
    }
}
