package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.metadata.server.ServerContext;
import org.keelfs.metadata.upgrade.UpgradeOperations;
import org.keelfs.metadata.upgrade.UpgradeSettings;
import org.keelfs.sim.SimulatedNode;

/** {@code admin upgrade}, in a cluster that starts at feature version 4. */
class UpgradeTest {
    private final ScriptedCluster cluster =
            new ScriptedCluster(1, 4, Map.of(UpgradeSettings.INITIAL_FEATURE_VERSION.name(), "4"));

    @Test
    void newClusterStartsAtTheNewestVersion() {
        assertThat(getFeatureVersion(new ScriptedCluster(1, 1, Map.of()))).isEqualTo(FeatureVersion.NEWEST);
    }

    @Test
    void finalizedVersionReachesStorageNodesAndSurvivesCheckpointAndRestart() throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        FeatureVersion nodeVersion = cluster.nodes
                .findStorageProcess(cluster.getStorageNode(0))
                .node()
                .getFeatureVersion();
        assertThat(nodeVersion.getNumber()).isEqualTo(FeatureVersion.OLDEST_RUNNING);

        finalizeUpgrade();
        finalizeUpgrade();
        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        cluster.restartServers();
        cluster.runSeconds(5);

        assertThat(getFeatureVersion(cluster)).isEqualTo(FeatureVersion.NEWEST);
        assertThat(nodeVersion.getNumber()).isEqualTo(FeatureVersion.NEWEST);
        assertThat(cluster.callAdmin(AdminOperation.AUDIT, Empty.getDefaultInstance())
                        .getEntriesList())
                .filteredOn(entry -> entry.getAction().startsWith("upgrade finalize"))
                .hasSize(1);
        assertThat(cluster.getStatus().getBlockCount()).isOne();
        cluster.assertReplicas(blockId, 3, ScriptedCluster.BLOCK_LENGTH);
    }

    @ParameterizedTest
    @ValueSource(strings = {"journal", "metadata"})
    void refusesWhileANodeIsDownOrOld(String kind) {
        SimulatedNode active = cluster.awaitActiveServer();
        SimulatedNode node = cluster.nodes.machines.stream()
                .filter(machine -> machine.getName().startsWith(kind) && machine != active)
                .findFirst()
                .orElseThrow();
        node.crash();
        assertRefusal(node);

        restartWithVersion(node, FeatureVersion.OLDEST_RUNNING);
        assertRefusal(node);

        restartWithVersion(node, FeatureVersion.NEWEST);
        finalizeUpgrade();
        assertThat(getFeatureVersion(cluster)).isEqualTo(FeatureVersion.NEWEST);
    }

    @Test
    void finalizesWithAStandbyAtAnAddressThatTheActiveServerDoesNotList() {
        SimulatedNode active = cluster.awaitActiveServer();
        assertThat(active).isEqualTo(cluster.nodes.serverMachines.getFirst());
        cluster.nodes.serverMachines.getLast().crash();
        SimulatedNode moved = cluster.simulation.getNode("moved");
        Configuration configuration = cluster.nodes.configuration.with(
                ClusterSettings.METADATA_SERVERS, active.getAddress() + "," + moved.getAddress());
        NodeRuntime runtime = moved.start();
        BlockTokens tokens =
                new BlockTokens(new ClusterSecret("simulated cluster secret"), runtime.getClock(), configuration);
        ServerContext context = new ServerContext(runtime, configuration, 1, SimulatedCluster.DATA_DIRECTORY, tokens);
        runtime.getEventLoop("apply")
                .execute(() -> assertThatNoException()
                        .isThrownBy(() -> MetadataServer.start(
                                context,
                                SmallTableMemory::new,
                                cluster.nodes.remoteCalls.listen(moved),
                                Duration.ZERO)));
        cluster.runSeconds(5);

        assertThatNoException().isThrownBy(this::finalizeUpgrade);

        assertThat(getFeatureVersion(cluster)).isEqualTo(FeatureVersion.NEWEST);
    }

    @Test
    void refusesUntilAStorageNodeOfUnknownVersionIsDeclaredLost() {
        SimulatedNode node = cluster.getStorageNode(3);
        node.crash();
        cluster.restartServers();
        cluster.runSeconds(15);
        assertRefusal(node);

        cluster.killAndDeclareLost(node);
        finalizeUpgrade();
        assertThat(getFeatureVersion(cluster)).isEqualTo(FeatureVersion.NEWEST);
    }

    private void restartWithVersion(SimulatedNode node, int version) {
        node.crash();
        cluster.simulation.getNetwork().setMaxWireVersion(node, version);
        cluster.nodes.startNode(node);
        cluster.runSeconds(5);
    }

    private void assertRefusal(SimulatedNode node) {
        assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("[" + node.getName() + "]");
        assertThat(getFeatureVersion(cluster)).isEqualTo(FeatureVersion.OLDEST_RUNNING);
    }

    private void finalizeUpgrade() {
        cluster.callAdmin(UpgradeOperations.FINALIZE, Empty.getDefaultInstance());
    }

    private static int getFeatureVersion(ScriptedCluster cluster) {
        return cluster.callAdmin(UpgradeOperations.STATUS, Empty.getDefaultInstance())
                .getFeatureVersion();
    }
}
