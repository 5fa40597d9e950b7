package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.keelfs.core.config.Configuration;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.placement.BlockPlacement;

/**
 * The enqueued blocks, and the loop that starts work on them: the most urgent first, in slices that keep the apply thread
 * responsive. A finished copy or verification triggers the next slice. Called on the apply thread.
 */
final class RepairQueue implements AutoCloseable {
    private static final int MAX_BLOCKS_PER_PRIORITY = 2 * ReplicationScan.MAX_CANDIDATE_COUNT;

    /** A scan's candidates are queued a few at a time, to keep each slice short. */
    private static final int MAX_REFILL_BLOCKS_PER_SLICE = 512;

    /** A less urgent block gets its turn after this many more urgent ones in a row were busy. */
    private static final int MAX_BUSY_BLOCK_COUNT = 16;

    private static final Duration SLICE_DELAY = Duration.ofMillis(1);

    /** Follows a slice that found no node busy. It lets the loop poll its sockets and run the calls that are waiting. */
    private static final Duration BACKLOG_SLICE_DELAY = Duration.ofNanos(100_000);

    private static final Duration BUSY_SLICE_DELAY = Duration.ofMillis(5);

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final BlockPlacement placement;
    private final ReportBarrier barrier;
    private final CopyScheduler copies;
    private final ReplicaTrimmer trimmer;
    private final BlockAssessment assessment;
    private final Map<RepairPriority, LongLinkedOpenHashSet> blockIdsByPriority = new EnumMap<>(RepairPriority.class);
    private final Map<RepairPriority, LongList> candidatesByPriority = new EnumMap<>(RepairPriority.class);
    private boolean sliceScheduled;
    private boolean overflowed;
    private boolean closed;

