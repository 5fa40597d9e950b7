package org.keelfs.storage.replica;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;

/**
 * Reads the bytes that a replica had when the reader was opened. Methods block on the disk; one thread
 * at a time may use a reader. Every range starts at a chunk boundary, and ends at a chunk boundary or at
 * the replica's length.
 */
public interface ReplicaReader extends Closeable {
    /** Returns the replica with its exact length when the reader was opened. */
    Replica getReplica();

    ChecksumFormat getChecksumFormat();

    /** Returns whether the replica may be a cut copy of a sealed block or a salvaged prefix, so that its length does not prove the writer's end. */
    default boolean mayBePrefix() {
        return false;
    }

    /** Appends the checksums of a range to {@code checksums}, without verifying them. */
    void readChecksums(long offset, int byteCount, ByteBuffer checksums) throws IOException;

    /** Sends the data of a range to a blocking channel, without copying or verifying it. */
    void transferData(long offset, int byteCount, WritableByteChannel target) throws IOException;

    /** Fills the remainder of {@code data} with the bytes from {@code offset}, which may be unaligned, without verifying them. */
    void readData(long offset, ByteBuffer data) throws IOException;

    /**
     * Appends the verified data and checksums of a range to the two buffers.
     *
     * @throws ReplicaException with reason CORRUPT, after marking the replica corrupt
     */
    void readVerified(long offset, int byteCount, ByteBuffer data, ByteBuffer checksums) throws IOException;

    /**
     * Verifies the chunks that overlap a range, which may be unaligned and may extend past the end.
     *
     * @throws ReplicaException with reason CORRUPT, after marking the replica corrupt
     */
    void verifyRange(long offset, long byteCount) throws IOException;
}
