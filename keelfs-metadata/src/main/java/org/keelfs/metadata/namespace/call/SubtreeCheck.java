package org.keelfs.metadata.namespace.call;

import static org.keelfs.metadata.namespace.access.Permissions.EXECUTE;
import static org.keelfs.metadata.namespace.access.Permissions.READ;
import static org.keelfs.metadata.namespace.access.Permissions.WRITE;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

    /** The children of a directory that remain to be checked. */
    private record Cursor(long directoryId, byte[] startAfter) {}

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
    private final LongArrayList changedFileIds = new LongArrayList();

    /** {@code maxHeight} is the most levels that may be below {@code root}. */
    SubtreeCheck(DirectoryTree tree, Permissions permissions, User user, Purpose purpose, int root, int maxHeight) {
        this.maxHeight = maxHeight;
        this.tree = tree;
        this.inodes = tree.getInodes();
        this.permissions = permissions;
        this.user = user;
        this.purpose = purpose;
        this.rootId = inodes.getFileId(root);
        changedFileIds.add(rootId);
    }

    boolean hasParameters(int root, int expectedMaxHeight) {
        return rootId == inodes.getFileId(root) && maxHeight == expectedMaxHeight;
    }

    public void noteAccessChange(int inode) {
        if (tree.isWithin(inode, inodes.findInode(rootId))) {
            changedFileIds.add(inodes.getFileId(inode));
        }
    }

    /** Returns whether the whole subtree has passed, and throws if an inode does not. */
    boolean checkSlice() throws ClientException {
        int root = tree.findLinkedInode(rootId);
        while (!changedFileIds.isEmpty()) {
            int inode = inodes.findInode(changedFileIds.popLong());
            if (tree.isWithin(inode, root)) {
                if (inode != root) {
                    checkDirectory(inodes.getParent(inode));
                    checkRemovable(inode);
                }
                visitInode(inode, getLevel(inode));
            }
        }
        int checkedCount = 0;
        while (!cursors.isEmpty() && checkedCount < SLICE_INODE_COUNT) {
            Cursor cursor = cursors.pop();
            int directory = inodes.findInode(cursor.directoryId());
            checkedCount += 1 + (tree.isWithin(directory, root) ? checkPage(directory, cursor) : 0);
        }
        return cursors.isEmpty();
    }

    private int checkPage(int directory, Cursor cursor) throws ClientException {
        IntList children = tree.listChildren(directory, cursor.startAfter(), PAGE_SIZE);
        if (children.size() == PAGE_SIZE) {
            cursors.push(new Cursor(cursor.directoryId(), inodes.getName(children.getInt(PAGE_SIZE - 1))));
        }
        int childLevel = getLevel(directory) + 1;
        for (int index = 0; index < children.size(); index++) {
            checkRemovable(children.getInt(index));
            visitInode(children.getInt(index), childLevel);
        }
        return children.size();
    }

    private int getLevel(int inode) {
        return tree.getDepth(inode) - tree.getDepth(inodes.findInode(rootId));
    }

    private void visitInode(int inode, int level) throws ClientException {
        if (level > maxHeight) {
            throw new ClientException(
                    ErrorKind.IO,
                    "Cannot move " + tree.getPath(inodes.findInode(rootId))
                            + ": a path below it would exceed the depth limit of " + Limits.MAX_PATH_DEPTH);
        }
        if (!inodes.isDirectory(inode)) {
            return;
        }
        checkDirectory(inode);
        int directoryCount = inodes.getUsageBelow(inode).directoryCount();
        if (directoryCount >= maxHeight - level
                || (purpose != Purpose.MOVE && directoryCount > 0)
                || (purpose == Purpose.DELETE && permissions.isSticky(inode))) {
            cursors.push(new Cursor(inodes.getFileId(inode), new byte[0]));
        }
    }

    private void checkDirectory(int directory) throws ClientException {
        if (purpose == Purpose.SUMMARIZE) {
            permissions.checkAccess(user, directory, READ | EXECUTE);
        } else if (purpose == Purpose.DELETE && inodes.getChildCount(directory) > 0) {
            permissions.checkAccess(user, directory, READ | WRITE | EXECUTE);
        }
    }

    private void checkRemovable(int inode) throws ClientException {
        if (purpose == Purpose.DELETE) {
            permissions.checkStickyBit(user, inodes.getParent(inode), inode);
        }
    }
}
