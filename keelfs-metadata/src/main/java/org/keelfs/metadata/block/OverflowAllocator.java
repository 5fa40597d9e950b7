package org.keelfs.metadata.block;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.keelfs.metadata.table.TableMemory;

/**
 * Allocates the off-heap records of {@link OverflowRecords}, in sizes that are powers of two. Freed memory stays mapped,
 * so an optimistic reader of a freed record sees other data and does not crash. Thread-safe.
 *
 * <p>A record is named by a 60-bit handle. A record that is freed and allocated again has another one.
 *
 * <pre>
 * bits  0-33  position, in units of 16 bytes
 * bits 34-38  log2 of the size in those units
 * bits 39-59  allocation counter
 * </pre>
 */
final class OverflowAllocator {
    private static final long HANDLE_MASK = (1L << 60) - 1;

    private static final int UNIT_BYTES = 16;
    private static final int POSITION_BITS = 34;
    private static final int SIZE_CLASS_BITS = 5;
    private static final int SIZE_CLASS_COUNT = 1 << SIZE_CLASS_BITS;
    private static final int PAGE_BYTES = 4096;
    private static final int MAX_STRIPE_COUNT = 256;
    private static final int MIN_PAGES_PER_STRIPE = 16;

    /** The free lists, linked through the first 8 bytes of their records, and the unused part of a page. */
    private static final class Stripe {
        final long[] firstFreePositions = new long[SIZE_CLASS_COUNT];
        long pagePosition;
        long pageEndPosition;
        long allocationCount;
    }

    private final MemorySegment memory;
    private final Stripe[] stripes;

    /** Position 0 ends a free list, so the first page is not used. */
    private final AtomicLong usedBytes = new AtomicLong(PAGE_BYTES);

    OverflowAllocator(TableMemory tableMemory) {
        memory = tableMemory.reserve((long) UNIT_BYTES << POSITION_BITS);
        stripes = new Stripe[Math.clamp(memory.byteSize() / PAGE_BYTES / MIN_PAGES_PER_STRIPE, 1, MAX_STRIPE_COUNT)];
        Arrays.setAll(stripes, _ -> new Stripe());
    }

    static long getPosition(long handle) {
        return (handle & ((1L << POSITION_BITS) - 1)) * UNIT_BYTES;
    }

    static long getByteCount(long handle) {
        return (long) UNIT_BYTES << getSizeClass(handle);
    }

    MemorySegment getMemory() {
        return memory;
    }

    /** Returns the bytes that allocated and free records take. */
    long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns the handle of a zero-filled record of at least {@code minBytes} for {@code slot}. */
    long allocateRecord(int slot, long minBytes) {
        int sizeClass = Long.SIZE - Long.numberOfLeadingZeros((minBytes - 1) / UNIT_BYTES);
        long byteCount = (long) UNIT_BYTES << sizeClass;
        Stripe stripe = getStripe(slot);
        long position;
        long allocationNumber;
        synchronized (stripe) {
            position = stripe.firstFreePositions[sizeClass];
            if (position == 0) {
                position = takeUnusedBytes(stripe, byteCount);
            } else {
                stripe.firstFreePositions[sizeClass] = memory.get(ValueLayout.JAVA_LONG, position);
            }
            allocationNumber = ++stripe.allocationCount;
        }
        for (long offset = 0; offset < byteCount; offset += Long.BYTES) {
            memory.set(ValueLayout.JAVA_LONG, position + offset, 0);
        }
        return ((allocationNumber << SIZE_CLASS_BITS | sizeClass) << POSITION_BITS | position / UNIT_BYTES)
                & HANDLE_MASK;
    }

    void freeRecord(int slot, long handle) {
        Stripe stripe = getStripe(slot);
        synchronized (stripe) {
            memory.set(ValueLayout.JAVA_LONG, getPosition(handle), stripe.firstFreePositions[getSizeClass(handle)]);
            stripe.firstFreePositions[getSizeClass(handle)] = getPosition(handle);
        }
    }

    private long takeUnusedBytes(Stripe stripe, long byteCount) {
        if (stripe.pagePosition + byteCount > stripe.pageEndPosition) {
            long pageBytes = Math.max(PAGE_BYTES, byteCount);
            stripe.pagePosition = usedBytes.getAndAdd(pageBytes);
            stripe.pageEndPosition = stripe.pagePosition + pageBytes;
            if (stripe.pageEndPosition > memory.byteSize()) {
                throw new IllegalStateException(
                        "the replica map's overflow records exceed " + memory.byteSize() + " bytes");
            }
        }
        stripe.pagePosition += byteCount;
        return stripe.pagePosition - byteCount;
    }

    private Stripe getStripe(int slot) {
        return stripes[slot % stripes.length];
    }

    private static int getSizeClass(long handle) {
        return (int) (handle >>> POSITION_BITS) & (SIZE_CLASS_COUNT - 1);
    }
}
