package org.keelfs.cli.admin;

import com.google.protobuf.Empty;
import java.io.IOException;
import org.apache.commons.io.function.IOSupplier;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.metadata.admin.AdminOperation;
import picocli.CommandLine.Command;

/** {@code keelfs admin checkpoint}. */
@Command(
        name = "checkpoint",
        description = "Writes a checkpoint now, and returns when a journal majority has it. Clients keep working.")
final class CheckpointCommand extends AdminSubcommand {
    private static final int MAX_ATTEMPT_COUNT = 3;

    @Override
    int run(AdminClient client) throws IOException {
        output.print(
                repeatAfterFailover(
                        () -> client.call(AdminOperation.CHECKPOINT, Empty.getDefaultInstance(), ""),
                        () -> client.getActiveStatus().getEpoch()),
                result -> "Saved a checkpoint at transaction " + result.getTransactionId());
        return ExitCode.SUCCESS;
    }

    /** Repeats {@code request} if it fails and the epoch has changed since it was sent. A second checkpoint does no harm. */
    static <R> R repeatAfterFailover(IOSupplier<R> request, IOSupplier<Long> activeEpoch) throws IOException {
        long epoch = activeEpoch.get();
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return request.get();
            } catch (IOException e) {
                long previousEpoch = epoch;
                try {
                    epoch = activeEpoch.get();
                } catch (IOException statusError) {
                    e.addSuppressed(statusError);
                }
                if (epoch == previousEpoch || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }
}
