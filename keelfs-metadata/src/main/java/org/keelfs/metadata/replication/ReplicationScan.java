package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.proto.ServiceState;

/** The totals of one pass over the block table. One thread fills each instance. */
public final class ReplicationScan {

    /** A block with no replica on a present volume. It is {@code lost} if no absent or unreported volume can have one. */
    public record UnreadableBlock(long blockId, boolean open, boolean lost) {}

    /** Bounds the record that withdraws their declared loss. */
    private static final int MAX_RETURNED_BLOCK_COUNT = 50_000;

    /** Bounds the blocks that {@link DrainMonitor} assesses again. */
    static final int MAX_UNREPORTED_BLOCK_COUNT = 1000;

    private final int maxListedCount;

    private final List<UnreadableBlock> unreadableBlocks = new ArrayList<>();
    private final List<Long> degradedOpenBlockIds = new ArrayList<>();
    private final BitSet indispensableNodes = new BitSet();
    private final List<Long> underReplicatedBlockIds = new ArrayList<>();
    private final List<Long> returnedBlockIds = new ArrayList<>();
    private final List<Long> unreportedBlockIds = new ArrayList<>();
    private final Int2LongMap openBlockIdsByNode = new Int2LongOpenHashMap();
    private final Int2LongMap closedBlockIdsByLeavingNode = new Int2LongOpenHashMap();
    private final Int2LongOpenHashMap chargedBytesBySource = new Int2LongOpenHashMap();
    private final RackDemand rackDemand = new RackDemand();
    private long maxMissingReplicaBytes;
    private long unreportedSingleReplicaCount;
    private long closedBlockCount;
    private long underReplicatedBlockCount;
    private long missingBytes;
    private long heldBlockCount;
    private long heldBytes;
    private long chargedBytes;
    private long waitingSingleReplicaCount;
    private long cleanupBlockCount;
    private long unreadableBlockCount;
    private long lostBlockCount;
    private long expectedUnreadableBlockCount;
    private long expectedLostBlockCount;
    private long expectedLostSingleReplicaCount;
    private long openBlockCount;
    private long degradedOpenBlockCount;

