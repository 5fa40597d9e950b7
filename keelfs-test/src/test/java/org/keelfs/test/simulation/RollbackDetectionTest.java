package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;

/** Every journal node returns to an earlier directory, and the servers lose theirs. */
class RollbackDetectionTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void holdsSafeModeIfAnyTransactionIsLost(int lostCount) {
        ScriptedCluster cluster = loseTransactions(lostCount);

        assertThat(staysInSafeMode(cluster)).isEqualTo(lostCount > 0);
    }

    @Test
    void holdsSafeModeAfterAFailoverWithoutStorageNodes() {
        ScriptedCluster cluster = loseTransactions(1);
        startWithoutStorageNodes(cluster);
        cluster.runSeconds(3);
        cluster.restartServers();
        cluster.simulation.getNetwork().heal();

        assertThat(staysInSafeMode(cluster)).isTrue();
    }

    /** The old journal issues the lost epoch again, and the servers outlast the nodes' silence timeout. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void holdsSafeModeAfterAFailoverIfAReissuedEpochLostATransaction(int lostCount) {
        ScriptedCluster cluster = loseTransactions(lostCount > 0, lostCount);
        startWithoutStorageNodes(cluster);
        cluster.runSeconds(30);
        cluster.restartServers();
        cluster.simulation.getNetwork().heal();

        assertThat(staysInSafeMode(cluster)).isEqualTo(lostCount > 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsSafeModeIfAServerFailsAfterItsFirstCommit(boolean losesElection) {
        ScriptedCluster cluster = loseTransactions(losesElection, 1);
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
        ScriptedCluster cluster = loseTransactions(true, 1);
        startWithoutStorageNodes(cluster);
        cluster.runSeconds(3);
        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        cluster.restartServers();
        cluster.simulation.getNetwork().heal();

        assertThat(staysInSafeMode(cluster)).isTrue();
    }

    /** The first node has seen nothing of the lost history, and the other nodes' absences lengthen the log. */
    @Test
    void holdsSafeModeIfANodeThatMissedTheLostTransactionsConnectsFirst() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, 7, Map.of());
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

    /** Each server fails right after its promotion, so the old log passes the lost transaction before any record of its own. */
    @Test
    void holdsSafeModeAfterManyShortEpochsAndACheckpoint() {
        ScriptedCluster cluster = loseTransactions(true, 1);
        startWithoutStorageNodes(cluster);
        for (int electionCount = 0; electionCount < 12; electionCount++) {
            cluster.simulation.runUntil(() -> cluster.nodes.serverMachines.stream()
                    .map(cluster.nodes::findServer)
                    .anyMatch(server -> server != null && server.getInstance().isActive()));
            cluster.nodes.serverMachines.forEach(SimulatedNode::crash);
            cluster.nodes.startStoppedNodes();
        }
        cluster.runSeconds(3);
        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        cluster.runSeconds(10);
        cluster.restartServers();
        cluster.simulation.getNetwork().heal();

        assertThat(staysInSafeMode(cluster)).isTrue();
    }

    /** The old journal takes more changes than it has lost, in the reissued epoch, while the only witness is cut off. */
    @Test
    void holdsSafeModeWhenTheOnlyWitnessReturnsAfterFurtherChanges() {
        ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of());
        cluster.runSeconds(12);
        cluster.nodes.storageMachines.subList(1, 4).forEach(SimulatedNode::crash);
        loseTransactions(cluster, true, 1);
        cluster.simulation.getNetwork().isolate(cluster.getStorageNode(0));
        assertThat(staysInSafeMode(cluster)).isFalse();
        for (int index = 0; index < 20; index++) {
            cluster.call(new ClientRequest.Mkdirs("/other-" + index, 0755, false));
        }
        cluster.restartServers();
        cluster.runSeconds(10);

        cluster.simulation.getNetwork().heal();

        assertThat(staysInSafeMode(cluster)).isTrue();
    }

    /** The nodes fence by the lost epochs, so the server's orders are obeyed only once it has a higher one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void servesInAHigherEpochIfTheLostEpochsMadeNoChange(int lostEpochCount) throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());
        cluster.writeFile("/file", 3);
        List<SimulatedDisk.Snapshot> journalDisks = createJournalSnapshots(cluster);
        for (int index = 0; index < lostEpochCount; index++) {
            cluster.restartServers();
            cluster.runSeconds(5);
        }
        long lostEpoch = cluster.getStatus().getEpoch();
        restoreJournalDisks(cluster, journalDisks);

        assertThat(staysInSafeMode(cluster)).isFalse();
        assertThat(cluster.getStatus().getEpoch()).isEqualTo(lostEpoch + 1);
    }

    /** Most nodes missed the lost change, and follow the old journal while an operator acts on it. */
    @Test
    void intactJournalLeavesSafeModeAfterOperatorActionsOnAnOldCopyOfIt() {
        ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of());
        List<SimulatedDisk.Snapshot> oldDisks = createJournalSnapshots(cluster);
        cluster.nodes.storageMachines.subList(1, 4).forEach(SimulatedNode::crash);
        cluster.call(new ClientRequest.Mkdirs("/directory", 0755, false));
        cluster.runSeconds(3);
        List<SimulatedDisk.Snapshot> intactDisks = createJournalSnapshots(cluster);
        restoreJournalDisks(cluster, oldDisks);
        assertThat(staysInSafeMode(cluster)).isTrue();
        for (int index = 0; index < 3; index++) {
            cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
            cluster.restartServers();
            cluster.runSeconds(5);
        }

        restoreJournalDisks(cluster, intactDisks);

        assertThat(staysInSafeMode(cluster)).isFalse();
    }

    private static void startWithoutStorageNodes(ScriptedCluster cluster) {
        cluster.simulation.getNetwork().partition(cluster.nodes.serverMachines, cluster.nodes.storageMachines);
        cluster.nodes.startStoppedNodes();
    }

    private static ScriptedCluster loseTransactions(int lostCount) {
        return loseTransactions(false, lostCount);
    }

    /** Returns a cluster in which only the storage nodes run. With {@code losesElection}, a lost epoch has the changes. */
    private static ScriptedCluster loseTransactions(boolean losesElection, int lostCount) {
        ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());
        loseTransactions(cluster, losesElection, lostCount);
        return cluster;
    }

    private static void loseTransactions(ScriptedCluster cluster, boolean losesElection, int lostCount) {
        List<SimulatedDisk.Snapshot> journalDisks = createJournalSnapshots(cluster);
        if (losesElection) {
            cluster.restartServers();
            cluster.runSeconds(5);
        }
        for (int index = 0; index < lostCount; index++) {
            cluster.call(new ClientRequest.Mkdirs("/directory-" + index, 0755, false));
        }
        cluster.runSeconds(3);
        restoreJournalDisks(cluster, journalDisks);
    }

    private static List<SimulatedDisk.Snapshot> createJournalSnapshots(ScriptedCluster cluster) {
        return cluster.nodes.journalMachines.stream()
                .map(machine -> machine.getDisk().createSnapshot())
                .toList();
    }

    private static void restoreJournalDisks(ScriptedCluster cluster, List<SimulatedDisk.Snapshot> journalDisks) {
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
