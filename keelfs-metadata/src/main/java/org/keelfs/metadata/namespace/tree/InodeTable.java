package org.keelfs.metadata.namespace.tree;

import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.namespace.proto.StoredXAttr;
import org.keelfs.metadata.namespace.proto.StoredXAttrs;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * The fields of every file and directory, in one 128-byte row each. An inode is named by its row number; 0 means none.
 * A file id is the row number (low 32 bits) and the row's reuse count, so it is never issued twice.
 *
 * <pre>
 * offset bytes  field
 *    0     4    parent; 0 for the root and for an unlinked inode
 *    4     4    next inode in the name index's bucket, or in the stack of unlinked inodes
 *    8     4    ownership id
 *   12     2    permission
 *   14     1    name length
 *   15     1    flags: 1 file, 2 directory, 4 has extended attributes, 8 has an ACL,
 *               16 has a history, 32 allows snapshots, 64 shares its attributes with a copy; 0 in a free row
 *   16   4+4    smaller and larger sibling in the parent's search tree
 *   24     4    reuse count
 *   28     4    file: block count             directory: child count
 *   32   8+8    modification and access time
 *   48     8    file: length                  directory: length of all files below
 *   56     8    file: block size              directory: replicated bytes below
 *   64     4    file: slot of the first block directory: root of the children's search tree
 *   68     4    file: slot of the last block  directory: files below
 *   72     4    file: replication             directory: directories below
 *   76    52    name; a longer name keeps 48 bytes here, followed by the blob with the rest
 * </pre>
 *
 * <p>A negative number is a <i>view</i>: an inode as a snapshot has it, which is either its unchanged row or one of the {@link
 * SavedInodes}. The getters of attributes accept views, and those of names, parents and block slots do not.
 */
public final class InodeTable {
    public static final int MAX_NAME_BYTES = 255;

    public static final int MAX_INODE_COUNT = 1 << 30;

    static final int NEXT = 4;
    static final int FLAGS = 15;
    static final int BLOCK_COUNT = 28;

    private static final int ROW_BYTES = 128;
    private static final int PARENT = 0;
    private static final int OWNERSHIP = 8;
    private static final int PERMISSION = 12;
    private static final int NAME_LENGTH = 14;

    private static final int SIBLINGS = 16;
    private static final int REUSE_COUNT = 24;

    private static final int CHILD_COUNT = 28;
    private static final int MODIFICATION_TIME = 32;
    private static final int ACCESS_TIME = 40;
    private static final int LENGTH = 48;
    private static final int BLOCK_SIZE = 56;
    private static final int REPLICATED_BYTES = 56;
    private static final int FIRST_BLOCK = 64;
    private static final int CHILD_ROOT = 64;
    private static final int LAST_BLOCK = 68;
    private static final int FILE_COUNT = 68;
    private static final int REPLICATION = 72;
    private static final int DIRECTORY_COUNT = 72;
    private static final int NAME = 76;
    private static final int NAME_TAIL = ROW_BYTES - Integer.BYTES;
    private static final int INLINE_NAME_BYTES = ROW_BYTES - NAME;
    private static final int NAME_HEAD_BYTES = NAME_TAIL - NAME;
    private static final int FILE_FLAG = 1;
    private static final int DIRECTORY_FLAG = 2;
    private static final int XATTRS_FLAG = 4;
    private static final int ACL_FLAG = 8;
    private static final int HISTORY_FLAG = 16;
    private static final int SNAPSHOT_ROOT_FLAG = 32;
    private static final int SHARED_XATTRS_FLAG = 64;

    private static final int VIEW_BIT = Integer.MIN_VALUE;
    private static final int SAVED_VIEW_BITS = VIEW_BIT | MAX_INODE_COUNT;

    private static final ThreadLocal<byte[]> NAME_BUFFER = ThreadLocal.withInitial(() -> new byte[MAX_NAME_BYTES]);

    private final RowTable rows;
    private final RowAllocator allocator;
    private final BlobStore blobs;

    /** For each inode with {@link #XATTRS_FLAG}, its reference into {@link #xattrs}. */
    private final RowTable xattrReferences;

    private final XAttrStore xattrs;

    /** For each inode with {@link #ACL_FLAG}, the id of its ACL. */
    private final RowTable aclIds;

    private final RowTable savedRows;
    private final SavedInodes savedInodes;

    private int fileIdOffset;

