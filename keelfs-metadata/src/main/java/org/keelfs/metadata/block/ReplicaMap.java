package org.keelfs.metadata.block;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.keelfs.metadata.table.TableMemory;

/**
 * Stores exactly what the nodes reported, off the heap, in one word per block table slot and in {@link OverflowRecords}.
 * It stores no verdict, so no order of reports and edit records can leave a wrong one behind. Bit 60 only counts coverage.
 *
 * <pre>
 * bits  0-59  three inline replicas, from the low end: volume index + 1, or 0; with bit 62, a record's handle
 * bit     60  the record has no replica that matches, or that starts with the sealed block
 * bit     61  the record has a replica that does not match
 * bit     62  all replicas are in an overflow record
 * bit     63  locked
 * </pre>
 *
 * <p>A replica matches if it is finalized with the row's id, stamp and length, and only then can be inline. The lock
 * covers the word, the record and those fields of the row, so a report thread never attaches a replica to a row that has
 * changed since the comparison.
 *
 * <p>Only the apply thread and the report threads lock. A reader checks afterwards that the word has not changed, so a
 * scan that is preempted at a low priority delays no other thread.
 */
final class ReplicaMap {
    static final int INLINE_COUNT = 3;
    static final int VOLUME_BITS = 20;
    static final int VOLUME_MASK = (1 << VOLUME_BITS) - 1;
    static final long HAS_MISMATCHED_REPLICA = 1L << 61;

    /** The result of {@link #addMatchingReplica}. */
    enum Addition {
        ADDED,
        ALREADY_PRESENT,
        NEEDS_REWRITE
    }

    private static final long NO_CURRENT_REPLICA = 1L << 60;
    private static final long OVERFLOW = 1L << 62;
    private static final long LOCKED = 1L << 63;

    private static final int PAGE_BYTES = 4096;

    private static final VarHandle WORD = JAVA_LONG.arrayElementVarHandle().withInvokeExactBehavior();

    private final BlockRows rows;
    private final SealedBlocks sealedBlocks;
    private final MemorySegment words;

    /** One bit per slot: it has replicas that do not match its row, other than by truncated bytes, or replicas of a deleted block. */
    private final MemorySegment irregularBits;

    private final OverflowRecords records;
    private final AtomicInteger irregularSlotLimit = new AtomicInteger();
    private final LongAdder coveredBlockCount = new LongAdder();

    /** The state of the slot whose row the apply thread is changing. */
    private List<Replica> changingReplicas = List.of();

    private boolean changingSlotCovered;

    ReplicaMap(TableMemory memory, BlockRows rows, SealedBlocks sealedBlocks) {
        this.rows = rows;
        this.sealedBlocks = sealedBlocks;
        records = new OverflowRecords(memory, rows);
        words = memory.reserve((long) rows.getCapacity() * Long.BYTES);
        irregularBits = memory.reserve(Math.ceilDiv(rows.getCapacity(), Long.SIZE) * (long) Long.BYTES);
    }

    /** Returns the volume index at {@code position} of a word's inline replicas, or -1. */
    static int getInlineVolume(long word, int position) {
        return ((int) (word >>> (position * VOLUME_BITS)) & VOLUME_MASK) - 1;
    }

    static boolean hasInlineVolume(long word, int volumeIndex) {
        return (word & OVERFLOW) == 0
                && (getInlineVolume(word, 0) == volumeIndex
                        || getInlineVolume(word, 1) == volumeIndex
                        || getInlineVolume(word, 2) == volumeIndex);
    }

    /** Returns whether {@code word} is unlocked, and has no replicas but inline ones. */
    static boolean isInline(long word) {
        return word >>> (INLINE_COUNT * VOLUME_BITS) == 0;
    }

    static int countInlineVolumes(long word) {
        return (Long.SIZE - Long.numberOfLeadingZeros(word) + VOLUME_BITS - 1) / VOLUME_BITS;
    }

    static boolean hasInlineCapacity(long word) {
        return word >>> ((INLINE_COUNT - 1) * VOLUME_BITS) == 0;
    }

    static long addInlineVolume(long word, int volumeIndex) {
        return word << VOLUME_BITS | (volumeIndex + 1);
    }

    /** Returns {@code word} with the inline replicas of {@code addedWord}, or 0 if they do not fit or a volume would repeat. */
    static long mergeInlineVolumes(long word, long addedWord) {
        int shift = countInlineVolumes(addedWord) * VOLUME_BITS;
        long merged = word << shift | addedWord;
        int first = getInlineVolume(merged, 0);
        int second = getInlineVolume(merged, 1);
        int third = getInlineVolume(merged, 2);
        boolean repeats = first == second || first == third || (second == third && second >= 0);
        return repeats || word >>> (INLINE_COUNT * VOLUME_BITS - shift) != 0 ? 0 : merged;
    }

