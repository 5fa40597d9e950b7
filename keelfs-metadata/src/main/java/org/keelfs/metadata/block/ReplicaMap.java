package org.keelfs.metadata.block;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.metadata.table.TableMemory;

/**
 * Stores exactly what the nodes reported, in one word per block table slot and an overflow map. It stores no verdict,
 * so no order of reports and edit records can leave a wrong one behind.
 *
 * <pre>
 * bits  0-59  three inline replicas, from the low end: volume index + 1, or 0
 * bit     62  the overflow map has further replicas
 * bit     63  locked
 * </pre>
 *
 * <p>A replica is inline only if it is finalized with the row's id, stamp and length, which therefore describe it. The
 * lock covers the word, the overflow entry and those fields of the row, so a report thread never attaches a replica to
 * a row that has changed since the comparison. It is held for well under a microsecond.
 */
final class ReplicaMap {
    static final int INLINE_COUNT = 3;
    static final int VOLUME_BITS = 20;
    static final int VOLUME_MASK = (1 << VOLUME_BITS) - 1;
    static final long OVERFLOW = 1L << 62;
    static final long LOCKED = 1L << 63;

    private static final int PAGE_BYTES = 4096;
    private static final long INLINE_MASK = (1L << (INLINE_COUNT * VOLUME_BITS)) - 1;
    private static final VarHandle WORD = JAVA_LONG.arrayElementVarHandle().withInvokeExactBehavior();

    private final BlockRows rows;
    private final MemorySegment words;

    /** One bit per slot: it has overflow replicas, or replicas of a deleted block. */
    private final MemorySegment irregularBits;

    private final Map<Integer, List<Replica>> overflowBySlot = new ConcurrentHashMap<>();
    private final LongAdder coveredBlockCount = new LongAdder();

    /** The state of the slot whose row the apply thread is changing. */
    private List<Replica> changingReplicas = List.of();

    private boolean changingSlotCovered;

    ReplicaMap(TableMemory memory, BlockRows rows) {
        this.rows = rows;
        words = memory.reserve((long) rows.getCapacity() * Long.BYTES);
        irregularBits = memory.reserve(Math.ceilDiv(rows.getCapacity(), Long.SIZE) * (long) Long.BYTES);
    }

    /** Returns the volume index at {@code position} of a word's inline replicas, or -1. */
    static int getInlineVolume(long word, int position) {
        return ((int) (word >>> (position * VOLUME_BITS)) & VOLUME_MASK) - 1;
    }

    static boolean hasInlineVolume(long word, int volumeIndex) {
        return getInlineVolume(word, 0) == volumeIndex
                || getInlineVolume(word, 1) == volumeIndex
                || getInlineVolume(word, 2) == volumeIndex;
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
    long prefetchSlots(int[] slots, int slotCount) {
        MemorySegment rowMemory = rows.getTable().getReadOnlySegment();
        MemorySegment wordMemory = words;
        long sum = 0;
        for (int index = 0; index < slotCount; index++) {
            sum += rowMemory.get(JAVA_BYTE, (long) slots[index] * BlockRows.ROW_BYTES);
        }
        for (int index = 0; index < slotCount; index++) {
            sum += wordMemory.get(JAVA_BYTE, (long) slots[index] * Long.BYTES);
        }
        return sum;
    }

    /** Returns whether {@code slot}, whose word is {@code word}, counts as covered. */
    boolean isCovered(int slot, long word) {
        return (word & INLINE_MASK) != 0 && rows.isExpected(slot);
    }

    Set<Integer> getOverflowSlots() {
        return overflowBySlot.keySet();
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

    /** Locks {@code slot} and returns its word. */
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

    /** Returns a mutable list of the replicas of a locked slot. */
    List<Replica> readReplicas(int slot, long word) {
        List<Replica> replicas = new ArrayList<>(INLINE_COUNT + 1);
        for (int position = 0; position < INLINE_COUNT && getInlineVolume(word, position) >= 0; position++) {
            replicas.add(new Replica(
                    getInlineVolume(word, position),
                    rows.getBlockId(slot),
                    rows.getStamp(slot),
                    rows.getLength(slot),
                    ReplicaStatus.REPLICA_STATUS_FINALIZED));
        }
        if ((word & OVERFLOW) != 0) {
            replicas.addAll(overflowBySlot.getOrDefault(slot, List.of()));
        }
        return replicas;
    }

    /** Replaces the replicas of a locked slot, and unlocks it. */
    void writeReplicasAndUnlock(int slot, List<Replica> replicas, boolean wasCovered) {
        long word = 0;
        int inlineCount = 0;
        List<Replica> overflow = new ArrayList<>(0);
        for (Replica replica : replicas) {
            if (inlineCount < INLINE_COUNT
                    && replica.isFinalized()
                    && rows.matches(slot, replica.blockId(), replica.stamp(), replica.length())) {
                word |= (replica.volumeIndex() + 1L) << (inlineCount++ * VOLUME_BITS);
            } else {
                overflow.add(replica);
            }
        }
        if (!overflow.isEmpty()) {
            overflowBySlot.put(slot, List.copyOf(overflow));
            word |= OVERFLOW;
        } else if ((getWord(slot) & OVERFLOW) != 0) {
            overflowBySlot.remove(slot);
        }
        setIrregular(slot, !overflow.isEmpty() || (word != 0 && rows.getState(slot) == BlockRows.DELETED));
        if (isCovered(slot, word) != wasCovered) {
            coveredBlockCount.add(wasCovered ? -1 : 1);
        }
        unlock(slot, word);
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

    private void setIrregular(int slot, boolean irregular) {
        long index = slot / Long.SIZE;
        long bit = 1L << slot;
        if (irregular != (((long) WORD.getOpaque(irregularBits, 0L, index) & bit) != 0)) {
            long _ = (long) WORD.getAndBitwiseXor(irregularBits, 0L, index, bit);
        }
    }
}
