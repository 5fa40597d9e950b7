package org.keelfs.bench.relay;

import java.util.Map;

/** Forwards TCP connections between loopback ports. It runs in a child JVM. */
public interface Relay {
    /** Listens on each key of {@code targetPortsByPort}, and forwards its connections to the value. */
    void listen(Map<Integer, Integer> targetPortsByPort);

    /**
     * Stops forwarding bytes, new connections and closes until {@link #resumeForwarding}. No peer is notified and no byte
     * is lost, as in a network partition that TCP outlasts.
     */
    void suspendForwarding();

    /** Does nothing unless forwarding is suspended. */
    void resumeForwarding();
}
