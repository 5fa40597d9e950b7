package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.placement.BlockPlacement;

/**
 * The nominated blocks, and the loop that starts work on them: the most urgent first, in slices that keep the apply thread
 * responsive. A finished copy or verification triggers the next slice. Called on the apply thread.
 */
final class RepairQueue implements AutoCloseable {
    private static final int MAX_BLOCKS_PER_URGENCY = 2 * BlockCensus.MAX_CANDIDATE_COUNT;
    private static final int BLOCKS_PER_SLICE = 128;
    private static final Duration SLICE_DELAY = Duration.ofMillis(1);
    private static final Duration BUSY_SLICE_DELAY = Duration.ofMillis(10);

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final BlockPlacement placement;
    private final CopyScheduler copies;
    private final ReplicaTrimmer trimmer;
    private final BlockAssessment assessment;
    private final Map<Urgency, LongLinkedOpenHashSet> blockIdsByUrgency = new EnumMap<>(Urgency.class);
    private boolean sliceScheduled;
    private boolean overflowed;
    private boolean closed;

    RepairQueue(
            ClusterView cluster,
            RepairEvidence evidence,
            BlockPlacement placement,
            OrderSender orders,
            int maxCopiesPerNode) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.placement = placement;
        assessment = new BlockAssessment(cluster, evidence);
        copies = new CopyScheduler(cluster, evidence, placement, orders, maxCopiesPerNode, this::handleCompletion);
        trimmer = new ReplicaTrimmer(cluster, evidence, placement, orders, this::handleCompletion);
    }

    CopyScheduler getCopies() {
        return copies;
    }

    ReplicaTrimmer getTrimmer() {
        return trimmer;
    }

    /** Returns the number of queued blocks that are below their target. */
    int getUnderReplicatedCount() {
        return getSize() - getBlockIds(Urgency.CLEANUP).size();
    }

    int getSize() {
        return blockIdsByUrgency.values().stream()
                .mapToInt(LongLinkedOpenHashSet::size)
                .sum();
    }

    /** Returns whether a nomination was dropped since the last call, which only a census can make up for. */
    boolean pollOverflowed() {
        boolean result = overflowed;
        overflowed = false;
        return result;
    }

    /** Queues the block if it needs work. Accepts any block id, also while a record is being applied. */
    void nominateBlock(long blockId) {
        if (closed || !assessment.assessBlock(blockId)) {
            return;
        }
        Urgency urgency = assessment.findUrgency(NodeCounts.take(cluster, placement));
        if (urgency != null) {
            addBlock(urgency, blockId);
        }
    }

    void addCandidates(BlockCensus census) {
        for (Urgency urgency : Urgency.values()) {
            census.getCandidates(urgency).forEach(blockId -> addBlock(urgency, blockId));
        }
    }

    /** Resumes the work on queued blocks, which stops in safe mode and while every suitable node is busy. */
    void resumeWork() {
        scheduleSlice(SLICE_DELAY);
    }

    @Override
    public void close() {
        closed = true;
    }

    private void addBlock(Urgency urgency, long blockId) {
        LongLinkedOpenHashSet blockIds = getBlockIds(urgency);
        if (blockIds.size() < MAX_BLOCKS_PER_URGENCY) {
            blockIds.add(blockId);
            resumeWork();
        } else {
            overflowed = true;
        }
    }

    private void handleCompletion(long blockId) {
        nominateBlock(blockId);
        resumeWork();
    }

    private void scheduleSlice(Duration delay) {
        if (!sliceScheduled && !closed && getSize() > 0) {
            sliceScheduled = true;
            cluster.applyLoop().schedule(delay, this::runSlice);
        }
    }

    private void runSlice() {
        if (closed || cluster.safeMode().isOn()) {
            sliceScheduled = false;
            return;
        }
        NodeCounts counts = NodeCounts.take(cluster, placement);
        boolean madeProgress = false;
        boolean hasUnvisitedBlocks = false;
        for (Urgency urgency : Urgency.values()) {
            LongLinkedOpenHashSet blockIds = getBlockIds(urgency);
            hasUnvisitedBlocks |= blockIds.size() > BLOCKS_PER_SLICE;
            int busyCount = 0;
            for (int count = Math.min(blockIds.size(), BLOCKS_PER_SLICE); count > 0; count--) {
                long blockId = blockIds.removeFirstLong();
                if (startWork(blockId, counts) == Attempt.BUSY) {
                    blockIds.add(blockId);
                    busyCount++;
                } else {
                    madeProgress = true;
                }
            }
            if (busyCount == 0 && !blockIds.isEmpty()) {
                break;
            }
        }
        sliceScheduled = false;
        if (madeProgress || hasUnvisitedBlocks) {
            scheduleSlice(madeProgress ? SLICE_DELAY : BUSY_SLICE_DELAY);
        }
    }

    private Attempt startWork(long blockId, NodeCounts counts) {
        // In this order, a receipt that arrives in between is counted twice rather than not at all.
        IntList expectedNodes = copies.getTargetNodes(blockId);
        expectedNodes.addAll(IntList.of(evidence.getAwaitedNodes(blockId)));
        if (!assessment.assessBlock(blockId)) {
            return Attempt.IMPOSSIBLE;
        }
        int unorderedCount = assessment.getDeficit(counts) - expectedNodes.size();
        if (unorderedCount > 0 && assessment.getReplicaCount() > 0) {
            Attempt attempt = copies.startCopy(assessment, expectedNodes, false);
            if (attempt == Attempt.STARTED && unorderedCount > 1) {
                addBlock(Urgency.ofReplicaCount(assessment.getReplicaCount() + expectedNodes.size() + 1), blockId);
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

    private LongLinkedOpenHashSet getBlockIds(Urgency urgency) {
        return blockIdsByUrgency.computeIfAbsent(urgency, _ -> new LongLinkedOpenHashSet());
    }
}
