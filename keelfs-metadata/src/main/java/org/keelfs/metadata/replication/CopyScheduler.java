package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.keelfs.core.BlockId;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.order.proto.CancelCopyOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.DistinctIntList;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.order.OrderSender.CopyCommand;
import org.keelfs.metadata.placement.BlockPlacement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts, tracks and cancels repair copies, within each node's limit. Called on the apply thread. */
final class CopyScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(CopyScheduler.class);

    /** A failed copy keeps its nodes busy for this long, or a node that fails quickly would attract every copy. */
    private static final Duration FAILURE_DELAY = Duration.ofSeconds(1);

    /** After a failure, a source is used for this long only if the other holders are busy. It may be about to fall silent. */
    private static final long SOURCE_PENALTY_NANOS = Duration.ofSeconds(10).toNanos();

    /** For this long, the small copies of one source go to the same few targets, and so reuse their connections. */
    private static final long PAIRING_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

    private static final int PAIRED_TARGET_COUNT = 4;

    /** The number of nodes among which a block's paired targets are sought. */
    private static final int MAX_PAIRING_PROBE_COUNT = 32;

    /** The copies in flight reach every node's full window in this many steps, or in steps of 16 windows if that is faster. */
    private static final int SLOW_START_STEP_COUNT = 60;

    private static final int MIN_WINDOWS_PER_STEP = 16;

    /** The racks to which a copy may go. */
    enum RackChoice {
        /** Only a rack with no replica. */
        NEW_ONLY,
        /** A rack with the fewest replicas, even if the copy has to wait for it. */
        BEST,
        /** The best rack that has a node whose window is not full. */
        ANY_WITH_FREE_SLOT
    }

    private static final class Copy {
        final ReplicaVersion version;
        final int sourceNode;
        final int targetNode;

        /** Empty unless the copy is part of a {@link ReplicaMove}. */
        final String targetVolumeId;

        long startNanos;
        boolean cancelled;
        boolean failed;

        Copy(ReplicaVersion version, int sourceNode, int targetNode, String targetVolumeId) {
            this.targetVolumeId = targetVolumeId;
            this.version = version;
            this.sourceNode = sourceNode;
            this.targetNode = targetNode;
        }

        boolean isMove() {
            return !targetVolumeId.isEmpty();
        }
    }

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final BlockPlacement placement;
    private final OrderSender orders;
    private final HolderTracker holderTracker;
    private final CopyJournal journal;
    private final LongConsumer completionListener;
    private final RandomGenerator random;
    private final BlockAssessment assessment;
    private final Long2ObjectLinkedOpenHashMap<List<Copy>> copiesByBlockId = new Long2ObjectLinkedOpenHashMap<>();
    private final Int2LongMap failureNanosBySource = new Int2LongOpenHashMap();
    private final CopyFailures failures;
    private final CopyWindows outgoing;
    private final CopyWindows incoming;
    private final DistinctIntList fullTargets = new DistinctIntList();
    private int copyCount;
    private long totalWindowSlots;

    /** {@code completionListener} gets the block of each copy that has ended. */
    CopyScheduler(
            ClusterView cluster,
            RepairEvidence evidence,
            HolderTracker holderTracker,
            BlockPlacement placement,
            OrderSender orders,
            EditLog editLog,
            Configuration configuration,
            LongConsumer completionListener) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.placement = placement;
        this.orders = orders;
        this.holderTracker = holderTracker;
        journal = new CopyJournal(editLog, cluster.accounting(), orders);
        failures = new CopyFailures(
                cluster.runtime().getClock(),
                nodeIndex -> cluster.roster().getNode(nodeIndex).rackIndex());
        outgoing = new CopyWindows(configuration, cluster.runtime().getClock());
        incoming = new CopyWindows(configuration, cluster.runtime().getClock());
        this.completionListener = completionListener;
        random = cluster.runtime().createRandom();
        assessment = new BlockAssessment(cluster, evidence);
    }

    /** Returns the copies in flight, without the balancer's. */
    int getCopyCount() {
        return copyCount;
    }

    /** Journals the copies that have started or failed, and sends the orders. A task that starts a copy must call it. */
    void sendOrders() {
        journal.flushBatch();
    }

    CopyJournal getJournal() {
        return journal;
    }

    /** Records, also for the other servers, that the node has no current replica, or is ordered to delete it. */
    void recordDenial(long blockId, int nodeIndex) {
        evidence.removeAwaitedNode(blockId, nodeIndex);
        holderTracker.recordDenial(blockId, nodeIndex);
        journal.addFailure(blockId, nodeIndex);
    }

    /** Avoids a running node as a target, because it accepts no order connection. */
    void recordRefusal(int nodeIndex) {
        failures.recordRefusal(nodeIndex);
    }

    void removeExpiredFailures() {
        failures.removeExpiredFailures();
    }

    /** Takes one step of the slow start, which keeps a repair from opening a connection to every node at once. */
    void growTotalWindow() {
        outgoing.updateTime();
        incoming.updateTime();
        long windowCount = Math.max(MIN_WINDOWS_PER_STEP, cluster.roster().getNodeCount() / SLOW_START_STEP_COUNT);
        totalWindowSlots = incoming.getTotalUsedSlots() + windowCount * CopyWindows.SLOT_COUNT;
    }

    /** Returns whether a copy of the block's current version is in flight, and has neither failed nor been cancelled. */
    boolean hasRunningCopy(long blockId) {
        return copiesByBlockId.getOrDefault(blockId, List.of()).stream()
                .anyMatch(copy -> !copy.cancelled && cluster.isCurrentOrTruncated(copy.version));
    }

    /** Returns the nodes that are receiving a copy of the block. */
    IntList getTargetNodes(long blockId) {
        IntList targetNodes = new IntArrayList(0);
        copiesByBlockId.getOrDefault(blockId, List.of()).forEach(copy -> targetNodes.add(copy.targetNode));
        return targetNodes;
    }

    /** Returns those of {@link #getTargetNodes} that may get a current replica. */
    IntList getPossibleTargetNodes(long blockId) {
        IntList targetNodes = new IntArrayList(0);
        for (Copy copy : copiesByBlockId.getOrDefault(blockId, List.of())) {
            if (!copy.failed && cluster.isCurrentOrTruncated(copy.version)) {
                targetNodes.add(copy.targetNode);
            }
        }
        return targetNodes;
    }

    /**
     * Starts one copy of an assessed block.
     *
     * @param expectedNodes the nodes whose replica is on its way, or may be unreported
     */
    Attempt startCopy(BlockAssessment block, IntList expectedNodes, NodeCounts counts, RackChoice rackChoice) {
        boolean needsNewRack = rackChoice == RackChoice.NEW_ONLY;
        IntList sourceNodes = new IntArrayList(block.getPresentNodes());
        sourceNodes.removeIf(nodeIndex -> !cluster.liveness().isResponsive(nodeIndex));
        int sourceNode = chooseSource(sourceNodes);
        if (sourceNode == BlockPlacement.NO_NODE) {
            return Attempt.IMPOSSIBLE;
        }
        if (outgoing.isFull(sourceNode) || isTotalWindowFull()) {
            return Attempt.BUSY;
        }
        ReplicaVersion version = cluster.getVersion(block.getBlockId());
        IntList holders = new IntArrayList(block.getCountedNodes());
        holders.addAll(expectedNodes);
        IntPredicate isIrreplaceable = findIrreplaceableNodes(version)::contains;
        IntPredicate isFailing = nodeIndex -> failures.isFailingTarget(sourceNodes, nodeIndex);
        int workingNode = chooseTarget(sourceNode, version.getLength(), holders, isIrreplaceable.or(isFailing));
        if (rackChoice == RackChoice.ANY_WITH_FREE_SLOT
                && workingNode != BlockPlacement.NO_NODE
                && incoming.isFull(workingNode)) {
            workingNode = chooseTarget(
                    sourceNode,
                    version.getLength(),
                    holders,
                    isIrreplaceable.or(isFailing).or(incoming::isFull));
            if (workingNode == BlockPlacement.NO_NODE) {
                return Attempt.BUSY;
            }
        }
        // A missing replica goes to a worse rack rather than to a failing target, which is the last choice.
        int targetNode = workingNode != BlockPlacement.NO_NODE || needsNewRack
                ? workingNode
                : chooseFailingTarget(version.getLength(), holders, isIrreplaceable);
        if (targetNode == BlockPlacement.NO_NODE
                || (needsNewRack && placement.countInSameRack(holders, targetNode) > 0)) {
            return Attempt.IMPOSSIBLE;
        }
        if (failures.hasFailed(sourceNode, targetNode)) {
            sourceNodes.removeIf(nodeIndex -> failures.hasFailed(nodeIndex, targetNode));
            sourceNode = sourceNodes.isEmpty() ? sourceNode : chooseSource(sourceNodes);
        }
        // A successor expects no copy on a node whose return is not journaled; see ReportBarrier.
        if (outgoing.isFull(sourceNode)
                || incoming.isFull(targetNode)
                || cluster.roster().isAbsent(targetNode)
                || cluster.roster().isLost(targetNode)) {
            return Attempt.BUSY;
        }
        orderCopy(new Copy(version, sourceNode, targetNode, ""), counts);
        return Attempt.STARTED;
    }

    /** Starts the copy of a move and returns true, unless a window is full. */
    boolean tryStartMove(ReplicaMove move, NodeCounts counts) {
        Copy copy = new Copy(
                move.version(),
                move.source().nodeIndex(),
                move.target().nodeIndex(),
                move.target().id());
        if (outgoing.isFull(copy.sourceNode) || incoming.isFull(copy.targetNode) || isTotalWindowFull()) {
            return false;
        }
        orderCopy(copy, counts);
        return true;
    }

    private boolean isTotalWindowFull() {
        return incoming.getTotalUsedSlots() >= totalWindowSlots;
    }

    private void orderCopy(Copy copy, NodeCounts counts) {
        long blockId = copy.version.getBlockId();
        int holderDigest =
                holderTracker.computeDigestForCopy(blockId, getPossibleTargetNodes(blockId), copy.targetNode, counts);
        copy.startNanos = cluster.nowNanos();
        copiesByBlockId.computeIfAbsent(blockId, _ -> new ArrayList<>(1)).add(copy);
        outgoing.addCopy(copy.sourceNode, copy.version.getLength());
        incoming.addCopy(copy.targetNode, copy.version.getLength());
        copyCount += copy.isMove() ? 0 : 1;
        journal.addOrder(
                new CopyCommand(
                        copy.targetNode,
                        copy.targetVolumeId,
                        copy.sourceNode,
                        copy.version,
                        result -> handleResult(copy, result)),
                holderDigest);
    }

    /**
     * Cancels the copies whose block has changed or has enough replicas again, or whose source has gone. Successive calls
     * visit the blocks in rotation.
     */
    void cancelNeedlessCopies(NodeCounts counts) {
        SliceBudget budget = new SliceBudget(cluster);
        for (int count = copiesByBlockId.size(); count > 0 && budget.tryTakeBlock(); count--) {
            List<Copy> copies = copiesByBlockId.getAndMoveToLast(copiesByBlockId.firstLongKey());
            boolean isClosed = assessment.assessBlock(copies.getFirst().version.getBlockId());
            int neededCount = !isClosed ? 0 : assessment.needsAnotherRack(counts) ? 1 : assessment.getShortfall();
            for (Copy copy : copies) {
                if (copy.cancelled || (isClosed && assessment.getCountedNodes().contains(copy.targetNode))) {
                    continue;
                }
                if ((neededCount > 0 || (neededCount == 0 && copy.isMove()))
                        && cluster.isCurrentOrTruncated(copy.version)
                        && !cluster.liveness().isSilent(copy.sourceNode)) {
                    neededCount--;
                } else {
                    copy.cancelled = true;
                    CancelCopyOrder.Builder order = CancelCopyOrder.newBuilder().setBlockId(copy.version.getBlockId());
                    orders.sendOrder(copy.targetNode, Order.newBuilder().setCancelCopy(order), _ -> {});
                }
            }
        }
    }

    /**
     * Every source is paired by the same shifts of its index, which spreads the copies evenly over the targets. If all its paired
     * targets are full, the copy waits: a connection for each copy would halve the rate of nodes that are already saturated.
     */
    private int chooseTarget(int sourceNode, long length, IntList holders, IntPredicate isExcluded) {
        long period = cluster.nowNanos() / PAIRING_PERIOD_NANOS;
        fullTargets.clear();
        for (int index = 0; incoming.isSmall(length) && index < MAX_PAIRING_PROBE_COUNT; index++) {
            long shift = HashCommon.murmurHash3(period * MAX_PAIRING_PROBE_COUNT + index);
            int nodeIndex = Math.floorMod(sourceNode + shift, cluster.roster().getNodeCount());
            if (placement.countInSameRack(holders, nodeIndex) == 0
                    && !isExcluded.test(nodeIndex)
                    && !placement.isSuspected(nodeIndex)
                    && placement.isWritable(nodeIndex, length)
                    && (!incoming.isFull(nodeIndex)
                            || (fullTargets.add(nodeIndex) && fullTargets.size() == PAIRED_TARGET_COUNT))) {
                return nodeIndex;
            }
        }
        return placement.chooseRepairTarget(
                length, holders, isExcluded, incoming::getUsedSlots, CopyWindows.SLOT_COUNT);
    }

    /** Ignores racks, so that every failing target is retried. */
    private int chooseFailingTarget(long length, IntList holders, IntPredicate isExcluded) {
        return placement.chooseRepairTarget(
                length, IntList.of(), isExcluded.or(holders::contains), incoming::getUsedSlots, CopyWindows.SLOT_COUNT);
    }

    /** Returns the node with the lowest rank, or NO_NODE if {@code sourceNodes} is empty. Ties are broken at random. */
    private int chooseSource(IntList sourceNodes) {
        int startPosition = random.nextInt(Math.max(1, sourceNodes.size()));
        int bestNode = BlockPlacement.NO_NODE;
        for (int offset = 0; offset < sourceNodes.size(); offset++) {
            int nodeIndex = sourceNodes.getInt((startPosition + offset) % sourceNodes.size());
            if (bestNode == BlockPlacement.NO_NODE || rankSource(nodeIndex) < rankSource(bestNode)) {
                bestNode = nodeIndex;
            }
        }
        return bestNode;
    }

    /** Ranks by used slots. A source that is suspected or failed recently comes after the others that are not full. */
    private int rankSource(int nodeIndex) {
        boolean failedRecently = failureNanosBySource.containsKey(nodeIndex)
                && cluster.nowNanos() - failureNanosBySource.get(nodeIndex) < SOURCE_PENALTY_NANOS;
        return outgoing.isFull(nodeIndex)
                ? Integer.MAX_VALUE
                : outgoing.getUsedSlots(nodeIndex)
                        + (failedRecently || placement.isSuspected(nodeIndex) ? CopyWindows.SLOT_COUNT : 0);
    }

    /** Returns the nodes whose replica has a later stamp, which a copy must not replace. */
    private IntList findIrreplaceableNodes(ReplicaVersion version) {
        int slot = BlockId.getSlot(version.getBlockId());
        if (cluster.locations().findIrregularSlot(slot, slot + 1) < 0) {
            return IntList.of();
        }
        IntList nodeIndexes = new IntArrayList(0);
        for (ClassifiedReplica classified : cluster.locations().getReplicas(version.getBlockId())) {
            boolean isReplacedByPrefix =
                    version.getSealed() && classified.replica().status() == ReplicaStatus.REPLICA_STATUS_CORRUPT;
            if (!isReplacedByPrefix
                    && (classified.verdict() == Verdict.UNKNOWN
                            || classified.replica().stamp() > version.getGenerationStamp())) {
                nodeIndexes.add(classified.nodeIndex());
            }
        }
        return nodeIndexes;
    }

    private void awaitTarget(Copy copy) {
        long blockId = copy.version.getBlockId();
        // An append that changes nothing leaves the copy current.
        if (cluster.isCurrentOrTruncated(copy.version) || !cluster.isClosed(blockId)) {
            evidence.addAwaitedNode(blockId, copy.targetNode);
        } else if (cluster.blocks().getStamp(blockId) == copy.version.getGenerationStamp()) {
            evidence.addShorterReplica(blockId, copy.targetNode);
        }
    }

    private void handleResult(Copy copy, OrderResult result) {
        Outcome outcome = result.getOutcome();
        // A copy whose result is lost may have succeeded, so its target is asked before it is ordered again (I8).
        if (outcome == Outcome.OUTCOME_DONE || outcome == Outcome.OUTCOME_UNKNOWN) {
            awaitTarget(copy);
        } else {
            copy.failed = true;
            if (cluster.isCurrentOrTruncated(copy.version)) {
                holderTracker.recordDenial(copy.version.getBlockId(), copy.targetNode);
                journal.addFailure(copy.version.getBlockId(), copy.targetNode);
            }
        }
        if (outcome == Outcome.OUTCOME_DONE) {
            outgoing.recordSuccess(copy.sourceNode, copy.version.getLength(), copy.startNanos);
            incoming.recordSuccess(copy.targetNode, copy.version.getLength(), copy.startNanos);
            failures.recordSuccess(copy.sourceNode, copy.targetNode);
        }
        if (outcome == Outcome.OUTCOME_DONE || outcome == Outcome.OUTCOME_CANCELLED) {
            finishCopy(copy);
            return;
        }
        outgoing.recordFailure(copy.sourceNode);
        incoming.recordFailure(copy.targetNode);
        if (outcome != Outcome.OUTCOME_UNKNOWN
                && outcome != Outcome.OUTCOME_REFUSED
                && cluster.isCurrentOrTruncated(copy.version)) {
            failures.recordFailure(copy.sourceNode, copy.targetNode);
        }
        if (outcome == Outcome.OUTCOME_SOURCE_FAILED) {
            failureNanosBySource.put(copy.sourceNode, cluster.nowNanos());
        }
        LOG.info(
                "Copy of block {} from {} to {} ended with {}: {}",
                copy.version.getBlockId(),
                cluster.roster().getNode(copy.sourceNode).name(),
                cluster.roster().getNode(copy.targetNode).name(),
                outcome,
                result.getDetail());
        copy.cancelled = true;
        cluster.applyLoop().schedule(FAILURE_DELAY, () -> {
            // A node that has crashed is no longer responsive by now, and must not be avoided after its restart.
            if (outcome == Outcome.OUTCOME_REFUSED && cluster.liveness().isResponsive(copy.targetNode)) {
                failures.recordRefusal(copy.targetNode);
            }
            finishCopy(copy);
        });
    }

    private void finishCopy(Copy copy) {
        long blockId = copy.version.getBlockId();
        List<Copy> copies = copiesByBlockId.get(blockId);
        copies.remove(copy);
        if (copies.isEmpty()) {
            copiesByBlockId.remove(blockId);
        }
        outgoing.removeCopy(copy.sourceNode, copy.version.getLength());
        incoming.removeCopy(copy.targetNode, copy.version.getLength());
        copyCount -= copy.isMove() ? 0 : 1;
        completionListener.accept(blockId);
    }
}