    InodeTable(TableMemory memory) {
        rows = new RowTable(memory, "inodes", ROW_BYTES, MAX_INODE_COUNT);
        allocator = new RowAllocator(rows);
        blobs = new BlobStore(memory, "inode-blobs");
        xattrs = new XAttrStore(blobs);
        aclIds = new RowTable(memory, "inode-acls", Integer.BYTES, rows.getRowCapacity());
        xattrReferences = new RowTable(memory, "inode-xattrs", Integer.BYTES, rows.getRowCapacity());
        savedRows = new RowTable(memory, "saved-inodes", SavedInodes.ROW_BYTES, MAX_INODE_COUNT);
        savedInodes = new SavedInodes(this, savedRows);
    }

    public static boolean isView(int inode) {
        return inode < 0;
    }

    public static boolean isSavedView(int inode) {
        return (inode & SAVED_VIEW_BITS) == SAVED_VIEW_BITS;
    }

    /** Returns the view of an inode that has not changed since the snapshot. */
    public static int getUnchangedView(int inode) {
        return inode | VIEW_BIT;
    }

    /** Returns the inode of a view, or {@code inode} itself if it is none. */
    public int getLiveInode(int inode) {
        return isSavedView(inode) ? savedRows.getInt(getRow(inode), SavedInodes.INODE) : getRow(inode);
    }

    public SavedInodes getSavedInodes() {
        return savedInodes;
    }

    /** Returns whether some snapshot sees {@code inode} differently from the live tree. */
    public boolean hasHistory(int inode) {
        return hasFlag(inode, HISTORY_FLAG);
    }

    public void setHasHistory(int inode, boolean hasHistory) {
        setFlag(inode, HISTORY_FLAG, hasHistory);
    }

    /** Returns whether {@code inode} is a directory that allows snapshots. A view never is. */
    public boolean isSnapshotRoot(int inode) {
        return !isView(inode) && hasFlag(inode, SNAPSHOT_ROOT_FLAG);
    }

    public void setSnapshotRoot(int directory, boolean root) {
        setFlag(directory, SNAPSHOT_ROOT_FLAG, root);
    }

    /** Returns the number of inodes, including unlinked ones that are not reclaimed yet. */
    public int getInodeCount() {
        return allocator.getUsedCount();
    }

    /** Returns an upper bound of the allocated inodes. */
    public int getHighestInode() {
        return allocator.getHighestRow();
    }

    /** Returns whether {@code inodeCount} more inodes fit, whatever their names. */
    public boolean hasInodeCapacity(int inodeCount) {
        return allocator.getAvailableCount() >= inodeCount && blobs.hasCapacity(inodeCount, MAX_NAME_BYTES);
    }

    public boolean hasXAttrCapacity(int byteCount) {
        return blobs.hasCapacity(1, byteCount);
    }

    public boolean hasXAttrReserve(int byteCount) {
        return blobs.hasReserve(byteCount);
    }

    public long getFileId(int inode) {
        int liveInode = getLiveInode(inode);
        return (long) rows.getInt(liveInode, REUSE_COUNT) << Integer.SIZE | liveInode;
    }

    public int getFileIdOffset() {
        return fileIdOffset;
    }

    /**
     * Sets what each new inode adds to its row's reuse count, modulo 2^31. After a restore, it keeps new file ids apart from
     * those of the discarded history. It must be even, so that a row takes every count before it repeats one.
     */
    public void setFileIdOffset(int offset) {
        fileIdOffset = offset;
    }

    /** Returns ids for the next {@code inodeCount} new inodes, to be passed to {@link #selectNextFileId}. */
    public List<Long> peekFileIds(int inodeCount) {
        return Arrays.stream(allocator.chooseRows(inodeCount))
                .mapToObj(this::getNextFileId)
                .toList();
    }

    /** Gives {@code fileId} to the next new inode, whatever the order of the free rows. */
    public void selectNextFileId(long fileId) {
        allocator.selectNextRow((int) fileId);
        if (getNextFileId((int) fileId) != fileId) {
            throw new IllegalStateException("file id " + fileId + " is not the next id of its row");
        }
    }

    /** Returns the inode with {@code fileId}, which may be unlinked, or 0. */
    public int findInode(long fileId) {
        int inode = (int) fileId;
        return isAllocated(inode) && getFileId(inode) == fileId ? inode : 0;
    }

