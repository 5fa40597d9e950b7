package org.keelfs.metadata.block;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.BlockId;
import org.keelfs.core.report.proto.ReplicaStatus;

/**
 * Answers where a block's replicas are and what each is worth. This is soft state, rebuilt from reports: a replica that
 * is missing here is unknown, not lost (I8).
 *
 * <p>Thread-safe, and takes no lock. Report threads change the map at any time, so two calls can disagree, also on the
 * apply thread. Every method accepts any {@code blockId}.
 */
public final class ReplicaLocations {
    /** What the verdicts in a slot depend on. A row can change while its word returns to the same value. */
    private record SlotState(int state, Replica matchingReplica, BlockTable.@Nullable Pipeline pipeline) {}

    private final BlockTable blocks;
    private final BlockRows rows;
    private final ReplicaMap map;
    private final SealedBlocks sealedBlocks;
    private final IntUnaryOperator nodeIndexByVolume;
    private final List<BlockReportListener> reportListeners = new CopyOnWriteArrayList<>();

    public ReplicaLocations(BlockTable blocks, IntUnaryOperator nodeIndexByVolume) {
        this.blocks = blocks;
        this.nodeIndexByVolume = nodeIndexByVolume;
        rows = blocks.getRows();
        map = blocks.getReplicaMap();
        sealedBlocks = blocks.getSealedBlocks();
    }

    /**
     * Returns whether a node may serve {@code classified}: it is current, or it continues an open block of a restored backup. Until
     * the restore is accepted, only a pipeline member's later stamp shows that.
     */
    public boolean isReadable(ClassifiedReplica classified) {
        Replica replica = classified.replica();
        long blockId = replica.blockId();
        if (classified.verdict() == Verdict.CURRENT) {
            return true;
        }
        if (replica.status() == ReplicaStatus.REPLICA_STATUS_CORRUPT
                || !blocks.exists(blockId)
                || !blocks.isOpen(blockId)
                || replica.stamp() < blocks.getStamp(blockId)
                || !blocks.getStampCounter().continuesThisHistory(replica.stamp())) {
            return false;
        }
        return blocks.wasOpenAtBackup(blockId)
                || (classified.verdict() == Verdict.UNKNOWN
                        && Ints.contains(blocks.getMembers(blockId), classified.nodeIndex()));
    }

    /** Returns whether an intact replica with {@code stamp} and {@code length} would be current for a sealed block. */
    public boolean wouldBeCurrent(long blockId, long stamp, long length) {
        return sealedBlocks.isPrefixOf(
                getMapSlot(blockId), new Replica(0, blockId, stamp, length, ReplicaStatus.REPLICA_STATUS_FINALIZED));
    }

    /** Returns whether {@code replica} is of a closed block, and is current or would be if its node reinstated it. */
    public boolean isBounded(Replica replica) {
        int slot = getMapSlot(replica.blockId());
        // A corrupt replica of unknown length has the length 0.
        long length = replica.status() == ReplicaStatus.REPLICA_STATUS_CORRUPT && replica.length() == 0
                ? rows.getLength(slot)
                : replica.length();
        return rows.getState(slot) == BlockRows.CLOSED
                && (rows.matches(slot, replica.blockId(), replica.stamp(), length)
                        ? replica.isFinalized()
                                || replica.status() == ReplicaStatus.REPLICA_STATUS_CORRUPT
                                || sealedBlocks.isSealed(slot)
                        : wouldBeCurrent(replica.blockId(), replica.stamp(), length));
    }

    /** Returns the nodes whose current replica is newer than the restored block, until an operator discards that history. */
    public IntList findNodesWithNewerReplica(long blockId) {
        int slot = getMapSlot(blockId);
        if (!sealedBlocks.isOfEarlierIncarnation(slot) || findIrregularSlot(slot, slot + 1) < 0) {
            return IntList.of();
        }
        return IntArrayList.toList(getReplicas(blockId).stream()
                .filter(classified -> classified.verdict() == Verdict.CURRENT
                        && sealedBlocks.isKeptForBackups(slot, classified.replica()))
                .mapToInt(ClassifiedReplica::nodeIndex)
                .distinct());
    }

