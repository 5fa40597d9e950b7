package org.keelfs.cli.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.RestoreAppendedRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keelfs admin restore-appended}. */
@Command(
        name = "restore-appended",
        description = "After a restore of old metadata, recovers the blocks that were appended to since, by copying the"
                + " start of their newer replicas.")
final class RestoreAppendedCommand extends AdminSubcommand {
    @Option(
            names = "--block",
            paramLabel = "ID",
            split = ",",
            converter = BlockIdConverter.class,
            description = "Also copy this block from replicas that were changed after another restore.")
    private List<Long> blockIds = new ArrayList<>();

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why; it goes into the audit trail.")
    private String reason = "";

    @Override
    int run(AdminClient client) throws IOException {
        RestoreAppendedRequest request =
                RestoreAppendedRequest.newBuilder().addAllBlockIds(blockIds).build();
        return printResult(client.call(RepairOperations.RESTORE_APPENDED, request, reason));
    }
}
