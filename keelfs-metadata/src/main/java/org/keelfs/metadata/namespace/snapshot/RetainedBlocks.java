package org.keelfs.metadata.namespace.snapshot;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.RowAllocator;
import org.keelfs.metadata.table.HashIndex;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;
import org.keelfs.metadata.table.UndoLog;

/**
 * The blocks that a saved inode has, and that its file has since lost or cut. A block has one row for each such saved inode.
 *
 * <pre>
 * offset bytes
 *    0     4    the row of the saved inode's next block
 *    4     4    the next row in the index's bucket
 *    8     8    block id
 *   16     8    the block's length in the saved inode
 *   24     8    its length in the live file that has it, or 0 if none has; the same in all rows of a block
 *   32     4    the saved inode
 *   36     4    1 if that live length is below the block table's
 * </pre>
 */
final class RetainedBlocks {
    private static final int NEXT = 0;
    private static final int NEXT_IN_BUCKET = 4;
    private static final int BLOCK_ID = 8;
    private static final int SAVED_LENGTH = 16;
    private static final int LIVE_LENGTH = 24;
    private static final int COPY = 32;
    private static final int CUT = 36;
    private static final int ROW_BYTES = 40;

    private final RowTable rows;
    private final RowAllocator allocator;
    private final HashIndex index;
    private final UndoLog undoLog;

    /** Derived from the rows, for readers of live files, whom a change of the index must not disturb. */
    private final Map<Long, Long> cutLengthsByBlockId = new ConcurrentHashMap<>();

    RetainedBlocks(TableMemory memory, UndoLog undoLog) {
        this.undoLog = undoLog;
        rows = new RowTable(memory, "retained-blocks", ROW_BYTES, InodeTable.MAX_INODE_COUNT);
        allocator = new RowAllocator(rows);
        index = new HashIndex(memory, rows, NEXT_IN_BUCKET, row -> hashBlockId(getBlockId(row)));
    }

    /** Returns the block's length in its live file, or null unless a truncate has left it below the block table's. Thread-safe. */
    @Nullable
    Long findCutLength(long blockId) {
        return cutLengthsByBlockId.isEmpty() ? null : cutLengthsByBlockId.get(blockId);
    }

    /** Returns a row of {@code blockId}, or 0. */
    int findRow(long blockId) {
        return index.isEmpty() ? 0 : skipOtherBlocks(index.getFirstCandidate(hashBlockId(blockId)), blockId);
    }

    /** Returns another row of the block of {@code row}, in the order that {@link #findRow} starts, or 0. */
    int findNextRow(int row) {
        return skipOtherBlocks(index.getNextCandidate(row), getBlockId(row));
    }

    long getBlockId(int row) {
        return rows.getLong(row, BLOCK_ID);
    }

    long getSavedLength(int row) {
        return rows.getLong(row, SAVED_LENGTH);
    }

    long getLiveLength(int row) {
        return rows.getLong(row, LIVE_LENGTH);
    }

    int getCopy(int row) {
        return rows.getInt(row, COPY);
    }

    int getNext(int row) {
        return rows.getInt(row, NEXT);
    }

    /** Makes {@code row} a block of {@code copy}, before {@code nextRow}. */
    void linkRow(int row, int copy, int nextRow) {
        rows.putInt(row, COPY, copy);
        rows.putInt(row, NEXT, nextRow);
    }

    /** Returns a new row for a block that a live file has. */
    int addRow(long blockId, long savedLength, long liveLength) {
        int row = allocator.allocateRow();
        rows.putLong(row, BLOCK_ID, blockId);
        rows.putLong(row, SAVED_LENGTH, savedLength);
        rows.putLong(row, LIVE_LENGTH, liveLength);
        rows.putInt(row, CUT, findCutLength(blockId) == null ? 0 : 1);
        index.addRow(row);
        return row;
    }

    /** Records that the live file has cut the block to {@code length}, or has released it if that is 0. */
    void lowerLiveLength(long blockId, long length) {
        for (int row = findRow(blockId); row != 0; row = findNextRow(row)) {
            rows.putLong(row, LIVE_LENGTH, length);
            rows.putInt(row, CUT, length == 0 ? 0 : 1);
        }
        setCutLength(blockId, length == 0 ? null : length);
    }

    void freeRow(int row) {
        index.removeRow(row);
        rows.clearRows(row, 1);
        allocator.freeRow(row);
    }

    /** Call it for a block without rows, after the block table has got its live length. */
    void clearCutLength(long blockId) {
        setCutLength(blockId, null);
    }

    /** Derives the map after a load. */
    void indexRows() {
        for (int row = 1; row <= allocator.getHighestRow(); row++) {
            if (rows.getInt(row, CUT) != 0) {
                cutLengthsByBlockId.put(getBlockId(row), getLiveLength(row));
            }
        }
    }

    RowAllocator getAllocator() {
        return allocator;
    }

    List<RowTable> getTables() {
        return List.of(rows, index.getTable());
    }

    private void setCutLength(long blockId, @Nullable Long length) {
        Long oldLength = cutLengthsByBlockId.get(blockId);
        undoLog.addAction(() -> setCutLength(blockId, oldLength));
        cutLengthsByBlockId.compute(blockId, (_, _) -> length);
    }

    private int skipOtherBlocks(int firstRow, long blockId) {
        int row = firstRow;
        while (row != 0 && getBlockId(row) != blockId) {
            row = index.getNextCandidate(row);
        }
        return row;
    }

    private static int hashBlockId(long blockId) {
        return (int) HashCommon.murmurHash3(blockId);
    }
}
