package org.keelfs.metadata.block;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.report.ReplicaBatch;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.SlotGroup;
import org.keelfs.core.report.proto.ReplicaStatus;

/**
 * One thread's part of a {@link RangeSweep}. A replica is attached only if the hashes of its group's rows have the node's
 * sum, and its own row still has that hash under the slot's lock.
 *
 * <p>For a sparse batch it reads only the rows that the groups list, so its cost follows the batch's size.
 *
 * <p>The loops are split into short methods, so that the JIT compiler has compiled them after the warm-up's few calls.
 */
final class RangeUpdater {
    /** The number of pages whose cache misses overlap. */
    private static final int BATCH_PAGE_COUNT = 8;

    private static final int BATCH_SLOT_COUNT = 64;

    /** With fewer replicas for each slot, a second decoding of the groups costs less than reading every row. */
    private static final double MAX_SPARSE_DENSITY = 0.5;

    /** The fields of each group in {@link #matchedGroups}. */
    private static final int TAG = 0;

    private static final int FIRST_SLOT = 1;
    private static final int LAST_SLOT = 2;
    private static final int SIZE = 3;
    private static final int HASH_SUM = 4;
    private static final int FIELD_COUNT = 5;

    private final ReplicaUpdater updater;
    private final BlockTable blocks;
    private final BlockRows rows;
    private final ReplicaMap map;
    private final GroupBuffer buffer;
    private final BufferedChunk[] chunks;
    private final int rangeBits;

    /** For each slot of the range, in one cache line: its row's hash, and the volumes that matched, as inline replicas. */
    private final long[] hashesAndWords;

    private final boolean sparse;

    /** For a sparse batch, a bit for each slot of the range that a group lists. */
    private final long[] slotMasks;

    private final int[] batchSlots = new int[BATCH_SLOT_COUNT + Long.SIZE];

    /** Written only so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    private final LongArrayList matchedGroups = new LongArrayList();

    /** The matched replicas after a slot's third, as {@code volume index << 32 | offset in the range}. */
    private final LongArrayList extraReplicas = new LongArrayList();

