package org.keelfs.bench.relay;

import java.time.Duration;
import java.util.Set;

/** Forwards the TCP connections of one metadata machine between loopback ports. It runs in a child JVM. */
public interface Relay {
    /** The other end of a connection. */
    enum Peer {
        CLIENT,
        STORAGE_NODE,
        /** Journal nodes, the other metadata machine and operators. */
        OTHER
    }

    /** Listens on {@code port}, and forwards its connections to {@code targetPort}. */
    void addRoute(Peer peer, int port, int targetPort);

    /**
     * Stops forwarding the bytes, new connections and closes of {@code peers} until {@link #resumeForwarding}. No peer is
     * notified and no byte is lost, as in a network partition that TCP outlasts.
     */
    void suspendForwarding(Set<Peer> peers);

    /** Adds {@code delay} to every round trip until {@link #resumeForwarding}. */
    void delayForwarding(Duration delay);

    /** Ends any suspension or delay. */
    void resumeForwarding();
}
