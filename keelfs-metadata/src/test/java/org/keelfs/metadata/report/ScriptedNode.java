package org.keelfs.metadata.report;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.core.report.proto.Heartbeat;
import org.keelfs.core.report.proto.HeartbeatReply;
import org.keelfs.core.report.proto.LogPosition;
import org.keelfs.core.report.proto.ReplicaChange;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.core.report.proto.VolumeHealth;
import org.keelfs.core.report.proto.VolumeStatus;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.sim.SimulatedNode;

/** A storage node with two volumes, which heartbeats by itself and reports only as the test tells it to. */
public final class ScriptedNode {
    public static final int VOLUME_COUNT = 2;

    public final SimulatedNode machine;
    public String rack;
    public VolumeHealth volumeHealth = VolumeHealth.VOLUME_HEALTH_READY;
    public long namespaceId;
    public String lastRefusal = "";

    private final List<Map<Long, ReplicaChange>> inventories = Stream.<Map<Long, ReplicaChange>>generate(TreeMap::new)
            .limit(VOLUME_COUNT)
            .toList();
    private final Map<String, Connection<Heartbeat>> heartbeatConnections = new LinkedHashMap<>();
    private final List<ScriptedStream> streams = new ArrayList<>();
    private LogPosition highestPosition = LogPosition.getDefaultInstance();
    private int firstVolumeNumber;
    private long sessionId;
    private long lastSequence;
    private long startNanos;

    public ScriptedNode(SimulatedNode machine, String rack) {
        this.machine = machine;
        this.rack = rack;
        restart();
    }

    public String getName() {
        return machine.getName();
    }

    /** Starts a new process with the same replicas and no connection. */
    public void restart() {
        machine.crash();
        heartbeatConnections.clear();
        streams.clear();
        sessionId++;
        lastSequence = 0;
        machine.start().getEventLoop("node").scheduleRepeating(Duration.ofSeconds(1), this::sendHeartbeats);
        startNanos = machine.getRuntime().getClock().nowNanos();
    }

    /** Starts a new process whose volumes are empty and have new ids. */
    public void restartWithWipedVolumes() {
        inventories.forEach(Map::clear);
        firstVolumeNumber += VOLUME_COUNT;
        restart();
    }

    public void startHeartbeats(BlockServer server) {
        NodeRuntime runtime = machine.getRuntime();
        heartbeatConnections.put(
                server.machine.getName(),
                runtime.getNetwork()
                        .connect(
                                server.machine.getAddress(),
                                ReportProtocols.HEARTBEAT,
                                runtime.getEventLoop("node"),
                                new ConnectionHandler<HeartbeatReply>() {
                                    @Override
                                    public void onMessage(HeartbeatReply reply) {
                                        lastRefusal = reply.getRefusal();
                                        if (reply.getActive()) {
                                            namespaceId = reply.getNamespaceId();
                                            highestPosition = ReportProtocols.mergePositions(
                                                    highestPosition, reply.getPosition());
                                            if (reply.getPosition().getEpoch() == highestPosition.getEpoch()) {
                                                highestPosition = highestPosition.toBuilder()
                                                        .setEpochId(reply.getPosition()
                                                                .getEpochId())
                                                        .build();
                                            }
                                        }
                                    }

                                    @Override
                                    public void onClosed(String reason) {}
                                }));
        sendHeartbeats();
    }

    /** Leaves the position as a server of feature version 3 would have sent it. */
    public void forgetEpochId() {
        highestPosition = highestPosition.toBuilder().clearEpochId().build();
    }

    /** Opens a report stream that gets every later change. */
    public ScriptedStream openStream(BlockServer server) {
        ScriptedStream stream = new ScriptedStream(this, server, sessionId, lastSequence + 1);
        streams.add(stream);
        return stream;
    }

    /** Heartbeats to {@code server}, and sends it a full report of each volume. */
    public ScriptedStream reportTo(BlockServer server) {
        startHeartbeats(server);
        ScriptedStream stream = openStream(server);
        for (int volume = 0; volume < VOLUME_COUNT; volume++) {
            stream.sendFullReport(volume);
        }
        return stream;
    }

    public void finalizeReplica(int volume, long blockId, long stamp, long length) {
        changeReplica(volume, blockId, stamp, length, ReplicaStatus.REPLICA_STATUS_FINALIZED);
    }

    public void removeReplica(int volume, long blockId) {
        changeReplica(volume, blockId, 0, 0, ReplicaStatus.REPLICA_STATUS_REMOVED);
    }

    public void changeReplica(int volume, long blockId, long stamp, long length, ReplicaStatus status) {
        ReplicaChange change = ReplicaChange.newBuilder()
                .setVolumeId(getVolumeId(volume))
                .setBlockId(blockId)
                .setStamp(stamp)
                .setLength(length)
                .setStatus(status)
                .build();
        inventories
                .get(volume)
                .compute(blockId, (_, _) -> status == ReplicaStatus.REPLICA_STATUS_REMOVED ? null : change);
        lastSequence++;
        streams.forEach(stream -> stream.sendChange(lastSequence, change));
    }

    /** Removes a replica and tells no server. */
    public void loseReplicaSilently(int volume, long blockId) {
        inventories.get(volume).remove(blockId);
    }

    public Collection<ReplicaChange> getInventory(int volume) {
        return List.copyOf(inventories.get(volume).values());
    }

    String getVolumeId(int volume) {
        return getName() + "-volume-" + (firstVolumeNumber + volume);
    }

    private void sendHeartbeats() {
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                .setNodeName(getName())
                .setRack(rack)
                .setHost(machine.getAddress().host())
                .setPort(machine.getAddress().port())
                .setNamespaceId(namespaceId)
                .setUptimeMillis(
                        Duration.ofNanos(machine.getRuntime().getClock().nowNanos() - startNanos)
                                .toMillis())
                .setHighestPosition(highestPosition);
        for (int volume = 0; volume < VOLUME_COUNT; volume++) {
            heartbeat.addVolumes(
                    VolumeStatus.newBuilder().setVolumeId(getVolumeId(volume)).setHealth(volumeHealth));
        }
        heartbeatConnections.values().forEach(connection -> connection.send(heartbeat.build()));
    }
}
