package org.keelfs.metadata.membership;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.keelfs.core.report.proto.Heartbeat;
import org.keelfs.core.report.proto.VolumeHealth;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.RosterEdit;
import org.keelfs.metadata.proto.ServiceState;
import org.keelfs.metadata.proto.VolumeSet;
import org.keelfs.metadata.report.BlockCluster;
import org.keelfs.metadata.report.BlockServer;
import org.keelfs.metadata.report.ScriptedNode;
import org.keelfs.metadata.report.ScriptedStream;

class RosterMonitorTest {
    enum VolumeFault {
        NODE_CRASHED,
        VOLUME_FAILED,
        VOLUME_WIPED
    }

    private static final Duration ABSENCE_TIMEOUT = ofMinutes(2);
    private static final Duration CORRELATED_TIMEOUT = ofMinutes(6);
    private static final Duration MARGIN = ofSeconds(5);

    private final BlockCluster cluster = new BlockCluster(
            1, 20, 5, Map.of("membership.absence-timeout", "2m", "membership.correlated-absence-timeout", "6m"));
    private final ScriptedNode node = cluster.nodes.getFirst();

    @Test
    void declaresSingleNodeLostAfterAbsenceTimeoutAndTakesItBack() {
        BlockServer server = cluster.active;
        long blockId = server.writeBlock(node, cluster.nodes.get(1));
        cluster.deliverMessages();
        crashNodes(0);
        cluster.deliverMessages();
        assertThat(server.liveness.isResponsive(server.getNodeIndex(node))).isFalse();

        runFor(ABSENCE_TIMEOUT.minus(MARGIN));
        assertThat(server.liveness.isSilent(server.getNodeIndex(node))).isTrue();
        assertThat(server.getHolders(blockId)).containsExactly("storage-0", "storage-1");

        runFor(MARGIN.multipliedBy(2));
        assertThat(getLostNodes()).containsExactly(0);
        assertThat(server.witnessedLosses.toLongArray()).containsExactly(blockId);
        assertThat(server.accounting.hasUnaccountedVolume()).isFalse();

        node.restart();
        node.reportTo(server);
        runFor(MARGIN);
        assertThat(getLostNodes()).isEmpty();
        assertThat(server.getHolders(blockId)).containsExactly("storage-0", "storage-1");
    }

    @Test
    void nodesAbsentTogetherKeepLongerTimeoutWhileLoneNodeElsewhereDoesNot() {
        crashNodes(0, 5, 10, 1);
        runFor(ofSeconds(20));
        restartNodes(5, 10);

        runFor(ABSENCE_TIMEOUT);
        assertThat(getLostNodes()).containsExactly(1);

        runFor(CORRELATED_TIMEOUT.minus(ABSENCE_TIMEOUT));
        assertThat(getLostNodes()).containsExactly(0, 1);
    }

    @Test
    void checkThatSpansSeveralTasksSeesTheWholeRack() {
        BlockCluster largeCluster = new BlockCluster(1, 260, 5, Map.of("membership.absence-timeout", "15s"));
        Roster roster = largeCluster.active.roster;
        List<RosterNode> rackNodes = roster.getNodes().stream()
                .filter(member -> member.rackIndex() == 0)
                .toList();
        List<RosterNode> correlatedNodes =
                List.of(rackNodes.getFirst(), rackNodes.get(rackNodes.size() / 2), rackNodes.getLast());
        RosterNode loneNode = roster.getNodes().reversed().stream()
                .filter(member -> member.rackIndex() != 0)
                .findFirst()
                .orElseThrow();
        largeCluster.nodes.stream()
                .filter(scripted -> Stream.concat(correlatedNodes.stream(), Stream.of(loneNode))
                        .anyMatch(member -> member.index() == largeCluster.active.getNodeIndex(scripted)))
                .forEach(scripted -> scripted.machine.crash());

        largeCluster.simulation.runFor(ofSeconds(20));

        assertThat(roster.getNodes())
                .filteredOn(member -> roster.isLost(member.index()))
                .containsExactly(loneNode);
        assertThat(correlatedNodes).allMatch(member -> roster.isAbsent(member.index()));
    }

    @Test
    void scatteredAbsencesAreCorrelated() {
        crashNodes(0, 1, 2);

        runFor(CORRELATED_TIMEOUT.minus(MARGIN));
        assertThat(getLostNodes()).isEmpty();

        runFor(MARGIN.multipliedBy(2));
        assertThat(getLostNodes()).containsExactly(0, 1, 2);
    }

