package org.keelfs.sim;

import java.util.TreeMap;

/** A file or a directory on a simulated disk. */
sealed interface Inode permits Inode.Directory, FileContents {
    /** Returns a deep copy in which everything is durable. */
    Inode copy();

    /** Returns the bytes of all files in this subtree. */
    long getByteCount();

    /** A directory's current entries. */
    final class Directory implements Inode {
        final TreeMap<String, Inode> entries = new TreeMap<>();

        @Override
        public Directory copy() {
            Directory copy = new Directory();
            entries.forEach((name, inode) -> copy.entries.put(name, inode.copy()));
            return copy;
        }

        @Override
        public long getByteCount() {
            long byteCount = 0;
            for (Inode inode : entries.values()) {
                byteCount += inode.getByteCount();
            }
            return byteCount;
        }
    }
}
