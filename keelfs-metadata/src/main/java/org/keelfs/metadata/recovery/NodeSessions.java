package org.keelfs.metadata.recovery;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.metadata.block.StampCounter;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.HeartbeatServer;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.replication.ClusterView;

/** Orders the starts of storage processes and the issue of generation stamps, without a clock. Apply thread only. */
public final class NodeSessions implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Every stamp above {@code startStamp} was issued after the process with {@code sessionId} had started. */
    private record Session(long sessionId, long startStamp, boolean published) {}

    private final ClusterView cluster;
    private final Map<Integer, Session> sessionsByNode = new ConcurrentHashMap<>();

    /** The periods that began when a volume left service or returned, by their continuity ids. They are not published. */
    private final Map<Integer, Session> periodsByNode = new ConcurrentHashMap<>();

    private Cancellable pollTimer = () -> {};

    NodeSessions(ClusterView cluster) {
        this.cluster = cluster;
    }

    /** Starts to send each process its start stamp, which its heartbeats then carry to later active servers. */
    public void startPublishing(EditLog editLog, HeartbeatServer heartbeats) {
        recordAllSessions();
        pollTimer = cluster.applyLoop().scheduleRepeating(POLL_INTERVAL, () -> {
            recordAllSessions();
            // In safe mode the stamps may be those of rolled-back metadata.
            if (!cluster.safeMode().isOn()) {
                publishStartStamps(editLog, heartbeats);
            }
        });
    }

    /** Returns the continuity id of the node if its process and its last volume outage are known to be older than {@code stamp}, or 0. Thread-safe. */
    public long findSessionBefore(int nodeIndex, long stamp) {
        Session session = sessionsByNode.get(nodeIndex);
        NodeHeartbeat heartbeat = cluster.liveness().findHeartbeat(nodeIndex);
        if (heartbeat != null && heartbeat.message().getContinuityInterrupted()) {
            session = periodsByNode.get(nodeIndex);
            if (session == null || session.sessionId() != heartbeat.message().getContinuityId()) {
                return 0;
            }
        }
        // A discarded history can have deleted the replicas of a block from before a restore.
        boolean restored = StampCounter.getIncarnation(stamp)
                != cluster.blocks().getStampCounter().getIncarnation();
        return session != null && !restored && session.startStamp() < stamp ? session.sessionId() : 0;
    }

    /** Records that the node's process is older than the next stamp. */
    public void recordSession(int nodeIndex) {
        NodeHeartbeat heartbeat = cluster.liveness().findHeartbeat(nodeIndex);
        if (heartbeat != null && heartbeat.message().getContinuityId() != 0) {
            recordPeriod(nodeIndex, heartbeat.message().getContinuityId());
        }
        Session session = sessionsByNode.get(nodeIndex);
        if (heartbeat == null
                || (session != null
                        && session.sessionId() == heartbeat.message().getSessionId())) {
            return;
        }
        boolean published = heartbeat.message().hasStartStamp();
        long startStamp = published
                ? heartbeat.message().getStartStamp()
                : cluster.blocks().getStampCounter().getLastStamp();
        sessionsByNode.put(nodeIndex, new Session(heartbeat.message().getSessionId(), startStamp, published));
    }

    @Override
    public void close() {
        pollTimer.cancel();
    }

    private void recordPeriod(int nodeIndex, long continuityId) {
        Session period = periodsByNode.get(nodeIndex);
        if (period == null || period.sessionId() != continuityId) {
            long startStamp = cluster.blocks().getStampCounter().getLastStamp();
            periodsByNode.put(nodeIndex, new Session(continuityId, startStamp, /* published= */ false));
        }
    }

    private void recordAllSessions() {
        IntStream.range(0, cluster.roster().getNodeCount()).forEach(this::recordSession);
    }

    /** The journal round proves that no successor had issued a higher stamp when the session was recorded. */
    private void publishStartStamps(EditLog editLog, HeartbeatServer heartbeats) {
        sessionsByNode.forEach((nodeIndex, session) -> {
            if (!session.published()) {
                sessionsByNode.put(nodeIndex, new Session(session.sessionId(), session.startStamp(), true));
                String nodeName = cluster.roster().getNode(nodeIndex).name();
                editLog.runWhenCommitted(
                        () -> heartbeats.setStartStamp(nodeName, session.sessionId(), session.startStamp()));
            }
        });
    }
}
