package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import com.google.common.base.Verify;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.BlockId;
import org.keelfs.core.order.OrderSettings;
import org.keelfs.core.order.proto.Order;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.junit.ExpectedToFail;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** A new active server repeats no copy of its predecessor (P3), and delays no other repair. */
class SuccessorRepairTest {
    private final ScriptedCluster cluster =
            new ScriptedCluster(1, 9, Map.of(OrderSettings.REPAIR_BANDWIDTH.name(), "100kB"));
    private final SimulatedNode active = cluster.awaitActiveServer();
    private final SimulatedNode standby =
            cluster.nodes.serverMachines.get(1 - cluster.nodes.serverMachines.indexOf(active));

    @Test
    void awaitsTheRunningCopiesOfAHungPredecessor() throws IOException {
        for (int index = 0; index < 4; index++) {
            OpenFile file = cluster.createFile("/file-" + index, 1, 0);
            cluster.finishFile(file, file.members(), 256 << 10);
        }
        for (int index = 0; index < 4; index++) {
            cluster.call(new ClientRequest.SetReplication("/file-" + index, 2));
        }
        cluster.simulation.runUntil(() -> cluster.orders.size() == 4);
        active.pause();
        cluster.runSeconds(60);

        cluster.assertOrderCounts(4, 0);
        assertThat(cluster.getStatus().getUnderReplicatedBlocks()).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "A failover cancels the running copies, and the successor repeats them from the start",
            failure = "copy orders.*Expected size: 1 but was: 2")
    void repeatsNoRunningCopyAfterItsPredecessorCrashes() throws IOException {
        int length = 2_000_000;
        OpenFile file = cluster.createFile("/file", 2, 0, 1);
        long blockId = cluster.finishFile(file, file.members(), length);
        cluster.call(new ClientRequest.SetReplication("/file", 3));
        cluster.runSeconds(10);
        cluster.assertOrderCounts(1, 0);
        assertThat(cluster.findHolders(blockId)).hasSize(2);
        cluster.failOver();
        cluster.runSeconds(40);

        cluster.assertReplicas(blockId, 3, length);
        assertThat(cluster.getOrders(Order.KindCase.COPY)).as("copy orders").hasSize(1);
    }

    @Test
    void repairsALaterLossOfABlockWhoseCopyWasTrimmed() throws IOException {
        assertRepairAfterTrimmedCopy(/* standbyLags= */ false);
    }

    @Test
    void repairsALaterLossOfABlockWhoseCopyWasTrimmedBeforeItsRecordWasApplied() throws IOException {
        assertRepairAfterTrimmedCopy(/* standbyLags= */ true);
    }

