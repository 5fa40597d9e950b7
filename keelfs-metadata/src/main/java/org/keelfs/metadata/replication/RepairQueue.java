package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.time.Duration;
import java.util.Arrays;
import org.keelfs.core.BlockId;
import org.keelfs.core.config.Configuration;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.placement.BlockPlacement;
import org.keelfs.metadata.replication.CopyScheduler.RackChoice;

/**
 * The enqueued blocks, and the loop that starts work on them: the most urgent first, in slices that keep the apply thread
 * responsive. A finished copy or verification triggers the next slice. Called on the apply thread.
 */
final class RepairQueue implements AutoCloseable {

    /** A less urgent block gets its turn after this many more urgent ones in a row were busy. */
    private static final int MAX_BUSY_BLOCK_COUNT = 16;

    /** The next slice follows without a delay unless more blocks were busy than this ratio allows. */
    private static final int MIN_HANDLED_PER_BUSY_BLOCK = 4;

    private static final Duration SLICE_DELAY = Duration.ofMillis(1);

    /** Follows a slice in which most blocks found their nodes busy, so that the windows are nearly full. */
    private static final Duration BUSY_SLICE_DELAY = Duration.ofMillis(5);

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final NodeCounter nodeCounter;
    private final ReportBarrier barrier;
    private final CopyScheduler copies;
    private final ReplicaTrimmer trimmer;
    private final HolderTracker holderTracker;
    private final HolderDigestWriter digests;
    private final CopyLog copyLog;
    private final PostponedCopies postponedCopies;
    private final BlockAssessment assessment;
    private final QueuedSlots queuedSlots;

    /** Blocks with many replicas whose events have not been assessed yet. A slice is scheduled while there are any. */
    private final LongLinkedOpenHashSet deferredBlockIds = new LongLinkedOpenHashSet();

    private final IntArrayList volumeIndexes = new IntArrayList();
    private boolean limitedByRacks;
    private boolean sliceScheduled;
    private long rackMoveCount;
    private boolean closed;

