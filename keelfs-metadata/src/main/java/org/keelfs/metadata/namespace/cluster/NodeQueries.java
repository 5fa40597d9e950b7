package org.keelfs.metadata.namespace.cluster;

import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.proto.ServiceState;

/** What client calls know about single storage nodes. {@link #getLocation} and {@link #isSilent} are thread-safe. */
public interface NodeQueries {
    /** Returns the index of the node called {@code name}, or -1. */
    int findNode(String name);

    NodeLocation getLocation(int nodeIndex);

    /** Thread-safe. */
    ServiceState getServiceState(int nodeIndex);

    boolean isSilent(int nodeIndex);

    /** Returns whether the node heartbeats but seems to serve clients badly. Thread-safe. */
    boolean isSuspected(int nodeIndex);

    /** Returns the node's IP address, in the form of a client's host. Thread-safe. */
    String getIpAddress(int nodeIndex);

    /** Returns when the node's process started, for comparison with other nodes. Thread-safe. */
    long getProcessStartNanos(int nodeIndex);

    /** Returns the number of nodes that get no blocks now, but have not been away long enough to be called silent. */
    int countReconnectingNodes();

    /**
     * Returns whether {@code members} share a rack while a node of another rack is likely to take blocks again at any moment: its report
     * stream has just broken although it heartbeats, or every member has just reconnected too. A rack that has died is not awaited.
     */
    boolean isAnotherRackReconnecting(int[] members);
}
