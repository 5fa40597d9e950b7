package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Supplier;
import org.keelfs.core.config.Configuration;
import org.keelfs.metadata.membership.MembershipSettings;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.placement.BlockPlacement;
import org.keelfs.metadata.placement.RefreshThrottle;

/** Computes the {@link NodeCounts} of the moment. Called on the apply thread. */
final class NodeCounter {
    /** A reload changes the nodes' racks one heartbeat at a time, and only the last state says which blocks break the rack rule. */
    private static final Duration RACK_CHANGE_DELAY = Duration.ofSeconds(10);

    private final ClusterView cluster;
    private final BlockPlacement placement;
    private final ReportBarrier barrier;
    private final Supplier<Duration> returnTimeout;

    /** For each rack that was lost and is partly back, the time until which its next node is expected. */
    private final Int2LongMap returnDeadlinesByRack = new Int2LongOpenHashMap();

    private final RefreshThrottle throttle;
    private int[] rackIndexesByNode;
    private long rackChangeNanos;
    private boolean racksChanging;
    private BitSet lostNodes = new BitSet();
    private BitSet racksWithRemainingNode = new BitSet();
    private boolean outdated = true;

    NodeCounter(ClusterView cluster, BlockPlacement placement, ReportBarrier barrier, Configuration configuration) {
        this.cluster = cluster;
        this.placement = placement;
        this.barrier = barrier;
        throttle = new RefreshThrottle(cluster.runtime().getClock());
        returnTimeout = configuration.watch(MembershipSettings.ABSENCE_TIMEOUT);
        rackIndexesByNode = listRackIndexes();
        // Any rack may have begun to return just before the promotion.
        lostNodes.set(0, cluster.roster().getNodeCount());
    }

    /** Records that the roster or a volume's report state has changed. */
    void invalidate() {
        outdated = true;
    }

    NodeCounts countNodes() {
        if (outdated && throttle.mayRefresh()) {
            outdated = false;
            long startNanos = cluster.nowNanos();
            updateReturningRacks();
            detectRackChange();
            throttle.recordRefresh(startNanos);
        }
        if (!returnDeadlinesByRack.isEmpty()) {
            returnDeadlinesByRack.values().removeIf((long deadlineNanos) -> cluster.nowNanos() - deadlineNanos >= 0);
        }
        return new NodeCounts(
                cluster.accounting().getUnaccountedNodeCount(),
                barrier.getPossibleHolders(),
                placement.getWritableNodeCount(),
                placement.getWritableRacks(),
                placement.getLargestRacks(),
                outdated || racksChanging || !returnDeadlinesByRack.isEmpty(),
                barrier.getAnsweredNodes(),
                barrier.haveAllNodesAnswered());
    }

    /** Returns true once after the racks have stopped changing, when the rack moves are due. */
    boolean pollRackChangeEnd() {
        boolean hasEnded = racksChanging && cluster.nowNanos() - rackChangeNanos >= RACK_CHANGE_DELAY.toNanos();
        racksChanging &= !hasEnded;
        return hasEnded;
    }

    private void detectRackChange() {
        int[] newRackIndexes = listRackIndexes();
        int nodeCount = rackIndexesByNode.length;
        if (!Arrays.equals(rackIndexesByNode, 0, nodeCount, newRackIndexes, 0, nodeCount)) {
            racksChanging = true;
            rackChangeNanos = cluster.nowNanos();
        }
        rackIndexesByNode = newRackIndexes;
    }

    private int[] listRackIndexes() {
        return cluster.roster().getNodes().stream()
                .mapToInt(RosterNode::rackIndex)
                .toArray();
    }

    private void updateReturningRacks() {
        BitSet newLostNodes = new BitSet();
        BitSet newRacksWithRemainingNode = new BitSet();
        BitSet racksWithLostNode = new BitSet();
        for (RosterNode node : cluster.roster().getNodes()) {
            if (BlockAssessment.isLeaving(node)) {
                continue;
            }
            if (isLost(node)) {
                newLostNodes.set(node.index());
                racksWithLostNode.set(node.rackIndex());
                continue;
            }
            newRacksWithRemainingNode.set(node.rackIndex());
            if (cluster.roster().hasVolume(node, this::isReturning)) {
                racksWithLostNode.set(node.rackIndex());
            }
            if (lostNodes.get(node.index())
                    && (!racksWithRemainingNode.get(node.rackIndex())
                            || returnDeadlinesByRack.containsKey(node.rackIndex()))) {
                returnDeadlinesByRack.put(
                        node.rackIndex(),
                        cluster.nowNanos() + returnTimeout.get().toNanos());
            }
        }
        returnDeadlinesByRack.keySet().removeIf((int rackIndex) -> !racksWithLostNode.get(rackIndex));
        lostNodes = newLostNodes;
        racksWithRemainingNode = newRacksWithRemainingNode;
    }

    /** A node accepts copies as soon as one volume has reported, which is before its return is journaled. */
    private boolean isLost(RosterNode node) {
        return !cluster.roster().hasVolume(node, volume -> !isLost(volume));
    }

    private boolean isLost(RosterVolume volume) {
        return volume.isLost()
                && cluster.accounting().getReportState(volume.index()) != VolumeAccounting.ReportState.STREAMING;
    }

    /** Returns whether a lost volume is back in its node's heartbeats, and has yet to report. */
    private boolean isReturning(RosterVolume volume) {
        NodeHeartbeat heartbeat = isLost(volume) ? cluster.liveness().findHeartbeat(volume.nodeIndex()) : null;
        return heartbeat != null && heartbeat.hasWorkingVolume(volume.id());
    }
}