    /** Returns whether {@code inode}, which may be any value, is in use. */
    public boolean isAllocated(int inode) {
        return inode > 0 && inode <= allocator.getHighestRow() && rows.getByte(inode, FLAGS) != 0;
    }

    public boolean isDirectory(int inode) {
        return hasFlag(inode, DIRECTORY_FLAG);
    }

    /** Returns 0 for a free row, whose parent field is a link of the free list, which a concurrent reader must not follow. */
    public int getParent(int inode) {
        return rows.getByte(inode, FLAGS) == 0 ? 0 : rows.getInt(inode, PARENT);
    }

    public byte[] getName(int inode) {
        byte[] name = new byte[getNameLength(inode)];
        copyName(inode, name);
        return name;
    }

    public int getOwnershipId(int inode) {
        return getTable(inode).getInt(getRow(inode), OWNERSHIP);
    }

    public void setOwnershipId(int inode, int ownershipId) {
        rows.putInt(inode, OWNERSHIP, ownershipId);
    }

    public int getPermission(int inode) {
        return getTable(inode).getShort(getRow(inode), PERMISSION);
    }

    public void setPermission(int inode, int permission) {
        rows.putShort(inode, PERMISSION, (short) permission);
    }

    public long getModificationTime(int inode) {
        return getTable(inode).getLong(getRow(inode), MODIFICATION_TIME);
    }

    public void setModificationTime(int inode, long timeMillis) {
        rows.putLong(inode, MODIFICATION_TIME, timeMillis);
    }

    /** Raises the modification time to {@code timeMillis}, unless it is later already. */
    public void advanceModificationTime(int inode, long timeMillis) {
        setModificationTime(inode, Math.max(timeMillis, getModificationTime(inode)));
    }

    public long getAccessTime(int inode) {
        return getTable(inode).getLong(getRow(inode), ACCESS_TIME);
    }

    public void setAccessTime(int inode, long timeMillis) {
        rows.putLong(inode, ACCESS_TIME, timeMillis);
    }

    public List<StoredXAttr> getXAttrs(int inode) {
        return xattrs.readAttributes(getXAttrReference(inode));
    }

    public int countXAttrs(int inode) {
        return xattrs.countAttributes(getXAttrReference(inode));
    }

    /** Returns the attribute with the namespace and name of {@code key}, or null. */
    public @Nullable StoredXAttr findXAttr(int inode, StoredXAttr key) {
        int reference = getXAttrReference(inode);
        return reference == 0 ? null : xattrs.findAttribute(reference, key);
    }

    /** Returns whether both have the same attributes, in any order, apart from {@code ignored} ones. */
    public boolean hasSameXAttrs(int first, int second, Predicate<StoredXAttr> ignored) {
        return getXAttrReference(first) == getXAttrReference(second)
                || Sets.symmetricDifference(Set.copyOf(getXAttrs(first)), Set.copyOf(getXAttrs(second))).stream()
                        .allMatch(ignored);
    }

    public void replaceXAttrs(int inode, StoredXAttrs attributes) {
        setXAttrReference(inode, xattrs.replaceAttributes(takeUnsharedXAttrs(inode), attributes));
    }

    public void updateXAttr(int inode, StoredXAttr attribute, boolean remove) {
        setXAttrReference(inode, xattrs.updateAttribute(takeUnsharedXAttrs(inode), attribute, remove));
    }

    /** Returns the id of the inode's ACL, or 0. */
    public int getAclId(int inode) {
        if (!hasAcl(inode)) {
            return 0;
        }
        return isSavedView(inode)
                ? savedRows.getInt(getRow(inode), SavedInodes.ACL_ID)
                : aclIds.getInt(getRow(inode), 0);
    }

    public boolean hasAcl(int inode) {
        return hasFlag(inode, ACL_FLAG);
    }

    public void setAclId(int inode, int aclId) {
        if (isSavedView(inode)) {
            savedRows.putInt(getRow(inode), SavedInodes.ACL_ID, aclId);
        } else {
            aclIds.putInt(inode, 0, aclId);
        }
        setFlag(inode, ACL_FLAG, aclId != 0);
    }

    public int getChildCount(int directory) {
        return getTable(directory).getInt(getRow(directory), CHILD_COUNT);
    }

    /** Returns a file's length, or the length of all files below a directory. */
    public long getLength(int inode) {
        return getTable(inode).getLong(getRow(inode), LENGTH);
    }

    public long getBlockSize(int file) {
        return getTable(file).getLong(getRow(file), BLOCK_SIZE);
    }

