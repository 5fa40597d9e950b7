package org.keelfs.cli.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.client.AdminException;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keelfs admin maintenance}. */
@Command(
        name = "maintenance",
        description = "Lets storage nodes be away for a stated time without their blocks being copied.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {MaintenanceCommand.Start.class, MaintenanceCommand.Wait.class, MaintenanceCommand.End.class})
final class MaintenanceCommand {
    @Command(
            name = "start",
            description = "The nodes get no new blocks, and are not declared lost before the window ends.")
    static final class Start extends NodeActionSubcommand {
        @Option(names = "--window", paramLabel = "DURATION", required = true, description = "How long, such as 2h.")
        private Duration window;

        @Override
        NodeActionRequest.Builder createRequest() {
            return nodes.createRequest(NodeActionRequest.Action.START_MAINTENANCE)
                    .setMaintenanceWindowMillis(window.toMillis());
        }
    }

    @Command(
            name = "wait",
            description =
                    "Returns when every block stays readable with all nodes in maintenance stopped. Progress goes to"
                            + " standard error.")
    static final class Wait extends AdminSubcommand {
        /** Each poll scans every block. */
        private static final Duration POLL_INTERVAL = Duration.ofSeconds(3);

        @Mixin
        private WaitOptions waitOptions;

        @Option(
                names = "--ignore-replication-1",
                description = "Accept that files with replication 1 are unreadable while their node is stopped.")
        private boolean ignoresSingleReplicas;

        @Override
        int run(AdminClient client) throws IOException {
            waitOptions.waitUntilClear(
                    "the nodes in maintenance to be redundant", POLL_INTERVAL, () -> findWaitReason(client));
            return printResult(ActionResult.newBuilder()
                    .setSummary("The nodes in maintenance can be stopped")
                    .build());
        }

        private Optional<String> findWaitReason(AdminClient client) throws AdminException {
            FsckReport report = client.call(RepairOperations.FSCK_MAINTENANCE, ClusterProbe.FSCK_REQUEST, "");
            return ClusterProbe.joinReasons(StopConditions.checkMaintenance(report, ignoresSingleReplicas));
        }
    }

    @Command(name = "end", description = "Returns the nodes to service before their window ends.")
    static final class End extends NodeActionSubcommand {
        @Override
        NodeActionRequest.Builder createRequest() {
            return nodes.createRequest(NodeActionRequest.Action.END_MAINTENANCE);
        }
    }

    private MaintenanceCommand() {}
}
