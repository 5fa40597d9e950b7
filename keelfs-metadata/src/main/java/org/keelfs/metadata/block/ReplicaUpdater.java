package org.keelfs.metadata.block;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.keelfs.core.report.ReplicaBatch;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.SlotGroup;
import org.keelfs.core.report.proto.ReplicaStatus;

/**
 * Applies reports to the replica map. Thread-safe, provided that one volume's updates are serialized. The {@code
 * volumeDigest} of each method is the digest of what the map holds for that volume, which the method keeps in step.
 */
public final class ReplicaUpdater {
    /** The most volumes that the map can tell apart. */
    public static final int MAX_VOLUME_COUNT = ReplicaMap.VOLUME_MASK;

    /** The number of entries whose cache misses overlap. */
    private static final int PREFETCH_COUNT = 256;

    private final BlockTable blocks;
    private final BlockRows rows;
    private final ReplicaMap map;
    private final ReplicaLocations locations;
    private final AtomicLong highestReportedStamp = new AtomicLong();

    /** Written only so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    public ReplicaUpdater(BlockTable blocks, ReplicaLocations locations) {
        this.blocks = blocks;
        this.locations = locations;
        rows = blocks.getRows();
        map = blocks.getReplicaMap();
    }

    /** Returns a reported stamp that exceeds the counter if any has. */
    public long getHighestReportedStamp() {
        return highestReportedStamp.get();
    }

    /**
     * Adds or replaces the entries of a snapshot chunk, except those in {@code skippedBlockIds}.
     *
     * @return the digest of all entries of the chunk
     */
    public ReplicaDigest applyBatch(
            int volumeIndex, ReplicaBatch batch, LongSet skippedBlockIds, ReplicaDigest volumeDigest) {
        ReplicaDigest batchDigest = new ReplicaDigest();
        batch.addTo(batchDigest);
        volumeDigest.addAll(batchDigest);
        int[] slots = new int[PREFETCH_COUNT];
        for (int start = 0; start < batch.size(); start += PREFETCH_COUNT) {
            int end = Math.min(start + PREFETCH_COUNT, batch.size());
            for (int index = start; index < end; index++) {
                slots[index - start] = locations.getMapSlot(batch.getBlockId(index));
            }
            // Nearly every entry misses the cache twice, and misses that an atomic instruction separates do not
            // overlap.
            prefetchSlots(slots, end - start);
            applyEntries(volumeIndex, batch, start, end, skippedBlockIds, volumeDigest);
        }
        return batchDigest;
    }

    /**
     * Like {@link #applyBatch}, for the replicas that the rows of {@code group} describe. It changes nothing and returns
     * false unless they match the group's digest. The rows are read without a lock: what matches is the node's own list,
     * whatever changes meanwhile.
     */
    public boolean applyGroup(
            int volumeIndex,
            SlotGroup group,
            ReplicaBatch buffer,
            LongSet skippedBlockIds,
            ReplicaDigest volumeDigest) {
        int[] slots = group.getSlots();
        for (int index = 0; index < group.size(); index++) {
            slots[index] = locations.getMapSlot(slots[index]);
        }
        prefetchSlots(slots, group.size());
        ReplicaDigest rowDigest = readRows(slots, group.size(), buffer);
        if (!group.matches(rowDigest)) {
            return false;
        }
        volumeDigest.addAll(rowDigest);
        if (skippedBlockIds.isEmpty()) {
            attachReplicas(volumeIndex, slots, buffer, volumeDigest);
        } else {
            applyEntries(volumeIndex, buffer, 0, buffer.size(), skippedBlockIds, volumeDigest);
        }
        return true;
    }

    public int getSlotCount() {
        return blocks.getSlotCount();
    }

    public long getLastIssuedStamp() {
        return blocks.getStampCounter().getLastStamp();
    }

    /** Adds, replaces or, if its status says so, removes the replica that one volume holds of one block. */
    public void applyChange(Replica replica, ReplicaDigest volumeDigest) {
        if (replica.status() != ReplicaStatus.REPLICA_STATUS_REMOVED) {
            replica.addTo(volumeDigest);
        }
        int slot = locations.getMapSlot(replica.blockId());
        if (replaceAndUnlock(slot, map.lock(slot), replica, volumeDigest)) {
            notifyLoss(replica);
        }
    }

    BlockTable getBlocks() {
        return blocks;
    }

    private void prefetchSlots(int[] slots, int slotCount) {
        long sum = map.prefetchSlots(slots, 0, slotCount);
        // An unconditional store would invalidate this object's cache line for every other report thread.
        if (sum == Long.MIN_VALUE) {
            prefetchedSum = sum;
        }
    }

    /** Like {@link #applyEntries}, with a shorter loop for the entries that were just read from the rows in {@code slots}. */
    private void attachReplicas(int volumeIndex, int[] slots, ReplicaBatch batch, ReplicaDigest volumeDigest) {
        int coveredCount = 0;
        for (int index = 0, count = batch.size(); index < count; index++) {
            int slot = slots[index];
            long word = map.lock(slot);
            if (ReplicaMap.hasInlineCapacity(word)
                    && !ReplicaMap.hasInlineVolume(word, volumeIndex)
                    && rows.isExpectedWith(slot, batch.getStamp(index), batch.getLength(index))) {
                map.unlock(slot, ReplicaMap.addInlineVolume(word, volumeIndex));
                coveredCount += word == 0 ? 1 : 0;
            } else {
                map.unlock(slot, word);
                coveredCount += applyEntry(volumeIndex, batch, index, volumeDigest);
            }
        }
        map.addCoveredBlocks(coveredCount);
    }

