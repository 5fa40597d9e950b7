package org.keelfs.cli.admin;

import java.time.Duration;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keelfs admin maintenance}. */
@Command(
        name = "maintenance",
        description = "Lets storage nodes be away for a stated time without their blocks being copied.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {MaintenanceCommand.Start.class, MaintenanceCommand.End.class})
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

    @Command(name = "end", description = "Returns the nodes to service before their window ends.")
    static final class End extends NodeActionSubcommand {
        @Override
        NodeActionRequest.Builder createRequest() {
            return nodes.createRequest(NodeActionRequest.Action.END_MAINTENANCE);
        }
    }

    private MaintenanceCommand() {}
}
