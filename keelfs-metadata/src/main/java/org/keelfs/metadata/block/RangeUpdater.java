package org.keelfs.metadata.block;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.keelfs.core.report.ReplicaBatch;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.proto.ReplicaStatus;

/**
 * One thread's part of a {@link RangeSweep}. A replica is attached only if the hashes of its group's rows have the node's
 * sum, and its own row still has that hash under the slot's lock.
 *
 * <p>In a sparse bucket it reads only the rows that the groups list, so its cost follows the batch's size.
 *
 * <p>Each loop over a bucket is a method of its own, which the JIT compiler has optimized after the warm-up's few calls.
 */
final class RangeUpdater {
    /** The number of slots whose cache misses overlap. */
    private static final int BATCH_SLOT_COUNT = 64;

    private final ReplicaUpdater updater;
    private final BlockTable blocks;
    private final BlockRows rows;
    private final ReplicaMap map;
    private final RangeGroups groups;
    private final int rangeBits;

    /** By offset in the range. */
    private final long[] rowHashes;

    /** By offset in the bucket, the volumes that matched, as inline replicas. All are 0 between two buckets. */
    private final long[] addedWords;

    /** The slots of the bucket that {@link #selectSlots} has chosen, and a bit for each while it does. */
    private final int[] selectedSlots;

    private final long[] slotMasks;

    /** The matched replicas after a slot's third, as {@code volume index << 32 | offset in the range}. */
    private final LongArrayList extraReplicas = new LongArrayList();

    private final ReplicaBatch entry = new ReplicaBatch();

    /** Written only so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    private int firstSlot;

    /** The slots of the range that the block table has. */
    private int slotCount;

    RangeUpdater(ReplicaUpdater updater, GroupBuffer buffer, ClaimedChunks chunks) {
        this.updater = updater;
        blocks = updater.getBlocks();
        rows = blocks.getRows();
        map = blocks.getReplicaMap();
        groups = new RangeGroups(buffer, chunks);
        rangeBits = buffer.getRangeBits();
        rowHashes = new long[Math.min(1 << rangeBits, blocks.getSlotCount())];
        addedWords = new long[Math.min(1 << RangeGroups.MAX_BUCKET_BITS, rowHashes.length)];
        selectedSlots = new int[addedWords.length];
        slotMasks = new long[Math.ceilDiv(addedWords.length, Long.SIZE)];
    }

    /** Compares the groups of {@code range} with its rows, which it reads without a lock, and refuses those that differ. */
    void matchGroups(int range) {
        firstSlot = range << rangeBits;
        slotCount = Math.clamp(blocks.getSlotCount() - Integer.toUnsignedLong(firstSlot), 0, rowHashes.length);
        groups.decodeRange(range, slotCount);
        for (int bucketIndex = 0; bucketIndex < groups.getBucketCount(); bucketIndex++) {
            hashRows(selectSlots(bucketIndex));
            groups.subtractHashes(bucketIndex, rowHashes);
        }
        groups.refuseMismatchedGroups();
    }

    /** Enters the replicas of the groups that {@link #matchGroups} has matched. */
    void attachReplicas() {
        extraReplicas.clear();
        int coveredCount = 0;
        for (int bucketIndex = 0; bucketIndex < groups.getBucketCount(); bucketIndex++) {
            collectVolumes(bucketIndex);
            coveredCount += attachSlots(selectSlots(bucketIndex));
        }
        for (int index = 0; index < extraReplicas.size(); index++) {
            long extra = extraReplicas.getLong(index);
            coveredCount += attachReplica((int) extra, (int) (extra >>> Integer.SIZE));
        }
        map.addCoveredBlocks(coveredCount);
    }

    /** Puts every slot that the bucket lists into {@link #selectedSlots}, all others too if it is dense, and returns their count. */
    private int selectSlots(int bucketIndex) {
        int firstOffset = bucketIndex << groups.getBucketBits();
        int bucketSlotCount = Math.min(1 << groups.getBucketBits(), slotCount - firstOffset);
        IntArrayList entries = groups.getEntries(bucketIndex);
        if (entries.size() >= bucketSlotCount) {
            return selectAllSlots(firstSlot + firstOffset, bucketSlotCount);
        }
        markSlots(entries.elements(), entries.size());
        return selectMarkedSlots(firstSlot + firstOffset);
    }

    private int selectAllSlots(int fromSlot, int count) {
        for (int index = 0; index < count; index++) {
            selectedSlots[index] = fromSlot + index;
        }
        return count;
    }

