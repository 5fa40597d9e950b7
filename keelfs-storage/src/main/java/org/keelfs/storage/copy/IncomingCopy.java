package org.keelfs.storage.copy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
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
final class IncomingCopy {
    private final TransferContext context;
    private final ReplicaVersion version;
    private final Consumer<OrderResult> callback;
    private final Queue<CopyPiece> pieces = new ArrayDeque<>();
    private final IdleTimer idleTimer;
    private final SourceConnection source;
    private final long copyId;
    private @Nullable ReplicaWriter writer;
    private @Nullable OrderResult result;
    private long receivedBytes;
    private boolean workerBusy;

    /** Requests the replica. {@code callback} runs once, never within this call. */
    IncomingCopy(
            TransferContext context, SourceConnection source, ReplicaVersion version, Consumer<OrderResult> callback) {
        this.context = context;
        this.source = source;
        this.version = version;
        this.callback = callback;
        idleTimer = new IdleTimer(context.loop(), CopyProtocol.IDLE_TIMEOUT, this::handleSourceFailure);
        copyId = source.addCopy(this);
        source.sendRequest(
                copyId,
                CopyRequest.newBuilder()
                        .setOpen(CopyRequest.Open.newBuilder()
                                .setBlockId(version.getBlockId())
                                .setGenerationStamp(version.getGenerationStamp())
                                .setLength(version.getLength())));
    }

    void cancel() {
        abortCopy(Outcome.OUTCOME_CANCELLED, "");
    }

    void receivePiece(CopyPiece piece) {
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

    /** Aborts the copy unless every piece has arrived. */
    void handleSourceFailure(String reason) {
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
            OrderResult failure = result;
            workerBusy = true;
            context.runOnWorker(() -> closeWriter(failure), this::finishCopy);
        } else if (!pieces.isEmpty()) {
            CopyPiece piece = pieces.remove();
            workerBusy = true;
            context.limiter()
                    .runWhenAllowed(
                            piece.getData().size(),
                            () -> context.runOnWorker(
                                    () -> writePiece(piece).map(this::closeWriter), this::finishPiece));
        }
    }

    /** Returns the copy's result if this piece ends it. */
    private Optional<OrderResult> writePiece(CopyPiece piece) {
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
                return Optional.empty();
            }
            writer.finalizeReplica();
            return Optional.of(OrderProtocol.createResult(Outcome.OUTCOME_DONE, ""));
        } catch (IOException e) {
            return Optional.of(OrderProtocol.createResult(Outcome.OUTCOME_FAILED, e.toString()));
        }
    }

    private OrderResult closeWriter(OrderResult finalResult) {
        if (writer != null) {
            writer.close();
        }
        return finalResult;
    }

    private void finishPiece(Optional<OrderResult> finalResult) {
        if (finalResult.isPresent()) {
            finishCopy(finalResult.get());
        } else {
            workerBusy = false;
            source.sendRequest(copyId, CopyRequest.newBuilder().setPieceWritten(true));
            continueCopy();
        }
    }

    private void finishCopy(OrderResult finalResult) {
        if (finalResult.getOutcome() != Outcome.OUTCOME_DONE) {
            source.sendRequest(copyId, CopyRequest.newBuilder().setAbort(true));
        }
        idleTimer.cancel();
        source.removeCopy(copyId);
        callback.accept(finalResult);
    }

    private static ChecksumFormat getFormat(CopyPiece piece) {
        return new ChecksumFormat(
                piece.getCastagnoli() ? ChecksumFormat.Algorithm.CRC32C : ChecksumFormat.Algorithm.CRC32,
                piece.getChunkBytes());
    }
}
