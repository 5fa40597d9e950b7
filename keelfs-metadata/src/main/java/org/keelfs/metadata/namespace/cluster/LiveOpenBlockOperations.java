package org.keelfs.metadata.namespace.cluster;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.placement.BlockPlacement;
import org.keelfs.metadata.recovery.BlockRecovery;
import org.keelfs.metadata.recovery.RecoveryOutcome;
import org.keelfs.metadata.recovery.RecoveryRequest;

/** The {@link OpenBlockOperations} of a running, active server. */
public record LiveOpenBlockOperations(
        Roster roster,
        Liveness liveness,
        VolumeAccounting accounting,
        ReplicaLocations locations,
        BlockPlacement placement,
        BlockRecovery recovery,
        ToLongFunction<List<RosterNode>> probeSender,
        BiPredicate<Long, Runnable> appendHolder,
        LongPredicate reopenableBlocks)
        implements OpenBlockOperations {
    @Override
    public void recordSessions(int[] nodeIndexes) {
        Arrays.stream(nodeIndexes).forEach(recovery.getSessions()::recordSession);
    }

    @Override
    public boolean tryHoldAppend(long blockId, Runnable callback) {
        return appendHolder.test(blockId, callback);
    }

    @Override
    public boolean mayReopenBlock(long blockId) {
        return reopenableBlocks.test(blockId);
    }

    @Override
    public List<ClassifiedReplica> findSurvivingReplicas(long blockId, int[] members) {
        List<ClassifiedReplica> current = locations.getReplicas(blockId).stream()
                .filter(reported -> reported.verdict() == Verdict.CURRENT)
                .toList();
        boolean repairable = current.size() < members.length
                && areReportedOrLost(members)
                && placement.getWritableNodeCount() > current.size();
        return repairable ? current : List.of();
    }

    @Override
    public long sendProbe(int[] members) {
        return probeSender.applyAsLong(
                Arrays.stream(members).mapToObj(roster::getNode).toList());
    }

    @Override
    public boolean haveAnsweredProbe(int[] members, long probeNumber) {
        return Arrays.stream(members)
                .mapToObj(roster::getNode)
                .noneMatch(node -> accounting.getAnsweredProbeNumber(node) < probeNumber && canAnswerProbe(node));
    }

    /** A node of the previous release cannot. */
    private boolean canAnswerProbe(RosterNode node) {
        NodeHeartbeat heartbeat = liveness.findHeartbeat(node.index());
        return heartbeat != null
                && heartbeat.message().getSupportedVersion() >= FeatureVersion.REPORT_PROBES
                && roster.hasVolume(
                        node,
                        volume -> accounting.getReportState(volume.index()) == VolumeAccounting.ReportState.STREAMING);
    }

    @Override
    public boolean hasConnectedWriter(int nodeIndex, long blockId) {
        NodeHeartbeat heartbeat = liveness.findHeartbeat(nodeIndex);
        return heartbeat != null
                && heartbeat.message().getDataPath().getWrittenBlockIdsList().contains(blockId);
    }

    @Override
    public boolean needsRecoveryForReaders(long blockId, int[] members) {
        return areReportedOrLost(members)
                && Arrays.stream(members).noneMatch(node -> hasConnectedWriter(node, blockId))
                && recovery.getLengths().needsRecoveryForReaders(blockId);
    }

    private boolean areReportedOrLost(int[] nodeIndexes) {
        return Arrays.stream(nodeIndexes).allMatch(node -> roster.isLost(node) || liveness.isResponsive(node))
                && Arrays.stream(nodeIndexes)
                        .noneMatch(node -> accounting.isPossibleHolder(node) || isFullReportPending(node));
    }

    /** Returns whether a working volume's report stream has broken, so that the map can lack its latest replicas. */
    private boolean isFullReportPending(int nodeIndex) {
        return roster.hasVolume(
                roster.getNode(nodeIndex),
                volume -> accounting.getReportState(volume.index()) == VolumeAccounting.ReportState.INTERRUPTED
                        && liveness.hasWorkingVolume(volume));
    }

    @Override
    public void confirmLength(BlockVersion block, LongConsumer callback) {
        recovery.getLengths().confirmLength(block.blockId(), block.length(), callback);
    }

    @Override
    public int getQueuedRecoveryCount() {
        return recovery.getQueuedAttemptCount();
    }

    @Override
    public void recoverBlock(RecoveryRequest request, Consumer<RecoveryOutcome> callback) {
        recovery.recoverBlock(request, callback);
    }

    @Override
    public void cancelRecovery(long blockId) {
        recovery.cancelRecovery(blockId);
    }
}
