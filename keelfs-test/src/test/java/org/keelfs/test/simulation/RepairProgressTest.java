package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.OrderSettings;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** A known loss is repaired although other nodes are absent or cannot copy (P5). Times are virtual. */
class RepairProgressTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 9, Map.of());

    @Test
    void copiesToAnotherRackWhileTheBestOneIsPartitioned() throws IOException {
        List<Long> blockIds = writeFiles(40);
        partitionFromStorageNodes(3);
        partitionFromStorageNodes(6);

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);
        assertThat(blockIds).allMatch(blockId -> cluster.findHolders(blockId).size() == 3);

        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(60);
        assertThreeRacks(blockIds);
    }

    @Test
    void movesAReplicaToAnotherRackWhileOtherBlocksHaveNoSource() throws IOException {
        ScriptedCluster slow = createSlowCluster("0,1,2,1,2,1,2,1,2,0,3");
        for (int index = 0; index < 60; index++) {
            OpenFile file = slow.createFile("/file-" + index, 3, 0, 1, 2);
            slow.finishFile(file, file.members(), 256 << 10);
        }
        for (SimulatedNode source : slow.nodes.storageMachines.subList(1, 3)) {
            slow.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, source);
            source.crash();
        }
        slow.killAndDeclareLost(slow.getStorageNode(0));
        slow.runSeconds(20);

        long blockId = slow.writeFile("/two-racks", 3, 3, 4, 5);
        slow.runSeconds(60);

        assertThat(slow.countRacks(blockId)).isEqualTo(3);
    }

    /** A node of the previous release cannot be asked on its report stream. */
    @Test
    void repeatsAnInterruptedCopyElsewhereIfItsTargetKeepsRefusingOrders() throws IOException {
        ScriptedCluster slow = createSlowCluster("0,1,2,0,1,2");
        for (SimulatedNode node : slow.nodes.storageMachines.subList(2, 6)) {
            node.crash();
            slow.simulation.getNetwork().setMaxWireVersion(node, FeatureVersion.V4);
            slow.nodes.startNode(node);
        }
        slow.runSeconds(5);
        long blockId = slow.writeFile("/file", 2, 0, 1);
        SimulatedNode target = interruptCopyToRefusingTarget(slow);

        slow.runSeconds(30);
        slow.assertOrderCounts(1, 0);
        slow.runSeconds(60);

        assertThat(slow.findHolders(blockId)).hasSize(3).doesNotContain(target);
    }

    @Test
    void repeatsAnInterruptedCopyWithinTheStatedTimeIfItsTargetRefusesOrders() throws IOException {
        ScriptedCluster slow = createSlowCluster("0,1,2,0,1,2");
        long blockId = slow.writeFile("/file", 2, 0, 1);
        SimulatedNode target = interruptCopyToRefusingTarget(slow);

        slow.runSeconds(10);

        assertThat(slow.findHolders(blockId)).hasSize(3).doesNotContain(target);
        slow.assertOrderCounts(2, 0);
    }

    /** The copy writes its last piece when it is cancelled, and that takes longer than the server's questions. */
    @Test
    void awaitsARunningCopyWhoseTargetRefusesOrders() throws IOException {
        ScriptedCluster small = new ScriptedCluster(1, 6, Map.of());
        long blockId = small.writeFile("/file", 2, 0, 1);
        small.nodes
                .storageMachines
                .subList(2, 6)
                .forEach(node -> node.stallWorkerPool("copy-write", Duration.ofSeconds(20)));
        small.call(new ClientRequest.SetReplication("/file", 3));
        small.runSeconds(1);
        SimulatedNode target = small.orders.getFirst().node();
        small.simulation.getNetwork().stallConnections(target, OrderProtocol.PROTOCOL, Duration.ofMinutes(5));
        small.simulation.getNetwork().refuseConnections(target);

        small.runSeconds(40);

        assertThat(small.findHolders(blockId)).hasSize(3).contains(target);
        small.assertOrderCounts(1, 0);
    }

    /** Raises the replication of /file, and returns the target of its copy, which is cut off from the sources and refuses orders. */
    private static SimulatedNode interruptCopyToRefusingTarget(ScriptedCluster slow) {
        SimulatedNode source = slow.getStorageNode(0);
        slow.simulation
                .getNetwork()
                .partition(slow.nodes.storageMachines.subList(0, 2), slow.nodes.storageMachines.subList(2, 6));
        slow.call(new ClientRequest.SetReplication("/file", 3));
        slow.simulation.runUntil(() -> !slow.orders.isEmpty());
        SimulatedNode target = slow.orders.getFirst().node();
        slow.simulation.getNetwork().heal();
        slow.simulation.getNetwork().partition(List.of(source, slow.getStorageNode(1)), List.of(target));
        slow.simulation.getNetwork().refuseConnections(target);
        slow.simulation.getNetwork().resetConnections(target);
        return target;
    }

    @Test
    void awaitsAFinishedCopyWhileItsTargetRefusesOrdersAndItsReportsStall() throws IOException {
        ScriptedCluster small = new ScriptedCluster(1, 6, Map.of());
        long blockId = small.writeFile("/file", 2, 0, 1);
        small.nodes
                .storageMachines
                .subList(2, 6)
                .forEach(node -> node.setWorkerDelay(Duration.ofSeconds(2), Duration.ofSeconds(3)));
        small.call(new ClientRequest.SetReplication("/file", 3));
        small.runSeconds(1);
        SimulatedNode target = small.orders.getFirst().node();
        small.simulation.getNetwork().stallConnections(target, ReportProtocols.REPORT, Duration.ofMinutes(5));
        small.simulation.getNetwork().stallConnections(target, OrderProtocol.PROTOCOL, Duration.ofMinutes(5));
        small.simulation.getNetwork().refuseConnections(target);

        small.runSeconds(290);
        assertThat(small.findHolders(blockId)).contains(target);
        small.assertOrderCounts(1, 0);

        small.runSeconds(30);
        small.assertOrderCounts(1, 0);
        assertThat(small.explainBlock(blockId)).contains("3 of 3");
    }

    /** The pause is too short for an absence, so no report follows it. A slow scan is refreshed only after 40 s. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsAShortPipelineWhenItsOnlyTargetResumes(boolean scansSlowly) throws IOException {
        ScriptedCluster small = new ScriptedCluster(1, 3, Map.of());
        if (scansSlowly) {
            small.awaitActiveServer().setWorkerDelay(Duration.ofSeconds(2), Duration.ofSeconds(2));
        }
        small.getStorageNode(2).pause();
        small.runSeconds(3);
        long blockId = small.writeFile("/file", 3, 0, 1);
        small.runSeconds(3);
        small.assertOrderCounts(0, 0);

        small.getStorageNode(2).resume();
        small.runSeconds(10);

        assertThat(small.findHolders(blockId)).hasSize(3);
    }

    /** A firewall that has forgotten an idle flow drops its packets, while the node's heartbeats go on. */
    @Test
    void replacesAnOrderConnectionThatDeliversNothing() throws IOException {
        ScriptedCluster small = new ScriptedCluster(1, 4, Map.of());
        long blockId = small.writeFile("/file", 3, 0, 1, 2);
        small.writeFile("/deleted", 1, 3);
        small.call(new ClientRequest.Delete("/deleted", false));
        small.simulation.runUntil(() -> !small.getOrders(Order.KindCase.DELETE).isEmpty());
        small.runSeconds(1);
        small.simulation
                .getNetwork()
                .stallConnections(small.getStorageNode(3), OrderProtocol.PROTOCOL, Duration.ofHours(1));

        small.killAndDeclareLost(small.getStorageNode(0));
        small.runSeconds(10);

        assertThat(small.findHolders(blockId)).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void copiesToAnotherRackWhileTheBestOneAcceptsNoOrderConnection(int blockCount) throws IOException {
        ScriptedCluster small = new ScriptedCluster(1, 6, Map.of());
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < blockCount; index++) {
            blockIds.add(small.writeFile("/file-" + index, 3, 0, 1, 2));
        }
        small.simulation.getNetwork().refuseConnections(small.getStorageNode(3));

        small.killAndDeclareLost(small.getStorageNode(0));
        small.runSeconds(10);
        assertThat(blockIds).allMatch(blockId -> small.findHolders(blockId).size() == 3);

        small.simulation.getNetwork().heal();
        small.runSeconds(60);
        assertThat(blockIds).allMatch(blockId -> small.countRacks(blockId) == 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void keepsTheRackRuleWhileOneSourceIsPartitioned(int blockCount) throws IOException {
        List<Long> blockIds = writeFiles(blockCount);
        partitionFromStorageNodes(1);

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);

        assertThreeRacks(blockIds);
    }

    @Test
    void repairsAVanishedReplicaWhileAnUnreportedNodeIsInMaintenance() throws IOException {
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, cluster.getStorageNode(8));
        cluster.getStorageNode(8).crash();
        cluster.restartServers();
        cluster.runSeconds(15);
        List<Long> blockIds = writeFiles(1);
        cluster.runSeconds(1);

        SimulatedNode node = cluster.getStorageNode(0);
        node.crash();
        node.getDisk().delete(cluster.getReplicaFile(node, blockIds.getFirst()));
        cluster.nodes.startNode(node);
        cluster.runSeconds(10);

        assertThreeRacks(blockIds);
        cluster.assertOrderCounts(1, 0);
    }

    @Test
    void repairsAVolumeThatFailedBeforeTheServerStarted() throws IOException {
        List<Long> blockIds = writeFiles(1);
        SimulatedNode node = cluster.getStorageNode(0);
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        node.getDisk().failOperations(SimulatedCluster.VOLUMES.getFirst());
        cluster.simulation.runUntil(
                () -> !cluster.findHolders(blockIds.getFirst()).contains(node));
        cluster.restartServers();
        cluster.runSeconds(5);
        cluster.simulation.getNetwork().resetConnections(node);

        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.runSeconds(10);

        assertThreeRacks(blockIds);
        cluster.assertOrderCounts(1, 0);
    }

    @Test
    void meetsTheDeadlineOfTheStatusWithOneSource() throws IOException {
        ScriptedCluster slow = new ScriptedCluster(1, 9, Map.of(OrderSettings.REPAIR_BANDWIDTH.name(), "100000"));
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            OpenFile file = slow.createFile("/file-" + index, 1, 0);
            blockIds.add(slow.finishFile(file, file.members(), 300_000));
            slow.call(new ClientRequest.SetReplication(file.path(), 2));
        }

        assertDeadlineIsMet(slow, blockIds, 2);
    }

    @Test
    void movesOnlyTheBlocksThatWereWrittenDuringARacksAbsence() throws IOException {
        List<Long> blockIds = writeFiles(10);
        IntStream.of(0, 3, 6).mapToObj(cluster::getStorageNode).forEach(SimulatedNode::crash);
        cluster.runSeconds(12);
        blockIds.add(cluster.writeFile("/two-racks", 3));
        cluster.runSeconds(13);
        cluster.assertOrderCounts(0, 0);

        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(30);

        cluster.assertOrderCounts(1, 1);
        assertThreeRacks(blockIds);
    }

    @Test
    void decommissionsANodeWhileAnotherIsUnreported() throws IOException {
        writeFiles(1);
        cluster.getStorageNode(8).crash();
        cluster.runSeconds(15);
        cluster.restartServers();
        cluster.runSeconds(15);

        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, cluster.getStorageNode(0));
        cluster.runSeconds(60);

        assertThat(cluster.getNodeState(cluster.getStorageNode(0))).isEqualTo(StorageNodeStatus.State.DECOMMISSIONED);
    }

    @Test
    void decommissionsTheHolderOfARepairedBlockWhileAnotherNodeIsUnreported() throws IOException {
        long blockId = writeFiles(1).getFirst();
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);
        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
        restartServersWithoutNodes(cluster, 8);

        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, cluster.getStorageNode(1));
        cluster.runSeconds(60);

        assertThat(cluster.getNodeState(cluster.getStorageNode(1))).isEqualTo(StorageNodeStatus.State.DECOMMISSIONED);
    }

    @Test
    void repeatsNoDrainCopyWhoseTargetIsUnreported() throws IOException {
        long blockId = writeFiles(1).getFirst();
        SimulatedNode drainedNode = cluster.getStorageNode(0);
        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, drainedNode);
        cluster.runSeconds(10);
        cluster.assertOrderCounts(1, 0);

        cluster.findHolders(blockId).getLast().crash();
        restartServersWithoutNodes(cluster);
        cluster.runSeconds(60);

        cluster.assertOrderCounts(1, 0);
    }

    @Test
    void drainsNoBlockWhoseLoweredTargetLeftAnUnreportedReplica() throws IOException {
        writeFiles(1);
        restartServersWithoutNodes(cluster, 2);
        cluster.call(new ClientRequest.SetReplication("/file-0", 2));

        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, cluster.getStorageNode(0));
        cluster.runSeconds(60);

        cluster.assertOrderCounts(0, 0);
    }

    @Test
    void repairsALossAfterALoweredTargetIsRestored() throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.call(new ClientRequest.SetReplication("/file", 2));
        cluster.runSeconds(10);
        restartServersWithoutNodes(cluster, 7, 8);
        List<SimulatedNode> holders = cluster.findHolders(blockId);
        holders.getLast().pause();
        cluster.runSeconds(12);
        cluster.killAndDeclareLost(holders.getFirst());

        cluster.call(new ClientRequest.SetReplication("/file", 3));
        holders.getLast().resume();
        cluster.runSeconds(10);

        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @Test
    void repairsALossFromBeforeARestartWhileAnotherNodeIsUnreported() throws IOException {
        long blockId = writeFiles(1).getFirst();
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        // The lowered bounds follow the record of the loss.
        cluster.runSeconds(1);
        restartServersWithoutNodes(cluster, 8);

        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.runSeconds(60);

        assertThat(cluster.findHolders(blockId)).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 200})
    void avoidsAWholeRackThatIsPartitioned(int blockCount) throws IOException {
        ScriptedCluster large = new ScriptedCluster(1, 45, Map.of());
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < blockCount; index++) {
            blockIds.add(large.writeFile("/file-" + index, 3, 0, 1, 2));
        }
        List<SimulatedNode> rack = IntStream.range(0, 15)
                .mapToObj(index -> large.getStorageNode(3 * index))
                .toList();
        large.simulation
                .getNetwork()
                .partition(
                        rack,
                        large.nodes.storageMachines.stream()
                                .filter(node -> !rack.contains(node))
                                .toList());

        large.killAndDeclareLost(large.getStorageNode(0));
        large.runSeconds(20);

        assertThat(blockIds).allMatch(blockId -> large.findHolders(blockId).size() == 3);
    }

    @Test
    void keepsDrainingANodeWithTheOnlyReplicaThatIsOfASkippedIncarnation() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        SimulatedNode holder = cluster.getStorageNode(0);
        try (ReplicaWriter writer =
                cluster.getStore(holder).resumeReplica(blockId, 0, (1L << 48) + 1, BLOCK_LENGTH, BLOCK_LENGTH)) {
            ScriptedCluster.writeBytes(writer, blockId, 2 * BLOCK_LENGTH);
            writer.finalizeReplica();
        }
        cluster.runSeconds(5);

        cluster.runSeconds(2);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);

        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, holder);
        cluster.runSeconds(10);
        assertThat(cluster.getNodeState(holder)).isEqualTo(StorageNodeStatus.State.DRAINING);

        cluster.declareBlocksLost();
        cluster.runSeconds(10);
        assertThat(cluster.getNodeState(holder)).isEqualTo(StorageNodeStatus.State.DECOMMISSIONED);
    }

    @Test
    void meetsTheDeadlineOfTheStatusWithASmallFourthRack() throws IOException {
        ScriptedCluster slow = new ScriptedCluster(1, 10, Map.of(OrderSettings.REPAIR_BANDWIDTH.name(), "100000"));
        SimulatedNode movedNode = slow.getStorageNode(9);
        movedNode.crash();
        slow.nodes.setRack(movedNode, "/rack-3");
        slow.nodes.startNode(movedNode);
        slow.runSeconds(15);
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < 63; index++) {
            OpenFile file = slow.createFile("/file-" + index, 3, 0, 1 + 3 * (index % 3), 2 + 3 * (index / 3 % 3));
            blockIds.add(slow.finishFile(file, file.members(), 256 << 10));
        }

        slow.killAndDeclareLost(slow.getStorageNode(0));

        slow.runSeconds(1);
        slow.simulation.runFor(Duration.ofMillis(slow.getStatus().getRepair().getDeadlineMillis()));
        // Each block has had exactly one repair copy. A fourth replica is a rack move's, whose source awaits its
        // deletion.
        assertThat(slow.getStatus().getCopyOrderCount() - slow.getStatus().getRackMoveCount())
                .isEqualTo(blockIds.size());
        assertThat(blockIds)
                .filteredOn(blockId -> slow.findHolders(blockId).size() != 3)
                .hasSizeLessThanOrEqualTo((int) slow.getStatus().getRackMoveCount())
                .allMatch(blockId -> slow.findHolders(blockId).size() == 4 && slow.countRacks(blockId) == 3);
        slow.runSeconds(120);
        assertThat(blockIds)
                .allMatch(blockId -> slow.findHolders(blockId).size() == 3 && slow.countRacks(blockId) == 3);
    }

    @ParameterizedTest
    @CsvSource({"'0,1,2,3,0,1,2,3,0,1,2,3', 3, 240", "'0,1,2,0,1,2,0,1,2', 3, 60", "'0,1,2,0,1,2,0,1,2', 2, 120"})
    void copiesEachLostReplicaOnceIfTheRacksAreEqual(String racks, int replication, int blockCount) throws IOException {
        ScriptedCluster slow = createSlowCluster(racks);
        List<Long> blockIds = loseFirstNode(slow, racks, replication, blockCount);

        assertDeadlineIsMet(slow, blockIds, replication);
        slow.runSeconds(60);
        slow.assertOrderCounts(blockCount, 0);
    }

    @ParameterizedTest
    @CsvSource({"'0,1,2,1,2,1,2,1,2,0,3', 3, 400", "'0,1,1,1,1,1,1,1,2,0', 2, 200"})
    void meetsTheFormulaWithUnequalRacks(String racks, int replication, int blockCount) throws IOException {
        ScriptedCluster slow = createSlowCluster(racks);
        List<Long> blockIds = loseFirstNode(slow, racks, replication, blockCount);

        // In both clusters the busiest source sets the stated time.
        long maxSourceBytes = slow.nodes.storageMachines.stream()
                        .mapToLong(node -> blockIds.stream()
                                .filter(blockId -> slow.findHolders(blockId).contains(node))
                                .count())
                        .max()
                        .orElseThrow()
                * (256 << 10)
                / (replication - 1);
        slow.simulation.runFor(Duration.ofSeconds(10).plusMillis(maxSourceBytes * 1100 / 100_000));

        assertThat(blockIds).allMatch(blockId -> slow.findHolders(blockId).size() >= replication);
    }

    /** {@code racks} lists each node's rack number, separated by commas. */
    private static ScriptedCluster createSlowCluster(String racks) {
        List<String> rackNumbers = List.of(racks.split(",", -1));
        ScriptedCluster slow =
                new ScriptedCluster(1, rackNumbers.size(), Map.of(OrderSettings.REPAIR_BANDWIDTH.name(), "100000"));
        for (int index = 0; index < rackNumbers.size(); index++) {
            SimulatedNode node = slow.getStorageNode(index);
            node.crash();
            slow.nodes.setRack(node, "/rack-" + rackNumbers.get(index));
            slow.nodes.startNode(node);
        }
        slow.runSeconds(15);
        return slow;
    }

    /** Writes blocks to node 0 and to random nodes of other racks, and then has node 0 declared lost. */
    private static List<Long> loseFirstNode(ScriptedCluster slow, String racks, int replication, int blockCount)
            throws IOException {
        List<String> rackNumbers = List.of(racks.split(",", -1));
        Random random = new Random(1);
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < blockCount; index++) {
            Map<String, Integer> membersByRack = new LinkedHashMap<>(Map.of(rackNumbers.getFirst(), 0));
            while (membersByRack.size() < replication) {
                int nodeIndex = random.nextInt(rackNumbers.size());
                membersByRack.putIfAbsent(rackNumbers.get(nodeIndex), nodeIndex);
            }
            int[] members =
                    membersByRack.values().stream().mapToInt(Integer::intValue).toArray();
            OpenFile file = slow.createFile("/file-" + index, replication, members);
            blockIds.add(slow.finishFile(file, file.members(), 256 << 10));
        }
        slow.killAndDeclareLost(slow.getStorageNode(0));
        return blockIds;
    }

    private static void restartServersWithoutNodes(ScriptedCluster restarted, int... nodeIndexes) {
        IntStream.of(nodeIndexes).mapToObj(restarted::getStorageNode).forEach(SimulatedNode::crash);
        restarted.restartServers();
        restarted.runSeconds(15);
    }

    private static void assertDeadlineIsMet(ScriptedCluster slow, List<Long> blockIds, int replicaCount) {
        slow.runSeconds(1);
        slow.simulation.runFor(Duration.ofMillis(slow.getStatus().getRepair().getDeadlineMillis()));
        assertThat(blockIds).allMatch(blockId -> slow.findHolders(blockId).size() == replicaCount);
    }

    private List<Long> writeFiles(int fileCount) throws IOException {
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < fileCount; index++) {
            blockIds.add(cluster.writeFile("/file-" + index, 3, 0, 1, 2));
        }
        return blockIds;
    }

    private void partitionFromStorageNodes(int nodeIndex) {
        List<SimulatedNode> otherNodes = new ArrayList<>(cluster.nodes.storageMachines);
        SimulatedNode node = otherNodes.remove(nodeIndex);
        cluster.simulation.getNetwork().partition(List.of(node), otherNodes);
    }

    private void assertThreeRacks(List<Long> blockIds) throws IOException {
        for (long blockId : blockIds) {
            cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
            assertThat(cluster.countRacks(blockId)).isEqualTo(3);
        }
    }
}
