package org.keelfs.storage.copy;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.MessageBatcher;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.storage.copy.proto.CopyPiece;
import org.keelfs.storage.copy.proto.CopyRequest;

/** A source's connection from one target, with the copies that run on it. Runs on the control loop. */
final class TargetConnection implements ConnectionHandler<CopyRequest> {
    private final ThrottledIo context;
    private final PieceBuffers buffers;
    private final Connection<CopyPiece> connection;
    private final MessageBatcher<CopyPiece> sender;
    private final IdleTimer idleTimer;
    private final Cancellable keepAliveTimer;
    private final Long2ObjectMap<OutgoingCopy> copiesById = new Long2ObjectLinkedOpenHashMap<>();

    TargetConnection(ThrottledIo context, PieceBuffers buffers, Connection<CopyPiece> connection) {
        this.context = context;
        this.buffers = buffers;
        this.connection = connection;
        sender = new MessageBatcher<>(
                context.loop(),
                connection,
                batch -> CopyPiece.newBuilder().addAllBatch(batch).build());
        idleTimer = new IdleTimer(context.loop(), CopyProtocol.IDLE_TIMEOUT, this::onClosed);
        keepAliveTimer = context.loop()
                .scheduleRepeating(
                        CopyProtocol.KEEP_ALIVE_INTERVAL, () -> connection.send(CopyPiece.getDefaultInstance()));
    }

    @Override
    public void onMessage(CopyRequest message) {
        idleTimer.recordActivity();
        (message.getBatchCount() == 0 ? List.of(message) : message.getBatchList()).forEach(this::handleRequest);
    }

    private void handleRequest(CopyRequest request) {
        OutgoingCopy copy = copiesById.get(request.getCopyId());
        if (request.hasOpen()) {
            if (copy != null) {
                throw new ProtocolViolationException("copy " + request.getCopyId() + " is already open");
            }
            copy = openCopy(request.getCopyId(), request.getOpen());
        }
        if (copy != null && request.getAbort()) {
            copiesById.remove(request.getCopyId()).abort();
        } else if (copy != null) {
            copy.sendUpTo(request.getOffsetLimit());
        }
    }

    @Override
    public void onClosed(String reason) {
        idleTimer.cancel();
        keepAliveTimer.cancel();
        connection.close();
        copiesById.values().forEach(OutgoingCopy::abort);
        copiesById.clear();
    }

    private OutgoingCopy openCopy(long copyId, CopyRequest.Open open) {
        OutgoingCopy copy = new OutgoingCopy(
                context,
                buffers,
                OrderProtocol.createVersion(open.getBlockId(), open.getGenerationStamp(), open.getLength()).toBuilder()
                        .setSealed(open.getSealed())
                        .build(),
                (piece, isLast) -> {
                    sender.sendSoon(piece.setCopyId(copyId).build());
                    if (isLast) {
                        copiesById.remove(copyId);
                    }
                });
        copiesById.put(copyId, copy);
        return copy;
    }
}