    private ReplicaDigest readRows(int[] slots, int slotCount, ReplicaBatch buffer) {
        ReplicaDigest digest = new ReplicaDigest();
        buffer.clear();
        for (int index = 0; index < slotCount; index++) {
            long blockId = rows.getBlockId(slots[index]);
            long stamp = rows.getStamp(slots[index]);
            long length = rows.getLength(slots[index]);
            buffer.add(blockId, stamp, length, ReplicaStatus.REPLICA_STATUS_FINALIZED);
            digest.add(blockId, stamp, length, ReplicaStatus.REPLICA_STATUS_FINALIZED);
        }
        return digest;
    }

    private void applyEntries(
            int volumeIndex,
            ReplicaBatch batch,
            int start,
            int end,
            LongSet skippedBlockIds,
            ReplicaDigest volumeDigest) {
        boolean skipsBlocks = !skippedBlockIds.isEmpty();
        int coveredCount = 0;
        for (int index = start; index < end; index++) {
            if (skipsBlocks && skippedBlockIds.contains(batch.getBlockId(index))) {
                createReplica(volumeIndex, batch, index).removeFrom(volumeDigest);
            } else {
                coveredCount += applyEntry(volumeIndex, batch, index, volumeDigest);
            }
        }
        map.addCoveredBlocks(coveredCount);
    }

    /** Returns the number of newly covered blocks that the caller has to count. */
    int applyEntry(int volumeIndex, ReplicaBatch batch, int index, ReplicaDigest volumeDigest) {
        long blockId = batch.getBlockId(index);
        int slot = locations.getMapSlot(blockId);
        long word = map.lock(slot);
        // The common cases create no object: a current replica of a closed block.
        if (batch.getStatus(index) == ReplicaStatus.REPLICA_STATUS_FINALIZED
                && rows.isExpected(slot)
                && rows.matches(slot, blockId, batch.getStamp(index), batch.getLength(index))) {
            if (ReplicaMap.hasInlineVolume(word, volumeIndex)) {
                map.unlock(slot, word);
                volumeDigest.remove(blockId, batch.getStamp(index), batch.getLength(index), batch.getStatus(index));
                return 0;
            }
            if (ReplicaMap.hasInlineCapacity(word)) {
                map.unlock(slot, ReplicaMap.addInlineVolume(word, volumeIndex));
                return word == 0 ? 1 : 0;
            }
            ReplicaMap.Addition addition = map.addMatchingReplica(slot, word, volumeIndex);
            if (addition == ReplicaMap.Addition.ALREADY_PRESENT) {
                volumeDigest.remove(blockId, batch.getStamp(index), batch.getLength(index), batch.getStatus(index));
            }
            if (addition != ReplicaMap.Addition.NEEDS_REWRITE) {
                return 0;
            }
        }
        Replica replica = createReplica(volumeIndex, batch, index);
        if (replaceAndUnlock(slot, word, replica, volumeDigest)) {
            notifyLoss(replica);
        }
        return 0;
    }

    /** Returns whether a current replica has gone. */
    private boolean replaceAndUnlock(int slot, long word, Replica replica, ReplicaDigest volumeDigest) {
        List<Replica> replicas = map.readReplicas(slot, word);
        boolean removed = replica.status() == ReplicaStatus.REPLICA_STATUS_REMOVED;
        boolean lost = false;
        for (int index = 0; index < replicas.size(); index++) {
            Replica previous = replicas.get(index);
            if (previous.volumeIndex() == replica.volumeIndex() && previous.blockId() == replica.blockId()) {
                replicas.remove(index);
                previous.removeFrom(volumeDigest);
                lost = locations.classifyReplica(slot, previous) == Verdict.CURRENT
                        && (removed || isUnusable(slot, replica));
                break;
            }
        }
        if (!removed) {
            replicas.add(replica);
            recordStamp(replica.stamp());
        }
        map.writeReplicasAndUnlock(slot, replicas, map.isCovered(slot, word));
        return lost;
    }

    private void notifyLoss(Replica replica) {
        for (BlockListener listener : blocks.getListeners()) {
            listener.onCurrentReplicaLost(replica.blockId(), replica.volumeIndex());
        }
    }

    /** An unknown stamp is no loss: it is how an append looks to a standby that has not replayed it yet. */
    private boolean isUnusable(int slot, Replica replica) {
        Verdict verdict = locations.classifyReplica(slot, replica);
        return verdict == Verdict.STALE
                || verdict == Verdict.CORRUPT
                || (verdict == Verdict.UNKNOWN && blocks.isExtendedAfterBackup(replica));
    }

    private void recordStamp(long stamp) {
        if (stamp > blocks.getStampCounter().getLastStamp()
                && StampCounter.getIncarnation(stamp) < StampCounter.MAX_INCARNATION) {
            highestReportedStamp.accumulateAndGet(stamp, Math::max);
        }
    }

    private static Replica createReplica(int volumeIndex, ReplicaBatch batch, int index) {
        return new Replica(
                volumeIndex,
                batch.getBlockId(index),
                batch.getStamp(index),
                batch.getLength(index),
                batch.getStatus(index));
    }
}