    ReplicationScan(int maxListedCount) {
        this.maxListedCount = maxListedCount;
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

    /** Returns the number of blocks with no current replica, while no volume is unaccounted for or returning. */
    public long getLostBlockCount() {
        return lostBlockCount;
    }

    /** Returns some of the unreadable blocks, as many as the pass was asked for. */
    public List<UnreadableBlock> getUnreadableBlocks() {
        return unreadableBlocks;
    }

    /** Returns the number of unreadable blocks that no operator has declared lost. */
    public long getExpectedUnreadableBlockCount() {
        return expectedUnreadableBlockCount;
    }

    /** Returns the number of lost blocks that no operator has declared lost. An open one counts only with a member in maintenance. */
    public long getExpectedLostBlockCount() {
        return expectedLostBlockCount;
    }

    /** Returns the number of those that have replication 1. */
    public long getExpectedLostSingleReplicaCount() {
        return expectedLostSingleReplicaCount;
    }

    /** Returns the number of blocks at replication 1 that are unreadable and not lost. */
    public long getWaitingSingleReplicaCount() {
        return waitingSingleReplicaCount;
    }

    public long getOpenBlockCount() {
        return openBlockCount;
    }

    /** Returns the number of open blocks with fewer serving members than their replication or their pipeline. */
    public long getDegradedOpenBlockCount() {
        return degradedOpenBlockCount;
    }

    /** Returns some of the degraded open blocks, as many as the pass was asked for. */
    public List<Long> getDegradedOpenBlockIds() {
        return degradedOpenBlockIds;
    }

    /** Returns the bytes that the stated time (P5) allows for the missing and the held replicas. */
    public long getChargedBytes() {
        return chargedBytes;
    }

    /** Returns the most charged bytes that one node sends if each block's holders share its copies, and at least one block. */
    long getBusiestNodeBytes() {
        return chargedBytesBySource.values().longStream().reduce(maxMissingReplicaBytes, Math::max);
    }

    RackDemand getRackDemand() {
        return rackDemand;
    }

    /** Returns some of the under-replicated and held blocks, as many as the pass was asked for. */
    public List<Long> getUnderReplicatedBlockIds() {
        return underReplicatedBlockIds;
    }

    /** Returns the number of closed blocks at replication 1 that have no replica, and are not declared lost. */
    public long getUnreportedSingleReplicaCount() {
        return unreportedSingleReplicaCount;
    }

    /** Returns a block on this draining node that lacks its target elsewhere or is open, or {@link BlockTable#NO_BLOCK}. */
    public long findDependentBlock(int nodeIndex) {
        return closedBlockIdsByLeavingNode.getOrDefault(
                nodeIndex, openBlockIdsByNode.getOrDefault(nodeIndex, BlockTable.NO_BLOCK));
    }

    /** Returns blocks that are declared lost, and have a current replica again. */
    List<Long> getReturnedBlockIds() {
        return returnedBlockIds;
    }

    /** Returns the first closed blocks that are unreadable, are not declared lost, and have fewer replicas than their target, and open ones whose members are all lost. */
    List<Long> getUnreportedBlockIds() {
        return unreportedBlockIds;
    }

    /** Returns whether a block on this draining or decommissioned node is open, or has no present replica that counts. */
    boolean isIndispensable(int nodeIndex) {
        return indispensableNodes.get(nodeIndex);
    }

    boolean hasFindings() {
        return underReplicatedBlockCount
                        + heldBlockCount
                        + cleanupBlockCount
                        + unreadableBlockCount
                        + degradedOpenBlockCount
                        + returnedBlockIds.size()
                > 0;
    }

    void addOpenBlock(PipelineAssessment pipeline, ClusterView cluster) {
        Roster roster = cluster.roster();
        openBlockCount++;
        pipeline.members().forEach(indispensableNodes::set);
        pipeline.members().forEach(nodeIndex -> openBlockIdsByNode.put(nodeIndex, pipeline.blockId()));
        if (!pipeline.isDegraded()) {
            return;
        }
        degradedOpenBlockCount++;
        addSample(degradedOpenBlockIds, pipeline.blockId());
        addOtherHolders(pipeline, cluster);
        if (pipeline.availableCount() == 0) {
            addUnreadableBlock(pipeline.blockId(), pipeline.target(), true, pipeline.absentCount() == 0);
            boolean hasMemberInMaintenance = pipeline.members()
                    .intStream()
                    .anyMatch(nodeIndex -> roster.getNode(nodeIndex).serviceState() == ServiceState.MAINTENANCE
                            && !roster.isLost(nodeIndex));
            addExpectedUnreadableBlock(pipeline.target(), pipeline.absentCount() == 0 && hasMemberInMaintenance);
            if (pipeline.members().intStream().allMatch(roster::isLost)) {
                addUnreportedBlock(pipeline.blockId());
            }
        }
    }

    /** Recovery also uses holders outside the pipeline: those that an append left out, or that got the block after a backup. */
    private void addOtherHolders(PipelineAssessment pipeline, ClusterView cluster) {
        long committedStamp = cluster.blocks().getStamp(pipeline.blockId());
        for (ClassifiedReplica classified : cluster.locations().getReplicas(pipeline.blockId())) {
            if (classified.replica().stamp() >= committedStamp) {
                openBlockIdsByNode.put(classified.nodeIndex(), pipeline.blockId());
                if (pipeline.availableCount() == 0) {
                    indispensableNodes.set(classified.nodeIndex());
                }
            }
        }
    }

    void addHealthyBlocks(int blockCount) {
        closedBlockCount += blockCount;
    }

    void addClosedBlock(
            BlockAssessment block,
            @Nullable RepairPriority priority,
            NodeCounts counts,
            boolean hasUnreportedVolume,
            BlockTable blocks) {
        closedBlockCount++;

        if (priority == RepairPriority.CLEANUP) {
            cleanupBlockCount++;
        } else if (priority != null) {
            underReplicatedBlockCount++;
        }
        int shortfallIfAbsentAreLost = block.getShortfall() + block.getAbsentCount();
        if (shortfallIfAbsentAreLost + block.countUnansweredNodes(counts) > 0) {
            block.getLeavingNodes()
                    .forEach(nodeIndex -> closedBlockIdsByLeavingNode.put(nodeIndex, block.getBlockId()));
        }
        if (!blocks.isExpected(block.getBlockId()) && block.getReplicaCount() > 0) {
            addReturnedBlock(block.getBlockId());
        }
        if (shortfallIfAbsentAreLost <= 0) {
            return;
        }
        long length = blocks.getLength(block.getBlockId());
        int deficit = priority == null ? 0 : block.getDeficit(counts);
        missingBytes += deficit * length;
        if (deficit > 0
                && block.hasPresentReplica()
                && (block.getLeavingNodes().isEmpty() || !block.hasTargetWithDrainingNodes())) {
            rackDemand.addCopies(
                    deficit * RepairManager.getChargedBytes(length),
                    block.getTarget(),
                    block.getCountedRacks(),
                    counts);
        }
        boolean lost = block.getReplicaCount() == 0 && !hasUnreportedVolume;
        if (!lost) {
            addSample(underReplicatedBlockIds, block.getBlockId());
            heldBlockCount += shortfallIfAbsentAreLost > deficit ? 1 : 0;
            heldBytes += (shortfallIfAbsentAreLost - deficit) * length;
            addChargedBytes(shortfallIfAbsentAreLost * RepairManager.getChargedBytes(length), block.getPresentNodes());
            maxMissingReplicaBytes = Math.max(maxMissingReplicaBytes, length);
        }
        if (block.getCountedNodes().size() == block.getAbsentCount()) {
            block.getLeavingNodes().forEach(indispensableNodes::set);
        }
        if (!block.hasPresentReplica()) {
            addUnreadableBlock(block.getBlockId(), block.getTarget(), false, lost);
            if (blocks.isExpected(block.getBlockId())) {
                addExpectedUnreadableBlock(block.getTarget(), lost);
                if (block.getReplicaCount() < block.getTarget()) {
                    addUnreportedBlock(block.getBlockId());
                }
                block.streamRecoverableHolders()
                        .forEach(nodeIndex -> closedBlockIdsByLeavingNode.put(nodeIndex, block.getBlockId()));
                unreportedSingleReplicaCount += block.getTarget() == 1 && block.getReplicaCount() == 0 ? 1 : 0;
            }
        }
    }

    void addAll(ReplicationScan part) {

        part.unreadableBlocks.forEach(block -> addSample(unreadableBlocks, block));
        part.degradedOpenBlockIds.forEach(blockId -> addSample(degradedOpenBlockIds, blockId));
        indispensableNodes.or(part.indispensableNodes);

        part.underReplicatedBlockIds.forEach(blockId -> addSample(underReplicatedBlockIds, blockId));
        part.returnedBlockIds.forEach(this::addReturnedBlock);
        part.unreportedBlockIds.forEach(this::addUnreportedBlock);
        openBlockIdsByNode.putAll(part.openBlockIdsByNode);
        closedBlockIdsByLeavingNode.putAll(part.closedBlockIdsByLeavingNode);
        unreportedSingleReplicaCount += part.unreportedSingleReplicaCount;
        closedBlockCount += part.closedBlockCount;
        underReplicatedBlockCount += part.underReplicatedBlockCount;
        missingBytes += part.missingBytes;
        heldBlockCount += part.heldBlockCount;
        heldBytes += part.heldBytes;
        chargedBytes += part.chargedBytes;
        rackDemand.addAll(part.rackDemand);
        part.chargedBytesBySource.forEach(chargedBytesBySource::addTo);
        maxMissingReplicaBytes = Math.max(maxMissingReplicaBytes, part.maxMissingReplicaBytes);
        waitingSingleReplicaCount += part.waitingSingleReplicaCount;
        cleanupBlockCount += part.cleanupBlockCount;
        unreadableBlockCount += part.unreadableBlockCount;
        lostBlockCount += part.lostBlockCount;
        expectedUnreadableBlockCount += part.expectedUnreadableBlockCount;
        expectedLostBlockCount += part.expectedLostBlockCount;
        expectedLostSingleReplicaCount += part.expectedLostSingleReplicaCount;
        openBlockCount += part.openBlockCount;
        degradedOpenBlockCount += part.degradedOpenBlockCount;
    }

    private void addChargedBytes(long byteCount, IntList sourceNodes) {
        chargedBytes += byteCount;
        for (int position = 0; position < sourceNodes.size(); position++) {
            chargedBytesBySource.addTo(sourceNodes.getInt(position), byteCount / sourceNodes.size());
        }
    }

    private void addUnreadableBlock(long blockId, int target, boolean open, boolean lost) {
        waitingSingleReplicaCount += target == 1 && !lost ? 1 : 0;
        unreadableBlockCount++;
        lostBlockCount += lost ? 1 : 0;
        addSample(unreadableBlocks, new UnreadableBlock(blockId, open, lost));
    }

    private void addExpectedUnreadableBlock(int target, boolean lost) {
        expectedUnreadableBlockCount++;
        expectedLostBlockCount += lost ? 1 : 0;
        expectedLostSingleReplicaCount += lost && target == 1 ? 1 : 0;
    }

    private void addUnreportedBlock(long blockId) {
        if (unreportedBlockIds.size() < MAX_UNREPORTED_BLOCK_COUNT) {
            unreportedBlockIds.add(blockId);
        }
    }

    private void addReturnedBlock(long blockId) {
        if (returnedBlockIds.size() < MAX_RETURNED_BLOCK_COUNT) {
            returnedBlockIds.add(blockId);
        }
    }

    private <T> void addSample(List<T> samples, T sample) {
        if (samples.size() < maxListedCount) {
            samples.add(sample);
        }
    }
}
