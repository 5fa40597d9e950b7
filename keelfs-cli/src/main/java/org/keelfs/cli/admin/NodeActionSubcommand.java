package org.keelfs.cli.admin;

import java.io.IOException;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The base of a command that changes the service state of storage nodes. */
abstract class NodeActionSubcommand extends AdminSubcommand {
    @Mixin
    NodeOptions nodes;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why; it goes into the audit trail.")
    private String reason = "";

    abstract NodeActionRequest.Builder createRequest();

    @Override
    final int run(AdminClient client) throws IOException {
        return printResult(
                client.call(RepairOperations.NODE_ACTION, createRequest().build(), reason));
    }
}
