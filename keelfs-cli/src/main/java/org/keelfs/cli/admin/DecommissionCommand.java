package org.keelfs.cli.admin;

import org.keelfs.metadata.admin.proto.NodeActionRequest;
import picocli.CommandLine.Command;

/** {@code keelfs admin decommission}. */
@Command(
        name = "decommission",
        description = "Copies the replicas of storage nodes elsewhere, so that the nodes can be removed.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {DecommissionCommand.Start.class, DecommissionCommand.Cancel.class})
final class DecommissionCommand {
    @Command(
            name = "start",
            description = "Drains the nodes. Stop them once 'keelfs admin nodes' shows DECOMMISSIONED.")
    static final class Start extends NodeActionSubcommand {
        @Override
        NodeActionRequest.Builder createRequest() {
            return nodes.createRequest(NodeActionRequest.Action.START_DECOMMISSION);
        }
    }

    @Command(name = "cancel", description = "Returns draining or decommissioned nodes to service.")
    static final class Cancel extends NodeActionSubcommand {
        @Override
        NodeActionRequest.Builder createRequest() {
            return nodes.createRequest(NodeActionRequest.Action.CANCEL_DECOMMISSION);
        }
    }

    private DecommissionCommand() {}
}
