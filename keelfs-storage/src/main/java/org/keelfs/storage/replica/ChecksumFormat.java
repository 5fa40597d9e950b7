package org.keelfs.storage.replica;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** How a replica is checksummed: one big-endian 32-bit CRC for every {@code chunkBytes} bytes of data. */
public record ChecksumFormat(Algorithm algorithm, int chunkBytes) {
    public static final int CHECKSUM_BYTES = Integer.BYTES;
    public static final int MAX_CHUNK_BYTES = 1 << 20;
    public static final ChecksumFormat DEFAULT = new ChecksumFormat(Algorithm.CRC32C, 512);

    /** The CRC polynomial. */
    public enum Algorithm {
        CRC32,
        CRC32C
    }

    public ChecksumFormat {
        if (chunkBytes < 1 || chunkBytes > MAX_CHUNK_BYTES) {
            throw new IllegalArgumentException("chunkBytes must be 1 to " + MAX_CHUNK_BYTES + ", got " + chunkBytes);
        }
    }

    public Checksum createChecksum() {
        return algorithm == Algorithm.CRC32C ? new CRC32C() : new CRC32();
    }

    /** Returns the size of the checksums of {@code dataBytes} bytes that start at a chunk boundary. */
    public int getChecksumBytes(int dataBytes) {
        return Math.ceilDiv(dataBytes, chunkBytes) * CHECKSUM_BYTES;
    }

    /** Returns the offset of the chunk that contains {@code offset}. */
    public long getChunkStart(long offset) {
        return offset - offset % chunkBytes;
    }

    /** Returns the CRC of the remaining bytes of {@code chunk}, whose position is unchanged. */
    public int computeChecksum(ByteBuffer chunk) {
        Checksum checksum = createChecksum();
        checksum.update(chunk.duplicate());
        return (int) checksum.getValue();
    }

    /** Returns the checksums of the remaining bytes of {@code data}, whose position is unchanged. */
    public ByteBuffer computeChecksums(ByteBuffer data) {
        ByteBuffer checksums = ByteBuffer.allocate(getChecksumBytes(data.remaining()));
        Checksum checksum = createChecksum();
        ByteBuffer cursor = data.duplicate();
        while (cursor.position() < data.limit()) {
            checksums.putInt(computeNextChunk(checksum, cursor, data.limit()));
        }
        return checksums.flip();
    }

    /**
     * Returns how many of the remaining bytes of {@code data} precede the first chunk that does not match
     * {@code checksums}. No position changes.
     */
    public int countValidBytes(ByteBuffer data, ByteBuffer checksums) {
        Checksum checksum = createChecksum();
        ByteBuffer cursor = data.duplicate();
        for (int index = checksums.position(); cursor.position() < data.limit(); index += CHECKSUM_BYTES) {
            int chunkStart = cursor.position();
            if (computeNextChunk(checksum, cursor, data.limit()) != checksums.getInt(index)) {
                return chunkStart - data.position();
            }
        }
        return data.remaining();
    }

    private int computeNextChunk(Checksum checksum, ByteBuffer cursor, int dataLimit) {
        checksum.reset();
        checksum.update(cursor.limit(Math.min(dataLimit, cursor.position() + chunkBytes)));
        return (int) checksum.getValue();
    }
}
