package org.keelfs.metadata.namespace;

import java.util.List;
import org.keelfs.metadata.namespace.proto.InvocationEdit;
import org.keelfs.metadata.table.HashIndex;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * The durable record of the latest S3 requests that were retried or conditional, by a hash of their SDK's invocation id. The rows
 * form a ring. Apply thread only.
 */
public final class InvocationTable {
    /** The result of a request that has not committed. */
    public static final long NO_RESULT = 0;

    private static final int MAX_CAPACITY = 1 << 20;

    private static final int ID = 0;
    private static final int RESULT = 8;
    private static final int ATTEMPT = 16;
    private static final int NEXT = 24;
    private static final int ROW_BYTES = 32;

    /** The field of row 0. */
    private static final int ADDED_COUNT = 0;

    private final RowTable rows;
    private final HashIndex index;

    InvocationTable(TableMemory memory) {
        rows = new RowTable(memory, "s3-invocations", ROW_BYTES, MAX_CAPACITY + 1L);
        index = new HashIndex(memory, rows, NEXT, row -> (int) rows.getLong(row, ID));
    }

    List<RowTable> getTables() {
        return List.of(rows, index.getTable());
    }

    /** Returns the highest recorded attempt of the request {@code id}, or 0. */
    public long findAttempt(long id) {
        int row = findRow(id);
        return row == 0 ? 0 : rows.getLong(row, ATTEMPT);
    }

    /** Returns the hash of the ETag that the request {@code id} has committed, or {@link #NO_RESULT}. */
    public long findResult(long id) {
        int row = findRow(id);
        return row == 0 ? NO_RESULT : rows.getLong(row, RESULT);
    }

    void apply(InvocationEdit edit) {
        int row = findRow(edit.getId());
        if (row == 0) {
            long addedCount = rows.getLong(0, ADDED_COUNT);
            long capacity = rows.getRowCapacity() - 1;
            row = (int) (addedCount % capacity) + 1;
            if (addedCount >= capacity) {
                index.removeRow(row);
            }
            rows.putLong(0, ADDED_COUNT, addedCount + 1);
            rows.putLong(row, ID, edit.getId());
            index.addRow(row);
        }
        rows.putLong(row, ATTEMPT, edit.getAttempt());
        rows.putLong(row, RESULT, edit.getResult());
    }

    private int findRow(long id) {
        int row = index.getFirstCandidate((int) id);
        while (row != 0 && rows.getLong(row, ID) != id) {
            row = index.getNextCandidate(row);
        }
        return row;
    }
}
