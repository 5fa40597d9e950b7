package org.keelfs.storage.copy;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.storage.copy.proto.CopyPiece;
import org.keelfs.storage.copy.proto.CopyRequest;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The source's end of one copy. It verifies what it reads, so a damaged source is marked corrupt instead of spreading.
 * Runs on the control loop, with at most one read at a time on a worker.
 */
final class OutgoingCopy implements ConnectionHandler<CopyRequest> {
    private static final Logger LOG = LoggerFactory.getLogger(OutgoingCopy.class);

    private final TransferContext context;
    private final Connection<CopyPiece> connection;
    private final IdleTimer idleTimer;
    private @Nullable ReplicaVersion version;
    private @Nullable ReplicaReader reader;
    private long offset;
    private int creditCount;
    private boolean reading;
    private boolean finished;

    OutgoingCopy(TransferContext context, Connection<CopyPiece> connection) {
        this.context = context;
        this.connection = connection;
        idleTimer = new IdleTimer(context.loop(), () -> onClosed("timeout"));
    }

    @Override
    public void onMessage(CopyRequest request) {
        if (request.hasOpen() != (version == null)) {
            throw new ProtocolViolationException("unexpected copy request " + request.getKindCase());
        }
        idleTimer.recordActivity();
        if (request.hasOpen()) {
            CopyRequest.Open open = request.getOpen();
            version = OrderProtocol.createVersion(open.getBlockId(), open.getGenerationStamp(), open.getLength());
        }
        creditCount += request.hasOpen() ? CopyProtocol.WINDOW_PIECE_COUNT : 1;
        continueCopy();
    }

    @Override
    public void onClosed(String reason) {
        idleTimer.cancel();
        connection.close();
        finished = true;
        continueCopy();
    }

    private void continueCopy() {
        if (reading) {
            return;
        }
        if (finished) {
            closeReader();
        } else if (creditCount > 0) {
            creditCount--;
            reading = true;
            context.workers().execute(() -> {
                CopyPiece piece = readPiece(requireNonNull(version));
                context.loop()
                        .execute(() ->
                                context.limiter().runWhenAllowed(piece.getData().size(), () -> sendPiece(piece)));
            });
        }
    }

    private CopyPiece readPiece(ReplicaVersion replica) {
        try {
            if (reader == null) {
                reader = FinalizedReplicas.openExactly(context.store(), replica);
            }
            ChecksumFormat format = reader.getChecksumFormat();
            long pieceBytes = Math.max(format.chunkBytes(), format.getChunkStart(CopyProtocol.PIECE_BYTES));
            int byteCount = (int) Math.min(pieceBytes, replica.getLength() - offset);
            ByteBuffer data = ByteBuffer.allocate(byteCount);
            ByteBuffer checksums = ByteBuffer.allocate(format.getChecksumBytes(byteCount));
            reader.readVerified(offset, byteCount, data, checksums);
            return CopyPiece.newBuilder()
                    .setData(UnsafeByteOperations.unsafeWrap(data.array()))
                    .setChecksums(UnsafeByteOperations.unsafeWrap(checksums.array()))
                    .setChunkBytes(format.chunkBytes())
                    .setCastagnoli(format.algorithm() == ChecksumFormat.Algorithm.CRC32C)
                    .build();
        } catch (IOException e) {
            return CopyPiece.newBuilder().setError(e.toString()).build();
        }
    }

    private void sendPiece(CopyPiece piece) {
        reading = false;
        connection.send(piece);
        offset += piece.getData().size();
        finished |=
                !piece.getError().isEmpty() || offset == requireNonNull(version).getLength();
        continueCopy();
    }

    private void closeReader() {
        ReplicaReader openReader = reader;
        reader = null;
        if (openReader != null) {
            context.workers().execute(() -> {
                try {
                    openReader.close();
                } catch (IOException e) {
                    LOG.warn(
                            "Cannot close block {}: {}", openReader.getReplica().blockId(), e.toString());
                }
            });
        }
    }
}
