package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.metadata.upgrade.UpgradeSettings;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;

/** Every journal node returns to an earlier directory, and the servers lose theirs. */
class RollbackDetectionTest {
    @ParameterizedTest
    @CsvSource({"4, 0", "4, 1", "4, 2", "3, 0", "3, 1", "3, 2"})
    void holdsSafeModeIfAnyTransactionIsLost(String featureVersion, int lostCount) {
        ScriptedCluster cluster = loseTransactions(featureVersion, lostCount);

        assertThat(staysInSafeMode(cluster)).isEqualTo(lostCount > 0);
    }

    @Test
    void holdsSafeModeAfterAFailoverWithoutStorageNodes() {
        assertThat(staysInSafeModeAfterFailover("3")).isTrue();
    }

    /** The old journal issues the lost epoch again, and the servers outlast the nodes' silence timeout. */
    @ParameterizedTest
    @CsvSource({"4, 0", "4, 1", "3, 0", "3, 1"})
    void holdsSafeModeAfterAFailoverIfAReissuedEpochLostATransaction(String featureVersion, int lostCount) {
        ScriptedCluster cluster = loseTransactions(featureVersion, lostCount > 0, lostCount);
        startWithoutStorageNodes(cluster);
        cluster.runSeconds(30);
        cluster.restartServers();
        cluster.simulation.getNetwork().heal();

        assertThat(staysInSafeMode(cluster)).isEqualTo(lostCount > 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsSafeModeIfAServerFailsAfterItsFirstCommit(boolean losesElection) {
        ScriptedCluster cluster = loseTransactions("3", losesElection, 1);
        startWithoutStorageNodes(cluster);
        SimulatedNode first = cluster.nodes.serverMachines.getFirst();
        cluster.simulation.runUntil(() -> {
            MetadataServer server = cluster.nodes.findServer(first);
            return server != null && server.getInstance().isActive();
        });
        cluster.restartServers();
        cluster.simulation.getNetwork().heal();

        assertThat(staysInSafeMode(cluster)).isTrue();
    }

    @Test
    void holdsSafeModeAfterAnOperatorRecordInAReissuedEpoch() {
        ScriptedCluster cluster = loseTransactions("3", true, 1);
        startWithoutStorageNodes(cluster);
        cluster.runSeconds(3);
        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        cluster.restartServers();
        cluster.simulation.getNetwork().heal();

        assertThat(staysInSafeMode(cluster)).isTrue();
    }

    /** The first node has seen nothing of the lost history, and the other nodes' absences lengthen the log. */
    @ParameterizedTest
    @ValueSource(strings = {"3", "4"})
    void holdsSafeModeIfANodeThatMissedTheLostTransactionsConnectsFirst(String featureVersion) throws IOException {
        ScriptedCluster cluster =
                new ScriptedCluster(1, 7, Map.of(UpgradeSettings.INITIAL_FEATURE_VERSION.name(), featureVersion));
        cluster.writeFile("/file", 1, 0);
        cluster.nodes.storageMachines.subList(2, 7).forEach(SimulatedNode::crash);
        loseTransactions(cluster, true, 2);
        cluster.simulation
                .getNetwork()
                .partition(cluster.nodes.serverMachines, cluster.nodes.storageMachines.subList(0, 2));
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(40);
        cluster.simulation.getNetwork().heal();

        assertThat(staysInSafeMode(cluster)).isTrue();
    }

    private static void startWithoutStorageNodes(ScriptedCluster cluster) {
        cluster.simulation.getNetwork().partition(cluster.nodes.serverMachines, cluster.nodes.storageMachines);
        cluster.nodes.startStoppedNodes();
    }

    private static boolean staysInSafeModeAfterFailover(String featureVersion) {
        ScriptedCluster cluster = loseTransactions(featureVersion, 1);
        startWithoutStorageNodes(cluster);
        cluster.runSeconds(3);
        cluster.restartServers();
        cluster.simulation.getNetwork().heal();
        return staysInSafeMode(cluster);
    }

    private static ScriptedCluster loseTransactions(String featureVersion, int lostCount) {
        return loseTransactions(featureVersion, false, lostCount);
    }

    /** Returns a cluster in which only the storage nodes run. With {@code losesElection}, a lost epoch has the changes. */
    private static ScriptedCluster loseTransactions(String featureVersion, boolean losesElection, int lostCount) {
        ScriptedCluster cluster =
                new ScriptedCluster(1, 3, Map.of(UpgradeSettings.INITIAL_FEATURE_VERSION.name(), featureVersion));
        loseTransactions(cluster, losesElection, lostCount);
        return cluster;
    }

    private static void loseTransactions(ScriptedCluster cluster, boolean losesElection, int lostCount) {
        List<SimulatedDisk.Snapshot> journalDisks = cluster.nodes.journalMachines.stream()
                .map(machine -> machine.getDisk().createSnapshot())
                .toList();
        if (losesElection) {
            cluster.restartServers();
            cluster.runSeconds(5);
        }
        for (int index = 0; index < lostCount; index++) {
            cluster.call(new ClientRequest.Mkdirs("/directory-" + index, 0755, false));
        }
        cluster.runSeconds(3);

        cluster.nodes.serverMachines.forEach(SimulatedNode::crash);
        cluster.nodes.journalMachines.forEach(SimulatedNode::crash);
        cluster.nodes.serverMachines.forEach(machine -> machine.getDisk().erase());
        for (int index = 0; index < journalDisks.size(); index++) {
            cluster.nodes.journalMachines.get(index).getDisk().restore(journalDisks.get(index));
        }
    }

    private static boolean staysInSafeMode(ScriptedCluster cluster) {
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(10);
        return cluster.nodes
                .findServer(cluster.awaitActiveServer())
                .getInstance()
                .getState()
                .safeMode()
                .isOn();
    }
}