    private void markSlots(int[] entries, int entryCount) {
        Arrays.fill(slotMasks, 0);
        int offsetMask = ~(-1 << groups.getBucketBits());
        for (int index = 0; index < entryCount; index++) {
            int offset = entries[index] & offsetMask;
            slotMasks[offset / Long.SIZE] |= 1L << offset;
        }
    }

    private int selectMarkedSlots(int fromSlot) {
        int count = 0;
        for (int maskIndex = 0; maskIndex < slotMasks.length; maskIndex++) {
            for (long mask = slotMasks[maskIndex]; mask != 0; mask &= mask - 1) {
                selectedSlots[count++] = fromSlot + maskIndex * Long.SIZE + Long.numberOfTrailingZeros(mask);
            }
        }
        return count;
    }

    private void hashRows(int selectedCount) {
        for (int index = 0; index < selectedCount; index++) {
            rowHashes[selectedSlots[index] - firstSlot] = rows.computeHash(selectedSlots[index]);
        }
    }

    private void collectVolumes(int bucketIndex) {
        int[] entries = groups.getEntries(bucketIndex).elements();
        int entryCount = groups.getEntries(bucketIndex).size();
        int[] volumeIndexes = groups.getVolumeIndexes();
        int shift = groups.getBucketBits();
        for (int index = 0; index < entryCount; index++) {
            int volumeIndex = volumeIndexes[entries[index] >>> shift];
            int offset = entries[index] & ~(-1 << shift);
            if (volumeIndex == RangeGroups.REFUSED) {
                continue;
            }
            if (ReplicaMap.hasInlineCapacity(addedWords[offset])) {
                addedWords[offset] = ReplicaMap.addInlineVolume(addedWords[offset], volumeIndex);
            } else {
                extraReplicas.add((long) volumeIndex << Integer.SIZE | bucketIndex << shift | offset);
            }
        }
    }

    /** Returns the number of newly covered blocks, as the following attach methods do. */
    private int attachSlots(int selectedCount) {
        int offsetMask = ~(-1 << groups.getBucketBits());
        int coveredCount = 0;
        for (int index = 0; index < selectedCount; index++) {
            if (index % BATCH_SLOT_COUNT == 0) {
                // A lock waits for every earlier load, so only these overlap.
                prefetchedSum =
                        map.prefetchSlots(selectedSlots, index, Math.min(index + BATCH_SLOT_COUNT, selectedCount));
            }
            int offset = selectedSlots[index] - firstSlot;
            coveredCount += attachSlot(offset, addedWords[offset & offsetMask]);
            addedWords[offset & offsetMask] = 0;
        }
        return coveredCount;
    }

    private int attachSlot(int offset, long addedWord) {
        if (addedWord == 0) {
            return 0;
        }
        int slot = firstSlot + offset;
        long word = map.lock(slot);
        long newWord = ReplicaMap.mergeInlineVolumes(word, addedWord);
        if (newWord != 0 && rows.isExpectedInScan(slot) && isRowUnchanged(offset)) {
            map.unlock(slot, newWord);
            // 1 if word is 0. A branch that the warm-up never takes would deoptimize every thread of the sweep.
            return 1 - Long.signum(word);
        }
        map.unlock(slot, word);
        return attachSeparately(offset, addedWord);
    }

    /** The caller holds the slot's lock. */
    private boolean isRowUnchanged(int offset) {
        return rows.computeHash(firstSlot + offset) == rowHashes[offset];
    }

    private int attachSeparately(int offset, long addedWord) {
        int coveredCount = 0;
        for (long remaining = addedWord; remaining != 0; remaining >>>= ReplicaMap.VOLUME_BITS) {
            coveredCount += attachReplica(offset, ReplicaMap.getInlineVolume(remaining, 0));
        }
        return coveredCount;
    }

    /** Takes the replica's fields from its row, and applies it as an entry. If the row has changed, the node has to send them. */
    private int attachReplica(int offset, int volumeIndex) {
        int slot = firstSlot + offset;
        long word = map.lock(slot);
        boolean unchanged = isRowUnchanged(offset);
        entry.clear();
        entry.add(
                rows.getBlockId(slot),
                rows.getStamp(slot),
                rows.getLength(slot),
                ReplicaStatus.REPLICA_STATUS_FINALIZED);
        map.unlock(slot, word);
        if (!unchanged) {
            groups.refuseGroups(slot, volumeIndex).recordUnattached(1, rowHashes[offset]);
            return 0;
        }
        ReplicaDigest removals = new ReplicaDigest();
        int coveredCount = updater.applyEntry(volumeIndex, entry, 0, removals);
        if (removals.getReplicaCount() != 0) {
            groups.getChunk(slot, volumeIndex).recordReplaced(removals);
        }
        return coveredCount;
    }
}