    @Test
    void makesTheSecondCopyOfABlockWhoseFirstCopyWasReportedBeforeItsRecord() throws IOException {
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, cluster.getStorageNode(8));
        cluster.getStorageNode(8).crash();
        standby.crash();
        cluster.nodes.startNode(standby);
        cluster.runSeconds(20);
        long blockId = cluster.writeFile("/file", 1, 0);
        List<SimulatedNode> otherNodes = cluster.nodes.storageMachines.subList(1, 8);
        otherNodes.forEach(node -> cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, node));
        cluster.call(new ClientRequest.SetReplication("/file", 3));
        cluster.runSeconds(2);
        cluster.simulation.getNetwork().partition(List.of(standby), cluster.nodes.journalMachines);
        cluster.applyNodeAction(NodeActionRequest.Action.END_MAINTENANCE, otherNodes.getFirst());
        cluster.runSeconds(5);
        Verify.verify(cluster.findHolders(blockId).size() == 2, "the first copy is missing");
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(10);

        cluster.failOver();
        cluster.applyNodeAction(NodeActionRequest.Action.END_MAINTENANCE, otherNodes.get(1));
        cluster.runSeconds(30);

        assertThat(cluster.findHolders(blockId)).hasSize(3);
    }

    @Test
    void awaitsACopyThatIsWritingItsLastPiece() throws IOException {
        long blockId = cluster.writeFile("/file", 2, 0, 1);
        cluster.nodes
                .storageMachines
                .subList(2, 9)
                .forEach(node -> node.setWorkerDelay(Duration.ofSeconds(8), Duration.ofSeconds(9)));
        cluster.call(new ClientRequest.SetReplication("/file", 3));
        cluster.runSeconds(1);
        cluster.nodes.storageMachines.forEach(node -> node.setWorkerDelay(Duration.ZERO, Duration.ofMillis(1)));
        cluster.failOver();
        cluster.runSeconds(30);

        cluster.assertOrderCounts(1, 0);
        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void awaitsAnUnreachableTargetUntilItReturnsOrIsLost(boolean targetReturns) throws IOException {
        long blockId = cluster.writeFile("/file", 2, 0, 1);
        SimulatedNode target = raiseReplicationAndGetTarget();
        cluster.simulation.getNetwork().partition(List.of(target), List.of(standby));
        cluster.runSeconds(1);
        cluster.failOver();
        cluster.runSeconds(60);
        cluster.assertOrderCounts(1, 0);
        assertThat(cluster.explainBlock(blockId)).contains("Waiting for the report of " + target.getName());

        if (targetReturns) {
            cluster.simulation.getNetwork().heal();
        } else {
            cluster.killAndDeclareLost(target);
        }
        cluster.runSeconds(20);
        cluster.assertOrderCounts(targetReturns ? 1 : 2, 0);
        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @Test
    void repairsALossAfterItsPromotionWhileANodeIsUnreachable() throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.getStorageNode(8).crash();
        cluster.failOver();
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);

        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @Test
    void drainsWhileANodeThatDiedAfterThePromotionIsAbsent() throws IOException {
        cluster.writeFile("/file", 2, 0, 1);
        cluster.getStorageNode(8).crash();
        cluster.runSeconds(1);
        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, cluster.getStorageNode(0));
        cluster.runSeconds(10);

        assertThat(cluster.getNodeState(cluster.getStorageNode(0))).isEqualTo(StorageNodeStatus.State.DECOMMISSIONED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void repairsAVolumeThatFailedAfterAnotherNodesAbsence(int failoverCount) throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        stopNodeForMaintenance();

        assertRepairAfterFailovers(blockId, 1, failoverCount);
    }

    @Test
    void awaitsNoAnswerFromANodeWhoseVolumesHaveAllFailed() throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);

        assertRepairAfterFailovers(blockId, SimulatedCluster.VOLUMES.size(), 1);
    }

    @Test
    void repairsALostNodeWhoseDrainBeganAfterThePromotion() throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        stopNodeForMaintenance();
        cluster.failOver();
        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, cluster.getStorageNode(0));
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);

        cluster.assertOrderCounts(1, 0);
        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesARepairThatBeganBeforeAnotherNodesAbsence(boolean absenceIsJournaled) throws IOException {
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < 24; index++) {
            OpenFile file = cluster.createFile("/file-" + index, 3, 0, 1, 2);
            blockIds.add(cluster.finishFile(file, file.members(), 256 << 10));
        }
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, cluster.getStorageNode(8));
        cluster.getStorageNode(8).crash();
        cluster.runSeconds(absenceIsJournaled ? 15 : 1);
        cluster.failOver();
        cluster.runSeconds(50);

        assertThat(blockIds).allMatch(blockId -> cluster.findHolders(blockId).size() == 3);
        assertThat(cluster.getOrders(Order.KindCase.DELETE)).isEmpty();
    }

    @Test
    void repairsABlockInTheSlotOfOneThatLackedAReplica() throws IOException {
        long deletedId = cluster.writeFile("/deleted", 3, 0, 1, 8);
        stopNodeForMaintenance();
        cluster.restartServers();
        cluster.runSeconds(10);
        cluster.call(new ClientRequest.SetReplication("/deleted", 2));
        cluster.call(new ClientRequest.Delete("/deleted", false));
        cluster.runSeconds(5);
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        assertThat(BlockId.getSlot(blockId)).isEqualTo(BlockId.getSlot(deletedId));

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);

        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsALossBesideADecommissionedHolder(boolean holderIsLost) throws IOException {
        cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, cluster.getStorageNode(0));
        cluster.runSeconds(10);
        stopNodeForMaintenance();
        cluster.restartServers();
        cluster.runSeconds(10);

        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        cluster.killAndDeclareLost(cluster.getStorageNode(1));
        if (holderIsLost) {
            cluster.killAndDeclareLost(cluster.getStorageNode(0));
        }
        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.runSeconds(10);

        cluster.assertOrderCounts(2, 0);
    }

    @Test
    void repairsALaterLossOfABlockWhoseCopyWasDenied() throws IOException {
        OpenFile file = cluster.createFile("/file", 2, 0, 1);
        long blockId = cluster.finishFile(file, file.members(), 1 << 20);
        cluster.nodes
                .storageMachines
                .subList(2, 9)
                .forEach(node -> node.setWorkerDelay(Duration.ofSeconds(8), Duration.ofSeconds(9)));
        SimulatedNode target = raiseReplicationAndGetTarget();
        target.crash();
        cluster.nodes.storageMachines.forEach(node -> node.setWorkerDelay(Duration.ZERO, Duration.ofMillis(1)));
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, target);
        cluster.nodes.startNode(target);
        cluster.runSeconds(30);
        cluster.assertOrderCounts(2, 0);

        target.crash();
        cluster.failOver();
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(30);

        assertThat(cluster.findHolders(blockId)).hasSize(3);
    }

    @Test
    void repairsALaterLossOfABlockWhoseCopyWentToAnUnreportedNode() throws IOException {
        long blockId = cluster.writeFile("/file", 2, 0, 1);
        standby.crash();
        List<SimulatedNode> otherNodes = cluster.nodes.storageMachines.subList(2, 9);
        otherNodes.forEach(node -> cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, node));
        cluster.call(new ClientRequest.SetReplication("/file", 3));
        cluster.simulation.getNetwork().partition(List.of(otherNodes.getLast()), List.of(standby));
        cluster.nodes.startNode(standby);
        cluster.runSeconds(10);
        for (SimulatedNode node : otherNodes.reversed()) {
            cluster.applyNodeAction(NodeActionRequest.Action.END_MAINTENANCE, node);
            cluster.runSeconds(3);
        }

        stopNodeForMaintenance();
        cluster.failOver();
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);

        cluster.assertOrderCounts(2, 0);
        cluster.assertReplicas(blockId, 2, BLOCK_LENGTH);
    }

    private void assertRepairAfterTrimmedCopy(boolean standbyLags) throws IOException {
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            blockIds.add(cluster.writeFile("/file-" + index, 2, 0, 1));
        }
        cluster.runSeconds(1);
        if (standbyLags) {
            cluster.simulation.getNetwork().partition(List.of(standby), cluster.nodes.journalMachines);
        }
        // Node 3 shares a rack with node 0, so each trim removes one of the two.
        List<SimulatedNode> otherNodes = new ArrayList<>(cluster.nodes.storageMachines.subList(4, 9));
        otherNodes.add(cluster.getStorageNode(2));
        otherNodes.forEach(node -> cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, node));
        for (int replication : List.of(3, 2)) {
            for (int index = 0; index < blockIds.size(); index++) {
                cluster.call(new ClientRequest.SetReplication("/file-" + index, replication));
            }
            cluster.runSeconds(5);
        }
        SimulatedNode target = cluster.getStorageNode(3);
        long blockId = blockIds.stream()
                .filter(id -> !cluster.findHolders(id).contains(target))
                .findFirst()
                .orElseThrow();
        otherNodes.forEach(node -> cluster.applyNodeAction(NodeActionRequest.Action.END_MAINTENANCE, node));
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(10);

        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, target);
        target.crash();
        cluster.runSeconds(15);
        cluster.failOver();
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(30);

        assertThat(cluster.findHolders(blockId)).hasSize(2);
    }

    private SimulatedNode raiseReplicationAndGetTarget() {
        cluster.call(new ClientRequest.SetReplication("/file", 3));
        cluster.simulation.runUntil(() -> !cluster.orders.isEmpty());
        return cluster.orders.getFirst().node();
    }

    private void stopNodeForMaintenance() {
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, cluster.getStorageNode(8));
        cluster.getStorageNode(8).crash();
        cluster.runSeconds(60);
    }

    /** Fails {@code volumeCount} volumes of node 0. Safe mode defers the repair until the failovers are over. */
    private void assertRepairAfterFailovers(long blockId, int volumeCount, int failoverCount) {
        SimulatedNode node = cluster.getStorageNode(0);
        cluster.runSeconds(1);
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        SimulatedCluster.VOLUMES.subList(0, volumeCount).forEach(node.getDisk()::failOperations);
        cluster.simulation.runUntil(() -> !cluster.findHolders(blockId).contains(node));
        for (int index = 0; index < failoverCount; index++) {
            cluster.runSeconds(10);
            SimulatedNode predecessor = cluster.awaitActiveServer();
            predecessor.pause();
            cluster.runSeconds(8);
            predecessor.resume();
            cluster.runSeconds(2);
            assertThat(cluster.awaitActiveServer()).isNotSameAs(predecessor);
        }
        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.runSeconds(10);

        cluster.assertOrderCounts(1, 0);
        assertThat(cluster.findHolders(blockId)).hasSize(3);
    }
}
