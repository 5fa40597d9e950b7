package org.keelfs.metadata.namespace.tree;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.keelfs.metadata.table.RowPrefetcher;
import org.keelfs.metadata.table.RowTable;

/**
 * Copies of inodes from before their first change after a snapshot. A copy is named by its {@linkplain InodeTable#isView view}, which
 * the getters of {@link InodeTable} accept, because the attributes have the same offsets. The {@link Field}s overlay those of the tree.
 *
 * <p>Consecutive copies share their extended attributes with each other and with the live inode, until these change.
 */
public final class SavedInodes {
    /** The 4-byte fields that only a copy has. */
    public enum Field {
        OLDER(4),
        NEWER(16),
        /** The newest snapshot that has this state. So have all that have the inode and follow the older copy's holder. */
        HOLDER_ID(20),
        NEXT_OF_HOLDER(24),
        /** The number of a file's first blocks that are those of the newer copy, or of the live file. */
        SHARED_BLOCK_COUNT(64),
        /** The first of the file's other blocks, as a retained block's row. */
        FIRST_RETAINED_BLOCK(84);

        private final int offset;

        Field(int offset) {
            this.offset = offset;
        }
    }

    static final int INODE = 0;
    static final int ACL_ID = 76;
    static final int XATTR_REFERENCE = 80;
    static final int ROW_BYTES = 96;
    private static final int SHARED_LENGTH = 88;

    private final InodeTable inodes;
    private final RowTable rows;
    private final RowAllocator allocator;

    SavedInodes(InodeTable inodes, RowTable rows) {
        this.inodes = inodes;
        this.rows = rows;
        allocator = new RowAllocator(rows);
    }

    public RowAllocator getAllocator() {
        return allocator;
    }

    /** Returns the copy in {@code row}, which may be any positive number, or 0. */
    public int findCopy(int row) {
        return row <= allocator.getHighestRow() && rows.getByte(row, InodeTable.FLAGS) != 0
                ? InodeTable.getSavedView(row)
                : 0;
    }

    /** Returns the row of {@code copy}, by which side tables are indexed. */
    public int getRow(int copy) {
        return InodeTable.getRow(copy);
    }

    public int getField(int copy, Field field) {
        return rows.getInt(InodeTable.getRow(copy), field.offset);
    }

    /**
     * Follows each of {@code copies}, which may be 0, to the first copy whose holder is below {@code snapshotId}, and returns those
     * holders, or 0. It takes one step for all of them at a time, so that their cache misses overlap.
     */
    public int[] findHoldersBelow(int[] copies, int snapshotId) {
        int[] holderIds = new int[copies.length];
        IntArrayList cursors = new IntArrayList(copies.length);
        int[] positions = new int[copies.length];
        for (int position = 0; position < copies.length; position++) {
            if (copies[position] != 0) {
                positions[cursors.size()] = position;
                cursors.add(InodeTable.getRow(copies[position]));
            }
        }
        while (!cursors.isEmpty()) {
            RowPrefetcher.prefetchRows(rows, cursors);
            int remainingCount = 0;
            for (int index = 0; index < cursors.size(); index++) {
                int holderId = rows.getInt(cursors.getInt(index), Field.HOLDER_ID.offset);
                int older = rows.getInt(cursors.getInt(index), Field.OLDER.offset);
                if (holderId < snapshotId) {
                    holderIds[positions[index]] = holderId;
                } else if (older != 0) {
                    positions[remainingCount] = positions[index];
                    cursors.set(remainingCount++, InodeTable.getRow(older));
                }
            }
            cursors.size(remainingCount);
        }
        return holderIds;
    }

    public void setField(int copy, Field field, int value) {
        rows.putInt(InodeTable.getRow(copy), field.offset, value);
    }

    /** Returns the number of a file's first bytes that the newer copy, or the live file, has too. */
    public long getSharedLength(int copy) {
        return rows.getLong(InodeTable.getRow(copy), SHARED_LENGTH);
    }

    public void setSharedLength(int copy, long length) {
        rows.putLong(InodeTable.getRow(copy), SHARED_LENGTH, length);
    }

    /**
     * Returns a copy of {@code inode} without an ACL, which becomes newer than {@code olderCopy}.
     *
     * @param blockCount how many of a file's blocks the copy has
     */
    public int copyInode(int inode, int olderCopy, int blockCount) {
        int row = allocator.allocateRow();
        int copy = InodeTable.getSavedView(row);
        inodes.copyAttributes(inode, row);
        rows.putInt(row, INODE, inode);
        setField(copy, Field.OLDER, olderCopy);
        setField(copy, Field.NEWER, 0);
        if (olderCopy != 0) {
            setField(olderCopy, Field.NEWER, copy);
        }
        if (!inodes.isDirectory(inode)) {
            rows.putInt(row, InodeTable.BLOCK_COUNT, blockCount);
            setField(copy, Field.SHARED_BLOCK_COUNT, blockCount);
            setSharedLength(copy, inodes.getLength(inode));
        }
        return copy;
    }

    /** Frees a copy that has no ACL and no retained block. */
    public void freeCopy(int copy) {
        int older = getField(copy, Field.OLDER);
        int newer = getField(copy, Field.NEWER);
        if (older != 0) {
            setField(older, Field.NEWER, newer);
        }
        if (newer != 0) {
            setField(newer, Field.OLDER, older);
        }
        if (!sharesXAttrs(copy, older) && !sharesXAttrs(copy, newer)) {
            inodes.releaseSavedXAttrs(copy);
        }
        rows.clearRows(InodeTable.getRow(copy), 1);
        allocator.freeRow(InodeTable.getRow(copy));
    }

    private boolean sharesXAttrs(int copy, int otherCopy) {
        return otherCopy != 0 && inodes.getXAttrReference(copy) == inodes.getXAttrReference(otherCopy);
    }
}
