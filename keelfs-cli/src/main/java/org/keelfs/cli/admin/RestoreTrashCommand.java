package org.keelfs.cli.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.RestoreTrashRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keelfs admin restore-trash}. */
@Command(
        name = "restore-trash",
        description =
                "Moves deleted replicas back from the storage nodes' trash, by default on every reachable node. Outside"
                        + " safe mode, those that no file needs are deleted again.")
final class RestoreTrashCommand extends AdminSubcommand {
    @Mixin
    private NodeOptions nodes;

    @Option(
            names = "--block",
            paramLabel = "ID",
            split = ",",
            converter = BlockIdConverter.class,
            description = "Only these blocks.")
    private List<Long> blockIds = new ArrayList<>();

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why; it goes into the audit trail.")
    private String reason = "";

    @Override
    int run(AdminClient client) throws IOException {
        RestoreTrashRequest request = RestoreTrashRequest.newBuilder()
                .setNodes(nodes.toSelection())
                .addAllBlockIds(blockIds)
                .build();
        return printResult(client.call(RepairOperations.RESTORE_TRASH, request, reason));
    }
}
