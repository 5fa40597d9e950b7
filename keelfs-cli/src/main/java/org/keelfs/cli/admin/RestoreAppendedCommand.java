package org.keelfs.cli.admin;

import com.google.protobuf.Empty;
import java.io.IOException;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.metadata.admin.RepairOperations;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keelfs admin restore-appended}. */
@Command(
        name = "restore-appended",
        description = "After a restore of old metadata, recovers the blocks that were appended to since, by copying the"
                + " start of their newer replicas.")
final class RestoreAppendedCommand extends AdminSubcommand {
    @Option(names = "--reason", paramLabel = "TEXT", description = "Why; it goes into the audit trail.")
    private String reason = "";

    @Override
    int run(AdminClient client) throws IOException {
        return printResult(client.call(RepairOperations.RESTORE_APPENDED, Empty.getDefaultInstance(), reason));
    }
}
