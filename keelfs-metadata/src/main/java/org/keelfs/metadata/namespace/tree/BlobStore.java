package org.keelfs.metadata.namespace.tree;

import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * Stores byte strings as chains of 32-byte cells, so freed space never fragments. A cell holds the next cell (4 bytes),
 * its own byte count (1) and up to 27 bytes of data. A blob is named by its first cell, and 0 is the empty blob.
 */
public final class BlobStore {
    private static final int NEXT = RowAllocator.NEXT_FREE;
    private static final int BYTE_COUNT = 4;
    private static final int DATA = 5;
    private static final int CELL_BYTES = 32;
    private static final int DATA_BYTES = CELL_BYTES - DATA;
    private static final int CELLS_PER_RESERVED_CELL = 8;

    private final RowTable cells;
    private final RowAllocator allocator;

    public BlobStore(TableMemory memory, String name) {
        cells = new RowTable(memory, name, CELL_BYTES, Integer.MAX_VALUE);
        allocator = new RowAllocator(cells);
    }

    public RowAllocator getAllocator() {
        return allocator;
    }

    public RowTable getTable() {
        return cells;
    }

    /** Returns whether {@code blobCount} blobs of {@code byteCount} bytes each fit, and leave the reserve free. */
    boolean hasCapacity(int blobCount, int byteCount) {
        return allocator.getAvailableCount() - cells.getRowCapacity() / CELLS_PER_RESERVED_CELL
                >= (long) blobCount * Math.ceilDiv(byteCount, DATA_BYTES);
    }

    /** Returns whether a blob of {@code byteCount} bytes fits if it may use the reserve. */
    boolean hasReserve(int byteCount) {
        return allocator.getAvailableCount() >= Math.ceilDiv(byteCount, DATA_BYTES);
    }

    public int addBlob(byte[] source, int offset, int byteCount) {
        int firstCell = 0;
        for (int cellIndex = Math.ceilDiv(byteCount, DATA_BYTES) - 1; cellIndex >= 0; cellIndex--) {
            int position = cellIndex * DATA_BYTES;
            int cellByteCount = Math.min(DATA_BYTES, byteCount - position);
            int cell = allocator.allocateRow();
            cells.putInt(cell, NEXT, firstCell);
            cells.putByte(cell, BYTE_COUNT, (byte) cellByteCount);
            cells.putBytes(cell, DATA, source, offset + position, cellByteCount);
            firstCell = cell;
        }
        return firstCell;
    }

    void copyBlob(int blob, byte[] target, int offset) {
        int position = offset;
        for (int cell = blob; cell != 0; cell = cells.getInt(cell, NEXT)) {
            int cellByteCount = cells.getByte(cell, BYTE_COUNT);
            cells.getBytes(cell, DATA, target, position, cellByteCount);
            position += cellByteCount;
        }
    }

    public byte[] readBlob(int blob) {
        int byteCount = 0;
        for (int cell = blob; cell != 0; cell = cells.getInt(cell, NEXT)) {
            byteCount += cells.getByte(cell, BYTE_COUNT);
        }
        byte[] contents = new byte[byteCount];
        copyBlob(blob, contents, 0);
        return contents;
    }

    public void freeBlob(int blob) {
        allocator.freeChain(blob);
    }
}
