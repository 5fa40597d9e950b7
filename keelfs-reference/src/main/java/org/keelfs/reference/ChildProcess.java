package org.keelfs.reference;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A child process that appends its output to a log file and is killed when this JVM exits. */
public final class ChildProcess implements AutoCloseable {
    private static final Set<Process> RUNNING_PROCESSES = ConcurrentHashMap.newKeySet();

    static {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> RUNNING_PROCESSES.forEach(Process::destroyForcibly)));
    }

    private final Process process;
    private final Path logFile;

    private ChildProcess(Process process, Path logFile) {
        this.process = process;
        this.logFile = logFile;
    }

    /** Starts {@code command} in the parent directory of {@code logFile}, which it creates. */
    public static ChildProcess start(List<String> command, Path logFile) throws IOException {
        Path workingDirectory = Files.createDirectories(logFile.toAbsolutePath().resolveSibling("."));
        Process process = new ProcessBuilder(command)
                .directory(workingDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile.toFile()))
                .start();
        RUNNING_PROCESSES.add(process);
        return new ChildProcess(process, logFile);
    }

    /** Returns the command that runs {@code mainClass} on this JVM's JDK. */
    public static List<String> buildJavaCommand(
            List<String> jvmOptions, String classPath, String mainClass, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("--enable-native-access=ALL-UNNAMED");
        command.add("--sun-misc-unsafe-memory-access=allow");
        command.add("-Djava.net.preferIPv4Stack=true");
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", classPath, mainClass));
        command.addAll(arguments);
        return command;
    }

    public Process getProcess() {
        return process;
    }

    /** Waits for exit code 0. Any other result throws an exception that quotes the end of the log. */
    public void awaitSuccess(Duration timeout) throws IOException, InterruptedException {
        try {
            if (!process.waitFor(timeout)) {
                throw createFailure("did not exit within " + timeout);
            }
            if (process.exitValue() != 0) {
                throw createFailure("exited with code " + process.exitValue());
            }
        } finally {
            close();
        }
    }

    /** Waits until the log contains {@code text}. Throws if the process exits first. */
    public void awaitOutput(String text, Duration timeout) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            boolean hasExited = process.waitFor(Duration.ofMillis(50));
            if (readLog().contains(text)) {
                return;
            }
            if (hasExited || System.nanoTime() - deadlineNanos > 0) {
                throw createFailure("did not print \"" + text + "\"");
            }
        }
    }

    /** Returns the output so far. */
    public String readLog() throws IOException {
        return new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8);
    }

    private IOException createFailure(String problem) throws IOException {
        List<String> lines = readLog().lines().toList();
        String tail = String.join("\n", lines.subList(Math.max(0, lines.size() - 40), lines.size()));
        return new IOException("process %d %s; end of %s:%n%s".formatted(process.pid(), problem, logFile, tail));
    }

    /** Sends SIGKILL and waits for the process to exit. */
    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
        RUNNING_PROCESSES.remove(process);
    }
}
