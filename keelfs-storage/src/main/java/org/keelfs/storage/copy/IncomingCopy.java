package org.keelfs.storage.copy;

import java.io.IOException;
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
import org.keelfs.storage.copy.PieceBuffers.Piece;
import org.keelfs.storage.copy.proto.CopyPiece;
import org.keelfs.storage.copy.proto.CopyRequest;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;

/**
 * The target's end of one copy. The replica enters the inventory only when it is complete, verified and synced. Runs on
 * the control loop, with at most one write at a time on a worker.
 */
final class IncomingCopy {
    private static final OrderResult VOLUME_TIMED_OUT =
            OrderProtocol.createResult(Outcome.OUTCOME_FAILED, "the target volume has timed out");

    /** The volume can list the replica when it returns, so the server must ask before it repeats the copy (I8). */
    private static final OrderResult FINALIZATION_TIMED_OUT = OrderProtocol.createResult(
            Outcome.OUTCOME_UNKNOWN, "the target volume has timed out during the replica's finalization");

    private final ThrottledIo context;
    private final PieceBuffers buffers;
    private final ReplicaVersion version;
    private final ReplicaState targetState;
    private final String targetVolumeId;
    private final Consumer<OrderResult> callback;
    private final Queue<Piece> pieces = new ArrayDeque<>();
    private final IdleTimer idleTimer;
    private final SourceConnection source;
    private final long copyId;
    private @Nullable ReplicaWriter writer;
    private @Nullable OrderResult result;
    private long requestedBytes;
    private long receivedBytes;
    private long writtenBytes;
    private volatile boolean wholeReplica;
    private boolean awaitingBandwidth;
    private boolean workerBusy;
    private volatile boolean finalizing;

    /** Requests the replica. {@code callback} runs once, never within this call. */
    IncomingCopy(
            ThrottledIo context,
            PieceBuffers buffers,
            SourceConnection source,
            ReplicaVersion version,
            ReplicaState targetState,
            String targetVolumeId,
            Consumer<OrderResult> callback) {
        this.context = context;
        this.buffers = buffers;
        this.source = source;
        this.version = version;
        this.targetState = targetState;
        this.targetVolumeId = targetVolumeId;
        this.callback = callback;
        idleTimer = new IdleTimer(context.loop(), CopyProtocol.IDLE_TIMEOUT, this::handleSourceFailure);
        copyId = source.addCopy(this);
        requestPiece();
    }

    void cancel() {
        abortCopy(Outcome.OUTCOME_CANCELLED, "");
    }

    void receivePiece(CopyPiece piece) {
        if (!piece.getError().isEmpty()) {
            abortCopy(Outcome.OUTCOME_SOURCE_FAILED, piece.getError());
            return;
        }
        boolean isRequested = receivedBytes < requestedBytes || receivedBytes == 0;
        receivedBytes += piece.getData().size();
        if (receivedBytes > version.getLength()
                || !isRequested
                || piece.getChunkBytes() < 1
                || piece.getChunkBytes() > ChecksumFormat.MAX_CHUNK_BYTES
                || piece.getChecksums().size()
                        != getFormat(piece).getChecksumBytes(piece.getData().size())) {
            throw new ProtocolViolationException(
                    "piece ending at offset " + receivedBytes + " of block " + version.getBlockId()
                            + " is malformed, or exceeds the window or the length " + version.getLength());
        }
        idleTimer.recordActivity();
        wholeReplica = piece.getWholeReplica();
        Piece buffered = buffers.acquirePiece(piece.getData().size(), getFormat(piece));
        piece.getData().copyTo(buffered.data().duplicate());
        piece.getChecksums().copyTo(buffered.checksums().duplicate());
        pieces.add(buffered);
        continueCopy();
    }

    /** Aborts the copy unless every piece has arrived. */
    void handleSourceFailure(String reason) {
        if (receivedBytes != version.getLength() || (pieces.isEmpty() && !workerBusy)) {
            abortCopy(Outcome.OUTCOME_SOURCE_FAILED, reason);
        }
    }

