package org.keelfs.cli.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.keelfs.cli.client.AdminException;
import org.keelfs.cli.support.Polling;
import org.keelfs.metadata.api.ErrorKind;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The timeout and the progress lines of a command that waits. Use it as a {@code @Mixin}. */
final class WaitOptions {
    /** Describes what is still awaited, or returns empty. */
    interface WaitReasonFinder {
        Optional<String> findWaitReason() throws AdminException;
    }

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "Give up after this long, such as 10m. Default: never.")
    private Duration timeout = Polling.NO_TIMEOUT;

    private String lastProgress = "";
    private long nextProgressNanos = System.nanoTime();

    /** Waits until {@code finder} finds no reason to wait. An unreachable server is one, but a refused request fails. */
    void waitUntilClear(String description, WaitReasonFinder finder) throws IOException {
        waitUntilClear(description, POLL_INTERVAL, finder);
    }

    void waitUntilClear(String description, Duration pollInterval, WaitReasonFinder finder) throws IOException {
        Polling.waitUntil(timeout, pollInterval, description, () -> {
            Optional<String> waitReason;
            try {
                waitReason = finder.findWaitReason();
            } catch (AdminException e) {
                if (e.getKind() == ErrorKind.INVALID_ARGUMENT || e.getKind() == ErrorKind.UNSUPPORTED) {
                    throw e;
                }
                waitReason = Optional.of(String.valueOf(e.getMessage()));
            }
            waitReason.ifPresent(this::printProgress);
            return waitReason.isEmpty();
        });
    }

    private void printProgress(String progress) {
        if (!progress.equals(lastProgress) && System.nanoTime() - nextProgressNanos >= 0) {
            spec.commandLine().getErr().println(progress);
            lastProgress = progress;
            nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;
        }
    }
}
