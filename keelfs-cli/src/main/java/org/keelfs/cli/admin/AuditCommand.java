package org.keelfs.cli.admin;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.client.AdminException;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.StatusText;
import org.keelfs.cli.support.Text;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.proto.AuditLog;
import picocli.CommandLine.Command;

/** {@code keelfs admin audit}. */
@Command(
        name = "audit",
        description = "Lists the most recent operator actions, oldest first. They survive restarts and failovers.")
final class AuditCommand extends AdminSubcommand {
    @Override
    int run(AdminClient client) throws IOException {
        try {
            output.print(client.call(AdminOperation.AUDIT, Empty.getDefaultInstance(), ""), AuditCommand::formatLog);
        } catch (AdminException e) {
            // The command still fails, because an unreachable successor may have committed later actions.
            client.findAuditLogWithoutMajority()
                    .ifPresent(log -> output.print(
                            log,
                            _ -> formatLog(log)
                                    + "\nThe server has no journal majority, so later actions may be missing."));
            throw e;
        }
        return ExitCode.SUCCESS;
    }

    private static String formatLog(AuditLog log) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("TIME", "USER", "COVERAGE", "ACTION", "REASON"));
        log.getEntriesList().forEach(entry -> rows.add(StatusText.createAuditRow(entry)));
        long omittedCount = log.getTotalCount() - log.getEntriesCount();
        return Text.formatTable(rows)
                + (omittedCount > 0 ? "\n" + omittedCount + " earlier actions are only in the servers' logs." : "");
    }
}