    /** Waits for bandwidth before the request, not before the write, so that no piece waits in memory. */
    private void requestPiece() {
        long byteCount = Math.min(CopyProtocol.PIECE_BYTES, version.getLength() - requestedBytes);
        awaitingBandwidth = true;
        context.limiter().runWhenAllowed(byteCount, () -> {
            if (result != null) {
                return;
            }
            CopyRequest.Builder request = CopyRequest.newBuilder();
            if (requestedBytes == 0) {
                request.getOpenBuilder()
                        .setBlockId(version.getBlockId())
                        .setGenerationStamp(version.getGenerationStamp())
                        .setLength(version.getLength())
                        .setSealed(version.getSealed());
            }
            requestedBytes += byteCount;
            source.sendRequest(copyId, request.setOffsetLimit(requestedBytes));
            idleTimer.recordActivity();
            awaitingBandwidth = false;
            fillWindow();
        });
    }

    private void fillWindow() {
        if (!awaitingBandwidth
                && requestedBytes < Math.min(version.getLength(), writtenBytes + CopyProtocol.WINDOW_BYTES)) {
            requestPiece();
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
            context.runOnWorker(() -> closeWriter(failure), failure, this::finishCopy);
        } else if (!pieces.isEmpty()) {
            Piece piece = pieces.remove();
            workerBusy = true;
            context.runOnWorker(
                    () -> writePiece(piece).map(this::closeWriter),
                    Optional.of(VOLUME_TIMED_OUT),
                    finalResult -> finishPiece(piece, finalResult));
        }
    }

    /** Returns the copy's result if this piece ends it. */
    private Optional<OrderResult> writePiece(Piece piece) {
        try {
            ChecksumFormat format = piece.format();
            if (writer == null) {
                writer = createWriter(format);
            }
            writer.write(writer.getLength(), piece.data(), piece.checksums(), format);
            if (writer.getLength() < version.getLength()) {
                return Optional.empty();
            }
            if (targetState == ReplicaState.OPEN) {
                writer.sync();
            } else {
                if (version.getSealed()) {
                    if (!wholeReplica) {
                        writer.markAsPrefix();
                    }
                    deleteNewerCorruptReplica();
                }
                finalizing = true;
                writer.finalizeReplica();
            }
            return Optional.of(OrderProtocol.createResult(Outcome.OUTCOME_DONE, ""));
        } catch (IOException e) {
            boolean hasVolumeTimedOut = e instanceof ReplicaException refusal
                    && refusal.getReason() == ReplicaException.Reason.VOLUME_UNAVAILABLE;
            return Optional.of(
                    finalizing && hasVolumeTimedOut
                            ? FINALIZATION_TIMED_OUT
                            : OrderProtocol.createResult(Outcome.OUTCOME_FAILED, e.toString()));
        }
    }

    /** The store replaces no replica with a higher stamp, but for a sealed block that stamp stands for no newer bytes. */
    private void deleteNewerCorruptReplica() throws IOException {
        Replica existing = context.store().findReplica(version.getBlockId());
        if (existing != null
                && existing.state() == ReplicaState.CORRUPT
                && existing.generationStamp() > version.getGenerationStamp()) {
            context.store().deleteReplica(existing.blockId(), existing.generationStamp());
        }
    }

    private ReplicaWriter createWriter(ChecksumFormat format) throws IOException {
        ReplicaStore store = context.store();
        if (targetVolumeId.isEmpty()) {
            return store.createCopy(version.getBlockId(), version.getGenerationStamp(), format);
        }
        VolumeStatus volume = store.getVolumes().stream()
                .filter(status -> status.state() == VolumeState.HEALTHY
                        && status.formatId().equals(targetVolumeId))
                .findAny()
                .orElseThrow(() -> new IOException("volume " + targetVolumeId + " is full or out of service"));
        return store.createCopyOnVolume(
                volume.volumeIndex(), version.getBlockId(), version.getGenerationStamp(), format);
    }

    private OrderResult closeWriter(OrderResult finalResult) {
        if (writer != null) {
            writer.close();
        }
        return finalResult;
    }

    private void finishPiece(Piece piece, Optional<OrderResult> finalResult) {
        // A stalled worker may still read the piece.
        if (!finalResult.equals(Optional.of(VOLUME_TIMED_OUT))) {
            buffers.releasePiece(piece);
        }
        if (finalResult.isPresent()) {
            finishCopy(
                    finalizing && finalResult.get().equals(VOLUME_TIMED_OUT)
                            ? FINALIZATION_TIMED_OUT
                            : finalResult.get());
        } else {
            workerBusy = false;
            writtenBytes += piece.data().capacity();
            fillWindow();
            continueCopy();
        }
    }

    private void finishCopy(OrderResult finalResult) {
        result = finalResult;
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
