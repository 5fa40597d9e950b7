package org.keelfs.metadata.recovery;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.replication.ClusterView;

/** Orders the starts of storage processes and the issue of generation stamps, without a clock. Apply thread only. */
final class NodeSessions implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Every stamp above {@code lastStamp} was issued after the process with {@code sessionId} had started. */
    private record Session(long sessionId, long lastStamp) {}

    private final ClusterView cluster;
    private final Int2ObjectMap<Session> sessionsByNode = new Int2ObjectOpenHashMap<>();
    private final Cancellable pollTimer;

    NodeSessions(ClusterView cluster) {
        this.cluster = cluster;
        pollTimer = cluster.applyLoop().scheduleRepeating(POLL_INTERVAL, this::recordNewSessions);
    }

    /** Returns whether the node's process with {@code sessionId} is known to be older than {@code stamp}. 0 is no session. */
    boolean isStartedBefore(int nodeIndex, long sessionId, long stamp) {
        Session session = sessionsByNode.get(nodeIndex);
        return sessionId != 0 && session != null && session.sessionId() == sessionId && session.lastStamp() < stamp;
    }

    @Override
    public void close() {
        pollTimer.cancel();
    }

    private void recordNewSessions() {
        long lastStamp = cluster.blocks().getStampCounter().getLastStamp();
        for (int nodeIndex = 0; nodeIndex < cluster.roster().getNodeCount(); nodeIndex++) {
            NodeHeartbeat heartbeat = cluster.liveness().findHeartbeat(nodeIndex);
            long sessionId = heartbeat == null ? 0 : heartbeat.message().getSessionId();
            Session session = sessionsByNode.get(nodeIndex);
            if (session == null || session.sessionId() != sessionId) {
                sessionsByNode.put(nodeIndex, new Session(sessionId, lastStamp));
            }
        }
    }
}
