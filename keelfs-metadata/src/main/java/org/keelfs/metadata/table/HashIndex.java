package org.keelfs.metadata.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntUnaryOperator;

/**
 * A hash index over the rows of another table, chained through a 4-byte field of those rows. It grows by linear
 * hashing, one bucket per insertion, so it never rehashes in bulk. All of its state is in tables, so a checkpoint
 * restores it without a rebuild. Row 0 cannot be indexed. Not thread-safe.
 *
 * <p>The bucket table holds 4-byte rows: the entry count, the number of splits, then each bucket's first row.
 */
public final class HashIndex {
    private static final int ENTRY_COUNT_ROW = 0;
    private static final int SPLIT_COUNT_ROW = 1;
    private static final int FIRST_BUCKET_ROW = 2;

    private final RowTable buckets;
    private final RowTable rows;
    private final int nextOffset;
    private final IntUnaryOperator rowHasher;

    /**
     * Creates an empty index.
     *
     * @param nextOffset the offset of the chain field in {@code rows}
     * @param rowHasher returns the hash of an indexed row's key
     */
    public HashIndex(TableMemory memory, RowTable rows, int nextOffset, IntUnaryOperator rowHasher) {
        this.buckets = new RowTable(
                memory, rows.getName() + "-index", Integer.BYTES, rows.getRowCapacity() + FIRST_BUCKET_ROW);
        this.rows = rows;
        this.nextOffset = nextOffset;
        this.rowHasher = rowHasher;
    }

    public RowTable getTable() {
        return buckets;
    }

    public boolean isEmpty() {
        return buckets.getInt(ENTRY_COUNT_ROW, 0) == 0;
    }

    /** Returns the first row that may have a key with {@code hash}, or 0. */
    public int getFirstCandidate(int hash) {
        return buckets.getInt(getBucketRow(hash), 0);
    }

    /** Returns the candidate after {@code row}, or 0. */
    public int getNextCandidate(int row) {
        return rows.getInt(row, nextOffset);
    }

    /** Brings the buckets of {@code hashes}, and the rows in them, into the processor's cache. */
    public void prefetchBuckets(IntArrayList hashes) {
        IntArrayList cursors = new IntArrayList(hashes);
        cursors.replaceAll(this::getBucketRow);
        RowPrefetcher.prefetchRows(buckets, cursors);
        cursors.replaceAll(bucketRow -> buckets.getInt(bucketRow, 0));
        for (cursors.removeIf(row -> row == 0); !cursors.isEmpty(); cursors.removeIf(row -> row == 0)) {
            RowPrefetcher.prefetchRows(rows, cursors);
            cursors.replaceAll(this::getNextCandidate);
        }
    }

    /** Adds {@code row}, whose key must not change until the row is removed. */
    public void addRow(int row) {
        pushRow(row);
        int entryCount = buckets.getInt(ENTRY_COUNT_ROW, 0) + 1;
        buckets.putInt(ENTRY_COUNT_ROW, 0, entryCount);
        if (entryCount > getBucketCount()) {
            splitBucket();
        }
    }

    public void removeRow(int row) {
        int bucketRow = getBucketRow(rowHasher.applyAsInt(row));
        int predecessor = 0;
        for (int candidate = buckets.getInt(bucketRow, 0); candidate != row; candidate = getNextCandidate(candidate)) {
            if (candidate == 0) {
                throw new IllegalStateException("row " + row + " of table " + rows.getName() + " is not indexed");
            }
            predecessor = candidate;
        }
        if (predecessor == 0) {
            buckets.putInt(bucketRow, 0, getNextCandidate(row));
        } else {
            rows.putInt(predecessor, nextOffset, getNextCandidate(row));
        }
        buckets.putInt(ENTRY_COUNT_ROW, 0, buckets.getInt(ENTRY_COUNT_ROW, 0) - 1);
    }

    private void pushRow(int row) {
        int bucketRow = getBucketRow(rowHasher.applyAsInt(row));
        rows.putInt(row, nextOffset, buckets.getInt(bucketRow, 0));
        buckets.putInt(bucketRow, 0, row);
    }

    private void splitBucket() {
        int bucketCount = getBucketCount();
        int bucketRow = FIRST_BUCKET_ROW + bucketCount - Integer.highestOneBit(bucketCount);
        int row = buckets.getInt(bucketRow, 0);
        buckets.putInt(bucketRow, 0, 0);
        buckets.putInt(SPLIT_COUNT_ROW, 0, bucketCount);
        while (row != 0) {
            int nextRow = getNextCandidate(row);
            pushRow(row);
            row = nextRow;
        }
    }

    private int getBucketCount() {
        return buckets.getInt(SPLIT_COUNT_ROW, 0) + 1;
    }

    private int getBucketRow(int hash) {
        int bucketCount = getBucketCount();
        int highestBit = Integer.highestOneBit(bucketCount);
        int bucket = hash & (highestBit | (highestBit - 1));
        return FIRST_BUCKET_ROW + (bucket < bucketCount ? bucket : bucket - highestBit);
    }
}
