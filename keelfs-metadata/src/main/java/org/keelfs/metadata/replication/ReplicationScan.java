package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.keelfs.metadata.block.BlockTable;

/** The totals of one pass over the block table. One thread fills each instance; afterwards only the candidate lists change. */
public final class ReplicationScan {
    /** The most blocks of one priority that a pass enqueues. */
    static final int MAX_CANDIDATE_COUNT = 32_768;

    private final int maxCandidateCount;
    private final int maxUnreadableCount;
    private final Map<RepairPriority, LongList> candidatesByPriority = new EnumMap<>(RepairPriority.class);
    private final Set<RepairPriority> truncatedPriorities = EnumSet.noneOf(RepairPriority.class);
    private final LongList unreadableBlockIds = new LongArrayList();
    private final BitSet neededLeavingNodes = new BitSet();
    private long closedBlockCount;
    private long underReplicatedBlockCount;
    private long missingBytes;
    private long heldBlockCount;
    private long heldBytes;
    private long cleanupBlockCount;
    private long unreadableBlockCount;
    private long lostBlockCount;
    private boolean hasExpectedUnreadableBlock;

    ReplicationScan(int maxCandidateCount, int maxUnreadableCount) {
        this.maxCandidateCount = maxCandidateCount;
        this.maxUnreadableCount = maxUnreadableCount;
    }

    public long getClosedBlockCount() {
        return closedBlockCount;
    }

    /** Returns the number of blocks that have a source, and for which the gate allows a copy. */
    public long getUnderReplicatedBlockCount() {
        return underReplicatedBlockCount;
    }

    /** Returns the bytes of the copies that the gate allows. */
    public long getMissingBytes() {
        return missingBytes;
    }

    /** Returns the number of blocks that need further copies if the absent and unaccounted nodes never return. */
    public long getHeldBlockCount() {
        return heldBlockCount;
    }

    public long getHeldBytes() {
        return heldBytes;
    }

    /** Returns the number of blocks that have their target, and need another rack or have replicas to delete. */
    public long getCleanupBlockCount() {
        return cleanupBlockCount;
    }

    /** Returns the number of blocks with no current replica outside absent volumes, including the lost ones. */
    public long getUnreadableBlockCount() {
        return unreadableBlockCount;
    }

    /** Returns the number of blocks with no current replica, while no node is unaccounted for. */
    public long getLostBlockCount() {
        return lostBlockCount;
    }

    /** Returns some of the unreadable blocks, as many as the pass was asked for. */
    public LongList getUnreadableBlockIds() {
        return unreadableBlockIds;
    }

    LongList getCandidates(RepairPriority priority) {
        return candidatesByPriority.computeIfAbsent(priority, _ -> new LongArrayList());
    }

    boolean hasOmittedCandidates(RepairPriority priority) {
        return truncatedPriorities.contains(priority);
    }

    /** Returns whether a block depends on this draining node. */
    boolean isNeeded(int nodeIndex) {
        return neededLeavingNodes.get(nodeIndex);
    }

    /** Returns whether a block is unreadable, and no operator has declared it lost. */
    boolean hasExpectedUnreadableBlock() {
        return hasExpectedUnreadableBlock;
    }

    boolean hasFindings() {
        return underReplicatedBlockCount + heldBlockCount + cleanupBlockCount + unreadableBlockCount > 0;
    }

    void addOpenBlock(int[] memberNodeIndexes) {
        Arrays.stream(memberNodeIndexes).forEach(neededLeavingNodes::set);
    }

    void addHealthyBlocks(int blockCount) {
        closedBlockCount += blockCount;
    }

    void addClosedBlock(BlockAssessment block, NodeCounts counts, BlockTable blocks) {
        closedBlockCount++;
        RepairPriority priority = block.findPriority(counts);
        if (priority != null) {
            addCandidate(block, counts, priority);
        }
        int shortfallIfAbsentAreLost = block.getShortfall() + block.getAbsentCount();
        if (shortfallIfAbsentAreLost <= 0) {
            return;
        }
        long length = blocks.getLength(block.getBlockId());
        int deficit = priority == null ? 0 : block.getDeficit(counts);
        missingBytes += deficit * length;
        block.getLeavingNodes().forEach(neededLeavingNodes::set);
        if (block.getReplicaCount() == 0 && counts.unaccountedNodeCount() == 0) {
            lostBlockCount++;
        } else {
            heldBlockCount += shortfallIfAbsentAreLost > deficit ? 1 : 0;
            heldBytes += (shortfallIfAbsentAreLost - deficit) * length;
        }
        if (block.getReplicaCount() == block.getAbsentCount()) {
            hasExpectedUnreadableBlock |= blocks.isExpected(block.getBlockId());
            if (unreadableBlockCount++ < maxUnreadableCount) {
                unreadableBlockIds.add(block.getBlockId());
            }
        }
    }

    void addAll(ReplicationScan part) {
        part.candidatesByPriority.forEach(
                (priority, blockIds) -> getCandidates(priority).addAll(blockIds));
        int sampleCount = Math.min(part.unreadableBlockIds.size(), maxUnreadableCount - unreadableBlockIds.size());
        unreadableBlockIds.addAll(part.unreadableBlockIds.subList(0, sampleCount));
        truncatedPriorities.addAll(part.truncatedPriorities);
        neededLeavingNodes.or(part.neededLeavingNodes);
        closedBlockCount += part.closedBlockCount;
        underReplicatedBlockCount += part.underReplicatedBlockCount;
        missingBytes += part.missingBytes;
        heldBlockCount += part.heldBlockCount;
        heldBytes += part.heldBytes;
        cleanupBlockCount += part.cleanupBlockCount;
        unreadableBlockCount += part.unreadableBlockCount;
        lostBlockCount += part.lostBlockCount;
        hasExpectedUnreadableBlock |= part.hasExpectedUnreadableBlock;
    }

    private void addCandidate(BlockAssessment block, NodeCounts counts, RepairPriority priority) {
        if (priority == RepairPriority.CLEANUP) {
            cleanupBlockCount++;
        } else {
            underReplicatedBlockCount++;
        }
        LongList candidates = getCandidates(priority);
        if (candidates.size() >= maxCandidateCount) {
            truncatedPriorities.add(priority);
        } else if (counts.writableNodeCount() > 0) {
            candidates.add(block.getBlockId());
        }
    }
}
