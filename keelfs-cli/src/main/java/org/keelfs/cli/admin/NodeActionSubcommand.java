package org.keelfs.cli.admin;

/** The base of a command that changes the service state of storage nodes. */
abstract class NodeActionSubcommand extends AdminSubcommand {
    @Mixin
    NodeOptions nodes;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why; it goes into the audit trail.")
    private String reason = "";

    abstract NodeActionRequest.Builder createRequest();

    @Override
    final int run(AdminClient client) throws IOException {
        return printResult(client.call(RepairOperations.NODE_ACTION, createRequest().build(), reason));
    }
}
