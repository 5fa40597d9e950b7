package org.keelfs.core.net;

import com.google.protobuf.MessageLite;

/**
 * Receives the events of one connection, on its event loop, never from within a call to {@link Network} or
 * {@link Connection}.
 *
 * @param <M> the messages that this end receives
 */
public interface ConnectionHandler<M extends MessageLite> {
    /** Called on the connecting side once both ends are authenticated. */
    default void onConnected() {}

    /**
     * Handles one message. {@link ProtocolViolationException} closes this connection with a log line and a call to
     * {@link #onClosed}; any other exception halts the node.
     */
    void onMessage(M message);

    /** Called at most once, when the connection attempt failed, the peer closed, or the connection broke. */
    void onClosed(String reason);
}
