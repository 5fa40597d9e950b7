package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.upgrade.UpgradeSettings;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** A lost node has reported again, and the scan that adds its replicas to the holder digests takes long, as it does for a rack. */
class SlowReturnTest {
    private static final FsckRequest FSCK_REQUEST =
            FsckRequest.newBuilder().setPath("/").build();

    @ParameterizedTest
    @ValueSource(strings = {"4", "5"})
    void fsckCountsTheReplicasOfAReturningNode(String featureVersion) throws IOException {
        ScriptedCluster cluster =
                new ScriptedCluster(1, 6, Map.of(UpgradeSettings.INITIAL_FEATURE_VERSION.name(), featureVersion));
        writeClosedAndOpenFile(cluster);
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        startNodeWithStalledScan(cluster);

        FsckReport report = cluster.callAdmin(RepairOperations.FSCK_PATH, FSCK_REQUEST);

        assertThat(report.getLostBlocks()).isZero();
        assertThat(report.getWaitingBlocks()).isZero();
        assertThat(report.getDegradedOpenBlocks()).isZero();
        assertThat(cluster.previewBlockLoss().getLosses().getUnreportedCount()).isZero();
    }

    @Test
    void fsckAwaitsALostNodeThatScansItsVolumes() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, 6, Map.of());
        SimulatedNode node = cluster.getStorageNode(0);
        writeClosedAndOpenFile(cluster);
        cluster.killAndDeclareLost(node);
        cluster.runSeconds(1);
        assertThat(cluster.callAdmin(RepairOperations.FSCK, FSCK_REQUEST).getLostBlocks())
                .isEqualTo(2);
        cluster.nodes.startNode(node);
        node.setWorkerDelay(Duration.ofSeconds(4), Duration.ofSeconds(5));
        cluster.runSeconds(3);

        FsckReport report = cluster.callAdmin(RepairOperations.FSCK, FSCK_REQUEST);

        assertThat(report.getLostBlocks()).isZero();
        assertThat(report.getWaitingBlocks()).isEqualTo(2);
        assertThat(report.getAwaitedNodesList()).containsExactly(node.getName());
    }

    @Test
    void trimsABlockOfAReturningNode() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, 6, Map.of());
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(5);
        startNodeWithStalledScan(cluster);

        cluster.call(new ClientRequest.SetReplication("/file", 2));
        cluster.runSeconds(5);

        cluster.assertReplicas(blockId, 2, ScriptedCluster.BLOCK_LENGTH);
    }

    @Test
    void restartedServerAwaitsAReturningNodeForOldAndNewBlocks() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());
        SimulatedNode node = cluster.getStorageNode(0);
        cluster.writeFile("/old", 3);
        cluster.killAndDeclareLost(node);
        cluster.runSeconds(5);
        startNodeWithStalledScan(cluster);
        cluster.writeFile("/new", 2, 0, 1);

        node.crash();
        cluster.restartServers();
        cluster.runSeconds(15);
        cluster.nodes.startNode(node);
        cluster.runSeconds(15);

        cluster.assertOrderCounts(0, 0);
    }

    private static void writeClosedAndOpenFile(ScriptedCluster cluster) throws IOException {
        cluster.writeFile("/closed", 1, 0);
        OpenFile file = cluster.createFile("/open", 1, 0);
        try (ReplicaWriter writer = cluster.writeReplica(cluster.getStorageNode(0), file.block(), 700)) {
            writer.finalizeReplica();
        }
        cluster.call(new ClientRequest.Fsync(file.path(), file.fileId(), ScriptedCluster.WRITER, 700));
    }

    private static void startNodeWithStalledScan(ScriptedCluster cluster) {
        cluster.awaitActiveServer().stallWorkerPool("replication-scan", Duration.ofMinutes(1));
        cluster.nodes.startNode(cluster.getStorageNode(0));
        cluster.runSeconds(5);
    }
}
