package org.keelfs.metadata.namespace.snapshot;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.keelfs.metadata.table.UndoLog;

/**
 * Finds a position in an inode's chain of copies or of retained entries, which is in descending order of their holders and can have a row
 * for each snapshot. It has a pseudorandom sample of the rows, and is derived from the tables. It only shortens a walk, so no result
 * depends on its contents. Lookups are thread-safe.
 */
public final class HolderIndex {
    /** The mean number of rows from an indexed one to the result. */
    private static final int SAMPLE_INTERVAL = 64;

    private final NavigableMap<Long, Integer> rowsByKey = new ConcurrentSkipListMap<>();
    private final UndoLog undoLog;

    HolderIndex(UndoLog undoLog) {
        this.undoLog = undoLog;
    }

    /** Call it when {@code row} gets a holder. The oldest row of a chain is omitted, and with it every chain of one row. */
    public void addRow(int inode, int holderId, int row, int olderRow) {
        if (olderRow != 0 && isSampled(row)) {
            long key = getKey(inode, holderId);
            rowsByKey.put(key, row);
            undoLog.addAction(() -> rowsByKey.remove(key));
        }
    }

    /** Call it when {@code row} loses its holder. */
    public void removeRow(int inode, int holderId, int row) {
        long key = getKey(inode, holderId);
        if (isSampled(row) && rowsByKey.remove(key) != null) {
            undoLog.addAction(() -> rowsByKey.put(key, row));
        }
    }

    /** Returns the oldest indexed row of {@code inode} whose holder is at least {@code minHolderId}, or else {@code newestRow}. */
    public int findStartRow(int inode, int minHolderId, int newestRow) {
        Map.Entry<Long, Integer> entry = newestRow == 0 || minHolderId == SnapshotTrees.LIVE_ID
                ? null
                : rowsByKey.ceilingEntry(getKey(inode, minHolderId));
        return entry != null && entry.getKey() >>> Integer.SIZE == inode ? entry.getValue() : newestRow;
    }

    static boolean isSampled(int row) {
        return HashCommon.murmurHash3(row) % SAMPLE_INTERVAL == 0;
    }

    private static long getKey(int inode, int holderId) {
        return (long) inode << Integer.SIZE | holderId;
    }
}