    /** Returns the number of expected blocks that have a current replica. */
    long getCoveredBlockCount() {
        return coveredBlockCount.sum();
    }

    void addCoveredBlocks(long blockCount) {
        coveredBlockCount.add(blockCount);
    }

    long getWord(int slot) {
        return (long) WORD.getAcquire(words, 0L, (long) slot);
    }

    /** Makes the kernel back the words of {@code [fromSlot, toSlot)} with memory, and changes none. */
    void touchPages(int fromSlot, int toSlot) {
        for (long slot = fromSlot; slot < toSlot; slot += PAGE_BYTES / Long.BYTES) {
            long _ = (long) WORD.getAndAdd(words, 0L, slot, 0L);
        }
    }

    /** Loads the row and the word of each slot, in loops so short that the processor overlaps many cache misses. */
    long prefetchSlots(int[] slots, int fromIndex, int toIndex) {
        MemorySegment rowMemory = rows.getTable().getReadOnlySegment();
        MemorySegment wordMemory = words;
        long sum = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            sum += rowMemory.get(JAVA_BYTE, (long) slots[index] * BlockRows.ROW_BYTES);
        }
        for (int index = fromIndex; index < toIndex; index++) {
            sum += wordMemory.get(JAVA_BYTE, (long) slots[index] * Long.BYTES);
        }
        return sum;
    }

    /** Returns whether {@code slot}, whose word is {@code word}, counts as covered. */
    boolean isCovered(int slot, long word) {
        return (word & ~LOCKED) != 0 && (word & NO_CURRENT_REPLICA) == 0 && rows.isExpected(slot);
    }

    /** Returns an upper bound on the irregular slots, which can lie beyond the slots in use. */
    int getIrregularSlotLimit() {
        return irregularSlotLimit.get();
    }

    long getOverflowBytes() {
        return records.getUsedBytes();
    }

    /** Returns the first irregular slot in {@code [fromSlot, toSlot)}, or -1. */
    int findIrregularSlot(int fromSlot, int toSlot) {
        for (long slot = fromSlot; slot < toSlot; slot = (slot | (Long.SIZE - 1)) + 1) {
            long bits = (long) WORD.getOpaque(irregularBits, 0L, slot / Long.SIZE) >>> slot;
            if (bits != 0) {
                long irregularSlot = slot + Long.numberOfTrailingZeros(bits);
                return irregularSlot < toSlot ? (int) irregularSlot : -1;
            }
        }
        return -1;
    }

    /** Returns the word of {@code slot} once it is not locked. */
    long awaitUnlockedWord(int slot) {
        long word = getWord(slot);
        while (word < 0) {
            Thread.onSpinWait();
            word = getWord(slot);
        }
        return word;
    }

    /** Returns whether what was read since {@link #awaitUnlockedWord} returned {@code word} is valid. */
    boolean isUnchanged(int slot, long word) {
        VarHandle.acquireFence();
        return getWord(slot) == word;
    }

    /** Locks {@code slot} and returns its word. Never called on a thread of low priority. */
    long lock(int slot) {
        while (true) {
            long word = getWord(slot);
            if (word >= 0 && (boolean) WORD.compareAndSet(words, 0L, (long) slot, word, word | LOCKED)) {
                return word;
            }
            Thread.onSpinWait();
        }
    }

    void unlock(int slot, long word) {
        WORD.setRelease(words, 0L, (long) slot, word);
    }

    /** Adds the volumes of the matching replicas in {@code word} to {@code volumeIndexes}. */
    void collectMatchingVolumes(long word, IntArrayList volumeIndexes) {
        if ((word & OVERFLOW) != 0) {
            records.collectMatchingVolumes(word, volumeIndexes);
            return;
        }
        for (long remaining = word; remaining != 0; remaining >>>= VOLUME_BITS) {
            volumeIndexes.add(getInlineVolume(remaining, 0));
        }
    }

    /** Returns a mutable list of the replicas of {@code slot}, whose word is {@code word}. */
    List<Replica> readReplicas(int slot, long word) {
        List<Replica> replicas = new ArrayList<>(INLINE_COUNT + 1);
        if ((word & OVERFLOW) != 0) {
            records.readReplicas(slot, word, replicas);
            return replicas;
        }
        for (long remaining = word; remaining != 0; remaining >>>= VOLUME_BITS) {
            replicas.add(rows.createReplica(slot, getInlineVolume(remaining, 0)));
        }
        return replicas;
    }

    /**
     * Adds a matching replica to a locked slot that has a record, or three other inline replicas, without using the heap.
     * Unlocks the slot, unless the result is {@link Addition#NEEDS_REWRITE}.
     */
    Addition addMatchingReplica(int slot, long word, int volumeIndex) {
        long newWord = word;
        if ((word & OVERFLOW) == 0) {
            newWord = OVERFLOW | records.allocateRecord(slot, INLINE_COUNT + 1, 0);
            for (int position = 0; position < INLINE_COUNT; position++) {
                int inlineVolume = getInlineVolume(word, position);
                records.putShortEntry(records.findShortEntry(newWord, inlineVolume), inlineVolume);
            }
        }
        long position = (newWord & HAS_MISMATCHED_REPLICA) == 0 ? records.findShortEntry(newWord, volumeIndex) : -1;
        if (position < 0) {
            return Addition.NEEDS_REWRITE;
        }
        boolean added = records.putShortEntry(position, volumeIndex);
        unlock(slot, newWord);
        return added ? Addition.ADDED : Addition.ALREADY_PRESENT;
    }

    /** Replaces the replicas of a locked slot, and unlocks it. */
    void writeReplicasAndUnlock(int slot, List<Replica> replicas, boolean wasCovered) {
        long oldWord = getWord(slot);
        if ((oldWord & OVERFLOW) != 0) {
            records.freeRecord(slot, oldWord);
        }
        long word = encodeReplicas(slot, replicas);
        boolean hasMismatch =
                (word & HAS_MISMATCHED_REPLICA) != 0 && !sealedBlocks.differOnlyByCutBytes(slot, replicas);
        setIrregular(slot, hasMismatch || (word != 0 && rows.getState(slot) == BlockRows.DELETED));
        // The slot is irregular before the seal is read, so a concurrent recountIrregularSlots cannot miss it.
        if ((word & NO_CURRENT_REPLICA) != 0 && hasSealedPrefix(slot, replicas)) {
            word &= ~NO_CURRENT_REPLICA;
        }
        if (isCovered(slot, word) != wasCovered) {
            coveredBlockCount.add(wasCovered ? -1 : 1);
        }
        unlock(slot, word);
    }

    /** Updates the coverage after blocks have been sealed without a change of their rows. */
    void recountIrregularSlots() {
        VarHandle.fullFence();
        int toSlot = getIrregularSlotLimit();
        for (int slot = findIrregularSlot(0, toSlot); slot >= 0; slot = findIrregularSlot(slot + 1, toSlot)) {
            long word = lock(slot);
            if ((word & NO_CURRENT_REPLICA) != 0 && sealedBlocks.isSealed(slot)) {
                writeReplicasAndUnlock(slot, readReplicas(slot, word), /* wasCovered= */ false);
            } else {
                unlock(slot, word);
            }
        }
    }

    /** Called on the apply thread before it changes a row's id, state, stamp or length, or the block's pipeline. */
    void beginRowChange(int slot) {
        long word = lock(slot);
        changingReplicas = word == 0 ? List.of() : readReplicas(slot, word);
        changingSlotCovered = isCovered(slot, word);
    }

    void endRowChange(int slot) {
        if (changingReplicas.isEmpty()) {
            unlock(slot, 0);
        } else {
            writeReplicasAndUnlock(slot, changingReplicas, changingSlotCovered);
        }
    }

    private boolean hasSealedPrefix(int slot, List<Replica> replicas) {
        return sealedBlocks.isSealed(slot)
                && replicas.stream().anyMatch(replica -> sealedBlocks.isPrefixOf(slot, replica));
    }

    private long encodeReplicas(int slot, List<Replica> replicas) {
        int matchingCount = 0;
        long inlineWord = 0;
        for (Replica replica : replicas.reversed()) {
            matchingCount += rows.describes(slot, replica) ? 1 : 0;
            inlineWord = addInlineVolume(inlineWord, replica.volumeIndex());
        }
        int otherCount = replicas.size() - matchingCount;
        if (otherCount == 0 && matchingCount <= INLINE_COUNT) {
            return inlineWord;
        }
        long handle = records.allocateRecord(slot, matchingCount, otherCount);
        records.writeReplicas(slot, handle, replicas);
        return OVERFLOW
                | handle
                | (matchingCount == 0 ? NO_CURRENT_REPLICA : 0)
                | (otherCount > 0 ? HAS_MISMATCHED_REPLICA : 0);
    }

    private void setIrregular(int slot, boolean irregular) {
        if (irregular && slot >= irregularSlotLimit.get()) {
            irregularSlotLimit.accumulateAndGet(slot + 1, Math::max);
        }
        long index = slot / Long.SIZE;
        long bit = 1L << slot;
        if (irregular != (((long) WORD.getOpaque(irregularBits, 0L, index) & bit) != 0)) {
            long _ = (long) WORD.getAndBitwiseXor(irregularBits, 0L, index, bit);
        }
    }
}
