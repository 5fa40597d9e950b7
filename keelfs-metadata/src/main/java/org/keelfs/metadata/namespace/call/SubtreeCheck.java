package org.keelfs.metadata.namespace.call;

import static org.keelfs.metadata.namespace.access.Permissions.EXECUTE;
import static org.keelfs.metadata.namespace.access.Permissions.READ;
import static org.keelfs.metadata.namespace.access.Permissions.WRITE;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * Checks a user's access to a whole subtree, and the subtree's height, a slice at a time. Inodes that are linked into the subtree between slices,
 * or whose owner or mode changes, are checked again, so a pass holds for the subtree as it is after the last slice.
 */
public final class SubtreeCheck {
    /** What the user needs. */
    public enum Purpose {
        /** No access. */
        MOVE,
        /** Read and search access to every directory. */
        SUMMARIZE,
        /** Full access to every directory that is not empty, and no sticky bit in the way. */
        DELETE
    }

    public static final int UNLIMITED_HEIGHT = Integer.MAX_VALUE;

    /** The children of a directory that remain to be checked, with their descendants if {@code recursive}. */
    private record Cursor(long directoryId, byte[] startAfter, boolean recursive) {}

    /** An inode that the next slice checks, with its descendants if {@code recursive}. */
    private record Change(long fileId, boolean recursive) {}

    /** A check fails once changes have made it visit the subtree's inodes this many times. */
    private static final int MAX_PASS_COUNT = 8;

    /** With more changes between two slices, the check restarts instead of storing them. */
    private static final int MAX_CHANGE_COUNT = 1024;

    private static final int SLICE_INODE_COUNT = 2048;
    private static final int PAGE_SIZE = 256;

    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final Permissions permissions;
    private final User user;
    private final Purpose purpose;
    private final long rootId;
    private final int maxHeight;
    private final ArrayDeque<Cursor> cursors = new ArrayDeque<>();
    private final ArrayDeque<Change> changes = new ArrayDeque<>();

    /** Renamed directories whose descendants are all checked or queued, so that another rename needs no further scan. */
    private final LongSet rescannedIds = new LongOpenHashSet();

    /** Large directories whose children are all the user's or queued, so that a sticky bit needs no further scan. */
    private final LongSet stickyScannedIds = new LongOpenHashSet();

    private long totalCheckedCount;
    private long maxSubtreeSize;

    /** {@code maxHeight} is the most levels that may be below {@code root}. */
    SubtreeCheck(DirectoryTree tree, Permissions permissions, User user, Purpose purpose, int root, int maxHeight) {
        this.maxHeight = maxHeight;
        this.tree = tree;
        this.inodes = tree.getInodes();
        this.permissions = permissions;
        this.user = user;
        this.purpose = purpose;
        this.rootId = inodes.getFileId(root);
        restartScan();
    }

    long getRootId() {
        return rootId;
    }

    boolean hasParameters(Purpose expectedPurpose, int root, int expectedMaxHeight) {
        return purpose == expectedPurpose && rootId == inodes.getFileId(root) && maxHeight == expectedMaxHeight;
    }

    /** Takes a change of {@code inode}, which is in the subtree. {@code oldParent} is 0 unless it was renamed. */
    void noteAccessChange(int inode, int oldParent) {
        boolean hasChildren = inodes.isDirectory(inode) && inodes.getChildCount(inode) > 0;
        boolean recursive = hasChildren && oldParent != 0 && registerRename(inode, oldParent);
        if (recursive || (hasChildren && needsStickyScan(inode)) || !isPassing(inode)) {
            changes.add(new Change(inodes.getFileId(inode), recursive));
            if (changes.size() > MAX_CHANGE_COUNT) {
                restartScan();
            }
        }
    }

    /** Returns whether the whole subtree has passed, and throws if an inode does not. */
    boolean checkSlice() throws ClientException {
        int root = tree.findLinkedInode(rootId);
        maxSubtreeSize = Math.max(maxSubtreeSize, inodes.getUsageBelow(root).getNameCount());
        // A pass counts a directory twice: as a child and as a cursor.
        if (totalCheckedCount > MAX_PASS_COUNT * (2 * maxSubtreeSize + SLICE_INODE_COUNT)) {
            throw new ClientException(
                    ErrorKind.RETRIABLE,
                    "The directories below " + tree.getPath(root)
                            + " change faster than their permissions can be checked");
        }
        for (Change change = changes.poll(); change != null; change = changes.poll()) {
            int inode = inodes.findInode(change.fileId());
            if (tree.isWithin(inode, root)) {
                checkChangedInode(inode);
                queueChildren(inode, getLevel(inode), change.recursive());
            }
        }
        int checkedCount = 0;
        while (!cursors.isEmpty() && checkedCount < SLICE_INODE_COUNT) {
            Cursor cursor = cursors.pop();
            int directory = inodes.findInode(cursor.directoryId());
            checkedCount += 1 + (tree.isWithin(directory, root) ? checkPage(directory, cursor) : 0);
        }
        totalCheckedCount += checkedCount;
        return cursors.isEmpty();
    }

