package org.keelfs.core.net;

import com.google.protobuf.MessageLite;
import org.keelfs.core.version.FeatureVersion;

/**
 * One end of a connection. The peer receives a prefix of the sent messages, in order. Every method is thread-safe.
 *
 * @param <M> the messages that this end sends
 */
public interface Connection<M extends MessageLite> {
    /**
     * Queues {@code message}, also while the connection is still being established. After the connection has closed it
     * is dropped. The queue is unbounded, so a protocol must bound what it has in flight.
     */
    void send(M message);

    /**
     * Closes the connection; queued messages may be lost. Called on the connection's event loop, it guarantees that the
     * handler receives no further call, not even {@link ConnectionHandler#onClosed}.
     */
    void close();

    /**
     * Returns the newest {@link FeatureVersion} whose messages both ends understand. It is final when the acceptor or
     * {@link ConnectionHandler#onConnected} is called, and 1 before.
     */
    int getWireVersion();

    /** Returns the peer's address, for log messages. */
    String getPeerDescription();
}
