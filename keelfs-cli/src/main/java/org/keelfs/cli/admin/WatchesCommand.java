package org.keelfs.cli.admin;

import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.Text;
import org.keelfs.metadata.admin.WatchOperations;
import org.keelfs.metadata.admin.proto.WatchList;
import org.keelfs.metadata.namespace.proto.Watch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keelfs admin watches}. */
@Command(
        name = "watches",
        description = "Lists and stops the watches for which the change feed records events.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {WatchesCommand.ListWatches.class, WatchesCommand.Stop.class})
final class WatchesCommand {
    @Command(name = "list", description = "Lists the watched paths, and the user who started each watch.")
    static final class ListWatches extends AdminSubcommand {
        @Override
        int run(AdminClient client) throws IOException {
            output.print(
                    client.call(WatchOperations.LIST, Empty.getDefaultInstance(), ""), WatchesCommand::formatWatches);
            return ExitCode.SUCCESS;
        }
    }

    @Command(
            name = "stop",
            description = "Stops the watch of a path, but none below it. Its readers are told that events are missing.")
    static final class Stop extends AdminSubcommand {
        @Parameters(paramLabel = "PATH", description = "The watched path.")
        private String path;

        @Option(names = "--reason", paramLabel = "TEXT", description = "Why; it goes into the audit trail.")
        private String reason = "";

        @Override
        int run(AdminClient client) throws IOException {
            return printResult(client.call(WatchOperations.STOP, StringValue.of(path), reason));
        }
    }

    private WatchesCommand() {}

    private static String formatWatches(WatchList list) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("PATH", "USER", "READ AT OR AFTER"));
        for (Watch watch : list.getWatchesList()) {
            rows.add(List.of(watch.getPath(), watch.getUser(), Text.formatTime(watch.getReadTimeMillis())));
        }
        return Text.formatTable(rows);
    }
}
