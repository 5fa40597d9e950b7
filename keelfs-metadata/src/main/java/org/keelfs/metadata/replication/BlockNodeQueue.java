package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntPredicate;
import org.keelfs.metadata.table.HashIndex;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * An off-heap map from blocks to a few nodes each, in insertion order. Used by one thread. Each pair of a block and a
 * node is one row, in a circular list whose sentinel is row 0.
 *
 * <pre>
 * offset  bytes  field
 *      0      8  block id
 *      8      8  the time of the insertion, in nanoseconds
 *     16      4  node index
 *     20      4  next row in the hash bucket, or in the free list
 *     24      4  previous row
 *     28      4  next row
 * </pre>
 */
final class BlockNodeQueue {
    private static final int ROW_BYTES = 32;
    private static final long MAX_ROW_COUNT = 2_000_000_000L;
    private static final int BLOCK_ID = 0;
    private static final int INSERTION_NANOS = 8;
    private static final int NODE_INDEX = 16;
    private static final int CHAIN = 20;
    private static final int PREVIOUS = 24;
    private static final int NEXT = 28;
    private static final int[] NO_NODES = {};

    private final RowTable rows;
    private final HashIndex index;
    private final Int2IntOpenHashMap blockCountsByNode = new Int2IntOpenHashMap();
    private int usedRowCount = 1;
    private int firstFreeRow;
    private int size;

    BlockNodeQueue(TableMemory memory, String name) {
        rows = new RowTable(memory, name, ROW_BYTES, MAX_ROW_COUNT);
        index = new HashIndex(memory, rows, CHAIN, row -> hashBlockId(rows.getLong(row, BLOCK_ID)));
    }

    /** Returns the number of pairs. */
    int size() {
        return size;
    }

    boolean containsNode(int nodeIndex) {
        return blockCountsByNode.get(nodeIndex) > 0;
    }

    /** Returns the block of the oldest pair, which must exist. */
    long getFirstBlockId() {
        return rows.getLong(rows.getInt(0, NEXT), BLOCK_ID);
    }

    /** Returns the insertion time of the oldest pair, which must exist. */
    long getFirstInsertionNanos() {
        return rows.getLong(rows.getInt(0, NEXT), INSERTION_NANOS);
    }

    int[] getNodes(long blockId) {
        int firstRow = findFirstCandidate(blockId);
        if (firstRow == 0) {
            return NO_NODES;
        }
        IntList nodeIndexes = new IntArrayList(0);
        for (int row = firstRow; row != 0; row = index.getNextCandidate(row)) {
            if (rows.getLong(row, BLOCK_ID) == blockId) {
                nodeIndexes.add(rows.getInt(row, NODE_INDEX));
            }
        }
        return nodeIndexes.toIntArray();
    }

    /** Adds a pair at the end, or moves it there. */
    void addLast(long blockId, int nodeIndex, long nowNanos) {
        removeIf(blockId, other -> other == nodeIndex);
        int row = firstFreeRow == 0 ? usedRowCount++ : firstFreeRow;
        firstFreeRow = rows.getInt(row, CHAIN);
        rows.putLong(row, BLOCK_ID, blockId);
        rows.putLong(row, INSERTION_NANOS, nowNanos);
        rows.putInt(row, NODE_INDEX, nodeIndex);
        linkRows(rows.getInt(0, PREVIOUS), row);
        linkRows(row, 0);
        index.addRow(row);
        blockCountsByNode.addTo(nodeIndex, 1);
        size++;
    }

    void removeBlock(long blockId) {
        removeIf(blockId, _ -> true);
    }

    /** Removes the block's pairs whose node meets {@code nodeFilter}. */
    void removeIf(long blockId, IntPredicate nodeFilter) {
        int row = findFirstCandidate(blockId);
        while (row != 0) {
            int nextCandidate = index.getNextCandidate(row);
            if (rows.getLong(row, BLOCK_ID) == blockId && nodeFilter.test(rows.getInt(row, NODE_INDEX))) {
                removeRow(row);
            }
            row = nextCandidate;
        }
    }

    private int findFirstCandidate(long blockId) {
        return size == 0 ? 0 : index.getFirstCandidate(hashBlockId(blockId));
    }

    private void removeRow(int row) {
        index.removeRow(row);
        linkRows(rows.getInt(row, PREVIOUS), rows.getInt(row, NEXT));
        blockCountsByNode.addTo(rows.getInt(row, NODE_INDEX), -1);
        rows.putInt(row, CHAIN, firstFreeRow);
        firstFreeRow = row;
        size--;
    }

    private void linkRows(int previousRow, int nextRow) {
        rows.putInt(previousRow, NEXT, nextRow);
        rows.putInt(nextRow, PREVIOUS, previousRow);
    }

    private static int hashBlockId(long blockId) {
        return (int) HashCommon.mix(blockId);
    }
}
