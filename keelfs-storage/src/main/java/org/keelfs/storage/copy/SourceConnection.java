package org.keelfs.storage.copy;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import java.util.function.Consumer;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.MessageBatcher;
import org.keelfs.core.net.Network;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.storage.copy.proto.CopyPiece;
import org.keelfs.storage.copy.proto.CopyRequest;

/**
 * A target's connection to one source. All copies from that source share it, because a handshake costs more than a small
 * copy. Runs on the control loop.
 */
final class SourceConnection implements ConnectionHandler<CopyPiece> {
    private final Connection<CopyRequest> connection;
    private final MessageBatcher<CopyRequest> sender;
    private final IdleTimer silenceTimer;
    private final Consumer<SourceConnection> closeListener;
    private final Long2ObjectMap<IncomingCopy> copiesById = new Long2ObjectLinkedOpenHashMap<>();
    private long lastCopyId;
    private long lastCopyIdAtKeepAlive;

    /** {@code closeListener} runs at least once, when the connection has failed or has had no copy for a keep-alive interval. */
    SourceConnection(Network network, EventLoop loop, NodeAddress source, Consumer<SourceConnection> closeListener) {
        this.closeListener = closeListener;
        connection = network.connect(source, CopyProtocol.PROTOCOL, loop, this);
        sender = new MessageBatcher<>(
                loop,
                connection,
                batch -> CopyRequest.newBuilder().addAllBatch(batch).build());
        silenceTimer = new IdleTimer(loop, CopyProtocol.SILENCE_TIMEOUT, this::onClosed);
    }

    /** Returns the id under which {@code copy} receives its pieces. */
    long addCopy(IncomingCopy copy) {
        copiesById.put(++lastCopyId, copy);
        return lastCopyId;
    }

    void removeCopy(long copyId) {
        copiesById.remove(copyId);
    }

    void sendRequest(long copyId, CopyRequest.Builder request) {
        sender.sendSoon(request.setCopyId(copyId).build());
    }

    @Override
    public void onMessage(CopyPiece message) {
        silenceTimer.recordActivity();
        (message.getBatchCount() == 0 ? List.of(message) : message.getBatchList()).forEach(this::handlePiece);
    }

    private void handlePiece(CopyPiece piece) {
        IncomingCopy copy = copiesById.get(piece.getCopyId());
        if (copy != null) {
            copy.receivePiece(piece);
        } else if (piece.getCopyId() == 0) {
            if (copiesById.isEmpty() && lastCopyId == lastCopyIdAtKeepAlive) {
                close();
            }
            lastCopyIdAtKeepAlive = lastCopyId;
        }
    }

    @Override
    public void onClosed(String reason) {
        close();
        List.copyOf(copiesById.values()).forEach(copy -> copy.handleSourceFailure(reason));
    }

    private void close() {
        silenceTimer.cancel();
        connection.close();
        closeListener.accept(this);
    }
}
