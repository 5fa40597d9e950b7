package org.keelfs.cli.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.keelfs.cli.support.StatusText;
import org.keelfs.cli.support.Text;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.metadata.placement.Suspicion;

/** States, from the servers' answers, why no further node may be stopped. An empty list means that nothing is in the way. */
final class StopConditions {
    /** They name a hung or stopping node at once, which a probe does only after its timeout. */
    private static final Set<String> ABSENCE_SUSPICIONS =
            Set.of(Suspicion.Cause.LATE_HEARTBEAT.name(), Suspicion.Cause.STOPPING.name());

    private StopConditions() {}

    /** Lists what keeps {@code standby} from taking over from {@code active}. */
    static List<String> checkTakeover(ServerStatus standby, ServerStatus active) {
        // A manual safe mode is on every server, and is no reason to refuse.
        if (standby.getRole() == ServerStatus.Role.LOADING || (standby.getSafeMode() && !active.getSafeMode())) {
            return List.of(StatusText.formatProgress(standby));
        }
        List<String> journalReasons = checkJournalStates(standby);
        if (standby.getRole() == ServerStatus.Role.NO_MAJORITY
                || 2 * journalReasons.size() >= standby.getJournalNodesCount()) {
            return List.of(standby.getServer() + " has no journal majority (" + String.join(", ", journalReasons)
                    + "); check its connections to the journal nodes");
        }
        // A server whose disk hangs needs every journal node to become active, and another impairment can hide that
        // one.
        if (!journalReasons.isEmpty()
                && !standby.getImpairment().isEmpty()
                && !standby.getImpairment().equals(active.getImpairment())) {
            return Stream.concat(Stream.of(formatImpairment(standby)), journalReasons.stream())
                    .toList();
        }
        return List.of();
    }

    /** Lists the servers, journal nodes and storage nodes that are not back. {@code servers} includes {@code active}. */
    static List<String> checkNodes(List<ServerStatus> servers, ServerStatus active) {
        List<String> reasons = new ArrayList<>(checkJournalStates(active));
        active.getJournalNodesList().stream()
                .filter(node -> node.getCheckpointMissing())
                .forEach(node -> reasons.add(node.getName() + " has not copied a checkpoint yet"));
        if (active.getSafeMode()) {
            reasons.add(StatusText.formatProgress(active));
        }
        for (ServerStatus server : servers) {
            if (!server.getServer().equals(active.getServer())) {
                reasons.addAll(checkStandby(server, active));
            }
            if (!server.getImpairment().isEmpty()) {
                reasons.add(formatImpairment(server));
            }
            List<String> pendingNames = server.getNodesList().stream()
                    .filter(StopConditions::isPending)
                    .map(StorageNodeStatus::getName)
                    .toList();
            if (!pendingNames.isEmpty()) {
                reasons.add(server.getServer() + " awaits " + Text.abbreviateNames(pendingNames)
                        + "; start them, or run 'keelfs admin declare-lost'");
            }
        }
        if (reasons.isEmpty() && active.getRepair().getCensusOutdated()) {
            reasons.add(active.getServer() + " has not counted the replicas yet");
        }
        return reasons.stream().distinct().toList();
    }

    /** Lists {@code server} unless it has applied {@code transactionId}. */
    static List<String> checkServerLag(ServerStatus server, long transactionId) {
        return server.getAppliedTransactionId() >= transactionId
                ? List.of()
                : List.of(server.getServer() + " is catching up with the journal, at transaction "
                        + server.getAppliedTransactionId());
    }

    /** Lists the journal nodes that have not synced {@code transactionId}, according to {@code active}. */
    static List<String> checkJournalLag(ServerStatus active, long transactionId) {
        return active.getJournalNodesList().stream()
                .filter(node -> node.getLastTransactionId() < transactionId)
                .map(node -> node.getName() + " is behind, at transaction " + node.getLastTransactionId()
                        + "; if that lasts, check its disk and its log")
                .toList();
    }

