package org.keelfs.cli.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.keelfs.cli.client.AdminException;
import org.keelfs.cli.support.Polling;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The timeout and the progress lines of a command that waits. Use it as a {@code @Mixin}. */
final class WaitOptions {
    /** Describes what is still awaited, or returns empty. */
    interface ObstacleFinder {
        Optional<String> findObstacle() throws AdminException;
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

    /** Waits until there is no obstacle. A server that cannot be reached is one. */
    void waitUntilClear(String description, ObstacleFinder finder) throws IOException {
        Polling.waitUntil(timeout, POLL_INTERVAL, description, () -> {
            Optional<String> obstacle;
            try {
                obstacle = finder.findObstacle();
            } catch (AdminException e) {
                obstacle = Optional.of(String.valueOf(e.getMessage()));
            }
            obstacle.ifPresent(this::printProgress);
            return obstacle.isEmpty();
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
