package org.keelfs.cli.admin;

import com.google.protobuf.Empty;
import java.io.IOException;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.BlockLossPreview;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** {@code keelfs admin declare-lost}. */
@Command(
        name = "declare-lost",
        description =
                "Stops waiting for absent storage nodes, or for the missing volumes of running ones, and repairs their"
                        + " blocks now. It shows the consequences first.")
final class DeclareLostCommand extends AdminSubcommand {
    @Mixin
    private NodeOptions nodes;

    @Mixin
    private Confirmation confirmation;

    @Option(
            names = "--blocks",
            description =
                    "Instead of nodes, declare the blocks that no node has lost, so that safe mode stops waiting for them."
                            + " Also closes the files whose recovery is blocked.")
    private boolean declaresBlocks;

    @Override
    int run(AdminClient client) throws IOException {
        if (declaresBlocks != nodes.isEmpty()) {
            throw new ParameterException(spec.commandLine(), "Name either storage nodes and racks, or --blocks");
        }
        if (declaresBlocks) {
            BlockLossPreview preview = client.call(RepairOperations.PREVIEW_BLOCK_LOSS, Empty.getDefaultInstance(), "");
            return printResult(client.call(
                    RepairOperations.DECLARE_BLOCKS_LOST,
                    preview.getLosses(),
                    confirmation.confirm(preview.getSummary())));
        }
        NodeActionRequest request =
                nodes.createRequest(NodeActionRequest.Action.DECLARE_LOST).build();
        ActionResult preview = client.call(
                RepairOperations.NODE_ACTION,
                request.toBuilder().setPreview(true).build(),
                "");
        return printResult(client.call(
                RepairOperations.NODE_ACTION,
                request.toBuilder().setConfirmedPreview(preview.getSummary()).build(),
                confirmation.confirm(preview.getSummary())));
    }
}
