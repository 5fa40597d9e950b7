package org.keelfs.storage.copy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.storage.copy.PieceBuffers.Piece;
import org.keelfs.storage.copy.proto.CopyPiece;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The source's end of one copy. It verifies what it reads, so a damaged source is marked corrupt instead of spreading.
 * Runs on the control loop, with at most one read at a time on a worker.
 */
final class OutgoingCopy {
    private static final Logger LOG = LoggerFactory.getLogger(OutgoingCopy.class);
    private static final ReadResult VOLUME_TIMED_OUT = new ReadResult(null, "the source volume has timed out", true);

    /** {@code error} is set if {@code piece} is null. */
    private record ReadResult(@Nullable Piece piece, String error, boolean isLast) {}

    /** Sends the pieces of one copy. */
    interface PieceSender {
        void sendPiece(CopyPiece.Builder piece, boolean isLast);
    }

    private final ThrottledIo context;
    private final PieceBuffers buffers;
    private final ReplicaVersion version;
    private final PieceSender sender;
    private @Nullable ReplicaReader reader;
    private long offset;
    private long offsetLimit;
    private long chargedBytes;
    private boolean wholeReplica;
    private boolean reading;
    private boolean aborted;

    OutgoingCopy(ThrottledIo context, PieceBuffers buffers, ReplicaVersion version, PieceSender sender) {
        this.context = context;
        this.buffers = buffers;
        this.version = version;
        this.sender = sender;
    }

    /** Sends the pieces that start below {@code newOffsetLimit}. */
    void sendUpTo(long newOffsetLimit) {
        offsetLimit = newOffsetLimit;
        continueCopy();
    }

    void abort() {
        aborted = true;
        continueCopy();
    }

    private void continueCopy() {
        if (reading) {
            return;
        }
        if (aborted) {
            context.workers().execute(this::closeReader);
        } else if (offset < offsetLimit || offset == 0) {
            reading = true;
            // Waiting comes before reading, so that no piece waits in memory.
            long byteCount = Math.min(offset + CopyProtocol.PIECE_BYTES, version.getLength()) - chargedBytes;
            chargedBytes += byteCount;
            context.limiter().runWhenAllowed(byteCount, this::startRead);
        }
    }

    /** A read that stalls fails the copy at the volume's timeout. Its worker closes the reader when the disk call returns. */
    private void startRead() {
        context.runOnWorker(this::readNextPiece, VOLUME_TIMED_OUT, this::sendPiece);
    }

    /** Runs on a worker. */
    private ReadResult readNextPiece() {
        try {
            Piece piece = readPiece();
            boolean isLast = offset == version.getLength();
            if (isLast) {
                closeReader();
            }
            return new ReadResult(piece, "", isLast);
        } catch (IOException e) {
            closeReader();
            return new ReadResult(null, e.toString(), true);
        }
    }

    private Piece readPiece() throws IOException {
        if (reader == null) {
            reader = FinalizedReplicas.openExactly(context.store(), version);
            wholeReplica = !reader.mayBePrefix();
        }
        ChecksumFormat format = reader.getChecksumFormat();
        long pieceBytes = Math.max(format.chunkBytes(), format.getChunkStart(CopyProtocol.PIECE_BYTES));
        int byteCount = (int) Math.min(pieceBytes, version.getLength() - offset);
        Piece piece = buffers.acquirePiece(byteCount, format);
        reader.readVerified(offset, byteCount, piece.data(), piece.checksums());
        offset += byteCount;
        return piece;
    }

    private CopyPiece.Builder createMessage(Piece piece) {
        CopyPiece.Builder message = CopyPiece.newBuilder()
                .setData(ByteString.copyFrom(piece.data().clear()))
                .setChecksums(ByteString.copyFrom(piece.checksums().clear()))
                .setWholeReplica(wholeReplica)
                .setChunkBytes(piece.format().chunkBytes())
                .setCastagnoli(piece.format().algorithm() == ChecksumFormat.Algorithm.CRC32C);
        buffers.releasePiece(piece);
        return message;
    }

    private void sendPiece(ReadResult result) {
        Piece piece = result.piece();
        CopyPiece.Builder message =
                piece != null ? createMessage(piece) : CopyPiece.newBuilder().setError(result.error());
        reading = false;
        if (!aborted) {
            sender.sendPiece(message, result.isLast());
        }
        if (!result.isLast()) {
            continueCopy();
        }
    }

    private void closeReader() {
        try {
            if (reader != null) {
                reader.close();
            }
        } catch (IOException e) {
            LOG.warn("Cannot close block {}: {}", version.getBlockId(), e.toString());
        }
    }
}
