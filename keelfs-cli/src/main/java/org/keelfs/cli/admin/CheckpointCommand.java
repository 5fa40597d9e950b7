package org.keelfs.cli.admin;

import com.google.protobuf.Empty;
import java.io.IOException;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.metadata.admin.AdminOperation;
import picocli.CommandLine.Command;

/** {@code keelfs admin checkpoint}. */
@Command(
        name = "checkpoint",
        description = "Writes a checkpoint now, and returns when a journal majority has it. Clients keep working.")
final class CheckpointCommand extends AdminSubcommand {
    @Override
    int run(AdminClient client) throws IOException {
        output.print(
                client.call(AdminOperation.CHECKPOINT, Empty.getDefaultInstance(), ""),
                result -> "Saved a checkpoint at transaction " + result.getTransactionId());
        return ExitCode.SUCCESS;
    }
}