    private final ByteBuffer pages = ByteBuffer.allocate(BATCH_PAGE_COUNT * GroupBuffer.PAGE_BYTES + Long.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    private final SlotGroup group = new SlotGroup();
    private final ReplicaBatch entry = new ReplicaBatch();

    private int firstSlot;

    /** The slots of the range that the block table has. */
    private int slotCount;

    RangeUpdater(ReplicaUpdater updater, GroupBuffer buffer, BufferedChunk[] chunks) {
        this.updater = updater;
        this.buffer = buffer;
        this.chunks = chunks;
        blocks = updater.getBlocks();
        rows = blocks.getRows();
        map = blocks.getReplicaMap();
        rangeBits = buffer.getRangeBits();
        hashesAndWords = new long[2 * Math.min(1 << rangeBits, blocks.getSlotCount())];
        slotMasks = new long[Math.ceilDiv(hashesAndWords.length / 2, Long.SIZE)];
        sparse = buffer.getReplicaCount() < MAX_SPARSE_DENSITY * blocks.getSlotCount();
    }

    /** Compares the groups of {@code range} with its rows, which it reads without a lock, and refuses those that differ. */
    void matchGroups(int range) {
        firstSlot = range << rangeBits;
        slotCount = Math.clamp(blocks.getSlotCount() - Integer.toUnsignedLong(firstSlot), 0, hashesAndWords.length / 2);
        matchedGroups.clear();
        extraReplicas.clear();
        IntList pageIndexes = buffer.getPageIndexes(range);
        if (sparse) {
            Arrays.fill(slotMasks, 0);
            visitPages(pageIndexes, this::markPage);
            visitMarkedSlots(this::hashBatchRows);
        } else {
            for (int offset = 0; offset < slotCount; offset += BATCH_SLOT_COUNT) {
                hashRows(offset, Math.min(offset + BATCH_SLOT_COUNT, slotCount));
            }
        }
        visitPages(pageIndexes, this::matchPage);
    }

    /** Enters the replicas of the groups that {@link #matchGroups} has matched. */
    void attachReplicas() {
        int coveredCount = 0;
        if (sparse) {
            visitMarkedSlots(this::attachBatchSlots);
        } else {
            for (int offset = 0; offset < slotCount; offset += BATCH_SLOT_COUNT) {
                coveredCount += attachSlots(offset, Math.min(offset + BATCH_SLOT_COUNT, slotCount));
            }
        }
        for (int index = 0; index < extraReplicas.size(); index++) {
            long extra = extraReplicas.getLong(index);
            coveredCount += attachReplica((int) extra, (int) (extra >>> Integer.SIZE));
        }
        map.addCoveredBlocks(coveredCount);
    }

    /** Passes the start of each page in {@link #pages} to {@code visitor}. */
    private void visitPages(IntList pageIndexes, IntConsumer visitor) {
        for (int start = 0; start < pageIndexes.size(); start += BATCH_PAGE_COUNT) {
            int pageCount = Math.min(BATCH_PAGE_COUNT, pageIndexes.size() - start);
            for (int page = 0; page < pageCount; page++) {
                buffer.copyPage(pageIndexes.getInt(start + page), pages.array(), page * GroupBuffer.PAGE_BYTES);
            }
            for (int page = 0; page < pageCount; page++) {
                visitor.accept(page * GroupBuffer.PAGE_BYTES);
            }
        }
    }

    private void markPage(int pageStart) {
        int pageEnd = pageStart + GroupBuffer.PAGE_BYTES;
        for (int position = pageStart; pages.getInt(position) != 0; ) {
            markGroup(position + Integer.BYTES, pageEnd);
            position = SlotGroup.skipGroup(pages, position + Integer.BYTES, pageEnd);
        }
    }

    /** What this skips, {@link #matchGroup} refuses. */
    private void markGroup(int position, int pageEnd) {
        int size = tryDecode(position, pageEnd) ? SlotGroup.readSize(pages, position) : 0;
        int[] slots = group.getSlots();
        for (int index = 0; index < size; index++) {
            int offset = slots[index] - firstSlot;
            if (offset >= 0 && offset < slotCount) {
                slotMasks[offset / Long.SIZE] |= 1L << offset;
            }
        }
    }

    /** Puts the marked slots into {@link #batchSlots}, prefetches each batch, and passes its size to {@code visitor}. */
    private void visitMarkedSlots(IntConsumer visitor) {
        int count = 0;
        for (int maskIndex = 0; maskIndex < slotMasks.length; maskIndex++) {
            for (long mask = slotMasks[maskIndex]; mask != 0; mask &= mask - 1) {
                batchSlots[count++] = firstSlot + maskIndex * Long.SIZE + Long.numberOfTrailingZeros(mask);
            }
            if (count >= BATCH_SLOT_COUNT || maskIndex == slotMasks.length - 1) {
                prefetchedSum = map.prefetchSlots(batchSlots, count);
                visitor.accept(count);
                count = 0;
            }
        }
    }

    private void hashBatchRows(int count) {
        for (int index = 0; index < count; index++) {
            hashRow(batchSlots[index] - firstSlot);
        }
    }

    private void hashRows(int startOffset, int endOffset) {
        for (int offset = startOffset; offset < endOffset; offset++) {
            hashRow(offset);
        }
    }

    private void hashRow(int offset) {
        hashesAndWords[2 * offset] = rows.computeHash(firstSlot + offset);
        hashesAndWords[2 * offset + 1] = 0;
    }

    private void matchPage(int pageStart) {
        int pageEnd = pageStart + GroupBuffer.PAGE_BYTES;
        for (int position = pageStart, tag; (tag = pages.getInt(position)) != 0; ) {
            matchGroup(tag, position + Integer.BYTES, pageEnd);
            position = SlotGroup.skipGroup(pages, position + Integer.BYTES, pageEnd);
        }
    }

    private void matchGroup(int tag, int position, int pageEnd) {
        BufferedChunk chunk = chunks[GroupBuffer.getChunkIndex(tag)];
        if (!chunk.isClaimed()) {
            return;
        }
        int size = SlotGroup.readSize(pages, position);
        long hashSum = SlotGroup.readHashSum(pages, position);
        int[] slots = group.getSlots();
        if (tryDecode(position, pageEnd)
                && matchesRows(slots, size, hashSum)
                && !chunk.hasChangeBetween(slots[0], slots[size - 1])) {
            addVolume(slots, size, chunk.getVolumeIndex());
            matchedGroups.add(tag);
            matchedGroups.add(slots[0]);
            matchedGroups.add(slots[size - 1]);
            matchedGroups.add(size);
            matchedGroups.add(hashSum);
        } else {
            chunk.refuseGroup(GroupBuffer.getGroupIndex(tag), size, hashSum);
            chunk.recordUnattached(size, hashSum);
        }
    }

    private boolean tryDecode(int position, int pageEnd) {
        try {
            group.decode(pages.position(position), pageEnd);
            return true;
        } catch (ProtocolViolationException _) {
            return false;
        }
    }

    /** Also requires that the slots ascend within the range, so that no volume is added to a slot twice by one group. */
    private boolean matchesRows(int[] slots, int size, long hashSum) {
        long sum = 0;
        for (int index = 0, previousOffset = -1; index < size; index++) {
            int offset = slots[index] - firstSlot;
            if (offset <= previousOffset || offset >= slotCount) {
                return false;
            }
            sum += hashesAndWords[2 * offset];
            previousOffset = offset;
        }
        return sum == hashSum;
    }

    private void addVolume(int[] slots, int size, int volumeIndex) {
        for (int index = 0; index < size; index++) {
            int offset = slots[index] - firstSlot;
            long word = hashesAndWords[2 * offset + 1];
            if (ReplicaMap.hasInlineCapacity(word)) {
                hashesAndWords[2 * offset + 1] = ReplicaMap.addInlineVolume(word, volumeIndex);
            } else {
                extraReplicas.add((long) volumeIndex << Integer.SIZE | offset);
            }
        }
    }

    private void attachBatchSlots(int count) {
        // A lock waits for every earlier load, so only these overlap.
        for (int index = 0; index < count; index++) {
            prefetchedSum += hashesAndWords[2 * (batchSlots[index] - firstSlot)];
        }
        int coveredCount = 0;
        for (int index = 0; index < count; index++) {
            coveredCount += attachSlot(batchSlots[index] - firstSlot);
        }
        map.addCoveredBlocks(coveredCount);
    }

    /** Returns the number of newly covered blocks, as the following attach methods do. */
    private int attachSlots(int startOffset, int endOffset) {
        int coveredCount = 0;
        for (int offset = startOffset; offset < endOffset; offset++) {
            coveredCount += attachSlot(offset);
        }
        return coveredCount;
    }

    private int attachSlot(int offset) {
        long addedWord = hashesAndWords[2 * offset + 1];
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
        return rows.computeHash(firstSlot + offset) == hashesAndWords[2 * offset];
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
            refuseGroups(slot, volumeIndex).recordUnattached(1, hashesAndWords[2 * offset]);
            return 0;
        }
        ReplicaDigest removals = new ReplicaDigest();
        int coveredCount = updater.applyEntry(volumeIndex, entry, 0, removals);
        if (removals.getReplicaCount() != 0) {
            getChunk(findGroup(0, slot, volumeIndex)).recordReplaced(removals);
        }
        return coveredCount;
    }

