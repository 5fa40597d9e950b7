package org.keelfs.storage.copy;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.keelfs.storage.replica.ChecksumFormat;

/**
 * Reuses the buffers that hold a piece while it crosses threads. A storage node's young generation is only a few pieces
 * large, so new buffers would be promoted, and grow the heap to its limit. Thread-safe.
 */
final class PieceBuffers {
    private static final int MIN_POOLED_BYTES = 16 * 1024;
    private static final int POOLED_BYTES =
            CopyProtocol.PIECE_BYTES + ChecksumFormat.DEFAULT.getChecksumBytes(CopyProtocol.PIECE_BYTES);
    private static final int MAX_FREE_COUNT = 64;

    /** Two views of one array, each with its exact size as its capacity. */
    record Piece(ByteBuffer data, ByteBuffer checksums, ChecksumFormat format) {}

    private final Queue<byte[]> freeArrays = new ArrayBlockingQueue<>(MAX_FREE_COUNT);

    Piece acquirePiece(int dataBytes, ChecksumFormat format) {
        int checksumBytes = format.getChecksumBytes(dataBytes);
        int totalBytes = dataBytes + checksumBytes;
        boolean isPooled = totalBytes >= MIN_POOLED_BYTES && totalBytes <= POOLED_BYTES;
        byte[] array = isPooled ? freeArrays.poll() : null;
        ByteBuffer buffer = ByteBuffer.wrap(array != null ? array : new byte[isPooled ? POOLED_BYTES : totalBytes]);
        return new Piece(buffer.slice(0, dataBytes), buffer.slice(dataBytes, checksumBytes), format);
    }

    /** Optional: a piece that is not released becomes garbage. */
    void releasePiece(Piece piece) {
        if (piece.data().array().length == POOLED_BYTES) {
            freeArrays.offer(piece.data().array());
        }
    }
}
