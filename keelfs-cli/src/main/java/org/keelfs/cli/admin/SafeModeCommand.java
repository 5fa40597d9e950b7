package org.keelfs.cli.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.client.AdminException;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.cli.config.RackFile;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.Polling;
import org.keelfs.cli.support.StatusText;
import org.keelfs.cli.support.Text;
import org.keelfs.core.config.Configuration;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StatusRequest;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keelfs admin safemode}. */
@Command(
        name = "safemode",
        description = "Shows, awaits, enters or leaves safe mode, in which every change is refused.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            SafeModeCommand.Get.class,
            SafeModeCommand.Wait.class,
            SafeModeCommand.Enter.class,
            SafeModeCommand.Leave.class,
            SafeModeCommand.OverrideRollback.class
        })
final class SafeModeCommand {
    @Command(name = "get", description = "Prints whether safe mode is on, and what it waits for.")
    static final class Get extends AdminSubcommand {
        @Override
        int run(AdminClient client) throws IOException {
            output.print(client.getStatus(false), SafeModeCommand::formatState);
            return ExitCode.SUCCESS;
        }
    }

    @Command(
            name = "wait",
            description = "Returns when a server is active and out of safe mode. Progress goes to standard error.")
    static final class Wait extends AdminSubcommand {
        @Mixin
        private WaitOptions waitOptions;

        @Override
        int run(AdminClient client) throws IOException {
            waitOptions.waitUntilClear("safe mode to end", () -> {
                ServerStatus status = client.getStatus(false);
                if (status.getSafeMode()) {
                    return Optional.of(StatusText.formatProgress(status));
                }
                return status.getRole() == ServerStatus.Role.ACTIVE
                        ? Optional.empty()
                        : Optional.of("No server is active");
            });
            return printResult(
                    ActionResult.newBuilder().setSummary("Safe mode is OFF").build());
        }
    }

    @Command(
            name = "enter",
            description = "Refuses all changes until 'safemode leave', also across restarts and failovers.")
    static final class Enter extends AdminSubcommand {
        @Option(names = "--reason", paramLabel = "TEXT", description = "Why; it goes into the audit trail.")
        private String reason = "";

        @Override
        int run(AdminClient client) throws IOException {
            return printResult(sendAction(client, SafeModeRequest.Action.ENTER, reason));
        }
    }

    @Command(name = "leave", description = "Allows changes now. It shows the consequences first.")
    static final class Leave extends AdminSubcommand {
        @Mixin
        private Confirmation confirmation;

        @Override
        int run(AdminClient client) throws IOException {
            String reason = confirmation.confirm(describeLeave(client.getActiveStatus()));
            return printResult(sendAction(client, SafeModeRequest.Action.LEAVE, reason));
        }
    }

    @Command(
            name = "override-rollback",
            description =
                    "Accepts metadata that is older than what storage nodes have seen. It shows the consequences first.")
    static final class OverrideRollback extends AdminSubcommand {
        @Mixin
        private Confirmation confirmation;

        @Override
        int run(AdminClient client) throws IOException {
            if (client.getActiveStatus().getRollbackEvidence().isEmpty()) {
                throw new IOException("no rollback has been detected, so there is nothing to override");
            }
            checkNodesRegistered(client, cluster.loadConfiguration());
            Polling.waitUntil(
                    Duration.ofMinutes(1),
                    Duration.ofMillis(50),
                    "the count of newer replicas",
                    () -> client.getActiveStatus().hasFutureReplicas());
            String reason = confirmation.confirm(describeOverride(client.getActiveStatus()));
            return printResult(sendAction(client, SafeModeRequest.Action.OVERRIDE_ROLLBACK, reason));
        }
    }

    private SafeModeCommand() {}

    private static ActionResult sendAction(AdminClient client, SafeModeRequest.Action action, String reason)
            throws AdminException {
        return client.call(
                AdminOperation.SAFE_MODE,
                SafeModeRequest.newBuilder().setAction(action).build(),
                reason);
    }

    /** The roster lacks the nodes that were added since a backup, so repair would not wait for their reports (P3). */
    private static void checkNodesRegistered(AdminClient client, Configuration configuration) throws IOException {
        if (configuration.find(NodeSettings.RACK_FILE).isEmpty() || !Files.exists(RackFile.getFile(configuration))) {
            return;
        }
        Path rackFile = RackFile.getFile(configuration);
        Set<String> registeredNames = client
                .call(
                        AdminOperation.STATUS,
                        StatusRequest.newBuilder().setIncludeNodes(true).build(),
                        "")
                .getNodesList()
                .stream()
                .map(StorageNodeStatus::getName)
                .collect(Collectors.toSet());
        List<String> missingNames = RackFile.read(rackFile).stream()
                .map(RackFile.Entry::name)
                .filter(name -> !registeredNames.contains(name))
                .toList();
        if (!missingNames.isEmpty()) {
            throw new IOException("the metadata does not know " + Text.abbreviateNames(missingNames)
                    + ", which may hold replicas; start them, or remove them from " + rackFile + " if they are gone");
        }
    }

    private static String formatState(ServerStatus status) {
        return status.getSafeMode() ? StatusText.formatProgress(status) : "Safe mode is OFF";
    }

    private static String describeLeave(ServerStatus status) {
        List<String> lines = new ArrayList<>();
        lines.add("Leaving safe mode lets clients change the namespace.");
        lines.add("- Coverage is " + StatusText.formatCoverage(status) + ".");
        if (status.getAwaitedNodesCount() > 0) {
            lines.add("- Still awaited: " + StatusText.formatRacks(status) + ".");
            lines.add("- Reads of unreported blocks keep retrying.");
            lines.add("- Nothing is copied or deleted on account of these nodes: repair waits for them "
                    + StatusText.formatGateRelease(status.getRepair()) + ".");
        }
        lines.add("- It applies to the servers that run now; a server that restarts enters safe mode again.");
        return String.join("\n", lines);
    }

    private static String describeOverride(ServerStatus status) {
        return """
                The metadata was rolled back: %s.
                - %s replicas (%s) are newer than it, and %s storage nodes have not reported yet.
                - The changes that this metadata lacks are given up, permanently.
                - Deleted replicas that its files need return from the storage nodes' trash, and its open files are closed.
                - The newer replicas stay until 'keelfs admin discard-history'.
                - If a newer copy of the journal exists, do not proceed: start the cluster from that copy.""".formatted(
                        status.getRollbackEvidence(),
                        Text.formatCount(status.getFutureReplicas()),
                        Text.formatBytes(status.getFutureBytes()),
                        status.getAwaitedNodesCount());
    }
}