    /**
     * Lists the storage nodes that have not answered for {@code report}, or the blocks that lack their target. Of the lost ones,
     * {@code active} tells whether all are declared lost.
     */
    static List<String> checkBlocks(FsckReport report, ServerStatus active) {
        List<String> awaitedNames = new ArrayList<>(report.getAwaitedNodesList());
        active.getNodesList().stream()
                .filter(node -> node.getState() == StorageNodeStatus.State.DECOMMISSIONED)
                .forEach(node -> awaitedNames.remove(node.getName()));
        if (!awaitedNames.isEmpty()) {
            return List.of(
                    active.getServer() + " awaits an answer or a report of " + Text.abbreviateNames(awaitedNames));
        }
        long unreadableCount =
                Math.max(report.getWaitingBlocks(), active.getRepair().getUnreadableBlocks());
        if (unreadableCount > 0) {
            return List.of(Text.formatCount(unreadableCount) + " blocks are unreadable" + formatUnreadableFiles(report)
                    + "; 'keelfs admin fsck' lists their files");
        }
        if (report.getDegradedOpenBlocks() > 0) {
            return List.of(Text.formatCount(report.getDegradedOpenBlocks()) + " open blocks lack a pipeline member"
                    + formatFiles(report.getDegradedOpenFilesList().stream())
                    + "; have their writers close them, or run 'hdfs debug recoverLease -path FILE'");
        }
        long shortCount = Math.max(report.getUnderReplicatedBlocks(), report.getHeldBlocks());
        return shortCount == 0
                ? List.of()
                : List.of(Text.formatCount(shortCount) + " blocks are under-replicated"
                        + formatFiles(report.getUnderReplicatedFilesList().stream())
                        + "; if that lasts, add nodes or lower their replication");
    }

    /** Lists the blocks that are unreadable in {@code report}, which takes the nodes in maintenance for stopped. */
    static List<String> checkMaintenance(FsckReport report, boolean ignoresSingleReplicas) {
        long singleCount = report.getWaitingSingleReplicaBlocks();
        return report.getWaitingBlocks() == (ignoresSingleReplicas ? singleCount : 0)
                ? List.of()
                : List.of(Text.formatCount(report.getWaitingBlocks()) + " blocks are only on "
                        + Text.abbreviateNames(report.getAwaitedNodesList()) + formatUnreadableFiles(report) + "; "
                        + Text.formatCount(singleCount)
                        + " of them have replication 1, which --ignore-replication-1 accepts"
                        + (report.getUnreadableBlocksList().stream().anyMatch(FsckReport.UnreadableBlock::getLost)
                                ? "; a block that no node reports counts until 'keelfs admin declare-lost --blocks',"
                                        + " after 'hdfs debug recoverLease -path FILE' if its file is open"
                                : ""));
    }

    /** A standby with a bare majority loses it when a machine stops that runs a journal node and the active server. */
    private static List<String> checkStandby(ServerStatus standby, ServerStatus active) {
        List<String> reasons = checkTakeover(standby, active);
        return reasons.isEmpty() && checkJournalStates(active).isEmpty()
                ? checkJournalStates(standby).stream()
                        .map(reason -> "for " + standby.getServer() + ", " + reason)
                        .toList()
                : reasons;
    }

    private static List<String> checkJournalStates(ServerStatus server) {
        return server.getJournalNodesList().stream()
                .filter(node -> !node.getState().equals("VOTING"))
                .map(node -> node.getName() + " is " + StatusText.formatName(node.getState()))
                .toList();
    }

    private static String formatImpairment(ServerStatus server) {
        return server.getServer() + " is impaired: " + server.getImpairment();
    }

    private static String formatUnreadableFiles(FsckReport report) {
        return formatFiles(report.getUnreadableBlocksList().stream().map(FsckReport.UnreadableBlock::getPath));
    }

    private static String formatFiles(Stream<String> paths) {
        List<String> distinctPaths = paths.distinct().map(Text::escape).toList();
        return distinctPaths.isEmpty() ? "" : ", as in " + String.join(", ", distinctPaths);
    }

    private static boolean isPending(StorageNodeStatus node) {
        return switch (node.getState()) {
            case LOST, DECOMMISSIONED -> false;
            case REPORTING, DEGRADED -> true;
            default -> node.getAwaited() || !node.getLive() || ABSENCE_SUSPICIONS.contains(node.getSuspicionCause());
        };
    }
}
