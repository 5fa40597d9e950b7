package org.keelfs.storage.replica;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The only writer of a replica. Methods block on the disk, except {@link #getLength} and {@link
 * #markAcknowledged}, which any thread may call. Once something else takes over the replica, methods
 * that would change it throw a {@link ReplicaException} with reason FENCED.
 */
public interface ReplicaWriter extends Closeable {
    long getLength();

    /**
     * Verifies a packet and appends the part of it that lies beyond the current length, so that a resent
     * packet is harmless. The bytes then survive a process crash. No buffer position changes.
     *
     * @param offset the packet's offset in the block, at most the current length
     * @param checksums one checksum for each chunk of {@code data}, counted from its first byte
     * @param format the format of {@code checksums}, which may differ from the replica's
     */
    void write(long offset, ByteBuffer data, ByteBuffer checksums, ChecksumFormat format) throws IOException;

    /** Records that every downstream pipeline member has the first {@code length} bytes, making them visible. */
    void markAcknowledged(long length);

    /**
     * Makes the data, checksums and directory entry survive a power loss. A copy enters the inventory, as
     * an open replica, at its first sync.
     */
    void sync() throws IOException;

    /**
     * Records that a copy, which has not been synced, may end before the bytes that the block's writer has written. See {@link
     * ReplicaReader#mayBePrefix}.
     */
    default void markAsPrefix() {}

    /** Syncs the replica, then lists it as finalized at its current length. */
    Replica finalizeReplica() throws IOException;

    /** Releases the file. An open replica stays as it is; a copy that was never synced is discarded. */
    @Override
    void close();
}
