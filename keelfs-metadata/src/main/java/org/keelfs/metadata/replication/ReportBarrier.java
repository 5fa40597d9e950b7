package org.keelfs.metadata.replication;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.report.proto.RunningOrders;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.order.OrderSender;

/**
 * Learns what the orders of earlier epochs have done, and can still do (P3). A node's answer follows its earlier changes,
 * and lists its running copies and deletions. Called on the apply thread.
 */
final class ReportBarrier implements AutoCloseable {
    /** After this long, only the copies that {@link UnreportedCopies} cannot rule out are held. Within P5's 10 s. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final UnreportedCopies unreportedCopies;
    private final OrderSender orders;
    private final long epoch;
    private final long deadlineNanos;
    private BitSet answeredNodes = new BitSet();
    private boolean passed;

    /** Create it at the promotion to {@code epoch}. */
    ReportBarrier(ClusterView cluster, RepairEvidence evidence, OrderSender orders, long epoch) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.orders = orders;
        this.epoch = epoch;
        deadlineNanos = cluster.nowNanos() + TIMEOUT.toNanos();
        unreportedCopies = evidence.getUnreportedCopies();
        unreportedCopies.beginEpoch();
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
            if (answer != null) {
                unreportedCopies.recordAnswer(nodeIndex, answer.getDeletedBlockIdsList());
            }
            if (cluster.accounting().isBehindBarrier(node, epoch)) {
                hasLaggingNode = true;
            } else if (answer != null) {
                trackRunningOrders(nodeIndex, answer);
                newAnsweredNodes.set(nodeIndex);
            }
        }
        boolean hasNewAnswer = !newAnsweredNodes.equals(answeredNodes);
        answeredNodes = newAnsweredNodes;
        passed |= !hasLaggingNode || cluster.nowNanos() - deadlineNanos >= 0;
        return unreportedCopies.removePossibleTargets(this::isResolved) || hasNewAnswer;
    }

    /** Returns whether repairs may start. */
    boolean hasPassed() {
        return passed;
    }

    /** Returns whether every node has reported and answered, or is declared lost. Copies without a deadline wait for this. */
    boolean haveAllNodesAnswered() {
        return !unreportedCopies.hasPossibleTarget();
    }

    /** Returns a snapshot of the nodes that have answered. An earlier epoch may delete any replica of another node. */
    BitSet getAnsweredNodes() {
        return answeredNodes;
    }

    @Override
    public void close() {
        unreportedCopies.endEpoch();
        evidence.getPendingDeletions().clear();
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
