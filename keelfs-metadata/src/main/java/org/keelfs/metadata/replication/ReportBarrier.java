package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.report.proto.RunningOrders;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterListener;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.order.OrderSender;

/**
 * Learns what the orders of earlier epochs have done, and can still do (P3). A node's answer follows its earlier changes,
 * and lists its running copies and deletions. Called on the apply thread.
 */
final class ReportBarrier implements AutoCloseable {
    /** After this long, only the copies that an unreported replica could make needless are held. Within P5's 10 s. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** In a cluster of at most this many nodes, each is a candidate in the search for a digest's nodes. */
    private static final int MAX_SEARCHED_NODE_COUNT = 32;

    private final ClusterView cluster;
    private final RepairEvidence evidence;

    private final OrderSender orders;
    private final long epoch;
    private final long deadlineNanos;
    private final Events events = new Events();

    /** The nodes that have neither reported and answered, nor been declared lost. */
    private final IntSet unresolvedNodes = new IntLinkedOpenHashSet();

    private BitSet answeredNodes = new BitSet();
    private boolean passed;

    /** Null after a change. */
    private @Nullable PossibleHolders possibleHolders;

    /** Derived from the roster, which changes less often than the report states. */
    private final BitSet restoredNodes = new BitSet();

    private final BitSet candidates = new BitSet();
    private boolean rosterChanged = true;

    /** Create it at the promotion to {@code epoch}. */
    ReportBarrier(ClusterView cluster, RepairEvidence evidence, OrderSender orders, long epoch) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.orders = orders;
        this.epoch = epoch;
        deadlineNanos = cluster.nowNanos() + TIMEOUT.toNanos();

        IntStream.range(0, cluster.roster().getNodeCount()).forEach(unresolvedNodes::add);
        cluster.accounting().getUncountedVolumes().beginEpoch(cluster.roster());
        evidence.setActive(true);
        cluster.roster().addListener(events);
        cluster.accounting().addListener(events);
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
        passed |= !hasLaggingNode || cluster.nowNanos() - deadlineNanos >= 0;
        boolean hasResolvedNode = unresolvedNodes.removeIf((int nodeIndex) -> isResolved(nodeIndex));
        if (hasResolvedNode) {
            possibleHolders = null;
        }
        return hasResolvedNode || hasNewAnswer;
    }

    /** Returns whether repairs may start. */
    boolean hasPassed() {
        return passed;
    }

    /** Returns whether every node has reported and answered, or is declared lost. Copies without a deadline wait for this. */
    boolean haveAllNodesAnswered() {
        return unresolvedNodes.isEmpty();
    }

    PossibleHolders getPossibleHolders() {
        if (possibleHolders == null) {
            possibleHolders = findPossibleHolders();
        }
        return possibleHolders;
    }

    /** Returns a snapshot of the nodes that have answered. An earlier epoch may delete any replica of another node. */
    BitSet getAnsweredNodes() {
        return answeredNodes;
    }

    @Override
    public void close() {
        cluster.accounting().removeListener(events);
        cluster.roster().removeListener(events);
        evidence.setActive(false);
        cluster.accounting().getUncountedVolumes().endEpoch();
        evidence.getPendingDeletions().clear();
    }

    private PossibleHolders findPossibleHolders() {
        BitSet nodes = cluster.accounting().copyPossibleHolders();
        unresolvedNodes.forEach((int nodeIndex) -> nodes.set(nodeIndex));
        if (nodes.isEmpty()) {
            return PossibleHolders.NONE;
        }
        if (rosterChanged) {
            rosterChanged = false;
            classifyNodes();
        }
        BitSet restoredHolders = (BitSet) restoredNodes.clone();
        restoredHolders.and(nodes);
        BitSet allCandidates = (BitSet) candidates.clone();
        allCandidates.or(nodes);
        return new PossibleHolders(nodes, restoredHolders, allCandidates);
    }

    private void classifyNodes() {
        Roster roster = cluster.roster();
        for (RosterNode node : roster.getNodes()) {
            restoredNodes.set(
                    node.index(),
                    roster.hasVolume(node, volume -> volume.restored() && !volume.failed() && !volume.isLost()));
            candidates.set(
                    node.index(),
                    roster.getNodeCount() <= MAX_SEARCHED_NODE_COUNT
                            || roster.hasVolume(node, volume -> volume.failed() || volume.isLost()));
        }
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

    private final class Events implements RosterListener, Runnable {
        @Override
        public void onRosterChanged() {
            rosterChanged = true;
            possibleHolders = null;
        }

        /** A volume's report state has changed. */
        @Override
        public void run() {
            possibleHolders = null;
        }
    }
}
