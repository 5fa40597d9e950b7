package org.keelfs.metadata.table;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A flat array of fixed-width rows with little-endian fields, all initially zero. It never moves and needs no resizing;
 * its owner keeps the count of used rows. A byte range may span rows.
 *
 * <p>One thread writes. Other threads may read with their own fences; a naturally aligned field is never torn. Every
 * chunk up to the last one written is part of a checkpoint, so allocate rows from the start of the table.
 */
public final class RowTable {
    /** The unit in which changes are tracked. */
    public static final int LINE_BYTES = 128;

    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfShort SHORT = ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(LITTLE_ENDIAN);

    private final String name;
    private final int rowBytes;
    private final int chunkShift;
    private final long rowCapacity;
    private final MemorySegment segment;
    private final MemorySegment readOnlySegment;

    /** For each chunk, a bit for each line written since the last snapshot was opened, or null if there is none. */
    private final long[] @Nullable [] changedLines;

    private int chunkCount;
    private @Nullable TableSnapshot snapshot;
    private @Nullable UndoLog undoLog;
    private int undoTableIndex;

    /**
     * Creates an empty table.
     *
     * @param name identifies the table in checkpoints
     * @param maxRowCount the design limit, which costs address space only
     */
    public RowTable(TableMemory memory, String name, int rowBytes, long maxRowCount) {
        this.name = name;
        this.rowBytes = rowBytes;
        int chunkBytes = memory.getChunkBytes();
        chunkShift = Integer.numberOfTrailingZeros(chunkBytes);
        segment = memory.reserve(Math.ceilDiv(maxRowCount * rowBytes, chunkBytes) * chunkBytes);
        readOnlySegment = segment.asReadOnly();
        rowCapacity = Math.min(maxRowCount, segment.byteSize() / rowBytes);
        changedLines = new long[Math.toIntExact(Math.ceilDiv(segment.byteSize(), chunkBytes))][];
    }

    public String getName() {
        return name;
    }

    public int getRowBytes() {
        return rowBytes;
    }

    /** Returns the number of addressable rows. The owner refuses requests that would need more. */
    public long getRowCapacity() {
        return rowCapacity;
    }

    /** Returns the whole table, read-only, for comparisons, scans and ordered reads. */
    public MemorySegment getReadOnlySegment() {
        return readOnlySegment;
    }

    public long getLong(long row, int offset) {
        return segment.get(LONG, prepareRead(row, offset, Long.BYTES));
    }

    public int getInt(long row, int offset) {
        return segment.get(INT, prepareRead(row, offset, Integer.BYTES));
    }

    public short getShort(long row, int offset) {
        return segment.get(SHORT, prepareRead(row, offset, Short.BYTES));
    }

    public byte getByte(long row, int offset) {
        return segment.get(ValueLayout.JAVA_BYTE, prepareRead(row, offset, 1));
    }

    public void getBytes(long row, int offset, byte[] target, int targetOffset, int byteCount) {
        long position = prepareRead(row, offset, byteCount);
        MemorySegment.copy(segment, ValueLayout.JAVA_BYTE, position, target, targetOffset, byteCount);
    }

    public void putLong(long row, int offset, long value) {
        segment.set(LONG, prepareWrite(row, offset, Long.BYTES), value);
    }

    public void putInt(long row, int offset, int value) {
        segment.set(INT, prepareWrite(row, offset, Integer.BYTES), value);
    }

    public void putShort(long row, int offset, short value) {
        segment.set(SHORT, prepareWrite(row, offset, Short.BYTES), value);
    }

    public void putByte(long row, int offset, byte value) {
        segment.set(ValueLayout.JAVA_BYTE, prepareWrite(row, offset, 1), value);
    }

    public void putBytes(long row, int offset, byte[] source, int sourceOffset, int byteCount) {
        long position = prepareWrite(row, offset, byteCount);
        MemorySegment.copy(source, sourceOffset, segment, ValueLayout.JAVA_BYTE, position, byteCount);
    }

    public void clearRows(long firstRow, long rowCount) {
        long byteCount = rowCount * rowBytes;
        segment.asSlice(prepareWrite(firstRow, 0, byteCount), byteCount).fill((byte) 0);
    }

    public int getChunkBytes() {
        return 1 << chunkShift;
    }

    /** Returns the number of chunks up to the last one that was written or loaded. */
    public int getChunkCount() {
        return chunkCount;
    }

    /** Returns the first {@code loadedChunkCount} chunks, writable, for a checkpoint to be loaded into. */
    public MemorySegment prepareLoad(int loadedChunkCount) {
        chunkCount = loadedChunkCount;
        return segment.asSlice(0, (long) loadedChunkCount << chunkShift);
    }

    /** Freezes a view of the current contents. Called on the writer's thread; at most one snapshot is open. */
    public TableSnapshot openSnapshot() {
        if (snapshot != null) {
            throw new IllegalStateException("table " + name + " already has an open snapshot");
        }
        snapshot = new TableSnapshot(readOnlySegment, chunkShift, Arrays.copyOf(changedLines, chunkCount));
        Arrays.fill(changedLines, 0, chunkCount, null);
        return snapshot;
    }

    /** Ends the open snapshot, which must not be read any more. Called on the writer's thread. */
    public void closeSnapshot() {
        snapshot = null;
    }

    void setUndoLog(UndoLog log, int tableIndex) {
        undoLog = log;
        undoTableIndex = tableIndex;
    }

    void restoreWord(long position, long value) {
        segment.set(LONG, prepareWrite(position, Long.BYTES), value);
    }

    private long prepareRead(long row, int offset, long byteCount) {
        RowBudget.chargeAccess(byteCount);
        return row * rowBytes + offset;
    }

    private long prepareWrite(long row, int offset, long byteCount) {
        return prepareWrite(row * rowBytes + offset, byteCount);
    }

    private long prepareWrite(long position, long byteCount) {
        RowBudget.chargeAccess(byteCount);
        for (long linePosition = position & -LINE_BYTES;
                linePosition < position + byteCount;
                linePosition += LINE_BYTES) {
            int chunkIndex = (int) (linePosition >>> chunkShift);
            long[] words = changedLines[chunkIndex];
            if (words == null) {
                words = new long[Math.ceilDiv(getChunkBytes() / LINE_BYTES, Long.SIZE)];
                changedLines[chunkIndex] = words;
                chunkCount = Math.max(chunkCount, chunkIndex + 1);
            }
            int lineIndex = ((int) linePosition & (getChunkBytes() - 1)) / LINE_BYTES;
            words[lineIndex / Long.SIZE] |= 1L << lineIndex;
        }
        if (snapshot != null) {
            snapshot.preserve(position, byteCount);
        }
        if (undoLog != null) {
            undoLog.addWords(undoTableIndex, segment, position, byteCount);
        }
        return position;
    }
}
