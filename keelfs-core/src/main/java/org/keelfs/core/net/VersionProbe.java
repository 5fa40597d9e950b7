package org.keelfs.core.net;

import com.google.protobuf.MessageLite;
import java.util.concurrent.CompletableFuture;
import org.keelfs.core.runtime.EventLoop;

/** Finds a peer's wire version with a connection that carries no message. */
public final class VersionProbe {
    /** The result for a peer that does not complete the handshake. */
    public static final int UNKNOWN = 0;

    private VersionProbe() {}

    /** Completes on {@code eventLoop}, within the handshake timeout. */
    public static <C extends MessageLite, S extends MessageLite> CompletableFuture<Integer> probeVersion(
            Network network, NodeAddress address, Protocol<C, S> protocol, EventLoop eventLoop) {
        CompletableFuture<Boolean> connected = new CompletableFuture<>();
        Connection<C> connection = network.connect(address, protocol, eventLoop, new ConnectionHandler<>() {
            @Override
            public void onConnected() {
                connected.complete(true);
            }

            @Override
            public void onMessage(S message) {
                // A message that the peer sends unasked is irrelevant.
            }

            @Override
            public void onClosed(String reason) {
                connected.complete(false);
            }
        });
        return connected.thenApplyAsync(
                established -> {
                    int version = established ? connection.getWireVersion() : UNKNOWN;
                    connection.close();
                    return version;
                },
                eventLoop);
    }
}
