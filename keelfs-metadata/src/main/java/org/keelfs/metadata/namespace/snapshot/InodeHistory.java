package org.keelfs.metadata.namespace.snapshot;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshots.HeldList;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.RowAllocator;
import org.keelfs.metadata.table.HashIndex;
import org.keelfs.metadata.table.RowPrefetcher;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * One row for each inode that some snapshot sees differently from the live tree. A flag in the inode's own row saves the lookup for all
 * others. Row 0 stands for such an inode: its {@link Field}s read as 0.
 */
public final class InodeHistory {
    /** The 4-byte fields of a row, which follow the inode, the index's chain, and the neighbors in a snapshot's list of links. */
    public enum Field {
        /** The lowest snapshot id that can have the inode's present link, or {@link #DELETED}. */
        FIRST_LINK_ID,
        /** The snapshots up to this id need no further copy of the inode or of its ancestors. */
        SAVED_THROUGH_ID,
        NEWEST_SAVED_INODE,
        /** The newest retained entry that leads to the inode. */
        NEWEST_ENTRY,
        /** The root of the search tree of a directory's retained entries. */
        ENTRY_TREE,
        /** The newest snapshot that has the inode's directory but not its present link, or 0. */
        LINK_HOLDER_ID
    }

    /** The {@link Field#FIRST_LINK_ID} of an inode that is deleted, and is freed with its history. */
    public static final int DELETED = -1;

    private static final int INODE = 0;
    private static final int NEXT_IN_BUCKET = 4;
    private static final int PREVIOUS_LINK = 8;
    private static final int NEXT_LINK = 12;
    private static final int FIELDS = 16;
    private static final int ROW_BYTES = 40;

    private final InodeTable inodes;
    private final DirectorySnapshots snapshots;
    private final RowTable rows;
    private final RowAllocator allocator;
    private final HashIndex index;

    InodeHistory(TableMemory memory, InodeTable inodes, DirectorySnapshots snapshots) {
        this.inodes = inodes;
        this.snapshots = snapshots;
        rows = new RowTable(memory, "inode-history", ROW_BYTES, InodeTable.MAX_INODE_COUNT);
        allocator = new RowAllocator(rows);
        index = new HashIndex(memory, rows, NEXT_IN_BUCKET, row -> HashCommon.mix(getInode(row)));
    }

    /** Returns the row of {@code inode}, or 0. */
    public int findRow(int inode) {
        int row = inodes.hasHistory(inode) ? index.getFirstCandidate(HashCommon.mix(inode)) : 0;
        while (row != 0 && getInode(row) != inode) {
            row = index.getNextCandidate(row);
        }
        return row;
    }

    /** Returns {@link #findRow} of each of {@code liveInodes}. It takes one step for all of them at a time, so that their cache misses overlap. */
    IntArrayList findRows(IntList liveInodes) {
        IntArrayList foundRows = new IntArrayList(liveInodes.size());
        for (int position = 0; position < liveInodes.size(); position++) {
            int inode = liveInodes.getInt(position);
            foundRows.add(inodes.hasHistory(inode) ? index.getFirstCandidate(HashCommon.mix(inode)) : 0);
        }
        for (boolean advanced = true; advanced; ) {
            RowPrefetcher.prefetchRows(rows, foundRows);
            advanced = false;
            for (int position = 0; position < foundRows.size(); position++) {
                int row = foundRows.getInt(position);
                if (row != 0 && getInode(row) != liveInodes.getInt(position)) {
                    foundRows.set(position, index.getNextCandidate(row));
                    advanced = true;
                }
            }
        }
        return foundRows;
    }

    public int findOrAddRow(int inode) {
        int row = findRow(inode);
        if (row == 0) {
            row = allocator.allocateRow();
            rows.putInt(row, INODE, inode);
            index.addRow(row);
            inodes.setHasHistory(inode, true);
        }
        return row;
    }

    public int getInode(int row) {
        return rows.getInt(row, INODE);
    }

    public int getField(int row, Field field) {
        return rows.getInt(row, FIELDS + field.ordinal() * Integer.BYTES);
    }

    public void setField(int row, Field field, int value) {
        rows.putInt(row, FIELDS + field.ordinal() * Integer.BYTES, value);
    }

    /** Moves {@code row} to the list of links of the snapshot {@code holderId}, or to none for 0. */
    public void setLinkHolder(int row, int holderId) {
        int oldHolderId = getField(row, Field.LINK_HOLDER_ID);
        if (oldHolderId != 0) {
            int previous = rows.getInt(row, PREVIOUS_LINK);
            int next = rows.getInt(row, NEXT_LINK);
            if (previous == 0) {
                snapshots.replaceListHead(oldHolderId, HeldList.LINKS, next);
            } else {
                rows.putInt(previous, NEXT_LINK, next);
            }
            if (next != 0) {
                rows.putInt(next, PREVIOUS_LINK, previous);
            }
        }
        setField(row, Field.LINK_HOLDER_ID, holderId);
        if (holderId != 0) {
            int next = snapshots.replaceListHead(holderId, HeldList.LINKS, row);
            rows.putInt(row, PREVIOUS_LINK, 0);
            rows.putInt(row, NEXT_LINK, next);
            if (next != 0) {
                rows.putInt(next, PREVIOUS_LINK, row);
            }
        }
    }

    /** Frees {@code row} and returns true, if it refers to nothing and no snapshot holds it. */
    public boolean tryFreeRow(int row) {
        if (getField(row, Field.NEWEST_SAVED_INODE) != 0
                || getField(row, Field.NEWEST_ENTRY) != 0
                || getField(row, Field.ENTRY_TREE) != 0
                || getField(row, Field.LINK_HOLDER_ID) != 0) {
            return false;
        }
        inodes.setHasHistory(getInode(row), false);
        index.removeRow(row);
        rows.clearRows(row, 1);
        allocator.freeRow(row);
        return true;
    }

    RowAllocator getAllocator() {
        return allocator;
    }

    List<RowTable> getTables() {
        return List.of(rows, index.getTable());
    }
}
