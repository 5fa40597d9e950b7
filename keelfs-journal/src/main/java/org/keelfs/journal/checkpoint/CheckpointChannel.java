package org.keelfs.journal.checkpoint;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.Network;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.journal.proto.CheckpointReply;
import org.keelfs.journal.proto.CheckpointRequest;
import org.keelfs.journal.proto.StoredCheckpoint;

/** Calls to one journal node, on a connection that is opened on demand. Confined to one event loop. */
final class CheckpointChannel implements ConnectionHandler<CheckpointReply> {
    private static final int TIMEOUT_SECONDS = 15;

    private final Network network;
    private final EventLoop eventLoop;
    private final NodeAddress address;
    private final Map<Long, Consumer<CheckpointReply>> pendingCalls = new LinkedHashMap<>();
    private @Nullable Connection<CheckpointRequest> connection;
    private long lastRequestId;
    private long namespaceId;
    private StoredCheckpoint retainedCheckpoint = StoredCheckpoint.getDefaultInstance();
    private int silentSeconds;
    private boolean answered;
    private boolean closed;

    CheckpointChannel(Network network, EventLoop eventLoop, NodeAddress address) {
        this.network = network;
        this.eventLoop = eventLoop;
        this.address = address;
    }

    /** Sets the namespace id that the node must have to serve later calls. With 0 it may have any. */
    void setNamespaceId(long namespaceId) {
        this.namespaceId = namespaceId;
    }

    /** Makes the node retain {@code checkpoint}, also on later connections. An empty one ends that. */
    void setRetainedCheckpoint(StoredCheckpoint checkpoint) {
        if (!checkpoint.equals(retainedCheckpoint)) {
            call(CheckpointRequest.newBuilder().setRetain(checkpoint), _ -> {});
            retainedCheckpoint = checkpoint;
        }
    }

    /** Sends {@code request}. A broken connection or a timeout produces a reply with an error. */
    void call(CheckpointRequest.Builder request, Consumer<CheckpointReply> callback) {
        if (closed) {
            eventLoop.execute(() -> callback.accept(createFailure("the checkpoint client is closed")));
            return;
        }
        if (connection == null) {
            connection = network.connect(address, CheckpointProtocol.PROTOCOL, eventLoop, this);
            if (retainedCheckpoint.getTransactionId() != 0) {
                call(CheckpointRequest.newBuilder().setRetain(retainedCheckpoint), _ -> {});
            }
        }
        pendingCalls.put(++lastRequestId, callback);
        connection.send(
                request.setRequestId(lastRequestId).setNamespaceId(namespaceId).build());
    }

    /** Returns whether the node has answered on this connection, and has not let a call wait for long since. */
    boolean isResponsive() {
        return answered && silentSeconds <= 1;
    }

    int getPendingCallCount() {
        return pendingCalls.size();
    }

    /** Called once a second. */
    void checkTimeout() {
        if (!pendingCalls.isEmpty() && ++silentSeconds > TIMEOUT_SECONDS) {
            disconnect("no answer for " + TIMEOUT_SECONDS + " s");
        } else if (pendingCalls.isEmpty() && retainedCheckpoint.getTransactionId() != 0) {
            // Keeps the retention from timing out.
            call(CheckpointRequest.newBuilder().setListAfter(Long.MAX_VALUE), _ -> {});
        }
    }

    void close() {
        closed = true;
        disconnect("the checkpoint client is closed");
    }

    @Override
    public void onMessage(CheckpointReply reply) {
        answered = true;
        silentSeconds = 0;
        Consumer<CheckpointReply> callback = pendingCalls.remove(reply.getRequestId());
        if (callback != null) {
            callback.accept(reply.getError().isEmpty() ? reply : createFailure(reply.getError()));
        }
    }

    @Override
    public void onClosed(String reason) {
        connection = null;
        answered = false;
        silentSeconds = 0;
        List<Consumer<CheckpointReply>> callbacks = List.copyOf(pendingCalls.values());
        pendingCalls.clear();
        callbacks.forEach(callback -> callback.accept(createFailure(reason)));
    }

    private void disconnect(String reason) {
        if (connection != null) {
            connection.close();
            onClosed(reason);
        }
    }

    private CheckpointReply createFailure(String reason) {
        return CheckpointReply.newBuilder().setError(address + ": " + reason).build();
    }
}
