package org.keelfs.cli.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.client.AdminException;
import org.keelfs.cli.support.StatusText;
import org.keelfs.cli.support.Text;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.RepairProgress;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code keelfs admin wait-healthy}. */
@Command(
        name = "wait-healthy",
        description =
                "Returns when another node may be stopped: every journal node votes, every metadata server is out of safe mode,"
                        + " every storage node has reported, and no open or closed block is unreadable or under-replicated."
                        + " Progress goes to standard error.")
final class WaitHealthyCommand extends AdminSubcommand {
    @Mixin
    private WaitOptions waitOptions;

    @Override
    int run(AdminClient client) throws IOException {
        waitOptions.waitUntilClear("the cluster to be healthy", () -> findWaitReason(client));
        return printResult(
                ActionResult.newBuilder().setSummary("The cluster is healthy").build());
    }

    private static Optional<String> findWaitReason(AdminClient client) throws AdminException {
        List<String> waitReasons = new ArrayList<>();
        boolean activeFound = false;
        for (int index = 0; index < client.getServerCount(); index++) {
            ServerStatus status = client.getServerStatus(index, true);
            if (status.getSafeMode()) {
                waitReasons.add(StatusText.formatProgress(status));
            }
            if (status.getRole() == ServerStatus.Role.NO_MAJORITY) {
                waitReasons.add(status.getServer() + " has no journal majority");
            }
            List<String> pendingNames = status.getNodesList().stream()
                    .filter(WaitHealthyCommand::isPending)
                    .map(StorageNodeStatus::getName)
                    .toList();
            if (!pendingNames.isEmpty()) {
                waitReasons.add(status.getServer() + " awaits " + Text.abbreviateNames(pendingNames));
            }
            if (status.getRole() == ServerStatus.Role.ACTIVE) {
                activeFound = true;
                status.getJournalNodesList().stream()
                        .filter(node -> !node.getState().equals("VOTING"))
                        .forEach(node ->
                                waitReasons.add(node.getName() + " is " + StatusText.formatName(node.getState())));
                findRepairWaitReason(status).ifPresent(waitReasons::add);
            }
        }
        if (!activeFound) {
            waitReasons.add("no server is active");
        }
        return waitReasons.isEmpty() ? Optional.empty() : Optional.of(String.join("; ", waitReasons));
    }

    private static Optional<String> findRepairWaitReason(ServerStatus active) {
        RepairProgress repair = active.getRepair();
        if (repair.getUnreadableBlocks() > 0) {
            return Optional.of(Text.formatCount(repair.getUnreadableBlocks())
                    + " blocks are unreadable; 'keelfs admin fsck' lists their files");
        }
        if (repair.getDegradedOpenBlocks() > 0) {
            return Optional.of(
                    Text.formatCount(repair.getDegradedOpenBlocks())
                            + " open blocks lack a pipeline member until they are closed; 'keelfs admin fsck' lists their files");
        }
        long blockCount = Math.max(active.getUnderReplicatedBlocks(), repair.getHeldBlocks());
        if (blockCount > 0) {
            return Optional.of(Text.formatCount(blockCount) + " blocks are under-replicated");
        }
        return repair.getCensusOutdated()
                ? Optional.of(active.getServer() + " has not counted the replicas yet")
                : Optional.empty();
    }

    private static boolean isPending(StorageNodeStatus node) {
        return switch (node.getState()) {
            case LOST, DECOMMISSIONED -> false;
            case REPORTING, DEGRADED -> true;
            default -> node.getAwaited() || !node.getLive();
        };
    }
}
