package org.keelfs.metadata.namespace;

import com.google.protobuf.ByteString;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;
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
    private static final int SUBTREE_VERSION_COUNT = 1 << 14;

    private final InodeTable inodes;
    private final AtomicLongArray versionsByInode = new AtomicLongArray(VERSION_COUNT);

    /** Like {@code versionsByInode}, for an inode and everything below it. Apply thread only. */
    private final long[] subtreeVersions = new long[SUBTREE_VERSION_COUNT];

    /** The last of the rare edits that count as changing every inode. */
    private volatile long globalVersion;

    private volatile long lastVersion;
    private final AtomicLong appliedVersion = new AtomicLong();

    public InodeVersions(InodeTable inodes) {
        this.inodes = inodes;
    }

    /** Call it before {@code edit} is applied. */
    public void raiseVersions(NamespaceEdit.Builder edit, long transactionId) {
        new VersionUpdate(transactionId).visitEdit(edit);
        lastVersion = transactionId;
    }

    /** Call it after the edit that was passed to {@link #raiseVersions} is applied. */
    public void finishEdit() {
        appliedVersion.setRelease(lastVersion);
    }

    /** Returns the id of the last edit that is applied completely. */
    public long getAppliedVersion() {
        return appliedVersion.get();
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
        long version = 0;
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
        return Math.max(globalVersion, versionsByInode.get(inode & (VERSION_COUNT - 1)));
    }

    /** Returns the last edit that can have changed {@code inode} or anything below it. Apply thread only. */
    public long getSubtreeVersion(int inode) {
        return Math.max(globalVersion, subtreeVersions[inode & (SUBTREE_VERSION_COUNT - 1)]);
    }

    private final class VersionUpdate implements EditTargets {
        private final long transactionId;
        private int lastInode;

        VersionUpdate(long transactionId) {
            this.transactionId = transactionId;
        }

        @Override
        public void onChange(int inode) {
            versionsByInode.setRelease(inode & (VERSION_COUNT - 1), transactionId);
            if (inode == lastInode) {
                // The sources of a concat share their directory.
                return;
            }
            lastInode = inode;
            for (int current = inode;
                    current != 0;
                    current = current == DirectoryTree.ROOT ? 0 : inodes.getParent(current)) {
                subtreeVersions[current & (SUBTREE_VERSION_COUNT - 1)] = transactionId;
            }
        }

        @Override
        public void onUnlink(int inode) {
            onChange(inodes.getParent(inode));
        }

        @Override
        public void onLink(int directory, ByteString name) {
            onChange(directory);
        }

        @Override
        public void onUnnamedChange() {
            globalVersion = transactionId;
        }
    }
}