    RepairQueue(
            ClusterView cluster,
            RepairEvidence evidence,
            BlockPlacement placement,
            OrderSender orders,
            ReportBarrier barrier,
            Configuration configuration) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.placement = placement;
        this.barrier = barrier;
        assessment = new BlockAssessment(cluster, evidence);
        copies = new CopyScheduler(cluster, evidence, placement, orders, configuration, this::handleCompletion);
        trimmer = new ReplicaTrimmer(cluster, evidence, placement, orders, this::handleCompletion);
    }

    CopyScheduler getCopies() {
        return copies;
    }

    ReportBarrier getBarrier() {
        return barrier;
    }

    ReplicaTrimmer getTrimmer() {
        return trimmer;
    }

    /** Returns the number of queued blocks that are below their target, without the scan's remaining candidates. */
    int getUnderReplicatedCount() {
        return countQueuedBlocks() - getBlockIds(RepairPriority.CLEANUP).size();
    }

    /** Returns whether the scan omitted blocks of some priority, and half of those that it listed are done. */
    boolean needsCandidates(ReplicationScan scan) {
        return Arrays.stream(RepairPriority.values())
                .anyMatch(priority -> scan.hasOmittedCandidates(priority)
                        && getCandidates(priority).size()
                                        + getBlockIds(priority).size()
                                < ReplicationScan.MAX_CANDIDATE_COUNT / 2);
    }

    /** Returns whether a nomination was dropped since the last call, which only a scan can make up for. */
    boolean pollOverflowed() {
        boolean result = overflowed;
        overflowed = false;
        return result;
    }

    /** Queues the block if it needs work. Accepts any block id, also while a record is being applied. */
    void enqueueBlock(long blockId) {
        if (closed || !assessment.assessBlock(blockId)) {
            return;
        }
        RepairPriority priority = assessment.findPriority(NodeCounts.take(cluster, placement));
        if (priority != null) {
            addBlock(priority, blockId);
        }
    }

    /** Takes over the scan's candidate lists, which supersede those of the previous one. */
    void replaceCandidates(ReplicationScan scan) {
        for (RepairPriority priority : RepairPriority.values()) {
            candidatesByPriority.put(priority, scan.getCandidates(priority));
        }
        resumeWork();
    }

    /** Resumes the work on queued blocks, which stops in safe mode, at the barrier, and while every suitable node is busy. */
    void resumeWork() {
        scheduleSlice(SLICE_DELAY);
    }

    @Override
    public void close() {
        closed = true;
    }

    private void addBlock(RepairPriority priority, long blockId) {
        LongLinkedOpenHashSet blockIds = getBlockIds(priority);
        if (blockIds.size() < MAX_BLOCKS_PER_PRIORITY) {
            blockIds.add(blockId);
            resumeWork();
        } else {
            overflowed = true;
        }
    }

    private void handleCompletion(long blockId) {
        enqueueBlock(blockId);
        resumeWork();
    }

    private void scheduleSlice(Duration delay) {
        if (!sliceScheduled && !closed && (countQueuedBlocks() > 0 || hasCandidates())) {
            sliceScheduled = true;
            cluster.applyLoop().schedule(delay, this::runSlice);
        }
    }

    private void runSlice() {
        if (closed || cluster.safeMode().isOn() || !barrier.tryPass()) {
            sliceScheduled = false;
            return;
        }
        NodeCounts counts = NodeCounts.take(cluster, placement);
        SliceBudget budget = new SliceBudget(cluster);
        boolean madeProgress = false;
        boolean foundBusyNode = false;
        boolean hasUnvisitedBlocks = false;
        for (RepairPriority priority : RepairPriority.values()) {
            LongLinkedOpenHashSet blockIds = refillBlockIds(priority);
            int unvisitedCount = blockIds.size();
            int busyCount = 0;
            for (; unvisitedCount > 0 && busyCount < MAX_BUSY_BLOCK_COUNT && budget.tryTakeBlock(); unvisitedCount--) {
                long blockId = blockIds.removeFirstLong();
                if (startWork(blockId, counts) == Attempt.BUSY) {
                    blockIds.add(blockId);
                    busyCount++;
                    foundBusyNode = true;
                } else {
                    busyCount = 0;
                    madeProgress = true;
                }
            }
            hasUnvisitedBlocks |= unvisitedCount > 0;
        }
        sliceScheduled = false;
        if (madeProgress || hasUnvisitedBlocks) {
            scheduleSlice(!foundBusyNode ? BACKLOG_SLICE_DELAY : madeProgress ? SLICE_DELAY : BUSY_SLICE_DELAY);
        }
    }

    private LongLinkedOpenHashSet refillBlockIds(RepairPriority priority) {
        LongLinkedOpenHashSet blockIds = getBlockIds(priority);
        LongList candidates = getCandidates(priority);
        int freeCount = Math.min(MAX_REFILL_BLOCKS_PER_SLICE, ReplicationScan.MAX_CANDIDATE_COUNT - blockIds.size());
        for (int count = Math.min(candidates.size(), freeCount); count > 0; count--) {
            blockIds.add(candidates.removeLong(candidates.size() - 1));
        }
        return blockIds;
    }

    private Attempt startWork(long blockId, NodeCounts counts) {
        // In this order, a incremental report that arrives in between is counted twice rather than not at all.
        IntList expectedNodes = copies.getTargetNodes(blockId);
        expectedNodes.addAll(IntList.of(evidence.getAwaitedNodes(blockId)));
        if (!assessment.assessBlock(blockId)) {
            return Attempt.IMPOSSIBLE;
        }
        int unorderedCount = assessment.getDeficit(counts) - expectedNodes.size();
        if (unorderedCount > 0 && assessment.getReplicaCount() > 0) {
            Attempt attempt = copies.startCopy(assessment, expectedNodes, false);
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
        return attempt == Attempt.IMPOSSIBLE && assessment.needsAnotherRack(counts)
                ? copies.startCopy(assessment, expectedNodes, true)
                : attempt;
    }

    private LongLinkedOpenHashSet getBlockIds(RepairPriority priority) {
        return blockIdsByPriority.computeIfAbsent(priority, _ -> new LongLinkedOpenHashSet());
    }

    private LongList getCandidates(RepairPriority priority) {
        return candidatesByPriority.getOrDefault(priority, LongList.of());
    }

    private int countQueuedBlocks() {
        int count = 0;
        for (LongLinkedOpenHashSet blockIds : blockIdsByPriority.values()) {
            count += blockIds.size();
        }
        return count;
    }

    private boolean hasCandidates() {
        return candidatesByPriority.values().stream().anyMatch(candidates -> !candidates.isEmpty());
    }
}
