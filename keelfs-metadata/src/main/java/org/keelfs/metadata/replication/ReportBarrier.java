package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.report.proto.RunningOrders;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.order.OrderSender;

/**
 * Learns what the orders of earlier epochs have done, and can still do (P3). A node's answer follows its earlier changes,
 * and lists its running copies and deletions. Called on the apply thread.
 */
final class ReportBarrier implements AutoCloseable {
    /** After this long, only the copies that an unreported replica could make needless are held. Within P5's 10 s. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final ClusterView cluster;
    private final RepairEvidence evidence;

    private final OrderSender orders;
    private final long epoch;
    private final long deadlineNanos;
    private final boolean promotedAfterStartup;

    /** The nodes that have neither reported and answered, nor been declared lost. */
    private final IntSet unresolvedNodes = new IntLinkedOpenHashSet();

    private BitSet answeredNodes = new BitSet();
    private boolean passed;

    /** Create it at the promotion to {@code epoch}. */
    ReportBarrier(ClusterView cluster, RepairEvidence evidence, OrderSender orders, long epoch) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.orders = orders;
        this.epoch = epoch;
        deadlineNanos = cluster.nowNanos() + TIMEOUT.toNanos();
        promotedAfterStartup = evidence.isStarted();
        IntStream.range(0, cluster.roster().getNodeCount()).forEach(unresolvedNodes::add);
        cluster.accounting().getUncountedVolumes().beginEpoch(cluster.roster(), cluster.accounting());
        publishAnswers();
    }

    /** Takes the new answers, and returns whether that can have changed a block's assessment. */
    boolean collectAnswers() {
        BitSet newAnsweredNodes = (BitSet) answeredNodes.clone();
        boolean hasLaggingNode = false;
        for (int nodeIndex = answeredNodes.nextClearBit(0);
                nodeIndex < cluster.roster().getNodeCount();
                nodeIndex = answeredNodes.nextClearBit(nodeIndex + 1)) {
            RosterNode node = cluster.roster().getNode(nodeIndex);
            RunningOrders answer = cluster.accounting().findBarrierAnswer(node, epoch);
            if (cluster.accounting().isBehindBarrier(node, epoch)) {
                hasLaggingNode = true;
            } else if (answer != null) {
                trackRunningOrders(nodeIndex, answer);
                newAnsweredNodes.set(nodeIndex);
            }
        }
        boolean hasNewAnswer = !newAnsweredNodes.equals(answeredNodes);
        answeredNodes = newAnsweredNodes;
        publishAnswers();
        passed |= !hasLaggingNode || cluster.nowNanos() - deadlineNanos >= 0;
        return unresolvedNodes.removeIf((int nodeIndex) -> isResolved(nodeIndex)) || hasNewAnswer;
    }

    /** Returns whether repairs may start. */
    boolean hasPassed() {
        return passed;
    }

    /** Returns whether every node has reported and answered, or is declared lost. Copies without a deadline wait for this. */
    boolean haveAllNodesAnswered() {
        return unresolvedNodes.isEmpty();
    }

    IntList getUnresolvedNodes() {
        return new IntArrayList(unresolvedNodes);
    }

    /**
     * Returns the number of nodes that may hold a replica without this server's knowledge. Without replica bounds, a former standby
     * excludes the nodes that have reported, because it awaits the journaled targets of its predecessor's copies.
     */
    int countPossibleHolders() {
        boolean countsUnansweredNodes =
                !promotedAfterStartup || cluster.blocks().getFeatureVersion().isAtLeast(FeatureVersion.REPLICA_BOUNDS);
        return Math.max(
                cluster.accounting().getPossibleHolderCount(), countsUnansweredNodes ? unresolvedNodes.size() : 0);
    }

    /** Returns a snapshot of the nodes that have answered. An earlier epoch may delete any replica of another node. */
    BitSet getAnsweredNodes() {
        return answeredNodes;
    }

    @Override
    public void close() {
        evidence.getUnreportedReplicas().endEpoch();
        cluster.accounting().getUncountedVolumes().endEpoch();
        evidence.getPendingDeletions().clear();
    }

    /** A node can answer while the replica map still has entries of its interrupted first report. */
    private void publishAnswers() {
        BitSet confirmedNodes = new BitSet();
        answeredNodes.stream()
                .filter(nodeIndex -> !cluster.accounting().isPossibleHolder(nodeIndex))
                .forEach(confirmedNodes::set);
        evidence.getUnreportedReplicas().setAnsweredNodes(answeredNodes, confirmedNodes);
    }

    private boolean isResolved(int nodeIndex) {
        return answeredNodes.get(nodeIndex)
                ? !cluster.accounting().isPossibleHolder(nodeIndex)
                : cluster.accounting().areOtherVolumesLostOrFailed(nodeIndex, List.of())
                        && !cluster.accounting()
                                .isBehindBarrier(cluster.roster().getNode(nodeIndex), epoch);
    }

    private void trackRunningOrders(int nodeIndex, RunningOrders answer) {
        answer.getCopiedBlockIdsList().forEach(blockId -> evidence.addAwaitedNode(blockId, nodeIndex));
        answer.getDeletedBlockIdsList().stream()
                .filter(cluster.blocks()::exists)
                .forEach(blockId -> evidence.getPendingDeletions()
                        .addDeletion(blockId, nodeIndex, orders)
                        .handleOutcome(Outcome.OUTCOME_UNKNOWN));
    }
}
