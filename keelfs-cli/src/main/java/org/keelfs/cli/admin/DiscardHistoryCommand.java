package org.keelfs.cli.admin;

import com.google.protobuf.Empty;
import java.io.IOException;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.metadata.admin.RepairOperations;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code keelfs admin discard-history}. */
@Command(
        name = "discard-history",
        description =
                "After a restore, deletes the replicas that only other backups need. It shows the consequences first.")
final class DiscardHistoryCommand extends AdminSubcommand {
    @Mixin
    private Confirmation confirmation;

    @Override
    int run(AdminClient client) throws IOException {
        String reason = confirmation.confirm(
                client.call(RepairOperations.PREVIEW_HISTORY_DISCARD, Empty.getDefaultInstance(), "")
                        .getSummary());
        return printResult(client.call(RepairOperations.DISCARD_HISTORY, Empty.getDefaultInstance(), reason));
    }
}
