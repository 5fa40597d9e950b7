package org.keelfs.metadata.block;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.report.SlotGroup;

/**
 * The decoded slot groups of one range, for one thread of a {@link RangeSweep}. Their replicas are partitioned into buckets of
 * consecutive slots, so that a pass over one bucket stays in the processor's cache (journal/3502).
 */
final class RangeGroups {
    /** A bucket has at most {@code 1 << MAX_BUCKET_BITS} slots. */
    static final int MAX_BUCKET_BITS = 14;

    /** The volume index of a group that is not attached. */
    static final int REFUSED = -1;

    /** The number of pages whose cache misses overlap. */
    private static final int BATCH_PAGE_COUNT = 8;

    private static final int STAGED_ENTRY_COUNT = 256;

    /** The fields of each group in {@link #groupFields}. */
    private static final int TAG = 0;

    private static final int FIRST_SLOT = 1;
    private static final int LAST_SLOT = 2;
    private static final int SIZE = 3;
    private static final int HASH_SUM = 4;
    private static final int FIELD_COUNT = 5;

    private final GroupBuffer buffer;
    private final ClaimedChunks chunks;
    private final ByteBuffer pages = ByteBuffer.allocate(BATCH_PAGE_COUNT * GroupBuffer.PAGE_BYTES + Long.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    private final SlotGroup group = new SlotGroup();

    // These three are in the order of the groups' ordinals.
    private final LongArrayList groupFields = new LongArrayList();
    private final IntArrayList volumeIndexes = new IntArrayList();

    /** Each group's hash sum, minus the hashes of the rows that have been compared. */
    private final LongArrayList remainders = new LongArrayList();

    /** Each entry is one replica, as {@code group ordinal << bucketBits | offset in the bucket}. */
    private IntArrayList[] buckets = {};

    /** Each bucket's latest entries. Single writes to the buckets would wait for each cache miss in turn. */
    private int[] stagedEntries = {};

    private int[] stagedCounts = {};

    private int bucketBits;
    private int firstSlot;
    private int slotCount;

    RangeGroups(GroupBuffer buffer, ClaimedChunks chunks) {
        this.buffer = buffer;
        this.chunks = chunks;
    }

    /** Decodes the claimed groups of {@code range}, and refuses those that list a slot beyond its first {@code newSlotCount}. */
    void decodeRange(int range, int newSlotCount) {
        firstSlot = range << buffer.getRangeBits();
        slotCount = newSlotCount;
        IntList pageIndexes = buffer.getPageIndexes(range);
        long maxGroupCount = (long) pageIndexes.size() * GroupBuffer.MAX_PAGE_GROUP_COUNT;
        bucketBits = Math.clamp(Long.numberOfLeadingZeros(maxGroupCount) - Integer.SIZE, 0, MAX_BUCKET_BITS);
        clearGroups();
        for (int start = 0; start < pageIndexes.size(); start += BATCH_PAGE_COUNT) {
            decodePages(pageIndexes, start, Math.min(BATCH_PAGE_COUNT, pageIndexes.size() - start));
        }
        for (int bucketIndex = 0; bucketIndex < buckets.length; bucketIndex++) {
            flushStagedEntries(bucketIndex);
        }
    }

    int getBucketBits() {
        return bucketBits;
    }

    int getBucketCount() {
        return Math.ceilDiv(slotCount, 1 << bucketBits);
    }

    /** Returns the entries of a bucket, whose low {@link #getBucketBits} bits are offsets in it. */
    IntArrayList getEntries(int bucketIndex) {
        return buckets[bucketIndex];
    }

    /** Returns the volume index of each group, or {@link #REFUSED}, by the ordinal in an entry's high bits. */
    int[] getVolumeIndexes() {
        return volumeIndexes.elements();
    }

    /** Compares a bucket's replicas with {@code rowHashes}, which has the hash of each listed row at its offset in the range. */
    void subtractHashes(int bucketIndex, long[] rowHashes) {
        int[] entries = buckets[bucketIndex].elements();
        int entryCount = buckets[bucketIndex].size();
        long[] sums = remainders.elements();
        int shift = bucketBits;
        int firstOffset = bucketIndex << shift;
        for (int index = 0; index < entryCount; index++) {
            sums[entries[index] >>> shift] -= rowHashes[firstOffset + (entries[index] & ~(-1 << shift))];
        }
    }

    /** Refuses the groups whose rows have another hash sum. Requires {@link #subtractHashes} for every bucket. */
    void refuseMismatchedGroups() {
        for (int ordinal = 0; ordinal < remainders.size(); ordinal++) {
            if (remainders.getLong(ordinal) != 0) {
                volumeIndexes.set(ordinal, REFUSED);
                refuseWholeGroup(
                        (int) getField(ordinal, TAG), (int) getField(ordinal, SIZE), getField(ordinal, HASH_SUM));
            }
        }
    }

    /** Refuses the volume's matched groups that span {@code slot}, and returns the chunk of one. */
    BufferedChunk refuseGroups(int slot, int volumeIndex) {
        for (int ordinal = findGroup(0, slot, volumeIndex);
                ordinal >= 0;
                ordinal = findGroup(ordinal + 1, slot, volumeIndex)) {
            int tag = (int) getField(ordinal, TAG);
            chunks.getChunk(tag)
                    .refuseGroup(
                            GroupBuffer.getGroupIndex(tag), (int) getField(ordinal, SIZE), getField(ordinal, HASH_SUM));
        }
        return getChunk(slot, volumeIndex);
    }

    /** Returns the chunk of the volume's first matched group that spans {@code slot}. */
    BufferedChunk getChunk(int slot, int volumeIndex) {
        return chunks.getChunk((int) getField(findGroup(0, slot, volumeIndex), TAG));
    }

    private void clearGroups() {
        groupFields.clear();
        volumeIndexes.clear();
        remainders.clear();
        if (buckets.length < getBucketCount()) {
            buckets = new IntArrayList[getBucketCount()];
            Arrays.setAll(buckets, _ -> new IntArrayList());
            stagedEntries = new int[buckets.length * STAGED_ENTRY_COUNT];
            stagedCounts = new int[buckets.length];
        }
        for (IntArrayList bucket : buckets) {
            bucket.clear();
        }
    }

    private void decodePages(IntList pageIndexes, int start, int pageCount) {
        for (int page = 0; page < pageCount; page++) {
            buffer.copyPage(pageIndexes.getInt(start + page), pages.array(), page * GroupBuffer.PAGE_BYTES);
        }
        for (int page = 0; page < pageCount; page++) {
            int pageEnd = (page + 1) * GroupBuffer.PAGE_BYTES;
            for (int position = page * GroupBuffer.PAGE_BYTES, tag; (tag = pages.getInt(position)) != 0; ) {
                decodeGroup(tag, position + Integer.BYTES, pageEnd);
                position = SlotGroup.skipGroup(pages, position + Integer.BYTES, pageEnd);
            }
        }
    }

    private void decodeGroup(int tag, int position, int pageEnd) {
        int volumeIndex = chunks.getVolumeIndex(tag);
        if (volumeIndex == BufferedChunk.UNCLAIMED) {
            return;
        }
        int size = SlotGroup.readSize(pages, position);
        long hashSum = SlotGroup.readHashSum(pages, position);
        int[] slots = group.getSlots();
        if (!tryDecode(position, pageEnd)
                || !isAscendingInRange(slots, size)
                || chunks.hasChangeBetween(tag, slots[0], slots[size - 1])) {
            refuseWholeGroup(tag, size, hashSum);
            return;
        }
        addEntries(slots, size, remainders.size());
        remainders.add(hashSum);
        volumeIndexes.add(volumeIndex);
        groupFields.add(tag);
        groupFields.add(slots[0]);
        groupFields.add(slots[size - 1]);
        groupFields.add(size);
        groupFields.add(hashSum);
    }

    private boolean tryDecode(int position, int pageEnd) {
        try {
            group.decode(pages.position(position), pageEnd);
            return true;
        } catch (ProtocolViolationException _) {
            return false;
        }
    }

    /** Slots that ascend add no volume to a slot twice. */
    private boolean isAscendingInRange(int[] slots, int size) {
        for (int index = 0, previousOffset = -1; index < size; index++) {
            int offset = slots[index] - firstSlot;
            if (offset <= previousOffset || offset >= slotCount) {
                return false;
            }
            previousOffset = offset;
        }
        return true;
    }

    private void addEntries(int[] slots, int size, int ordinal) {
        int shift = bucketBits;
        for (int index = 0; index < size; index++) {
            int offset = slots[index] - firstSlot;
            int bucketIndex = offset >>> shift;
            int stagedCount = stagedCounts[bucketIndex]++;
            stagedEntries[bucketIndex * STAGED_ENTRY_COUNT + stagedCount] =
                    ordinal << shift | (offset & ~(-1 << shift));
            if (stagedCount == STAGED_ENTRY_COUNT - 1) {
                flushStagedEntries(bucketIndex);
            }
        }
    }

    private void flushStagedEntries(int bucketIndex) {
        IntArrayList bucket = buckets[bucketIndex];
        bucket.addElements(bucket.size(), stagedEntries, bucketIndex * STAGED_ENTRY_COUNT, stagedCounts[bucketIndex]);
        stagedCounts[bucketIndex] = 0;
    }

    private void refuseWholeGroup(int tag, int size, long hashSum) {
        BufferedChunk chunk = chunks.getChunk(tag);
        chunk.refuseGroup(GroupBuffer.getGroupIndex(tag), size, hashSum);
        chunk.recordUnattached(size, hashSum);
    }

    /** Returns the ordinal of the volume's next matched group that spans {@code slot}, or -1. */
    private int findGroup(int fromOrdinal, int slot, int volumeIndex) {
        for (int ordinal = fromOrdinal; ordinal < volumeIndexes.size(); ordinal++) {
            if (volumeIndexes.getInt(ordinal) == volumeIndex
                    && getField(ordinal, FIRST_SLOT) <= slot
                    && getField(ordinal, LAST_SLOT) >= slot) {
                return ordinal;
            }
        }
        return -1;
    }

    private long getField(int ordinal, int field) {
        return groupFields.getLong(ordinal * FIELD_COUNT + field);
    }
}
