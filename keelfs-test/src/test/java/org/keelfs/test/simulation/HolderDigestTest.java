package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Sets;
import com.google.protobuf.Empty;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.report.proto.NodeReportMessage;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.AppendResult;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.block.HolderDigest;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.Replica;

/** Beside unreported nodes, repair makes exactly the copies that the disks lack (P3, P5). */
class HolderDigestTest {
    private static final int NODE_COUNT = 9;
    private static final String GO_CLIENT = "go-hdfs-1";

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("digest.seeds", 12));
    }

    /** The server that applies the close cannot correct the digest, because it has not heard from the returned node. */
    @Test
    void awaitsANodeThatReturnedDuringAnEmptyAppend() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of());
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.getStorageNode(3).crash();
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(2);
        AppendResult append = cluster.call(new ClientRequest.Append("/file", GO_CLIENT, false));
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(10);
        cluster.getStorageNode(0).crash();
        restartServers(cluster);

        cluster.call(new ClientRequest.Complete(
                "/file", 0, GO_CLIENT, append.lastBlock().block()));
        cluster.runSeconds(20);

        assertThat(cluster.explainBlock(blockId)).contains("storage-0");
        cluster.assertOrderCounts(0, 0);
    }

    /** After a random history, every server restarts without two nodes. Then another node is drained, or lost before or after its report. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void copiesExactlyTheMissingReplicas(long seed) throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(seed, NODE_COUNT, Map.of());
        Random random = new Random(seed);
        Map<Long, Integer> replicationsByBlockId = new LinkedHashMap<>();
        for (int index = 0; index < 12; index++) {
            replicationsByBlockId.put(cluster.writeFile("/file-" + index, 3), 3);
        }
        for (int step = 0; step < 8; step++) {
            runRandomStep(cluster, random, replicationsByBlockId);
        }
        cluster.runSeconds(20);

        List<SimulatedNode> nodes = new ArrayList<>(cluster.nodes.storageMachines);
        Collections.shuffle(nodes, random);
        SimulatedNode leavingNode = nodes.getFirst();
        List<SimulatedNode> absentNodes = nodes.subList(1, 3);
        List<Long> copiedBlockIds = new ArrayList<>();
        boolean drains = random.nextBoolean();
        replicationsByBlockId.forEach((blockId, replication) -> {
            List<SimulatedNode> holders = new ArrayList<>(cluster.findHolders(blockId));
            assertThat(holders).hasSize(replication);
            holders.removeAll(absentNodes);
            if (holders.contains(leavingNode) && (drains || holders.size() > 1)) {
                copiedBlockIds.add(blockId);
            }
        });
        for (SimulatedNode node : absentNodes) {
            cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, node);
            node.crash();
        }
        if (!drains && random.nextBoolean()) {
            leavingNode.crash();
        }
        restartServers(cluster);
        cluster.orders.clear();
        if (drains) {
            cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, leavingNode);
        } else {
            // The copies are due only after another restart, which has only the journaled digests.
            cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
            cluster.killAndDeclareLost(leavingNode);
            cluster.runSeconds(1);
            restartServers(cluster);
        }
        cluster.runSeconds(10);

        assertThat(cluster.getOrders(Order.KindCase.COPY))
                .map(order -> order.getCopy().getReplica().getBlockId())
                .containsExactlyInAnyOrderElementsOf(copiedBlockIds);
    }

    @Test
    void successorRepairsALossWhoseDigestsWereNotJournaled() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, NODE_COUNT, Map.of());
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, cluster.getStorageNode(8));
        cluster.getStorageNode(8).crash();
        restartServers(cluster);
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.failOver();
        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.runSeconds(10);

        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @Test
    void copiesNothingThatAReturnedAndUnreportedNodeHolds() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, NODE_COUNT, Map.of());
        cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(1);
        cluster.nodes.startNode(cluster.getStorageNode(0));
        cluster.runSeconds(5);
        cluster.getStorageNode(0).crash();
        restartServers(cluster);
        cluster.runSeconds(10);

        cluster.assertOrderCounts(0, 0);
    }

    @Test
    void copiesOnlyTheReplicaOfAReplacedMemberThatAReplayedCloseNames() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, NODE_COUNT, Map.of());
        cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        SimulatedNode replacedNode = cluster.getStorageNode(0);
        replacedNode.crash();
        replacedNode.getDisk().erase();
        cluster.nodes.formatVolumes(replacedNode);
        cluster.nodes.startNode(replacedNode);
        cluster.runSeconds(5);
        cluster.getStorageNode(1).crash();
        restartServers(cluster);
        cluster.runSeconds(20);

        cluster.assertOrderCounts(1, 0);
    }

    /** The standby gets the reports of the copies after the records of their trims, and never the reports of those trims. */
    @Test
    void successorCopiesNothingForATrimmedReplicaThatWasReportedLate() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, NODE_COUNT, Map.of());
        SimulatedNode target = cluster.getStorageNode(3);
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            blockIds.add(cluster.writeFile("/file-" + index, 2, 0, 1));
        }
        SimulatedNode standby = restartStandbyWithout(cluster, cluster.getStorageNode(1));
        // Node 3 shares a rack with node 0, so each trim removes one of the two.
        List<SimulatedNode> otherNodes = new ArrayList<>(cluster.nodes.storageMachines.subList(4, NODE_COUNT));
        otherNodes.add(cluster.getStorageNode(2));
        otherNodes.forEach(node -> cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, node));
        cluster.simulation.getNetwork().block(target, standby);
        for (int replication : List.of(3, 2)) {
            for (int index = 0; index < blockIds.size(); index++) {
                cluster.call(new ClientRequest.SetReplication("/file-" + index, replication));
            }
            cluster.runSeconds(1);
        }
        blockIds.removeIf(blockId -> cluster.findHolders(blockId).contains(target));
        List<Long> copiedBlockIds = new ArrayList<>();
        cluster.simulation.getNetwork().setMessageObserver((source, _, message) -> {
            if (message instanceof Order order && order.hasCopy()) {
                copiedBlockIds.add(order.getCopy().getReplica().getBlockId());
            } else if (source == target
                    && message instanceof NodeReportMessage report
                    && report.getChanges().getChangesList().stream()
                            .anyMatch(change -> blockIds.contains(change.getBlockId()))) {
                cluster.simulation.getNetwork().block(target, standby);
            }
        });
        cluster.simulation.getNetwork().unblock(target, standby);
        cluster.runSeconds(1);
        ReplicaLocations locations =
                cluster.nodes.findServer(standby).getInstance().getState().locations();
        assertThat(blockIds).anyMatch(blockId -> locations.getCurrentNodes(blockId).length == 2);
        otherNodes.forEach(node -> cluster.applyNodeAction(NodeActionRequest.Action.END_MAINTENANCE, node));

        cluster.awaitActiveServer().crash();
        cluster.runSeconds(15);
        cluster.killAndDeclareLost(target);
        cluster.runSeconds(10);

        assertThat(copiedBlockIds).doesNotContainAnyElementsOf(blockIds);
    }

    /** The active server never had the node's report, and the successor never gets that of its return. */
    @Test
    void successorCopiesNothingForANodeThatReturnedOnlyToItsPredecessor() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, NODE_COUNT, Map.of());
        SimulatedNode holder = cluster.getStorageNode(0);
        cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, cluster.getStorageNode(8));
        cluster.getStorageNode(8).crash();
        SimulatedNode successor = cluster.awaitActiveServer();
        restartStandbyWithout(cluster, holder);
        cluster.failOver();
        cluster.runSeconds(5);
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        cluster.killAndDeclareLost(holder);
        cluster.runSeconds(1);
        cluster.simulation.getNetwork().heal();
        cluster.simulation.getNetwork().partition(List.of(holder), List.of(successor));
        cluster.nodes.startNode(cluster.getStorageNode(8));
        cluster.nodes.startNode(holder);
        cluster.runSeconds(5);
        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.failOver();
        cluster.runSeconds(10);

        cluster.assertOrderCounts(0, 0);
    }

    /** The standby applies the node's loss after the report of a replica that the node has stored since its return. */
    @Test
    void successorCopiesNothingForAPurgeThatOutlastsTheNodesReturn() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, NODE_COUNT, Map.of());
        SimulatedNode holder = cluster.getStorageNode(0);
        SimulatedNode standby = getStandby(cluster);
        cluster.simulation.getNetwork().partition(List.of(standby), cluster.nodes.journalMachines);
        cluster.killAndDeclareLost(holder);
        cluster.nodes.startNode(holder);
        cluster.runSeconds(5);
        cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.runSeconds(1);
        standby.stallWorkerPool("report-scan", Duration.ofSeconds(8));
        holder.crash();
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(3);

        cluster.awaitActiveServer().crash();
        cluster.runSeconds(20);

        cluster.assertOrderCounts(0, 0);
    }

    @Test
    void powerLossRestoresNoTrimmedReplica() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, NODE_COUNT, Map.of());
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            blockIds.add(cluster.writeFile("/file-" + index, 3));
            cluster.call(new ClientRequest.SetReplication("/file-" + index, 2));
        }
        cluster.runSeconds(5);
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);

        cluster.nodes.storageMachines.forEach(SimulatedNode::losePower);
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(5);

        assertThat(blockIds).allMatch(blockId -> cluster.findHolders(blockId).size() == 2);
    }

    @Test
    void copiesNothingForARecoveredReplicaWhoseResultWasLost() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, NODE_COUNT, Map.of());
        SimulatedNode slowMember = cluster.getStorageNode(0);
        ScriptedCluster.OpenFile file = cluster.createFile("/file", 3, 0, 1, 2);
        for (SimulatedNode member : file.members()) {
            cluster.writeReplica(member, file.block(), BLOCK_LENGTH).sync();
        }
        cluster.call(new ClientRequest.RecoverLease("/file", "other"));
        cluster.simulation.runUntil(() -> cluster.orders.stream()
                .anyMatch(received ->
                        received.node() == slowMember && received.order().hasFinalize()));

        slowMember.stallWorkerPool("recovery", Duration.ofSeconds(8));
        cluster.simulation.getNetwork().resetConnections(slowMember);
        cluster.runSeconds(20);

        cluster.assertOrderCounts(0, 0);
        cluster.assertReplicas(file.block().blockId(), 3, BLOCK_LENGTH);
    }

    @Test
    void repeatsNoCopyWhoseVolumeTimedOutAfterItsRename() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, NODE_COUNT, Map.of());
        long blockId = cluster.writeFile("/file", 2, 0, 1);
        cluster.call(new ClientRequest.SetReplication("/file", 3));
        cluster.simulation.runUntil(() -> !cluster.orders.isEmpty());
        SimulatedDisk disk = cluster.orders.getFirst().node().getDisk();

        disk.setChangeListener(path -> {
            if (path.toString().endsWith(".finalized")) {
                SimulatedCluster.VOLUMES.stream()
                        .filter(path::startsWith)
                        .forEach(volume -> disk.hangOperations(volume, 1));
            }
        });
        cluster.runSeconds(10);
        disk.setChangeListener(_ -> {});
        disk.clearFaults();
        cluster.runSeconds(60);

        cluster.assertOrderCounts(1, 0);
        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    /** An append without a new stamp leaves node 2 a shorter replica, which the truncate makes current again. */
    @Test
    void copiesNothingForAnUnreportedReplicaThatATruncateHasMadeCurrent() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, NODE_COUNT, Map.of());
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, cluster.getStorageNode(2));
        cluster.getStorageNode(2).crash();
        restartServers(cluster);
        cluster.appendWithoutNewStamp("/file", blockId);
        cluster.runSeconds(5);
        cluster.assertOrderCounts(1, 0);

        cluster.call(new ClientRequest.Truncate("/file", BLOCK_LENGTH, "other"));
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);

        cluster.assertOrderCounts(1, 0);
    }

    /** Two triples of lost nodes have the same digest, and neither has the unreported node. */
    @Test
    void repairsABlockWhoseDigestIsAmbiguousBesideAnUnreportedNode() throws IOException {
        int nodeCount = 74;
        ScriptedCluster cluster = new ScriptedCluster(1, nodeCount, Map.of());
        Roster roster = cluster.nodes
                .findServer(cluster.awaitActiveServer())
                .getInstance()
                .getState()
                .roster();
        List<SimulatedNode> lostNodes = findTriplesWithEqualDigest(nodeCount)
                .intStream()
                .mapToObj(nodeIndex ->
                        cluster.simulation.getNode(roster.getNode(nodeIndex).name()))
                .toList();
        List<SimulatedNode> otherNodes = new ArrayList<>(cluster.nodes.storageMachines);
        otherNodes.removeAll(lostNodes);
        int[] holderIndexes = Stream.concat(
                        lostNodes.stream().limit(3), otherNodes.stream().limit(1))
                .mapToInt(cluster.nodes.storageMachines::indexOf)
                .toArray();
        long blockId = cluster.writeFile("/file", 4, holderIndexes);
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        lostNodes.forEach(SimulatedNode::crash);
        otherNodes.getLast().crash();
        cluster.restartServers();
        cluster.runSeconds(5);

        cluster.killAndDeclareLost(lostNodes.toArray(SimulatedNode[]::new));
        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.runSeconds(10);

        cluster.assertOrderCounts(3, 0);
        cluster.assertReplicas(blockId, 4, BLOCK_LENGTH);
    }

    /** Returns the six node indexes of two triples. */
    private static IntList findTriplesWithEqualDigest(int nodeCount) {
        Map<Integer, IntList> triplesByDigest = new HashMap<>();
        for (Set<Integer> triple : Sets.combinations(ContiguousSet.closedOpen(0, nodeCount), 3)) {
            IntList nodeIndexes = new IntArrayList(triple);
            IntList otherIndexes = triplesByDigest.put(HolderDigest.computeDigest(nodeIndexes), nodeIndexes);
            if (otherIndexes != null) {
                nodeIndexes.addAll(otherIndexes);
                return nodeIndexes;
            }
        }
        throw new AssertionError("no two triples of " + nodeCount + " nodes have the same digest");
    }

    @Test
    void successorRepairsALossBesideAnUnconfirmedHolder() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, NODE_COUNT, Map.of());
        cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.call(new ClientRequest.Truncate("/file", BLOCK_LENGTH - 1, "other"));
        cluster.runSeconds(5);
        cluster.getStorageNode(2).crash();
        cluster.getStorageNode(5).crash();
        cluster.failOver();
        cluster.runSeconds(12);

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);
        cluster.assertOrderCounts(1, 0);

        cluster.nodes.startNode(cluster.getStorageNode(2));
        cluster.runSeconds(10);
        cluster.assertOrderCounts(1, 0);
    }

    /** The backup's digest names a node that has lost its replica since, and not the target of the repair. */
    @Test
    void copiesNothingForAnUnreportedCopyThatARestoreHasForgotten() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, NODE_COUNT, Map.of());
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        SimulatedBackup backup = SimulatedBackup.createBackup(cluster.nodes);
        cluster.writeFile("/later", 2, 1, 2);
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(5);
        SimulatedNode target = cluster.orders.getFirst().node();
        target.crash();

        backup.restoreJournal(cluster.nodes);
        cluster.getStorageNode(0).crash();
        target.crash();
        cluster.runSeconds(5);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(30);
        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        restartServers(cluster);
        cluster.runSeconds(10);
        assertThat(cluster.getStatus().getSafeMode()).isFalse();
        assertThat(cluster.getOrders(Order.KindCase.COPY)).hasSize(1);

        // A node that has reported since the restore holds only the blocks whose digests name it.
        cluster.nodes.startNode(target);
        cluster.runSeconds(10);
        cluster.getStorageNode(8).crash();
        restartServers(cluster);
        cluster.killAndDeclareLost(target);
        cluster.runSeconds(10);
        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    private static SimulatedNode getStandby(ScriptedCluster cluster) {
        List<SimulatedNode> servers = cluster.nodes.serverMachines;
        return servers.get(1 - servers.indexOf(cluster.awaitActiveServer()));
    }

    /** Returns the standby, which no message of {@code node} reaches any more. */
    private static SimulatedNode restartStandbyWithout(ScriptedCluster cluster, SimulatedNode node) {
        SimulatedNode standby = getStandby(cluster);
        standby.crash();
        cluster.simulation.getNetwork().partition(List.of(node), List.of(standby));
        cluster.nodes.startNode(standby);
        cluster.runSeconds(5);
        return standby;
    }

    private static void runRandomStep(ScriptedCluster cluster, Random random, Map<Long, Integer> replicationsByBlockId)
            throws IOException {
        SimulatedNode node = cluster.getStorageNode(random.nextInt(NODE_COUNT));
        switch (random.nextInt(9)) {
            case 0 -> {
                cluster.killAndDeclareLost(node);
                cluster.runSeconds(random.nextInt(3));
                cluster.nodes.startNode(node);
            }
            case 1 -> {
                List<Long> blockIds = List.copyOf(replicationsByBlockId.keySet());
                for (int index = random.nextInt(2); index < blockIds.size(); index += 2) {
                    int replication = random.nextInt(2, 5);
                    cluster.call(new ClientRequest.SetReplication("/file-" + index, replication));
                    replicationsByBlockId.put(blockIds.get(index), replication);
                }
            }
            case 2 -> cluster.failOver();
            case 3 -> {
                node.crash();
                node.getDisk().erase();
                cluster.nodes.formatVolumes(node);
                cluster.nodes.startNode(node);
                cluster.runSeconds(10);
            }
            case 4 -> {
                for (long blockId : replicationsByBlockId.keySet()) {
                    Replica replica = cluster.getStore(node).findReplica(blockId);
                    if (replica != null && cluster.findHolders(blockId).size() > 1) {
                        cluster.getStore(node).deleteReplicaDurably(blockId, replica.generationStamp());
                    }
                }
                cluster.runSeconds(10);
            }
            case 5 -> {
                node.getDisk().failOperations(SimulatedCluster.VOLUMES.getFirst());
                cluster.runSeconds(random.nextInt(10));
                node.getDisk().clearFaults();
                cluster.runSeconds(20);
            }
            case 6 -> {
                node.crash();
                restartServers(cluster);
                cluster.killAndDeclareLost(node);
                cluster.simulation.runFor(Duration.ofMillis(random.nextInt(100)));
                restartServers(cluster);
                cluster.nodes.startNode(node);
            }
            case 7 -> cluster.call(new ClientRequest.Truncate("/file-" + random.nextInt(12), 1000, "other"));
            default -> restartServers(cluster);
        }
        cluster.runSeconds(random.nextInt(1, 4));
    }

    /** Also leaves safe mode, which blocks without a reported replica would prolong. */
    private static void restartServers(ScriptedCluster cluster) {
        cluster.restartServers();
        cluster.runSeconds(5);
        if (cluster.getStatus().getSafeMode()) {
            cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        }
    }
}
