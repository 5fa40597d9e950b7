package org.keelfs.metadata.namespace.events;

import java.util.List;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * The most recent entries of a sequence, by consecutive numbers. The entries lie end to end in a circular buffer, and a circular
 * index has the position of each. Positions only rise, and are reduced modulo the capacity. The index starts with a header:
 *
 * <pre>
 * row  field
 *   0  number of the first entry since the last reset
 *   1  number of the oldest entry
 *   2  number of the newest entry
 *   3  position after the newest entry
 *   4  capacity of the buffer in bytes
 * </pre>
 */
final class EventRing {
    static final long MAX_CAPACITY_BYTES = 4L << 30;

    private static final int FIRST_NUMBER = 0;
    private static final int OLDEST_NUMBER = 1;
    private static final int NEWEST_NUMBER = 2;
    private static final int END_POSITION = 3;
    private static final int CAPACITY = 4;
    private static final int HEADER_ROW_COUNT = 5;

    /** The index has a row for this many bytes of the buffer. */
    private static final int MIN_MEAN_ENTRY_BYTES = 32;

    private final RowTable buffer;
    private final RowTable index;

    EventRing(TableMemory memory) {
        buffer = new RowTable(memory, "feed-events", 1, MAX_CAPACITY_BYTES);
        index = new RowTable(
                memory, "feed-index", Long.BYTES, HEADER_ROW_COUNT + MAX_CAPACITY_BYTES / MIN_MEAN_ENTRY_BYTES);
    }

    List<RowTable> getTables() {
        return List.of(buffer, index);
    }

    long getMaxCapacityBytes() {
        return buffer.getRowCapacity();
    }

    long getCapacityBytes() {
        return index.getLong(CAPACITY, 0);
    }

    long getOldestNumber() {
        return index.getLong(OLDEST_NUMBER, 0);
    }

    long getNewestNumber() {
        return index.getLong(NEWEST_NUMBER, 0);
    }

    /** Drops all entries. The next one gets {@code firstNumber}. */
    void reset(long firstNumber, long capacityBytes) {
        if (capacityBytes < MIN_MEAN_ENTRY_BYTES || capacityBytes > getMaxCapacityBytes()) {
            throw new IllegalArgumentException("capacityBytes must be from " + MIN_MEAN_ENTRY_BYTES + " to "
                    + getMaxCapacityBytes() + ", got " + capacityBytes);
        }
        index.putLong(FIRST_NUMBER, 0, firstNumber);
        index.putLong(OLDEST_NUMBER, 0, firstNumber);
        index.putLong(NEWEST_NUMBER, 0, firstNumber - 1);
        index.putLong(END_POSITION, 0, 0);
        index.putLong(CAPACITY, 0, capacityBytes);
    }

    boolean hasSpace(int byteCount) {
        return getNewestNumber() + 1 - getOldestNumber() < getIndexCapacity()
                && getPosition(getNewestNumber() + 1) + byteCount - getPosition(getOldestNumber())
                        <= getCapacityBytes();
    }

    void removeOldest() {
        index.putLong(OLDEST_NUMBER, 0, getOldestNumber() + 1);
    }

    /** Adds an entry for which {@link #hasSpace} is true. */
    void addEntry(byte[] entry) {
        long number = getNewestNumber() + 1;
        long position = getPosition(number);
        long offset = position % getCapacityBytes();
        int headLength = (int) Math.min(entry.length, getCapacityBytes() - offset);
        buffer.putBytes(offset, 0, entry, 0, headLength);
        if (headLength < entry.length) {
            buffer.putBytes(0, 0, entry, headLength, entry.length - headLength);
        }
        index.putLong(getIndexRow(number), 0, position);
        index.putLong(NEWEST_NUMBER, 0, number);
        index.putLong(END_POSITION, 0, position + entry.length);
    }

    /** Returns {@code byteCount} bytes of an entry from {@code offset} on. */
    byte[] readBytes(long number, int offset, int byteCount) {
        long capacityBytes = getCapacityBytes();
        long start = (getPosition(number) + offset) % capacityBytes;
        byte[] bytes = new byte[byteCount];
        int headLength = (int) Math.min(byteCount, capacityBytes - start);
        buffer.getBytes(start, 0, bytes, 0, headLength);
        if (headLength < byteCount) {
            buffer.getBytes(0, 0, bytes, headLength, byteCount - headLength);
        }
        return bytes;
    }

    /** Returns the bytes of an entry from {@code offset} on. */
    byte[] readTail(long number, int offset) {
        return readBytes(number, offset, (int) (getPosition(number + 1) - getPosition(number) - offset));
    }

    private long getPosition(long number) {
        return index.getLong(number > getNewestNumber() ? END_POSITION : getIndexRow(number), 0);
    }

    private long getIndexRow(long number) {
        return HEADER_ROW_COUNT + (number - index.getLong(FIRST_NUMBER, 0)) % getIndexCapacity();
    }

    private long getIndexCapacity() {
        return getCapacityBytes() / MIN_MEAN_ENTRY_BYTES;
    }
}