    private void restartScan() {
        cursors.clear();
        changes.clear();
        rescannedIds.clear();
        stickyScannedIds.clear();
        changes.add(new Change(rootId, true));
    }

    /** Returns whether the descendants of the renamed {@code directory} need a scan. */
    private boolean registerRename(int directory, int oldParent) {
        // A directory that enters the subtree, or moves down in it, may contain any of those that were scanned before.
        if (!tree.isWithin(oldParent, inodes.findInode(rootId))
                || getLevel(inodes.getParent(directory)) > getLevel(oldParent)
                || rescannedIds.size() > MAX_CHANGE_COUNT) {
            rescannedIds.clear();
            stickyScannedIds.clear();
        }
        return rescannedIds.add(inodes.getFileId(directory));
    }

    private boolean isPassing(int inode) {
        try {
            checkChangedInode(inode);
            return true;
        } catch (ClientException _) {
            return false;
        }
    }

    private void checkChangedInode(int inode) throws ClientException {
        if (inodes.getFileId(inode) != rootId) {
            checkDirectory(inodes.getParent(inode));
            checkRemovable(inode);
        }
        visitInode(inode, getLevel(inode));
    }

    private int checkPage(int directory, Cursor cursor) throws ClientException {
        IntList children = tree.listChildren(directory, cursor.startAfter(), PAGE_SIZE);
        if (children.size() == PAGE_SIZE) {
            cursors.push(new Cursor(
                    cursor.directoryId(), inodes.getName(children.getInt(PAGE_SIZE - 1)), cursor.recursive()));
        }
        int childLevel = getLevel(directory) + 1;
        for (int index = 0; index < children.size(); index++) {
            checkRemovable(children.getInt(index));
            if (cursor.recursive()) {
                visitInode(children.getInt(index), childLevel);
                queueChildren(children.getInt(index), childLevel, true);
            }
        }
        return children.size();
    }

    /** Returns the depth of {@code inode} below the root, or 0 if the height is not checked. */
    private int getLevel(int inode) {
        return maxHeight == UNLIMITED_HEIGHT ? 0 : tree.getDepth(inode) - tree.getDepth(inodes.findInode(rootId));
    }

    private void visitInode(int inode, int level) throws ClientException {
        if (level > maxHeight) {
            throw new ClientException(
                    ErrorKind.IO,
                    "Cannot move " + tree.getPath(inodes.findInode(rootId))
                            + ": a path below it would exceed the depth limit of " + Limits.MAX_PATH_DEPTH);
        }
        if (inodes.isDirectory(inode)) {
            checkDirectory(inode);
        }
    }

    private void queueChildren(int inode, int level, boolean recursive) {
        if (!inodes.isDirectory(inode)) {
            return;
        }
        int directoryCount = inodes.getUsageBelow(inode).directoryCount();
        boolean descendantCanFail =
                directoryCount >= maxHeight - level || (purpose != Purpose.MOVE && directoryCount > 0);
        boolean stickyScan = needsStickyScan(inode);
        if (stickyScan && inodes.getChildCount(inode) > PAGE_SIZE) {
            stickyScannedIds.add(inodes.getFileId(inode));
        }
        if ((recursive && descendantCanFail) || stickyScan) {
            cursors.push(new Cursor(inodes.getFileId(inode), new byte[0], recursive));
        }
    }

    private boolean needsStickyScan(int directory) {
        return purpose == Purpose.DELETE
                && permissions.isSticky(directory)
                && !permissions.isOwner(user, directory)
                && !stickyScannedIds.contains(inodes.getFileId(directory));
    }

    private void checkDirectory(int directory) throws ClientException {
        if (purpose == Purpose.SUMMARIZE) {
            permissions.checkAccess(user, directory, READ | EXECUTE);
        } else if (purpose == Purpose.DELETE && inodes.getChildCount(directory) > 0) {
            permissions.checkAccess(user, directory, READ | WRITE | EXECUTE);
        }
    }

    private void checkRemovable(int inode) throws ClientException {
        if (purpose == Purpose.DELETE && !permissions.isOwner(user, inode)) {
            stickyScannedIds.remove(inodes.getFileId(inodes.getParent(inode)));
            permissions.checkStickyBit(user, inodes.getParent(inode), inode);
        }
    }
}
