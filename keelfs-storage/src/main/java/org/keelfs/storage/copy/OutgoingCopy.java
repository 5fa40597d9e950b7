package org.keelfs.storage.copy;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.proto.ReplicaVersion;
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

    /** Sends the pieces of one copy. */
    interface PieceSender {
        void sendPiece(CopyPiece.Builder piece, boolean isLast);
    }

    private final TransferContext context;
    private final ReplicaVersion version;
    private final PieceSender sender;
    private @Nullable ReplicaReader reader;
    private long offset;
    private int creditCount;
    private boolean reading;
    private boolean aborted;

    OutgoingCopy(TransferContext context, ReplicaVersion version, PieceSender sender) {
        this.context = context;
        this.version = version;
        this.sender = sender;
    }

    /** Allows {@code pieceCount} further pieces. */
    void addCredit(int pieceCount) {
        creditCount += pieceCount;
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
        } else if (creditCount > 0) {
            creditCount--;
            reading = true;
            context.runOnWorker(
                    this::readNextPiece,
                    piece -> context.limiter().runWhenAllowed(piece.getData().size(), () -> sendPiece(piece)));
        }
    }

    private CopyPiece.Builder readNextPiece() {
        CopyPiece.Builder piece = readPiece();
        offset += piece.getData().size();
        if (isLastPiece(piece)) {
            closeReader();
        }
        return piece;
    }

    private CopyPiece.Builder readPiece() {
        try {
            if (reader == null) {
                reader = FinalizedReplicas.openExactly(context.store(), version);
            }
            ChecksumFormat format = reader.getChecksumFormat();
            long pieceBytes = Math.max(format.chunkBytes(), format.getChunkStart(CopyProtocol.PIECE_BYTES));
            int byteCount = (int) Math.min(pieceBytes, version.getLength() - offset);
            ByteBuffer data = ByteBuffer.allocate(byteCount);
            ByteBuffer checksums = ByteBuffer.allocate(format.getChecksumBytes(byteCount));
            reader.readVerified(offset, byteCount, data, checksums);
            return CopyPiece.newBuilder()
                    .setData(UnsafeByteOperations.unsafeWrap(data.array()))
                    .setChecksums(UnsafeByteOperations.unsafeWrap(checksums.array()))
                    .setChunkBytes(format.chunkBytes())
                    .setCastagnoli(format.algorithm() == ChecksumFormat.Algorithm.CRC32C);
        } catch (IOException e) {
            return CopyPiece.newBuilder().setError(e.toString());
        }
    }

    private boolean isLastPiece(CopyPiece.Builder piece) {
        return !piece.getError().isEmpty() || offset == version.getLength();
    }

    private void sendPiece(CopyPiece.Builder piece) {
        reading = false;
        boolean isLast = isLastPiece(piece);
        if (!aborted) {
            sender.sendPiece(piece, isLast);
        }
        if (!isLast) {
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
