package org.keelfs.metadata.namespace.write;

import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * The ids that an append returns instead of the file id. All streams of a client have one client name, so only the file
 * id in their calls can tell a stream that has lost its lease from its successor.
 *
 * <pre>
 * bits  0-30  the inode
 * bit     31  set, unlike in a file id
 * bits 32-39  as in the file id
 * bits 40-62  a number that differs between the appends to a file
 * </pre>
 */
final class StreamIds {
    private static final long MARKER = 1L << 31;
    private static final int NUMBER_SHIFT = 40;
    private static final long FILE_ID_MASK = (1L << NUMBER_SHIFT) - 1;

    private StreamIds() {}

    static long createStreamId(long fileId, long appendNumber) {
        return ((appendNumber << NUMBER_SHIFT) & Long.MAX_VALUE) | (fileId & FILE_ID_MASK) | MARKER;
    }

    static boolean isStreamId(long id) {
        return (id & MARKER) != 0;
    }

    /** Returns the linked inode that {@code streamId} names, or 0. */
    static int findLinkedInode(DirectoryTree tree, long streamId) {
        InodeTable inodes = tree.getInodes();
        int inode = (int) (streamId & ~MARKER);
        if (!inodes.isAllocated(inode)) {
            return 0;
        }
        long fileId = inodes.getFileId(inode);
        return createStreamId(fileId, streamId >>> NUMBER_SHIFT) == streamId ? tree.findLinkedInode(fileId) : 0;
    }
}