    public int getReplication(int file) {
        return getTable(file).getInt(getRow(file), REPLICATION);
    }

    public int getBlockCount(int file) {
        return getTable(file).getInt(getRow(file), BLOCK_COUNT);
    }

    /** Returns the block table slot of the first block, or 0. */
    public int getFirstBlockSlot(int file) {
        return rows.getInt(file, FIRST_BLOCK);
    }

    /** Returns the block table slot of the last block, or 0. */
    public int getLastBlockSlot(int file) {
        return rows.getInt(file, LAST_BLOCK);
    }

    public void setLength(int file, long length) {
        rows.putLong(file, LENGTH, length);
    }

    public void setBlockSize(int file, long blockSize) {
        rows.putLong(file, BLOCK_SIZE, blockSize);
    }

    public void setReplication(int file, int replication) {
        rows.putInt(file, REPLICATION, replication);
    }

    public void setBlocks(int file, int blockCount, int firstBlockSlot, int lastBlockSlot) {
        rows.putInt(file, BLOCK_COUNT, blockCount);
        rows.putInt(file, FIRST_BLOCK, firstBlockSlot);
        rows.putInt(file, LAST_BLOCK, lastBlockSlot);
    }

    /** Returns the totals over everything below {@code directory}. */
    public Usage getUsageBelow(int directory) {
        return new Usage(
                getLength(directory),
                getTable(directory).getLong(getRow(directory), REPLICATED_BYTES),
                getTable(directory).getInt(getRow(directory), FILE_COUNT),
                getTable(directory).getInt(getRow(directory), DIRECTORY_COUNT));
    }

    void setUsageBelow(int directory, Usage usage) {
        rows.putLong(directory, LENGTH, usage.length());
        rows.putLong(directory, REPLICATED_BYTES, usage.replicatedBytes());
        rows.putInt(directory, FILE_COUNT, usage.fileCount());
        rows.putInt(directory, DIRECTORY_COUNT, usage.directoryCount());
    }

    RowTable getRows() {
        return rows;
    }

    List<RowTable> getTables() {
        return List.of(rows, blobs.getTable(), xattrReferences, aclIds, savedRows);
    }

    public static int getSavedView(int savedRow) {
        return savedRow | SAVED_VIEW_BITS;
    }

    static int getRow(int inode) {
        return inode & ~SAVED_VIEW_BITS;
    }

    /** Copies all attributes but the ACL to a row of the saved inodes, which then shares the extended ones. */
    void copyAttributes(int inode, int savedRow) {
        byte[] fields = new byte[NAME];
        rows.getBytes(inode, 0, fields, 0, NAME);
        fields[FLAGS] &= FILE_FLAG | DIRECTORY_FLAG | XATTRS_FLAG;
        savedRows.putBytes(savedRow, 0, fields, 0, NAME);
        if (getXAttrReference(inode) != 0) {
            savedRows.putInt(savedRow, SavedInodes.XATTR_REFERENCE, getXAttrReference(inode));
            setFlag(inode, SHARED_XATTRS_FLAG, true);
        }
    }

    /** Releases the extended attributes of a saved inode that shares them with no other. */
    void releaseSavedXAttrs(int copy) {
        if (getXAttrReference(copy) == getXAttrReference(getLiveInode(copy))) {
            setFlag(getLiveInode(copy), SHARED_XATTRS_FLAG, false);
        } else {
            xattrs.freeAttributes(getXAttrReference(copy));
        }
    }

    int allocateInode(boolean directory) {
        int inode = allocator.allocateRow();
        rows.putInt(inode, REUSE_COUNT, (int) (getNextFileId(inode) >>> Integer.SIZE));
        setParent(inode, 0);
        rows.putByte(inode, FLAGS, (byte) (directory ? DIRECTORY_FLAG : FILE_FLAG));
        return inode;
    }

    void freeInode(int inode) {
        blobs.freeBlob(getNameTail(inode));
        xattrs.freeAttributes(getXAttrReference(inode));
        int reuseCount = rows.getInt(inode, REUSE_COUNT);
        rows.clearRows(inode, 1);
        // A row whose file ids are exhausted is never used again.
        if (reuseCount < Integer.MAX_VALUE) {
            rows.putInt(inode, REUSE_COUNT, reuseCount + 1);
            allocator.freeRow(inode);
        }
    }

