package org.keelfs.storage.replica;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.Objects;

/** Presents the first bytes of a replica as a whole replica, with a computed checksum for a last chunk that is cut. */
public final class PrefixReader implements ReplicaReader {
    private final ReplicaReader source;
    private final Replica prefix;

    private PrefixReader(ReplicaReader source, long length) {
        Replica replica = source.getReplica();
        this.source = source;
        this.prefix = new Replica(
                replica.blockId(), replica.generationStamp(), length, replica.state(), replica.volumeIndex());
    }

    /** Returns a reader of at most the first {@code maxLength} bytes of {@code source}. Closing it closes {@code source}. */
    public static ReplicaReader limit(ReplicaReader source, long maxLength) {
        return source.getReplica().length() <= maxLength ? source : new PrefixReader(source, maxLength);
    }

    @Override
    public Replica getReplica() {
        return prefix;
    }

    @Override
    public ChecksumFormat getChecksumFormat() {
        return source.getChecksumFormat();
    }

    @Override
    public boolean mayBePrefix() {
        return true;
    }

    @Override
    public void readChecksums(long offset, int byteCount, ByteBuffer checksums) throws IOException {
        int wholeChunkBytes = countWholeChunkBytes(offset, byteCount);
        source.readChecksums(offset, wholeChunkBytes, checksums);
        if (wholeChunkBytes < byteCount) {
            checksums.putInt(getChecksumFormat().computeChecksum(readCutChunk()));
        }
    }

    @Override
    public void transferData(long offset, int byteCount, WritableByteChannel target) throws IOException {
        Objects.checkFromIndexSize(offset, byteCount, prefix.length());
        source.transferData(offset, byteCount, target);
    }

    @Override
    public void readData(long offset, ByteBuffer data) throws IOException {
        Objects.checkFromIndexSize(offset, data.remaining(), prefix.length());
        source.readData(offset, data);
    }

    @Override
    public void readVerified(long offset, int byteCount, ByteBuffer data, ByteBuffer checksums) throws IOException {
        int wholeChunkBytes = countWholeChunkBytes(offset, byteCount);
        source.readVerified(offset, wholeChunkBytes, data, checksums);
        if (wholeChunkBytes < byteCount) {
            ByteBuffer chunk = readCutChunk();
            checksums.putInt(getChecksumFormat().computeChecksum(chunk));
            data.put(chunk);
        }
    }

    @Override
    public void verifyRange(long offset, long byteCount) throws IOException {
        if (offset < prefix.length()) {
            source.verifyRange(offset, Math.min(byteCount, prefix.length() - offset));
        }
    }

    @Override
    public void close() throws IOException {
        source.close();
    }

    private int countWholeChunkBytes(long offset, int byteCount) {
        Objects.checkFromIndexSize(offset, byteCount, prefix.length());
        return (int) getChecksumFormat().getChunkStart(byteCount);
    }

    /** Verifies the stored chunk in which the prefix ends, and returns the prefix's part of it. */
    private ByteBuffer readCutChunk() throws IOException {
        ChecksumFormat format = getChecksumFormat();
        long offset = format.getChunkStart(prefix.length());
        int storedBytes =
                (int) Math.min(format.chunkBytes(), source.getReplica().length() - offset);
        ByteBuffer chunk = ByteBuffer.allocate(storedBytes);
        source.readVerified(offset, storedBytes, chunk, ByteBuffer.allocate(ChecksumFormat.CHECKSUM_BYTES));
        return chunk.slice(0, (int) (prefix.length() - offset));
    }
}
