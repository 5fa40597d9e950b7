package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.core.report.proto.Heartbeat;
import org.keelfs.core.report.proto.HeartbeatReply;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.NodeSelection;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.server.MetadataState;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.node.StorageNode;
import org.keelfs.storage.report.NodeIdentity;
import org.keelfs.storage.volume.DiskReplicaStore;

/** Storage processes that share a name, an address or volumes. */
class NodeIdentityTest {
    private ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());
    private SimulatedNode original = cluster.getStorageNode(0);
    private SimulatedNode other = cluster.simulation.getNode("other");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesSecondProcessWithTheSameName(boolean copiesVolumes) throws IOException {
        if (copiesVolumes) {
            copyDisk();
        } else {
            cluster.nodes.formatVolumes(other);
        }
        long blockId = cluster.writeFile("/file", 1, 0);
        startOther(original.getName());

        for (int second = 0; second < 20; second++) {
            cluster.runSeconds(1);
            assertHolder(blockId, original.getAddress());
        }
        cluster.restartServers();
        cluster.runSeconds(5);
        assertHolder(blockId, original.getAddress());
        cluster.assertOrderCounts(0, 0);
    }

    @Test
    void keepsRefusingDuplicateWhileTheOriginalIsDown() throws IOException {
        copyDisk();
        long blockId = cluster.writeFile("/file", 1, 0);
        startOther(original.getName());
        cluster.runSeconds(5);

        original.crash();
        cluster.restartServers();
        cluster.runSeconds(30);
        assertThat(getState().roster().findNode(original.getName()).address()).isEqualTo(original.getAddress());

        cluster.nodes.startNode(original);
        cluster.runSeconds(2);
        assertHolder(blockId, original.getAddress());
    }

    @Test
    void refusesCopyOfANodeThatWasAbsentWhenTheServersStarted() throws IOException {
        verifyOriginalAfterServerRestart(15);
    }

    @Test
    void refusesCopyOfANodeThatStoppedWithTheServers() throws IOException {
        verifyOriginalAfterServerRestart(0);
    }

    private void verifyOriginalAfterServerRestart(int silentSeconds) throws IOException {
        copyDisk();
        long blockId = cluster.writeFile("/file", 1, 0);
        original.pause();
        cluster.runSeconds(silentSeconds);
        startOther(original.getName());
        cluster.restartServers();
        cluster.runSeconds(20);
        original.resume();
        cluster.runSeconds(20);

        assertHolder(blockId, original.getAddress());
    }

    @Test
    void servesReplicasOfOriginalThatWasSilentWhenItsCopyStarted() throws IOException {
        verifyReplicaOfSilentOriginal();
    }

    private void verifyReplicaOfSilentOriginal() throws IOException {
        copyDisk();
        long blockId = cluster.writeFile("/file", 1, 0);
        original.pause();
        startOther(original.getName());
        cluster.runSeconds(20);

        original.resume();
        cluster.runSeconds(20);

        assertHolder(blockId, original.getAddress());
    }

    @Test
    void recoversClosedAndOpenBlocksOfDisplacedOriginalAfterItsCopyHasStopped() throws IOException {
        copyDisk();
        long blockId = cluster.writeFile("/closed", 1, 0);
        var file = cluster.createFile("/open", 1, 0);
        try (var writer = cluster.writeReplica(original, file.block(), 700)) {
            writer.sync();
        }
        original.pause();
        startOther(original.getName());
        cluster.runSeconds(20);
        acceptMove();
        cluster.runSeconds(3);
        original.resume();
        cluster.runSeconds(20);
        assertThat(getState().roster().getNodeCount()).isEqualTo(3);

        other.crash();
        original.crash();
        cluster.nodes.startNode(original);
        cluster.runSeconds(20);
        acceptMove();
        cluster.runSeconds(3);
        cluster.call(new ClientRequest.RecoverLease("/open", "other"));
        cluster.runSeconds(20);

        assertHolder(blockId, original.getAddress());
        cluster.assertClosedWithLength("/open", 700);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closesNoFileAtTheLengthOfACopy(boolean restartsServers) throws IOException {
        copyDisk();
        var file = cluster.createFile("/open", 1, 0);
        try (var writer = cluster.writeReplica(original, file.block(), 700)) {
            writer.sync();
        }
        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        original.pause();
        startOther(original.getName());
        if (restartsServers) {
            cluster.restartServers();
        }
        cluster.runSeconds(20);
        cluster.call(new ClientRequest.RecoverLease("/open", "other"));
        cluster.runSeconds(20);

        original.resume();
        cluster.runSeconds(60);

        cluster.assertClosedWithLength("/open", 700);
    }

    @Test
    void admitsNodeThatHasMovedOnceAnOperatorAcceptsIt() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        original.losePower();
        copyDisk();
        startOther(original.getName());
        cluster.runSeconds(13);
        assertThat(cluster.getStatus().getRefusedStorageProcessesList())
                .singleElement()
                .asString()
                .contains("keelfs admin accept-move storage-0");

        acceptMove();
        cluster.runSeconds(3);
        assertHolder(blockId, other.getAddress());

        cluster.failOver();
        other.crash();
        cluster.nodes.startNode(original);
        cluster.runSeconds(20);
        assertThat(getState().roster().findNode(original.getName()).address()).isEqualTo(other.getAddress());
    }

    @Test
    void registersNewRackOfMovedNodeThatWasHeardBeforeTheRosterWasLoaded() throws IOException {
        original.crash();
        copyDisk();
        startOther(original.getName(), "/rack-9");
        restartServersWithDelayedLoad();

        acceptMove();
        cluster.runSeconds(5);

        assertThat(getState().roster().findNode(original.getName()).rack()).isEqualTo("/rack-9");
    }

    @Test
    void ignoresReportOfCopyThatWasHeardBeforeTheRosterWasLoaded() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        original.crash();
        copyDisk();
        startOther(original.getName());

        restartServersWithDelayedLoad();

        assertThat(getState().locations().getCurrentNodes(blockId)).isEmpty();
    }

    @Test
    void admitsOriginalWithANewVolumeBesideAWaitingCopy() throws IOException {
        copyDisk();
        original.crash();
        startOther(original.getName());
        cluster.runSeconds(20);

        original.getDisk().erase();
        cluster.nodes.formatVolumes(original);
        cluster.nodes.startNode(original);
        cluster.runSeconds(20);

        assertThat(cluster.getStatus().getLiveStorageNodeCount()).isEqualTo(3);
    }

    @Test
    void acceptsNoMoveWhileTheOriginalRuns() throws IOException {
        copyDisk();
        startOther(original.getName());
        cluster.runSeconds(20);

        assertThatThrownBy(this::acceptMove).hasMessageContaining("no selected storage node waits");
    }

    @Test
    void admitsVolumesUnderAnotherNameOnlyAfterTheirNodeHasStopped() throws IOException {
        copyDisk();
        startOther("other");
        cluster.runSeconds(20);
        assertThat(getState().roster().findNode("other")).isNull();

        original.crash();
        cluster.runSeconds(13);
        assertThat(getState().roster().findNode("other")).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"other", "storage-0"})
    void refusesSecondProcessWithTheSameAddress(String name) {
        NodeRuntime runtime = other.start();
        List<HeartbeatReply> replies = new ArrayList<>();
        ConnectionHandler<HeartbeatReply> handler = new ConnectionHandler<>() {
            @Override
            public void onMessage(HeartbeatReply reply) {
                replies.add(reply);
            }

            @Override
            public void onClosed(String reason) {}
        };
        Connection<Heartbeat> connection = runtime.getNetwork()
                .connect(
                        cluster.awaitActiveServer().getAddress(),
                        ReportProtocols.HEARTBEAT,
                        runtime.getEventLoop("test"),
                        handler);

        for (int second = 0; second < 5; second++) {
            connection.send(Heartbeat.newBuilder()
                    .setSupportedVersion(FeatureVersion.NEWEST)
                    .setNodeName(name)
                    .setRack("/rack-0")
                    .setHost(original.getAddress().host())
                    .setPort(original.getAddress().port())
                    .build());
            cluster.runSeconds(1);
        }

        assertThat(replies.getLast().getRefusal()).contains("is in use by node 'storage-0'");
    }

    @Test
    void refusesAMoveThatTheConfirmedPreviewDidNotList() throws IOException {
        copyDisk();
        original.crash();
        startOther(original.getName());
        cluster.runSeconds(20);
        NodeActionRequest.Builder request = NodeActionRequest.newBuilder()
                .setNodes(NodeSelection.newBuilder().addRacks("/rack-0"));
        request.setConfirmedPreview(cluster.callAdmin(
                        RepairOperations.ACCEPT_MOVE,
                        request.clone().setPreview(true).build())
                .getSummary());
        other.crash();
        other = cluster.simulation.getNode("third");
        copyDisk();
        startOther(original.getName());
        cluster.runSeconds(20);

        assertThatThrownBy(() -> cluster.callAdmin(RepairOperations.ACCEPT_MOVE, request.build()))
                .hasMessageContaining("since the preview");
        assertThat(getState().roster().findNode(original.getName()).address()).isEqualTo(original.getAddress());
    }

    private void restartServersWithDelayedLoad() {
        cluster.nodes.serverMachines.forEach(SimulatedNode::crash);
        cluster.nodes.journalMachines.forEach(SimulatedNode::pause);
        cluster.nodes.serverMachines.forEach(cluster.nodes::startNode);
        cluster.runSeconds(3);
        cluster.nodes.journalMachines.forEach(SimulatedNode::resume);
        cluster.runSeconds(15);
    }

    private void acceptMove() {
        cluster.callAdmin(
                RepairOperations.ACCEPT_MOVE,
                NodeActionRequest.newBuilder()
                        .setNodes(NodeSelection.newBuilder().addNodeNames(original.getName()))
                        .build());
    }

    private void copyDisk() {
        other.getDisk().restore(original.getDisk().createSnapshot());
    }

    private void startOther(String name) throws IOException {
        startOther(name, "/rack-0");
    }

    private void startOther(String name, String rack) throws IOException {
        NodeRuntime runtime = other.start();
        Configuration configuration = cluster.nodes.configuration;
        StorageNode.start(
                runtime,
                configuration,
                new NodeIdentity(name, rack, other.getAddress()),
                DiskReplicaStore.open(runtime, configuration, SimulatedCluster.VOLUMES),
                () -> 0,
                runtime.getEventLoop("control"));
    }

    private MetadataState getState() {
        return cluster.nodes
                .findServer(cluster.awaitActiveServer())
                .getInstance()
                .getState();
    }

    private void assertHolder(long blockId, NodeAddress expected) {
        MetadataState state = getState();
        assertThat(IntStream.of(state.locations().getCurrentNodes(blockId))
                        .mapToObj(index -> state.roster().getNode(index).address()))
                .containsExactly(expected);
    }
}
