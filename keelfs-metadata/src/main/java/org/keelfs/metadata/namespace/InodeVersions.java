package org.keelfs.metadata.namespace;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLongArray;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * Tells which edits of this epoch can have affected an open, a stat or a listing, so that its reply need not wait for the
 * others to commit (I1). The apply thread writes, and any thread reads.
 *
 * <p>Before an edit is applied, its transaction id is stored for the inode that it changes, or for the directory that
 * gains or loses a child. What a path resolves to therefore depends only on the versions of its inodes. Usage totals are not
 * tracked. Inodes share versions, which only makes a reply wait longer.
 */
public final class InodeVersions {
    /** The answer for an inode that no path leads to. */
    static final long UNKNOWN = Long.MAX_VALUE;

    private static final int VERSION_COUNT = 1 << 16;

    private final InodeTable inodes;
    private final AtomicLongArray versionsByInode = new AtomicLongArray(VERSION_COUNT);

    /** The last of the rare edits that count as changing every inode. */
    private volatile long globalVersion;

    private volatile long lastVersion;

    public InodeVersions(InodeTable inodes) {
        this.inodes = inodes;
    }

    /** Call it before {@code edit} is applied. */
    public void raiseVersions(NamespaceEdit.Builder edit, long transactionId) {
        switch (edit.getChangeCase()) {
            case MKDIRS -> setVersion(edit.getMkdirs().getPath().getParent(), transactionId);
            case CREATE -> setVersion(edit.getCreate().getPath().getParent(), transactionId);
            case DELETE -> setVersion(inodes.getParent(edit.getDelete().getInode()), transactionId);
            case RENAME -> {
                setVersion(inodes.getParent(edit.getRename().getInode()), transactionId);
                setVersion(edit.getRename().getNewParent(), transactionId);
            }
            case ADD_BLOCK -> setVersion(edit.getAddBlock().getInode(), transactionId);
            case FSYNC -> setVersion(edit.getFsync().getInode(), transactionId);
            case CLOSE -> setVersion(edit.getClose().getInode(), transactionId);
            case SET_ATTRIBUTES -> setVersion(edit.getSetAttributes().getInode(), transactionId);
            // These change only unlinked inodes and the retry cache.
            case RECLAIM, FENCE_CALL -> {}
            default -> globalVersion = transactionId;
        }
        lastVersion = transactionId;
    }

    /** Returns the id of the last edit that was started. Every earlier edit is applied completely. */
    public long getLastVersion() {
        return lastVersion;
    }

    /**
     * Returns the last edit that can have changed {@code inode}, its set of children, or the path to it. The answer covers
     * everything that the calling thread has read before.
     */
    public long findPathVersion(int inode) {
        VarHandle.acquireFence();
        long version = globalVersion;
        for (int current = inode; current != 0; current = inodes.getParent(current)) {
            version = Math.max(version, getVersion(current));
            if (current == DirectoryTree.ROOT) {
                return version;
            }
        }
        return UNKNOWN;
    }

    /** Returns the last edit that can have changed the status of {@code inode}, apart from {@link #findPathVersion}. */
    public long getVersion(int inode) {
        return versionsByInode.get(inode & (VERSION_COUNT - 1));
    }

    private void setVersion(int inode, long transactionId) {
        versionsByInode.setRelease(inode & (VERSION_COUNT - 1), transactionId);
    }
}