    /** Refuses the volume's matched groups that span {@code slot}, and returns the chunk of one. */
    private BufferedChunk refuseGroups(int slot, int volumeIndex) {
        int firstIndex = findGroup(0, slot, volumeIndex);
        for (int index = firstIndex; index >= 0; index = findGroup(index + FIELD_COUNT, slot, volumeIndex)) {
            getChunk(index)
                    .refuseGroup(
                            GroupBuffer.getGroupIndex((int) matchedGroups.getLong(index + TAG)),
                            (int) matchedGroups.getLong(index + SIZE),
                            matchedGroups.getLong(index + HASH_SUM));
        }
        return getChunk(firstIndex);
    }

    /** Returns the index in {@link #matchedGroups} of the volume's next group that spans {@code slot}, or -1. */
    private int findGroup(int fromIndex, int slot, int volumeIndex) {
        for (int index = fromIndex; index < matchedGroups.size(); index += FIELD_COUNT) {
            if (getChunk(index).getVolumeIndex() == volumeIndex
                    && matchedGroups.getLong(index + FIRST_SLOT) <= slot
                    && matchedGroups.getLong(index + LAST_SLOT) >= slot) {
                return index;
            }
        }
        return -1;
    }

    private BufferedChunk getChunk(int matchedIndex) {
        return chunks[GroupBuffer.getChunkIndex((int) matchedGroups.getLong(matchedIndex + TAG))];
    }
}
