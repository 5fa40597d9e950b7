package org.keelfs.cli.node;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.cli.support.PidFile;
import org.keelfs.cli.support.ProcessId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link SpareProcess} beside this metadata server, and ends it when the server is stopped on purpose. */
final class SpareLauncher {
    private static final Logger LOG = LoggerFactory.getLogger(SpareLauncher.class);

    private static final String MAIN_CLASS = "org.keelfs.cli.Keelfs";

    /** Lets the clients' backlog drain first. It doubles after each spare process that exits. */
    private static final Duration MIN_DELAY = Duration.ofSeconds(5);

    private static final Duration MAX_DELAY = Duration.ofMinutes(10);

    /** They compile every method of the ahead-of-time cache, also those that no warm-up reaches (journal/1921). */
    private static final List<String> EAGER_COMPILATION_OPTIONS = List.of(
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:+UnlockExperimentalVMOptions",
            "-XX:+AOTCompileEagerly",
            "-XX:+SkipTier2IfPossible");

    /** The JVM's defaults. A server inlines less to shorten its start, but a spare compiles in advance (journal/3501). */
    private static final List<String> INLINING_OPTIONS =
            List.of("-XX:FreqInlineSize=325", "-XX:MaxInlineLevel=15", "-XX:InlineSmallCode=2500");

    private final List<String> programArguments;
    private @Nullable Process spare;
    private boolean stopping;

    private SpareLauncher(List<String> programArguments) {
        this.programArguments = programArguments;
    }

    /**
     * Starts the first spare process after {@code serverStarted}, so that a server which cannot start has none.
     *
     * @param programArguments the arguments of {@code keelfs}
     */
    static SpareLauncher start(List<String> programArguments, CompletableFuture<?> serverStarted) {
        SpareLauncher launcher = new SpareLauncher(programArguments);
        Runtime.getRuntime().addShutdownHook(new Thread(launcher::stopSpare, "spare-stop"));
        Thread.ofPlatform().name("spare-launcher").daemon().start(() -> {
            try {
                launcher.keepSpareRunning(serverStarted);
            } catch (InterruptedException _) {
                launcher.stopSpare();
            }
        });
        return launcher;
    }

    private void keepSpareRunning(CompletableFuture<?> serverStarted) throws InterruptedException {
        SpareProcess identity = new SpareProcess(ProcessId.ofCurrentProcess(), Installation.computeFingerprint());
        serverStarted.join();
        for (Duration delay = MIN_DELAY; ; delay = Collections.min(List.of(delay.multipliedBy(2), MAX_DELAY))) {
            Thread.sleep(delay);
            if (!Installation.computeFingerprint().equals(identity.installationFingerprint())) {
                LOG.warn("KeelFS or the JDK has been replaced, so this server has no spare process until it restarts");
                return;
            }
            try {
                Process process = startSpare(identity);
                if (process == null) {
                    return;
                }
                int exitCode = process.waitFor();
                if (!isStopping()) {
                    LOG.warn("The spare process {} exited with code {}", process.pid(), exitCode);
                }
            } catch (IOException e) {
                LOG.warn("Cannot start a spare process: {}", e.toString());
            }
        }
    }

    /** Returns null if the server is stopping. */
    private synchronized @Nullable Process startSpare(SpareProcess identity) throws IOException {
        if (stopping) {
            return null;
        }
        ProcessBuilder builder = new ProcessBuilder(createCommand())
                .redirectOutput(Redirect.INHERIT)
                .redirectError(Redirect.INHERIT);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put(SpareProcess.VARIABLE, identity.formatVariable());
        // The command already has their options.
        builder.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        Process process = builder.start();
        try {
            Optional<PidFile> pidFile = PidFile.findOwnFile();
            if (pidFile.isPresent()) {
                pidFile.get().writeProcesses(List.of(identity.server(), ProcessId.ofPid(process.pid())));
            }
        } catch (IOException e) {
            process.destroyForcibly();
            throw e;
        }
        LOG.info("Started the spare process {}", process.pid());
        spare = process;
        return process;
    }

    /** The spare process gets the options of this JVM, whatever the option files say by now. */
    private List<String> createCommand() {
        List<String> options = ManagementFactory.getRuntimeMXBean().getInputArguments();
        return Stream.of(
                        List.of(Path.of(System.getProperty("java.home"), "bin", "java")
                                .toString()),
                        options.containsAll(EAGER_COMPILATION_OPTIONS) ? List.<String>of() : EAGER_COMPILATION_OPTIONS,
                        options,
                        options.containsAll(INLINING_OPTIONS) ? List.<String>of() : INLINING_OPTIONS,
                        List.of(MAIN_CLASS),
                        programArguments)
                .flatMap(List::stream)
                .toList();
    }

    private synchronized boolean isStopping() {
        return stopping;
    }

    /** Kills the spare process, and starts no other. */
    synchronized void stopSpare() {
        stopping = true;
        if (spare != null) {
            spare.destroyForcibly();
        }
    }
}