    private long getNextFileId(int freeRow) {
        return (getFileId(freeRow) + ((long) fileIdOffset << Integer.SIZE)) & Long.MAX_VALUE;
    }

    void setParent(int inode, int parent) {
        rows.putInt(inode, PARENT, parent);
    }

    int getNameLength(int inode) {
        return Byte.toUnsignedInt(rows.getByte(inode, NAME_LENGTH));
    }

    /** Returns whether the name is {@code bytes[start, end)}. */
    public boolean hasName(int inode, byte[] bytes, int start, int end) {
        return getNameLength(inode) == end - start && compareName(inode, bytes, start, end) == 0;
    }

    /** Compares the name with {@code bytes[start, end)} as {@link Arrays#compare} does, without allocating a copy. */
    int compareName(int inode, byte[] bytes, int start, int end) {
        byte[] name = NAME_BUFFER.get();
        return Arrays.compare(name, 0, copyName(inode, name), bytes, start, end);
    }

    /** Copies the name to the start of {@code target}, and returns its length. */
    private int copyName(int inode, byte[] target) {
        int length = getNameLength(inode);
        if (length <= INLINE_NAME_BYTES) {
            rows.getBytes(inode, NAME, target, 0, length);
        } else {
            rows.getBytes(inode, NAME, target, 0, NAME_HEAD_BYTES);
            blobs.copyBlob(rows.getInt(inode, NAME_TAIL), target, NAME_HEAD_BYTES);
        }
        return length;
    }

    void setName(int inode, byte[] name) {
        blobs.freeBlob(getNameTail(inode));
        rows.putByte(inode, NAME_LENGTH, (byte) name.length);
        if (name.length <= INLINE_NAME_BYTES) {
            rows.putBytes(inode, NAME, name, 0, name.length);
        } else {
            rows.putBytes(inode, NAME, name, 0, NAME_HEAD_BYTES);
            rows.putInt(inode, NAME_TAIL, blobs.addBlob(name, NAME_HEAD_BYTES, name.length - NAME_HEAD_BYTES));
        }
    }

    /** Returns the root of the subtree of siblings on one side: 0 for smaller names, 1 for larger. */
    int getSibling(int inode, int side) {
        return rows.getInt(inode, SIBLINGS + side * Integer.BYTES);
    }

    void setSibling(int inode, int side, int sibling) {
        rows.putInt(inode, SIBLINGS + side * Integer.BYTES, sibling);
    }

    int getChildRoot(int directory) {
        return rows.getInt(directory, CHILD_ROOT);
    }

    void setChildRoot(int directory, int child) {
        rows.putInt(directory, CHILD_ROOT, child);
    }

    void addChildCount(int directory, int delta) {
        rows.putInt(directory, CHILD_COUNT, getChildCount(directory) + delta);
    }

    private int getNameTail(int inode) {
        return getNameLength(inode) > INLINE_NAME_BYTES ? rows.getInt(inode, NAME_TAIL) : 0;
    }

    private void setXAttrReference(int inode, int reference) {
        xattrReferences.putInt(inode, 0, reference);
        setFlag(inode, XATTRS_FLAG, true);
    }

    int getXAttrReference(int inode) {
        if (!hasFlag(inode, XATTRS_FLAG)) {
            return 0;
        }
        return isSavedView(inode)
                ? savedRows.getInt(getRow(inode), SavedInodes.XATTR_REFERENCE)
                : xattrReferences.getInt(getRow(inode), 0);
    }

    /** Returns a reference to the inode's extended attributes that the caller may free, and must replace. */
    private int takeUnsharedXAttrs(int inode) {
        if (!hasFlag(inode, SHARED_XATTRS_FLAG)) {
            return getXAttrReference(inode);
        }
        setFlag(inode, SHARED_XATTRS_FLAG, false);
        return xattrs.replaceAttributes(
                0, StoredXAttrs.newBuilder().addAllAttributes(getXAttrs(inode)).build());
    }

    private RowTable getTable(int inode) {
        return isSavedView(inode) ? savedRows : rows;
    }

    private boolean hasFlag(int inode, int flag) {
        return (getTable(inode).getByte(getRow(inode), FLAGS) & flag) != 0;
    }

    private void setFlag(int inode, int flag, boolean value) {
        int flags = getTable(inode).getByte(getRow(inode), FLAGS);
        getTable(inode).putByte(getRow(inode), FLAGS, (byte) (value ? flags | flag : flags & ~flag));
    }
}
