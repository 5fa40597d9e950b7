package org.keelfs.storage.copy;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.Network;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.storage.copy.proto.CopyPiece;
import org.keelfs.storage.copy.proto.CopyRequest;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaWriter;

/**
 * The target's end of one copy. The replica enters the inventory only when it is complete, verified and synced. Runs on
 * the control loop, with at most one write at a time on a worker.
 */
final class IncomingCopy implements ConnectionHandler<CopyPiece> {
    private static final CopyRequest PIECE_WRITTEN =
            CopyRequest.newBuilder().setPieceWritten(true).build();

    private final TransferContext context;
    private final ReplicaVersion version;
    private final Consumer<OrderResult> callback;
    private final Queue<CopyPiece> pieces = new ArrayDeque<>();
    private final IdleTimer idleTimer;
    private @Nullable Connection<CopyRequest> connection;
    private @Nullable ReplicaWriter writer;
    private @Nullable OrderResult result;
    private long receivedBytes;
    private boolean workerBusy;

    IncomingCopy(TransferContext context, ReplicaVersion version, Consumer<OrderResult> callback) {
        this.context = context;
        this.version = version;
        this.callback = callback;
        idleTimer = new IdleTimer(
                context.loop(), () -> onClosed("no data for " + CopyProtocol.IDLE_TIMEOUT.toSeconds() + " s"));
    }

    void start(Network network, NodeAddress source) {
        connection = network.connect(source, CopyProtocol.PROTOCOL, context.loop(), this);
        connection.send(CopyRequest.newBuilder()
                .setOpen(CopyRequest.Open.newBuilder()
                        .setBlockId(version.getBlockId())
                        .setGenerationStamp(version.getGenerationStamp())
                        .setLength(version.getLength()))
                .build());
    }

    void cancel() {
        abortCopy(Outcome.OUTCOME_CANCELLED, "");
    }

    @Override
    public void onMessage(CopyPiece piece) {
        if (!piece.getError().isEmpty()) {
            abortCopy(Outcome.OUTCOME_SOURCE_FAILED, piece.getError());
            return;
        }
        receivedBytes += piece.getData().size();
        if (receivedBytes > version.getLength()
                || pieces.size() >= CopyProtocol.WINDOW_PIECE_COUNT
                || piece.getChunkBytes() < 1
                || piece.getChunkBytes() > ChecksumFormat.MAX_CHUNK_BYTES
                || piece.getChecksums().size()
                        != getFormat(piece).getChecksumBytes(piece.getData().size())) {
            throw new ProtocolViolationException(
                    "piece ending at offset " + receivedBytes + " of block " + version.getBlockId()
                            + " is malformed, or exceeds the window or the length " + version.getLength());
        }
        idleTimer.recordActivity();
        pieces.add(piece);
        continueCopy();
    }

    @Override
    public void onClosed(String reason) {
        if (receivedBytes != version.getLength() || (pieces.isEmpty() && !workerBusy)) {
            abortCopy(Outcome.OUTCOME_SOURCE_FAILED, reason);
        }
    }

    private void abortCopy(Outcome outcome, String detail) {
        if (result == null) {
            result = OrderProtocol.createResult(outcome, detail);
            continueCopy();
        }
    }

    private void continueCopy() {
        if (workerBusy) {
            return;
        }
        if (result != null) {
            finishCopy(result);
        } else if (!pieces.isEmpty()) {
            CopyPiece piece = pieces.remove();
            workerBusy = true;
            context.limiter()
                    .runWhenAllowed(
                            piece.getData().size(),
                            () -> context.workers().execute(() -> {
                                OrderResult finalResult = writePiece(piece);
                                context.loop().execute(() -> finishPiece(finalResult));
                            }));
        }
    }

    /** Returns the copy's result if this piece ends it. */
    private @Nullable OrderResult writePiece(CopyPiece piece) {
        try {
            ChecksumFormat format = getFormat(piece);
            if (writer == null) {
                writer = context.store().createCopy(version.getBlockId(), version.getGenerationStamp(), format);
            }
            // A writable array lets the checksum intrinsics run; a read-only buffer would be copied in small steps.
            writer.write(
                    writer.getLength(),
                    ByteBuffer.wrap(piece.getData().toByteArray()),
                    piece.getChecksums().asReadOnlyByteBuffer(),
                    format);
            if (writer.getLength() < version.getLength()) {
                return null;
            }
            writer.finalizeReplica();
            return OrderProtocol.createResult(Outcome.OUTCOME_DONE, "");
        } catch (IOException e) {
            return OrderProtocol.createResult(Outcome.OUTCOME_FAILED, e.toString());
        }
    }

    private void finishPiece(@Nullable OrderResult finalResult) {
        workerBusy = false;
        if (finalResult != null) {
            result = finalResult;
        } else {
            requireNonNull(connection).send(PIECE_WRITTEN);
        }
        continueCopy();
    }

    private void finishCopy(OrderResult finalResult) {
        idleTimer.cancel();
        requireNonNull(connection).close();
        workerBusy = true;
        context.workers().execute(() -> {
            if (writer != null) {
                writer.close();
            }
            context.loop().execute(() -> callback.accept(finalResult));
        });
    }

    private static ChecksumFormat getFormat(CopyPiece piece) {
        return new ChecksumFormat(
                piece.getCastagnoli() ? ChecksumFormat.Algorithm.CRC32C : ChecksumFormat.Algorithm.CRC32,
                piece.getChunkBytes());
    }
}
