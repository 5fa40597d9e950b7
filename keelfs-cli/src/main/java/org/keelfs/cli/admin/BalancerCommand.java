package org.keelfs.cli.admin;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.client.AdminException;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.Text;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.core.config.Configuration;
import org.keelfs.metadata.admin.BalancerOperations;
import org.keelfs.metadata.admin.proto.StartBalancerRequest;
import org.keelfs.metadata.proto.BalancerStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keelfs admin balancer}. */
@Command(
        name = "balancer",
        description = "Moves replicas until all volumes use about the same share of their capacity.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            BalancerCommand.Start.class,
            BalancerCommand.Status.class,
            BalancerCommand.Wait.class,
            BalancerCommand.Stop.class
        })
final class BalancerCommand {
    @Command(name = "start", description = "Starts a run, or changes the limits of the running one. It ends by itself.")
    static final class Start extends AdminSubcommand {
        @Option(
                names = "--threshold",
                paramLabel = "PERCENT",
                description = "The tolerated difference between two volumes, in percentage points. Default: 5.")
        private double thresholdPercent = 5;

        @Option(
                names = "--bandwidth",
                paramLabel = "SIZE",
                description = "What each node sends, and receives, in a second. Default: 20MB.")
        private String bandwidth = "20MB";

        @Option(names = "--reason", paramLabel = "TEXT", description = "Why; it goes into the audit trail.")
        private String reason = "";

        @Override
        int run(AdminClient client) throws IOException {
            ConfigKey<Long> key =
                    ConfigKey.ofBandwidth("--bandwidth", bandwidth, BalancerOperations.MIN_BYTES_PER_SECOND, "");
            StartBalancerRequest request = StartBalancerRequest.newBuilder()
                    .setThresholdPercent(thresholdPercent)
                    .setBytesPerSecond(
                            Configuration.of(Map.of(key.name(), bandwidth)).get(key))
                    .build();
            return printResult(client.call(BalancerOperations.START, request, reason));
        }
    }

    @Command(name = "status", description = "Shows the progress, and how far the volumes differ.")
    static final class Status extends AdminSubcommand {
        @Override
        int run(AdminClient client) throws IOException {
            output.print(fetchStatus(client), BalancerCommand::formatStatus);
            return ExitCode.SUCCESS;
        }
    }

    @Command(name = "wait", description = "Returns when the run has ended. Progress goes to standard error.")
    static final class Wait extends AdminSubcommand {
        @Mixin
        private WaitOptions waitOptions;

        @Override
        int run(AdminClient client) throws IOException {
            waitOptions.waitUntilClear(
                    "the balancer to finish",
                    Duration.ofSeconds(1),
                    () -> Optional.of(fetchStatus(client))
                            .filter(BalancerStatus::getRunning)
                            .map(status -> Text.escape(formatState(status)) + "; " + formatProgress(status)));
            output.print(fetchStatus(client), BalancerCommand::formatStatus);
            return ExitCode.SUCCESS;
        }
    }

    @Command(name = "stop", description = "Starts no further moves.")
    static final class Stop extends AdminSubcommand {
        @Option(names = "--reason", paramLabel = "TEXT", description = "Why; it goes into the audit trail.")
        private String reason = "";

        @Override
        int run(AdminClient client) throws IOException {
            return printResult(client.call(BalancerOperations.STOP, Empty.getDefaultInstance(), reason));
        }
    }

    private BalancerCommand() {}

    private static BalancerStatus fetchStatus(AdminClient client) throws AdminException {
        return client.call(BalancerOperations.STATUS, Empty.getDefaultInstance(), "");
    }

    private static String formatStatus(BalancerStatus status) {
        return Text.formatTable(List.of(
                List.of("Balancer", formatState(status)),
                List.of(
                        "Volumes",
                        String.format(
                                Locale.ROOT,
                                "%.1f%% to %.1f%% used, mean %.1f%%",
                                status.getLowestPercent(),
                                status.getHighestPercent(),
                                status.getMeanPercent())),
                List.of("Progress", formatProgress(status))));
    }

    private static String formatState(BalancerStatus status) {
        if (!status.getRunning()) {
            return "not running";
        }
        return status.getPauseReason().isEmpty()
                ? "running at " + Text.formatBytes(status.getBytesPerSecond()) + "/s for each node, threshold "
                        + status.getThresholdPercent()
                : "paused: " + status.getPauseReason();
    }

    private static String formatProgress(BalancerStatus status) {
        return Text.formatBytes(status.getMovedBytes()) + " moved, " + Text.formatCount(status.getActiveMoveCount())
                + " moves active, " + Text.formatBytes(status.getExcessBytes()) + " above the mean";
    }
}