    public void addBlockReportListener(BlockReportListener listener) {
        reportListeners.add(listener);
    }

    public void removeBlockReportListener(BlockReportListener listener) {
        reportListeners.remove(listener);
    }

    /** Calls {@code notification} with each incremental report listener. Called on the apply thread. */
    public void notifyBlockReportListeners(Consumer<BlockReportListener> notification) {
        reportListeners.forEach(notification);
    }

    /** Returns how many of {@link BlockTable#getExpectedBlockCount} have a current replica. */
    public long getCoveredBlockCount() {
        return map.getCoveredBlockCount();
    }

    /** Returns the distinct nodes that have reported a current replica. */
    public int[] getCurrentNodes(long blockId) {
        return sampleCurrentNodes(blockId, 0, Integer.MAX_VALUE);
    }

    /** Like {@link #getCurrentNodes}, but only for {@code maxCount} of the replicas, which {@code rotation} selects. */
    public int[] sampleCurrentNodes(long blockId, int rotation, int maxCount) {
        IntArrayList indexes = new IntArrayList(ReplicaMap.INLINE_COUNT);
        collectCurrentVolumes(blockId, indexes);
        if (indexes.size() > maxCount) {
            int[] volumeIndexes = indexes.toIntArray();
            indexes.size(maxCount);
            for (int index = 0; index < maxCount; index++) {
                indexes.set(index, volumeIndexes[Math.floorMod((long) rotation + index, volumeIndexes.length)]);
            }
        }
        if (indexes.size() > DistinctIntList.MAX_UNINDEXED_SIZE) {
            indexes.replaceAll(nodeIndexByVolume);
            return DistinctIntList.copyOf(indexes).toIntArray();
        }
        int[] nodeIndexes = indexes.elements();
        int nodeCount = 0;
        for (int position = 0; position < indexes.size(); position++) {
            int nodeIndex = nodeIndexByVolume.applyAsInt(nodeIndexes[position]);
            if (!contains(nodeIndexes, nodeCount, nodeIndex)) {
                nodeIndexes[nodeCount++] = nodeIndex;
            }
        }
        return nodeCount == nodeIndexes.length ? nodeIndexes : Arrays.copyOf(nodeIndexes, nodeCount);
    }

    /**
     * Replaces the content of {@code volumeIndexes} with the volumes that hold a current replica. For a closed block
     * without longer replicas it does not allocate, so it suits a scan.
     */
    public void collectCurrentVolumes(long blockId, IntArrayList volumeIndexes) {
        int slot = getMapSlot(blockId);
        while (true) {
            volumeIndexes.clear();
            long word = map.awaitUnlockedWord(slot);
            if (rows.getState(slot) != BlockRows.CLOSED
                    || rows.getBlockId(slot) != blockId
                    || ((word & ReplicaMap.HAS_MISMATCHED_REPLICA) != 0 && sealedBlocks.isSealed(slot))) {
                break;
            }
            map.collectMatchingVolumes(word, volumeIndexes);
            if (map.isUnchanged(slot, word)) {
                return;
            }
        }
        for (ClassifiedReplica classified : getReplicas(blockId)) {
            if (classified.verdict() == Verdict.CURRENT) {
                volumeIndexes.add(classified.replica().volumeIndex());
            }
        }
    }

    /** Returns the number of nodes with a current, finalized replica of this stamp and length, open block or not. */
    public int countFinalizedNodes(long blockId, long stamp, long length) {
        DistinctIntList nodeIndexes = new DistinctIntList();
        for (ClassifiedReplica classified : getReplicas(blockId)) {
            Replica replica = classified.replica();
            if (classified.verdict() == Verdict.CURRENT
                    && replica.isFinalized()
                    && replica.stamp() == stamp
                    && replica.length() == length) {
                nodeIndexes.add(classified.nodeIndex());
            }
        }
        return nodeIndexes.size();
    }

    /** Returns every reported replica of the block, which may be deleted or unknown. */
    public List<ClassifiedReplica> getReplicas(long blockId) {
        List<ClassifiedReplica> replicas = getReplicasAt(getMapSlot(blockId));
        replicas.removeIf(classified -> classified.replica().blockId() != blockId);
        return replicas;
    }

