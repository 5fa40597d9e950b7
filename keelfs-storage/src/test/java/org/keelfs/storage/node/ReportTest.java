package org.keelfs.storage.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.core.report.proto.FullReportBegin;
import org.keelfs.core.report.proto.FullReportVerdict;
import org.keelfs.core.report.proto.Heartbeat;
import org.keelfs.core.report.proto.HeartbeatReply;
import org.keelfs.core.report.proto.LogPosition;
import org.keelfs.core.report.proto.NodeReportMessage;
import org.keelfs.core.report.proto.NodeReportMessage.MessageCase;
import org.keelfs.core.report.proto.ReplicaChanges;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.core.report.proto.ReportAcknowledgement;
import org.keelfs.core.report.proto.ReportWelcome;
import org.keelfs.core.report.proto.ServerReportMessage;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;
import org.keelfs.sim.junit.ExpectedToFail;

/** The node's side of heartbeats and reports, against a server that a test drives message by message. */
class ReportTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode server = simulation.getNode("server");
    private final List<Heartbeat> heartbeats = new ArrayList<>();
    private final Queue<NodeReportMessage> messages = new ArrayDeque<>();
    private HeartbeatReply heartbeatReply = HeartbeatReply.getDefaultInstance();
    private Connection<ServerReportMessage> reportConnection;
    private SimulatedStorageNode storage;

    @BeforeEach
    void startNodeWithTwoReplicas() throws IOException {
        storage = new SimulatedStorageNode(simulation, "storage-0", Map.of());
        storage.writeReplica(1, 10, 100);
        storage.writeReplica(2, 11, 100);
        storage.restartAfterPowerLoss();
        NodeRuntime runtime = server.start();
        List<EventLoop> loops = List.of(runtime.getEventLoop("test"));
        runtime.getNetwork()
                .listen(
                        server.getAddress(),
                        ReportProtocols.HEARTBEAT,
                        loops,
                        connection -> createHandler(heartbeat -> {
                            heartbeats.add(heartbeat);
                            connection.send(heartbeatReply);
                        }));
        runtime.getNetwork().listen(server.getAddress(), ReportProtocols.REPORT, loops, connection -> {
            reportConnection = connection;
            return createHandler(messages::add);
        });
    }

    @Test
    void reachesANewServerWithinTheRedialDelay() {
        assertThat(simulation.tryRunUntil(() -> !heartbeats.isEmpty() && !messages.isEmpty(), Duration.ofMillis(150)))
                .isTrue();
    }

    @Test
    void servesOnlyWhatAnActiveServerHasAccepted() throws IOException {
        String volumeId = receiveFullReport();
        assertThat(storage.isReadable(1)).isFalse();

        sendVerdict(FullReportVerdict.newBuilder()
                .setVolumeId(volumeId)
                .addRejectedBlockIds(2)
                .addRejectedStamps(11));
        assertThat(storage.isReadable(1)).isTrue();
        assertThat(storage.isReadable(2)).isFalse();

        storage.store.deleteReplica(2, 11);
        storage.writeReplica(2, 11, 200);
        assertThat(storage.isReadable(2)).isTrue();
    }

    @Test
    void sendsChangesWhileAFullReportWaitsForCredit() throws IOException {
        sendWelcome(ReportWelcome.newBuilder().setChunkWindow(0));
        receiveMessage(MessageCase.FULL_REPORT_BEGIN);

        storage.writeReplica(3, 12, 100);

        assertThat(receiveMessage(MessageCase.CHANGES)
                        .getChanges()
                        .getChanges(0)
                        .getBlockId())
                .isEqualTo(3);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(messages).noneMatch(NodeReportMessage::hasFullReportChunk);
    }

    @Test
    void resumesAfterTheLastAppliedChangeWithoutAFullReport() throws IOException {
        String volumeId = receiveFullReport();
        sendVerdict(FullReportVerdict.newBuilder().setVolumeId(volumeId));
        storage.store.deleteReplica(1, 10);
        storage.store.deleteReplica(2, 11);
        long firstSequence = receiveMessage(MessageCase.CHANGES).getChanges().getFirstSequence();
        simulation.runFor(Duration.ofSeconds(5));
        messages.clear();

        simulation.getNetwork().resetConnections(server);
        sendWelcome(ReportWelcome.newBuilder()
                .setResumable(true)
                .setAppliedSequence(firstSequence)
                .addCompleteVolumeIds(volumeId));

        ReplicaChanges changes = receiveMessage(MessageCase.CHANGES).getChanges();
        assertThat(changes.getFirstSequence()).isEqualTo(firstSequence + 1);
        assertThat(changes.getChanges(0).getBlockId()).isEqualTo(2);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(messages).isEmpty();
    }

    @Test
    void sendsADigestThatIncludesItsChanges() throws IOException {
        receiveFullReport();
        storage.store.deleteReplica(1, 10);
        receiveMessage(MessageCase.CHANGES);
        // The first digest comes after a random offset and one interval.
        simulation.runFor(Duration.ofMinutes(20));

        ReplicaDigest expected = new ReplicaDigest();
        expected.add(2, 11, 100, ReplicaStatus.REPLICA_STATUS_FINALIZED);
        assertThat(expected.matches(receiveMessage(MessageCase.DIGEST_CHECK).getDigestCheck()))
                .isTrue();
    }

    /** Each process of the node stands for another node. */
    @Test
    void spreadsTheHeartbeatsOfABarrier() throws IOException {
        List<Duration> delays = new ArrayList<>();
        for (int epoch = 1; epoch <= 10; epoch++) {
            sendWelcome(ReportWelcome.newBuilder().setChunkWindow(0));
            receiveMessage(MessageCase.FULL_REPORT_BEGIN);
            simulation.runFor(Duration.ofSeconds(2));
            heartbeats.clear();
            simulation.runUntil(() -> !heartbeats.isEmpty());
            heartbeatReply = HeartbeatReply.newBuilder()
                    .setActive(true)
                    .setFeatureVersion(FeatureVersion.NEWEST)
                    .setNamespaceId(7)
                    .setPosition(LogPosition.newBuilder().setEpoch(epoch))
                    .build();
            long startNanos = simulation.nowNanos();

            reportConnection.send(ServerReportMessage.newBuilder()
                    .setAcknowledgement(ReportAcknowledgement.newBuilder().setBarrierEpoch(epoch))
                    .build());

            assertThat(receiveMessage(MessageCase.BARRIER_EPOCH).getBarrierEpoch())
                    .isEqualTo(epoch);
            delays.add(Duration.ofNanos(simulation.nowNanos() - startNanos));
            storage.restartAfterPowerLoss();
        }

        assertThat(delays)
                .allMatch(delay -> delay.toMillis() < 450)
                .anyMatch(delay -> delay.toMillis() < 200)
                .anyMatch(delay -> delay.toMillis() > 200);
    }

    @Test
    void reportsTheHighestPositionAfterPowerLoss() throws IOException {
        LogPosition position = LogPosition.newBuilder()
                .setEpoch(4)
                .setCommittedTransactionId(900)
                .build();
        for (LogPosition replied : List.of(
                position.toBuilder().setCommittedTransactionId(5).build(),
                position,
                LogPosition.getDefaultInstance())) {
            heartbeatReply = HeartbeatReply.newBuilder()
                    .setActive(true)
                    .setFeatureVersion(FeatureVersion.NEWEST)
                    .setNamespaceId(7)
                    .setPosition(replied)
                    .build();
            simulation.runFor(Duration.ofSeconds(5));
        }
        storage.restartAfterPowerLoss();
        heartbeats.clear();
        simulation.runUntil(() -> !heartbeats.isEmpty());

        assertThat(heartbeats.getFirst().getNamespaceId()).isEqualTo(7);
        assertThat(heartbeats.getFirst().getHighestPosition()).isEqualTo(position);
    }

    @Test
    void datesTokensByTheEarlierOfItsOwnClockAndTheServers() {
        Clock tokenClock = storage.node.getTokenClock();
        long startMillis = tokenClock.wallTimeMillis();
        long dayMillis = Duration.ofDays(1).toMillis();

        assertThat(getTokenTimeAfterReply(startMillis + dayMillis)).isCloseTo(startMillis, within(10_000L));

        getTokenTimeAfterReply(startMillis);
        storage.machine.jumpWallClock(Duration.ofDays(1));
        assertThat(tokenClock.wallTimeMillis()).isCloseTo(startMillis, within(2_000L));
        assertThat(getTokenTimeAfterReply(startMillis - dayMillis)).isCloseTo(startMillis - dayMillis, within(2_000L));
    }

    @Test
    void keepsTheTimeOfACorrectedServerClockForOneTokenLifetime() {
        long startMillis = storage.node.getTokenClock().wallTimeMillis();
        long wrongMillis = startMillis - Duration.ofDays(1).toMillis();
        getTokenTimeAfterReply(wrongMillis);

        assertThat(getTokenTimeAfterReply(startMillis)).isCloseTo(wrongMillis, within(10_000L));

        Duration delay = Duration.ofHours(10).plusMinutes(1);
        heartbeatReply = HeartbeatReply.getDefaultInstance();
        simulation.runFor(delay);
        assertThat(storage.node.getTokenClock().wallTimeMillis())
                .isCloseTo(startMillis + delay.toMillis(), within(10_000L));
    }

    @Test
    void keepsTheTimeOfACorrectedServerClockAcrossARestart() throws IOException {
        long startMillis = storage.node.getTokenClock().wallTimeMillis();
        long wrongMillis = startMillis - Duration.ofDays(1).toMillis();
        getTokenTimeAfterReply(wrongMillis);
        getTokenTimeAfterReply(startMillis);
        simulation.runFor(Duration.ofMinutes(1));

        storage.restartAfterPowerLoss();

        assertThat(getTokenTimeAfterReply(startMillis)).isCloseTo(wrongMillis, within(120_000L));
    }

    @Test
    @ExpectedToFail(
            value = "A node that is down while a server's clock is corrected refuses the earlier tokens",
            failure = "to be close to")
    void acceptsTokensFromBeforeACorrectionThatItMissed() throws IOException {
        long startMillis = storage.node.getTokenClock().wallTimeMillis();
        long wrongMillis = startMillis - Duration.ofDays(1).toMillis();
        getTokenTimeAfterReply(wrongMillis);
        simulation.runFor(Duration.ofMinutes(1));
        heartbeatReply = HeartbeatReply.getDefaultInstance();

        storage.restartAfterPowerLoss();

        assertThat(getTokenTimeAfterReply(startMillis)).isCloseTo(wrongMillis, within(120_000L));
    }

    @Test
    void trashesDuplicateOnlyAfterItsListedReplicaWasAccepted() throws IOException {
        Path acceptedDuplicate = SimulatedStorageNode.VOLUME.resolve("blocks/1/1_9_0.finalized");
        Path rejectedDuplicate = SimulatedStorageNode.VOLUME.resolve("blocks/2/2_9_0.finalized");
        SimulatedDisk disk = storage.machine.getDisk();
        disk.replaceFile(acceptedDuplicate, new byte[1]);
        disk.replaceFile(rejectedDuplicate, new byte[1]);
        disk.syncAll();
        storage.restartAfterPowerLoss();
        String volumeId = receiveFullReport();
        simulation.runFor(Duration.ofSeconds(6));
        assertThat(disk.exists(acceptedDuplicate)).isTrue();

        sendVerdict(FullReportVerdict.newBuilder()
                .setVolumeId(volumeId)
                .addRejectedBlockIds(2)
                .addRejectedStamps(11));
        simulation.runFor(Duration.ofSeconds(6));

        assertThat(disk.exists(acceptedDuplicate)).isFalse();
        assertThat(disk.exists(rejectedDuplicate)).isTrue();
        assertThat(heartbeats.getLast().getUptimeMillis()).isBetween(10_000L, 13_000L);
    }

    private long getTokenTimeAfterReply(long serverWallTimeMillis) {
        heartbeatReply = HeartbeatReply.newBuilder()
                .setWallTimeMillis(serverWallTimeMillis)
                .build();
        simulation.runFor(Duration.ofSeconds(2));
        return storage.node.getTokenClock().wallTimeMillis();
    }

    /** Returns the volume's id. */
    private String receiveFullReport() {
        sendWelcome(ReportWelcome.newBuilder().setChunkWindow(2));
        FullReportBegin begin = receiveMessage(MessageCase.FULL_REPORT_BEGIN).getFullReportBegin();
        assertThat(begin.getVerdictRequested()).isTrue();
        assertThat(receiveMessage(MessageCase.FULL_REPORT_CHUNK)
                        .getFullReportChunk()
                        .getSlotGroups())
                .isNotEmpty();
        reportConnection.send(ServerReportMessage.newBuilder()
                .setAcknowledgement(ReportAcknowledgement.newBuilder()
                        .setAppliedChunkCount(1)
                        .addMismatchedGroups(0))
                .build());
        assertThat(receiveMessage(MessageCase.FULL_REPORT_CHUNK)
                        .getFullReportChunk()
                        .getReplicaCount())
                .isEqualTo(2);
        receiveMessage(MessageCase.FULL_REPORT_END);
        return begin.getVolumeId();
    }

    private void sendWelcome(ReportWelcome.Builder welcome) {
        receiveMessage(MessageCase.HELLO);
        reportConnection.send(
                ServerReportMessage.newBuilder().setWelcome(welcome).build());
        receiveMessage(MessageCase.STREAM_START);
    }

    private void sendVerdict(FullReportVerdict.Builder verdict) {
        reportConnection.send(ServerReportMessage.newBuilder()
                .setFullReportVerdict(verdict.setLast(true))
                .build());
        simulation.runFor(Duration.ofMillis(100));
    }

    private NodeReportMessage receiveMessage(MessageCase expectedCase) {
        simulation.runUntil(() -> !messages.isEmpty());
        assertThat(messages.element().getMessageCase()).isEqualTo(expectedCase);
        return messages.remove();
    }

    private static <M extends MessageLite> ConnectionHandler<M> createHandler(Consumer<M> consumer) {
        return new ConnectionHandler<>() {
            @Override
            public void onMessage(M message) {
                consumer.accept(message);
            }

            @Override
            public void onClosed(String reason) {}
        };
    }
}
