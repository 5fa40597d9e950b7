package org.keelfs.metadata.namespace.tree;

import org.keelfs.metadata.table.RowTable;

/**
 * Allocates the rows of a table from 1 upward, reusing freed rows first. Row 0 holds its state as three 4-byte fields:
 * the highest row allocated, the head of the free list, and the number of rows in use. The first 4 bytes of a free row
 * hold the next free row.
 */
final class RowAllocator {
    private static final int HIGHEST_ROW = 0;
    private static final int FREE_HEAD = 4;
    private static final int USED_COUNT = 8;
    private static final int NEXT_FREE = 0;

    private final RowTable rows;

    RowAllocator(RowTable rows) {
        this.rows = rows;
    }

    int allocateRow() {
        int row = rows.getInt(0, FREE_HEAD);
        if (row != 0) {
            rows.putInt(0, FREE_HEAD, rows.getInt(row, NEXT_FREE));
        } else {
            row = getHighestRow() + 1;
            rows.putInt(0, HIGHEST_ROW, row);
        }
        rows.putInt(0, USED_COUNT, getUsedCount() + 1);
        return row;
    }

    void freeRow(int row) {
        rows.putInt(row, NEXT_FREE, rows.getInt(0, FREE_HEAD));
        rows.putInt(0, FREE_HEAD, row);
        rows.putInt(0, USED_COUNT, getUsedCount() - 1);
    }

    int getHighestRow() {
        return rows.getInt(0, HIGHEST_ROW);
    }

    int getUsedCount() {
        return rows.getInt(0, USED_COUNT);
    }

    long getAvailableCount() {
        return rows.getRowCapacity() - 1 - getUsedCount();
    }
}
