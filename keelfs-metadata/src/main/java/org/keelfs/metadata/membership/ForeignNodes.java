package org.keelfs.metadata.membership;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.keelfs.core.report.proto.Heartbeat;

/**
 * The storage nodes whose latest heartbeat named another namespace. A node stays here after it stops, so that stopping
 * it does not end the safe mode that it has caused. Thread-safe.
 */
public final class ForeignNodes {
    private final Roster roster;

    /** Also holds this namespace's nodes whose latest heartbeat arrived before the roster had its id. */
    private final Map<String, Long> namespaceIdsByName = new ConcurrentHashMap<>();

    ForeignNodes(Roster roster) {
        this.roster = roster;
    }

    public int getCount() {
        long ownNamespaceId = roster.getNamespaceId();
        if (ownNamespaceId == 0) {
            return 0;
        }
        namespaceIdsByName.values().removeIf(namespaceId -> namespaceId == ownNamespaceId);
        return namespaceIdsByName.size();
    }

    void recordHeartbeat(Heartbeat heartbeat) {
        if (heartbeat.getNamespaceId() == 0 || heartbeat.getNamespaceId() == roster.getNamespaceId()) {
            namespaceIdsByName.remove(heartbeat.getNodeName());
        } else {
            namespaceIdsByName.put(heartbeat.getNodeName(), heartbeat.getNamespaceId());
        }
    }
}