    @Test
    void massAbsenceWaitsForOperatorAndItsEndLosesNoNodeAtOnce() {
        crashNodes(0, 1, 2, 3, 4, 5, 6);
        runFor(CORRELATED_TIMEOUT.multipliedBy(2));
        assertThat(cluster.active.monitor.evaluateAbsences().isMassAbsence()).isTrue();

        restartNodes(0, 1, 2);
        runFor(ABSENCE_TIMEOUT);
        assertThat(getLostNodes()).isEmpty();

        Roster roster = cluster.active.roster;
        cluster.active.append(EditRecord.newBuilder()
                .setRoster(RosterEdit.newBuilder()
                        .setLost(VolumeSet.newBuilder()
                                .addAllVolumeIndexes(
                                        roster.findNode("storage-6").volumeIndexes()))));
        assertThat(getLostNodes()).containsExactly(6);
    }

    @Test
    void crashLoopDoesNotResetTimer() {
        crashNodes(0);
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            runFor(ofSeconds(33));
            node.restart();
            node.startHeartbeats(cluster.active);
            runFor(ofSeconds(2));
            crashNodes(0);
        }
        runFor(ofSeconds(20));

        assertThat(getLostNodes()).containsExactly(0);
    }

    @Test
    void heartbeatingNodeWithoutReportGetsLongerTimeout() {
        node.restart();
        node.startHeartbeats(cluster.active);

        runFor(CORRELATED_TIMEOUT.minus(MARGIN));
        assertThat(getLostNodes()).isEmpty();

        runFor(MARGIN.multipliedBy(2));
        assertThat(getLostNodes()).containsExactly(0);
    }

    @Test
    void restartedServerAwaitsTheFirstHeartbeatOfAScanningNode() {
        node.restart();
        node.startHeartbeats(cluster.active);
        runFor(ABSENCE_TIMEOUT.plus(MARGIN));
        BlockServer server = cluster.restartActive();
        cluster.nodes.stream().skip(1).forEach(other -> other.reportTo(server));

        runFor(MARGIN);
        node.startHeartbeats(server);
        runFor(ABSENCE_TIMEOUT);

        assertThat(getLostNodes()).isEmpty();
    }

    @Test
    void nodeThatReturnsLateGetsOneTimeoutForItsReport() {
        crashNodes(0, 5, 10);
        runFor(CORRELATED_TIMEOUT.minus(MARGIN));
        for (int restartCount = 0; restartCount < 5; restartCount++) {
            node.restart();
            node.startHeartbeats(cluster.active);
            runFor(ofMinutes(1));
        }
        assertThat(getLostNodes()).containsExactly(5, 10);

        runFor(ofMinutes(1).plusSeconds(3));
        assertThat(getLostNodes()).containsExactly(0, 5, 10);
    }

    @Test
    void volumeThatIsMissingWhenItsRackReturnsGetsTheShorterTimeout() {
        Roster roster = cluster.active.roster;
        int volumeIndex = roster.findNode("storage-0").volumeIndexes().getInt(0);
        crashNodes(0, 5, 10);
        runFor(ABSENCE_TIMEOUT.plus(MARGIN));
        node.restartWithWipedVolumes();
        node.reportTo(cluster.active);

        runFor(ABSENCE_TIMEOUT.minus(MARGIN));
        assertThat(roster.getVolume(volumeIndex).isLost()).isFalse();

        runFor(MARGIN.multipliedBy(2));
        assertThat(roster.getVolume(volumeIndex).isLost()).isTrue();
        assertThat(getLostNodes()).isEmpty();
    }

    @Test
    void absenceOutlastsRestartAndExcludesServerDowntime() {
        crashNodes(0);
        runFor(ofSeconds(60));
        cluster.active.machine.crash();
        runFor(CORRELATED_TIMEOUT);
        BlockServer server = cluster.restartActive();
        cluster.nodes.stream().skip(1).forEach(other -> other.reportTo(server));

        runFor(ofSeconds(55));
        assertThat(getLostNodes()).isEmpty();

        runFor(ofSeconds(10));
        assertThat(getLostNodes()).containsExactly(0);
    }

    @Test
    void pausedServerFindsNoNodeSilent() {
        BlockServer server = cluster.active;
        int recordCount = cluster.journal.size();
        cluster.simulation.addInvariant(
                () -> assertThat(server.liveness.isSilent(0)).isFalse());

        server.machine.pause();
        runFor(ABSENCE_TIMEOUT.plus(MARGIN));
        server.machine.jumpWallClock(Duration.ofDays(1));
        server.machine.resume();
        runFor(ofSeconds(15));

        assertThat(cluster.journal).hasSize(recordCount);
    }

    @Test
    void maintenanceWindowDelaysLoss() {
        setServiceState(ServiceState.MAINTENANCE, ofMinutes(4));
        crashNodes(0);

        runFor(ofMinutes(4).minus(MARGIN));
        assertThat(getLostNodes()).isEmpty();

        runFor(MARGIN.multipliedBy(2));
        assertThat(getLostNodes()).containsExactly(0);
        assertThat(cluster.active.roster.findNode("storage-0").serviceState()).isEqualTo(ServiceState.IN_SERVICE);
    }

    @Test
    void decommissionedNodeIsLostAsSoonAsItIsAbsent() {
        setServiceState(ServiceState.DECOMMISSIONED, Duration.ZERO);
        crashNodes(0);

        runFor(ofSeconds(15));

        assertThat(getLostNodes()).containsExactly(0);
    }

    @ParameterizedTest
    @EnumSource
    void discardsPartialReportOfLostVolumeThatGoesAwayAgain(VolumeFault fault) {
        BlockServer server = cluster.active;
        long blockId = server.writeBlock(node);
        crashNodes(0);
        runFor(ABSENCE_TIMEOUT.plus(MARGIN));
        node.restart();
        node.startHeartbeats(server);
        ScriptedStream stream = node.openStream(server);
        stream.sendBegin(0);
        stream.sendChunk(0, node.getInventory(0));
        cluster.deliverMessages();
        assertThat(server.getHolders(blockId)).containsExactly("storage-0");

        switch (fault) {
            case NODE_CRASHED -> crashNodes(0);
            case VOLUME_FAILED -> node.volumeHealth = VolumeHealth.VOLUME_HEALTH_FAILED;
            case VOLUME_WIPED -> {
                node.restartWithWipedVolumes();
                node.reportTo(server);
            }
        }
        runFor(ofSeconds(25));

        assertThat(server.getHolders(blockId)).isEmpty();
    }

    @Test
    void registersNewRackAlthoughDelayedHeartbeatOfFormerProcessFollows() {
        BlockServer server = cluster.active;
        int nodeIndex = server.getNodeIndex(node);
        Heartbeat delayedHeartbeat = server.liveness.findHeartbeat(nodeIndex).message();
        node.rack = "rack-new";
        node.restart();
        node.startHeartbeats(server);
        cluster.simulation.runUntil(() ->
                server.liveness.findHeartbeat(nodeIndex).message().getRack().equals("rack-new"));

        server.liveness.recordHeartbeat(delayedHeartbeat);
        runFor(MARGIN);

        assertThat(server.roster.getNode(nodeIndex).rack()).isEqualTo("rack-new");
    }

    @Test
    void nodeIsReconnectingUntilItReportsOrIsSilent() {
        BlockServer server = cluster.active;
        crashNodes(0, 1);
        node.restart();
        node.startHeartbeats(server);
        cluster.deliverMessages();
        assertThat(server.liveness.countReconnectingNodes(server.accounting)).isEqualTo(2);

        runFor(ofSeconds(15));
        assertThat(server.liveness.countReconnectingNodes(server.accounting)).isEqualTo(1);

        node.openStream(server).sendFullReport(0);
        cluster.deliverMessages();
        assertThat(server.liveness.countReconnectingNodes(server.accounting)).isZero();
    }

    private void setServiceState(ServiceState state, Duration window) {
        BlockServer server = cluster.active;
        long endMillis = server.machine.getRuntime().getClock().wallTimeMillis() + window.toMillis();
        server.append(EditRecord.newBuilder()
                .setRoster(server.roster.createServiceStateEdit(
                        List.of(server.roster.findNode("storage-0")), state, endMillis)));
    }

    private void crashNodes(int... nodeNumbers) {
        IntStream.of(nodeNumbers)
                .forEach(number -> cluster.nodes.get(number).machine.crash());
    }

    private void restartNodes(int... nodeNumbers) {
        for (int number : nodeNumbers) {
            cluster.nodes.get(number).restart();
            cluster.nodes.get(number).reportTo(cluster.active);
        }
    }

    private void runFor(Duration duration) {
        cluster.simulation.runFor(duration);
    }

    private int[] getLostNodes() {
        return IntStream.range(0, cluster.nodes.size())
                .filter(number -> cluster.active.roster.isLost(cluster.active.getNodeIndex(cluster.nodes.get(number))))
                .toArray();
    }
}