    /** Returns a mutable list of the reported replicas of every block that has, had or will have {@code slot}. */
    public List<ClassifiedReplica> getReplicasAt(int slot) {
        while (true) {
            SlotState state = readSlotState(slot);
            long word = map.awaitUnlockedWord(slot);
            List<Replica> replicas = map.readReplicas(slot, word);
            if (!map.isUnchanged(slot, word)) {
                continue;
            }
            List<ClassifiedReplica> classifiedReplicas = new ArrayList<>(replicas.size());
            for (Replica replica : replicas) {
                classifiedReplicas.add(new ClassifiedReplica(
                        replica, nodeIndexByVolume.applyAsInt(replica.volumeIndex()), classifyReplica(slot, replica)));
            }
            if (map.isUnchanged(slot, word) && state.equals(readSlotState(slot))) {
                return classifiedReplicas;
            }
        }
    }

    /** Returns an upper bound on the irregular slots, which can lie beyond the block table's. */
    public int getIrregularSlotLimit() {
        return map.getIrregularSlotLimit();
    }

    /**
     * Returns the first irregular slot in {@code [fromSlot, toSlot)}, or -1. Every slot with a replica that is not
     * current, other than a finalized replica of an open block, is irregular.
     * Skipping 95 million regular slots takes about a millisecond.
     */
    public int findIrregularSlot(int fromSlot, int toSlot) {
        return map.findIrregularSlot(fromSlot, toSlot);
    }

    /** Returns the block's slot, or the unused slot 0 for an id that no block can have. */
    int getMapSlot(long blockId) {
        int slot = BlockId.getSlot(blockId);
        return slot >= 0 && slot < rows.getCapacity() ? slot : 0;
    }

    /** The verdict table. The caller holds the lock of {@code slot}, or checks afterwards that it is unchanged. */
    Verdict classifyReplica(int slot, Replica replica) {
        if (sealedBlocks.isPrefixOf(slot, replica)) {
            return Verdict.CURRENT;
        }
        long blockId = replica.blockId();
        int state = rows.getState(slot);
        if (state == BlockRows.UNUSED
                || blockId < 0
                || BlockId.getReuseCount(blockId) > rows.getReuseCount(slot)
                || !(blocks.getStampCounter().isIssued(replica.stamp()) || sealedBlocks.isOutdated(slot, replica))
                || (replica.status() != ReplicaStatus.REPLICA_STATUS_CORRUPT
                        && blocks.isExtendedAfterBackup(replica))) {
            return blocks.getStampCounter().isDiscarded(replica.stamp()) ? Verdict.OBSOLETE : Verdict.UNKNOWN;
        }
        if (state == BlockRows.DELETED || blockId != rows.getBlockId(slot)) {
            return Verdict.OBSOLETE;
        }
        if (replica.status() == ReplicaStatus.REPLICA_STATUS_CORRUPT) {
            return Verdict.CORRUPT;
        }
        boolean current = state == BlockRows.CLOSED
                ? replica.isFinalized() && rows.matches(slot, blockId, replica.stamp(), replica.length())
                : isInPipeline(replica);
        return current ? Verdict.CURRENT : Verdict.STALE;
    }

    private SlotState readSlotState(int slot) {
        SlotState state = new SlotState(rows.getState(slot), rows.createReplica(slot, 0), blocks.findPipeline(slot));
        VarHandle.acquireFence();
        return state;
    }

    private boolean isInPipeline(Replica replica) {
        int[] members = blocks.getMembers(replica.blockId());
        return replica.stamp() >= blocks.getStamp(replica.blockId())
                && replica.stamp() <= blocks.getLastIssuedStamp(replica.blockId())
                && contains(members, members.length, nodeIndexByVolume.applyAsInt(replica.volumeIndex()));
    }

    private static boolean contains(int[] values, int valueCount, int value) {
        for (int index = 0; index < valueCount; index++) {
            if (values[index] == value) {
                return true;
            }
        }
        return false;
    }
}