    RepairQueue(
            ClusterView cluster,
            RepairEvidence evidence,
            BlockPlacement placement,
            NodeCounter nodeCounter,
            OrderSender orders,
            EditLog editLog,
            ReportBarrier barrier,
            Configuration configuration) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.nodeCounter = nodeCounter;
        queuedSlots = evidence.getQueuedSlots();
        this.barrier = barrier;
        assessment = new BlockAssessment(cluster, evidence);
        holderTracker = new HolderTracker(cluster, evidence, nodeCounter);
        copies = new CopyScheduler(
                cluster, evidence, holderTracker, placement, orders, editLog, configuration, this::handleCompletion);
        trimmer = new ReplicaTrimmer(cluster, evidence, placement, orders, copies, this::handleCompletion);
        digests = new HolderDigestWriter(
                cluster, evidence, nodeCounter, holderTracker, copies, editLog, this::enqueueBlock);
        copyLog = new CopyLog(cluster);
        postponedCopies = new PostponedCopies(cluster, placement);
    }

    long getRackMoveCount() {
        return rackMoveCount;
    }

    NodeCounts countNodes() {
        return nodeCounter.countNodes();
    }

    CopyScheduler getCopies() {
        return copies;
    }

    PostponedCopies getPostponedCopies() {
        return postponedCopies;
    }

    HolderTracker getHolderTracker() {
        return holderTracker;
    }

    HolderDigestWriter getDigests() {
        return digests;
    }

    ReportBarrier getBarrier() {
        return barrier;
    }

    ReplicaTrimmer getTrimmer() {
        return trimmer;
    }

    /** Returns the number of queued blocks that are below their target. */
    long getUnderReplicatedCount() {
        return Arrays.stream(RepairPriority.values())
                .filter(priority -> priority != RepairPriority.CLEANUP)
                .mapToLong(priority -> queuedSlots.getSlots(priority).size())
                .sum();
    }

    /** Queues the block if it needs work. Accepts any block id, also while a record is being applied. */
    void enqueueBlock(long blockId) {
        if (closed || !cluster.isClosed(blockId) || deferredBlockIds.contains(blockId)) {
            return;
        }
        cluster.locations().collectCurrentVolumes(blockId, volumeIndexes);
        if (volumeIndexes.size() <= BlockAssessment.MAX_USUAL_REPLICA_COUNT) {
            assessBlock(blockId);
        } else if (deferredBlockIds.add(blockId) && deferredBlockIds.size() == 1) {
            cluster.applyLoop().schedule(SLICE_DELAY, this::assessDeferredBlocks);
        }
    }

    private void assessDeferredBlocks() {
        for (SliceBudget budget = new SliceBudget(cluster); !deferredBlockIds.isEmpty() && budget.tryTakeBlock(); ) {
            assessBlock(deferredBlockIds.removeFirstLong());
        }
        if (!deferredBlockIds.isEmpty()) {
            cluster.applyLoop().schedule(SLICE_DELAY, this::assessDeferredBlocks);
        }
    }

    private void assessBlock(long blockId) {
        if (closed || !assessment.assessBlock(blockId)) {
            return;
        }
        if (cluster.hasHolderDigests() && !assessment.hasExactDigest()) {
            digests.markOutdated(blockId);
        }
        RepairPriority priority = assessment.findPriority(nodeCounter.countNodes());
        if (priority != null) {
            addBlock(priority, blockId);
        }
    }

    /** While set, a lost replica may go to a rack that has another, and moves for the rack rule wait. */
    void setLimitedByRacks(boolean limitedByRacks) {
        this.limitedByRacks = limitedByRacks;
    }

    /** Resumes the work on queued blocks, which stops in safe mode, at the barrier, and while every suitable node is busy. */
    void resumeWork() {
        scheduleSlice(SLICE_DELAY);
    }

    @Override
    public void close() {
        closed = true;
        digests.close();
    }

    private void addBlock(RepairPriority priority, long blockId) {
        queuedSlots.getSlots(priority).add(BlockId.getSlot(blockId));
        resumeWork();
    }

    private void handleCompletion(long blockId) {
        enqueueBlock(blockId);
        resumeWork();
    }

    private void scheduleSlice(Duration delay) {
        if (!sliceScheduled && !closed && queuedSlots.size() > 0) {
            sliceScheduled = true;
            cluster.applyLoop().schedule(delay, this::runSlice);
        }
    }

    private void runSlice() {
        cluster.applyLoop().assertInEventLoop();
        if (closed || cluster.safeMode().isOn() || !barrier.hasPassed()) {
            sliceScheduled = false;
            return;
        }
        NodeCounts counts = nodeCounter.countNodes();

        SliceBudget budget = new SliceBudget(cluster);
        int handledCount = 0;
        int totalBusyCount = 0;
        boolean hasUnvisitedBlocks = false;
        for (RepairPriority priority : RepairPriority.values()) {
            SlotSet slots = queuedSlots.getSlots(priority);
            long unvisitedCount = slots.size();
            int busyCount = 0;
            for (; unvisitedCount > 0 && busyCount < MAX_BUSY_BLOCK_COUNT && budget.tryTakeBlock(); unvisitedCount--) {
                int slot = slots.poll(cluster.blocks().getSlotCount());
                if (slot >= 0 && startWork(cluster.blocks().getBlockIdAt(slot), counts) == Attempt.BUSY) {
                    slots.add(slot);
                    busyCount++;
                    totalBusyCount++;
                } else {
                    busyCount = 0;
                    handledCount++;
                }
            }
            hasUnvisitedBlocks |= unvisitedCount > 0;
        }
        copies.sendOrders();
        if (hasUnvisitedBlocks && totalBusyCount * MIN_HANDLED_PER_BUSY_BLOCK <= handledCount) {
            // The loop first polls its sockets, and runs the calls that are waiting.
            cluster.applyLoop().execute(this::runSlice);
            return;
        }
        sliceScheduled = false;
        if (handledCount > 0 || hasUnvisitedBlocks) {
            scheduleSlice(handledCount >= totalBusyCount ? SLICE_DELAY : BUSY_SLICE_DELAY);
        }
    }

    private Attempt startWork(long blockId, NodeCounts counts) {
        // In this order, an incremental report that arrives in between is counted twice rather than not at all.
        IntList expectedNodes = copies.getTargetNodes(blockId);
        expectedNodes.addAll(IntList.of(evidence.getAwaitedNodes(blockId)));
        if (!assessment.assessBlock(blockId)) {
            return Attempt.IMPOSSIBLE;
        }
        if (assessment.getShortfall() > 0) {
            IntList unreportedNodes =
                    new IntArrayList(assessment.findUnreportedNodes(counts, assessment.getShortfall()));
            unreportedNodes.removeAll(expectedNodes);
            expectedNodes.addAll(unreportedNodes);
        }
        int unorderedCount = assessment.getShortfall() - expectedNodes.size();
        if (unorderedCount > 0 && assessment.getReplicaCount() > 0) {
            boolean isDrainCopy = assessment.hasTargetWithDrainingNodes();
            boolean acceptsAnyRack =
                    limitedByRacks && !isDrainCopy && RackDemand.countsEveryNode(counts, assessment.getTarget());
            Attempt attempt =
                    startCopy(expectedNodes, counts, acceptsAnyRack ? RackChoice.ANY_WITH_FREE_SLOT : RackChoice.BEST);
            if (attempt == Attempt.STARTED && unorderedCount > 1) {
                addBlock(
                        RepairPriority.ofReplicaCount(assessment.getReplicaCount() + expectedNodes.size() + 1),
                        blockId);
            }
            return attempt;
        }
        if (assessment.getShortfall() > 0 || !expectedNodes.isEmpty() || trimmer.isTrimming(blockId)) {
            return Attempt.IMPOSSIBLE;
        }
        Attempt attempt = trimmer.startTrim(assessment);
        if (attempt != Attempt.IMPOSSIBLE || !assessment.needsAnotherRack(counts)) {
            return attempt;
        }
        // The next scan queues a postponed move again.
        Attempt move = limitedByRacks ? Attempt.IMPOSSIBLE : startCopy(expectedNodes, counts, RackChoice.NEW_ONLY);
        rackMoveCount += move == Attempt.STARTED ? 1 : 0;
        return move;
    }

    private Attempt startCopy(IntList expectedNodes, NodeCounts counts, RackChoice rackChoice) {
        Attempt attempt = copies.startCopy(assessment, expectedNodes, counts, rackChoice);
        if (attempt == Attempt.STARTED) {
            copyLog.logCopy(assessment, expectedNodes, counts);
        } else if (attempt == Attempt.IMPOSSIBLE) {
            postponedCopies.addCopy();
        }
        return attempt;
    }
}
