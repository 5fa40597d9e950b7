package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.order.proto.Order;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedNode;

/** A node is stopped in maintenance, and unreported since a restart. Repair waits for it only if it holds the block (P3, P5). */
class UnrelatedNodeTest {
    private static final int ABSENT_NODE = 8;

    private ScriptedCluster cluster = new ScriptedCluster(1, 9, Map.of());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsTheBlockOfANodeThatIsLostBeforeItHasReported(boolean isTruncated) throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.getStorageNode(0).crash();
        restartServersWithoutAbsentNode();
        if (isTruncated) {
            cluster.call(new ClientRequest.Truncate("/file", 1000, "other"));
        }

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);

        cluster.assertOrderCounts(1, 0);
        assertThat(cluster.findHolders(blockId)).hasSize(3);
    }

    @Test
    void repairsALossAfterALostNodeHasReturned() throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.getStorageNode(0).crash();
        restartServersWithoutAbsentNode();
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.nodes.startNode(cluster.getStorageNode(0));
        cluster.runSeconds(5);
        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);

        cluster.killAndDeclareLost(cluster.getStorageNode(1));
        cluster.runSeconds(10);

        cluster.assertOrderCounts(1, 0);
        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsACopyThatARestartHasInterrupted(boolean writesCheckpoint) throws IOException {
        long blockId = cluster.writeFile("/file", 2, 0, 1);
        restartServersWithoutAbsentNode();
        cluster.call(new ClientRequest.SetReplication("/file", 3));
        cluster.simulation.runUntil(() -> !cluster.orders.isEmpty());
        SimulatedNode target = cluster.orders.getFirst().node();
        target.crash();
        if (writesCheckpoint) {
            cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        }

        cluster.restartServers();
        cluster.nodes.startNode(target);
        cluster.runSeconds(10);

        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @Test
    void successorRepeatsACopyToANodeWhoseDiskWasOnceReplaced() throws IOException {
        for (SimulatedNode node : List.of(cluster.getStorageNode(2), cluster.getStorageNode(5))) {
            node.crash();
            node.getDisk().erase();
            cluster.nodes.formatVolumes(node);
            cluster.nodes.startNode(node);
        }
        cluster.runSeconds(5);
        long blockId = cluster.writeFile("/file", 2, 0, 1);
        restartServersWithoutAbsentNode();
        cluster.call(new ClientRequest.SetReplication("/file", 3));
        cluster.simulation.runUntil(() -> !cluster.orders.isEmpty());
        SimulatedNode target = cluster.orders.getFirst().node();
        target.crash();

        cluster.failOver();
        cluster.nodes.startNode(target);
        cluster.runSeconds(15);

        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @Test
    void copiesNothingForAnUnreportedCopyOfAReplicaThatHasVanished() throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        SimulatedNode member = cluster.getStorageNode(0);
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, member);
        cluster.getStore(member).deleteReplicaDurably(blockId, 1);
        cluster.runSeconds(5);
        cluster.assertOrderCounts(1, 0);

        cluster.orders.getLast().node().crash();
        restartServersWithoutAbsentNode();
        cluster.runSeconds(20);

        cluster.assertOrderCounts(1, 0);
    }

    @Test
    void copiesIntoNoRackOfAnUnreportedHolder() throws IOException {
        int fileCount = 12;
        for (int index = 0; index < fileCount; index++) {
            cluster.writeFile("/file-" + index, 3, 0, 1, ABSENT_NODE);
        }
        restartServersWithoutAbsentNode();
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);

        cluster.nodes.startNode(cluster.getStorageNode(ABSENT_NODE));
        cluster.runSeconds(20);

        cluster.assertOrderCounts(fileCount, 0);
    }

    @Test
    void namesOnlyTheNodeForWhichABlockWaits() throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.getStorageNode(0).crash();
        restartServersWithoutAbsentNode();

        assertThat(cluster.explainBlock(blockId)).contains("storage-0").doesNotContain("storage-" + ABSENT_NODE);
    }

    /** The cluster is too large for a search among all nodes, and the removals reach the replica map before the apply thread. */
    @Test
    void repairsALossAfterSeveralReplicasWereTrimmed() throws IOException {
        cluster = new ScriptedCluster(1, 36, Map.of());
        int fileCount = 20;
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < fileCount; index++) {
            blockIds.add(cluster.writeFile("/file-" + index, 8, 0, 1, 2, 3, 4, 5, 6, 7));
        }
        restartServersWithoutAbsentNode();
        cluster.awaitActiveServer().setEventLoopDelay(Duration.ofMillis(1), Duration.ofMillis(2));
        cluster.nodes.storageMachines.forEach(
                node -> node.setWorkerDelay(Duration.ofMillis(20), Duration.ofMillis(40)));
        for (int index = 0; index < fileCount; index++) {
            cluster.call(new ClientRequest.SetReplication("/file-" + index, 2));
        }
        cluster.runSeconds(5);
        cluster.failOver();

        cluster.killAndDeclareLost(cluster.findHolders(blockIds.getFirst()).getFirst());
        cluster.runSeconds(10);

        assertThat(blockIds).allMatch(blockId -> cluster.findHolders(blockId).size() == 2);
    }

    /** The node sends heartbeats, so the failing copies would fill its window. */
    @Test
    void copiesFromNoAbsentVolume() throws IOException {
        SimulatedNode holder = cluster.getStorageNode(1);
        List<Long> readableBlockIds = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            long blockId = cluster.writeFile("/file-" + index, 2, 0, 1);
            if (!cluster.getReplicaFile(holder, blockId).startsWith(SimulatedCluster.VOLUMES.getFirst())) {
                readableBlockIds.add(blockId);
            }
        }
        holder.getDisk().hangOperations(SimulatedCluster.VOLUMES.getFirst(), 1);
        cluster.runSeconds(60);

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);

        assertThat(readableBlockIds).hasSizeBetween(1, 7);
        assertThat(cluster.getOrders(Order.KindCase.COPY))
                .map(order -> order.getCopy().getReplica().getBlockId())
                .containsExactlyInAnyOrderElementsOf(readableBlockIds);
    }

    private void restartServersWithoutAbsentNode() {
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, cluster.getStorageNode(ABSENT_NODE));
        cluster.getStorageNode(ABSENT_NODE).crash();
        cluster.restartServers();
        cluster.runSeconds(5);
    }
}
