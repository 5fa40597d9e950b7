package org.keelfs.metadata.namespace;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLongArray;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * Tells which edits of this epoch can have affected an open, a stat or a listing, so that its reply need not wait for the
 * others to commit (I1). The apply thread marks, and any thread reads.
 *
 * <p>Before an edit is applied, its transaction id is stored for the inode that it changes, or for the directory that
 * gains or loses a child. What a path resolves to therefore depends only on the marks of its inodes. Usage totals are not
 * tracked. Inodes share marks, which only makes a reply wait longer.
 */
final class EditMarks {
    /** The answer for an inode that no path leads to. */
    static final long UNKNOWN = Long.MAX_VALUE;

    private static final int MARK_COUNT = 1 << 16;

    private final InodeTable inodes;
    private final AtomicLongArray marksByInode = new AtomicLongArray(MARK_COUNT);

    /** The last of the rare edits that count as changing every inode. */
    private volatile long globalMark;

    private volatile long lastMark;

    EditMarks(InodeTable inodes) {
        this.inodes = inodes;
    }

    /** Call it before {@code edit} is applied. */
    void markEdit(NamespaceEdit.Builder edit, long transactionId) {
        switch (edit.getChangeCase()) {
            case MKDIRS -> markInode(edit.getMkdirs().getPath().getParent(), transactionId);
            case CREATE -> markInode(edit.getCreate().getPath().getParent(), transactionId);
            case DELETE -> markInode(inodes.getParent(edit.getDelete().getInode()), transactionId);
            case RENAME -> {
                markInode(inodes.getParent(edit.getRename().getInode()), transactionId);
                markInode(edit.getRename().getNewParent(), transactionId);
            }
            case ADD_BLOCK -> markInode(edit.getAddBlock().getInode(), transactionId);
            case FSYNC -> markInode(edit.getFsync().getInode(), transactionId);
            case CLOSE -> markInode(edit.getClose().getInode(), transactionId);
            case SET_ATTRIBUTES -> markInode(edit.getSetAttributes().getInode(), transactionId);
            // These change only unlinked inodes and the retry cache.
            case RECLAIM, FENCE_CALL -> {}
            default -> globalMark = transactionId;
        }
        lastMark = transactionId;
    }

    /** Returns the id of the last marked edit. Every earlier edit is applied completely. */
    long getLastMark() {
        return lastMark;
    }

    /**
     * Returns the last edit that can have changed {@code inode}, its set of children, or the path to it. The answer covers
     * everything that the calling thread has read before.
     */
    long findPathMark(int inode) {
        VarHandle.acquireFence();
        long mark = globalMark;
        for (int current = inode; current != 0; current = inodes.getParent(current)) {
            mark = Math.max(mark, getMark(current));
            if (current == DirectoryTree.ROOT) {
                return mark;
            }
        }
        return UNKNOWN;
    }

    /** Returns the last edit that can have changed the status of {@code inode}, apart from {@link #findPathMark}. */
    long getMark(int inode) {
        return marksByInode.get(inode & (MARK_COUNT - 1));
    }

    private void markInode(int inode, long transactionId) {
        marksByInode.setRelease(inode & (MARK_COUNT - 1), transactionId);
    }
}
