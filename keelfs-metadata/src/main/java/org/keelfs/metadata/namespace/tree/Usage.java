package org.keelfs.metadata.namespace.tree;

/**
 * Totals over a set of inodes, or the difference between two such totals.
 *
 * @param replicatedBytes the bytes of all replicas that the files should have
 */
public record Usage(long length, long replicatedBytes, int fileCount, int directoryCount) {
    public static final Usage ZERO = new Usage(0, 0, 0, 0);
    public static final Usage EMPTY_DIRECTORY = new Usage(0, 0, 0, 1);

    public Usage plus(Usage other) {
        return new Usage(
                length + other.length,
                replicatedBytes + other.replicatedBytes,
                fileCount + other.fileCount,
                directoryCount + other.directoryCount);
    }

    public Usage negate() {
        return new Usage(-length, -replicatedBytes, -fileCount, -directoryCount);
    }

    public long getNameCount() {
        return (long) fileCount + directoryCount;
    }
}
