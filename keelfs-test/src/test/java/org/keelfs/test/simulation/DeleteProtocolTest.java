package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.core.order.proto.Order;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** Which replicas are deleted, and when (I9). */
class DeleteProtocolTest {
    @Test
    void trimsExcessReplicasAfterConfirmationAndKeepsTheRacksDistinct() throws IOException {
        ScriptedCluster cluster = startCluster(1);
        long blockId = cluster.writeFile("/file", 5);

        cluster.call(new ClientRequest.SetReplication("/file", 3));
        cluster.runSeconds(10);

        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
        assertThat(cluster.countRacks(blockId)).isEqualTo(3);
        cluster.assertOrderCounts(0, 2);
        assertThat(cluster.orders.subList(0, 3))
                .allMatch(received -> received.order().hasConfirm());
        assertThat(cluster.getOrders(Order.KindCase.CONFIRM))
                .anyMatch(order -> order.getConfirm().getVerifyChecksums());
    }

    /** HDFS-2975. */
    @Test
    void deletesNothingBeforeTheRecordHasCommitted() throws IOException {
        ScriptedCluster cluster = startCluster(1);
        long oldBlockId = cluster.writeFile("/target", 3);
        cluster.writeFile("/source", 3);
        SimulatedNode active = cluster.awaitActiveServer();

        cluster.simulation.getNetwork().partition(List.of(active), cluster.nodes.journalMachines);
        var rename = cluster.submitCall(new ClientRequest.Rename2("/source", "/target", true, false));
        cluster.runSeconds(5);
        active.crash();
        cluster.runSeconds(10);

        assertThat(rename.isDone() && !rename.isCompletedExceptionally()).isFalse();
        cluster.assertOrderCounts(0, 0);
        cluster.assertReplicas(oldBlockId, 3, BLOCK_LENGTH);

        cluster.call(new ClientRequest.Rename2("/source", "/target", true, false));
        cluster.runSeconds(5);
        cluster.assertOrderCounts(0, 3);
        assertThat(cluster.findHolders(oldBlockId)).isEmpty();
    }

    /** HDFS-1972: the old server's deletions stay in the network until its successor has trimmed the block. */
    @Test
    void keepsAReplicaWhenDeletionsOfTwoEpochsCross() throws IOException {
        ScriptedCluster cluster = startCluster(1);
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        List<SimulatedNode> holders = cluster.findHolders(blockId);
        // Deleting another file opens the order connections.
        cluster.writeFile("/other", 3, 0, 1, 2);
        cluster.call(new ClientRequest.Delete("/other", false));
        cluster.runSeconds(2);
        cluster.orders.clear();
        SimulatedNode oldActive = cluster.awaitActiveServer();
        cluster.simulation.addInvariant(
                () -> assertThat(cluster.findHolders(blockId)).isNotEmpty());

        cluster.call(new ClientRequest.SetReplication("/file", 1));
        cluster.simulation.runUntil(() -> !cluster.orders.isEmpty());
        SimulatedNode oldSurvivor = cluster.orders.getFirst().node();
        holders.stream()
                .filter(node -> node != oldSurvivor)
                .forEach(node -> cluster.simulation.getNetwork().block(oldActive, node));
        cluster.simulation.runFor(Duration.ofMillis(100));
        // The successor sees the old survivor as the fullest node, and so chooses another.
        oldSurvivor.getDisk().setCapacity(SimulatedCluster.DATA_DIRECTORY, 1 << 20);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        oldActive.pause();
        cluster.simulation.runUntil(() -> cluster.findHolders(blockId).size() == 1);
        assertThat(cluster.findHolders(blockId)).doesNotContain(oldSurvivor);

        cluster.simulation.getNetwork().heal();
        // The old server closes its connections when it resumes, which can discard the delayed orders.
        cluster.simulation.runFor(Duration.ofMillis(100));
        oldActive.resume();
        cluster.runSeconds(10);

        List<Long> epochs = cluster.getOrders(Order.KindCase.DELETE).stream()
                .map(Order::getEpoch)
                .toList();
        assertThat(epochs.getLast()).isLessThan(epochs.getFirst());
        cluster.assertReplicas(blockId, 1, BLOCK_LENGTH);
    }

    @Test
    void keepsTheGoodReplicaWhenTheSurvivorIsDamaged() throws IOException {
        for (int goodIndex = 0; goodIndex < 3; goodIndex++) {
            ScriptedCluster cluster = startCluster(1);
            long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
            cluster.corruptReplica(cluster.getStorageNode((goodIndex + 1) % 3), blockId);
            cluster.corruptReplica(cluster.getStorageNode((goodIndex + 2) % 3), blockId);

            cluster.call(new ClientRequest.SetReplication("/file", 1));
            cluster.runSeconds(15);

            cluster.assertReplicas(blockId, 1, BLOCK_LENGTH);
        }
    }

    @Test
    void deletesNothingWhileASurvivorCannotConfirm() throws IOException {
        ScriptedCluster cluster = startCluster(1);
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.getStorageNode(0).pause();
        cluster.getStorageNode(1).pause();

        cluster.call(new ClientRequest.SetReplication("/file", 2));
        cluster.runSeconds(60);
        cluster.assertOrderCounts(0, 0);
        assertThat(cluster.explainBlock(blockId)).contains("only 1 of 2 survivors could confirm");

        cluster.getStorageNode(0).resume();
        cluster.getStorageNode(1).resume();
        cluster.runSeconds(10);
        cluster.assertReplicas(blockId, 2, BLOCK_LENGTH);
    }

    @Test
    void keepsAStaleReplicaUntilTheFullTargetIsConfirmed() throws IOException {
        ScriptedCluster cluster = startCluster(1);
        OpenFile file = cluster.createFile("/file", 2, 0, 1);
        long blockId = file.block().blockId();
        SimulatedNode staleNode = cluster.getStorageNode(0);
        SimulatedNode currentNode = cluster.getStorageNode(1);
        cluster.writeReplica(staleNode, file.block(), 700).sync();
        staleNode.crash();
        cluster.writeReplica(currentNode, file.block(), BLOCK_LENGTH);
        cluster.call(new ClientRequest.RecoverLease("/file", "other"));
        cluster.runSeconds(10);
        List<SimulatedNode> currentNodes = cluster.findHolders(blockId);
        assertThat(currentNodes).hasSize(2);
        currentNodes.forEach(SimulatedNode::crash);

        cluster.nodes.startNode(staleNode);
        cluster.runSeconds(30);
        cluster.assertOrderCounts(1, 0);
        assertThat(cluster.nodes
                        .findStorageProcess(staleNode)
                        .node()
                        .getReadGate()
                        .test(cluster.getStore(staleNode).findReplica(blockId)))
                .isFalse();

        currentNodes.forEach(cluster.nodes::startNode);
        cluster.runSeconds(10);
        cluster.assertOrderCounts(1, 1);
        assertThat(cluster.findHolders(blockId)).isEqualTo(currentNodes);
    }

    @Test
    void replacesAReplicaThatAClientReportsOnlyIfItIsCorrupt() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());
        OpenFile file = cluster.createFile("/file", 3);
        long blockId = cluster.finishFile(file, file.members(), BLOCK_LENGTH);
        cluster.corruptReplica(cluster.getStorageNode(0), blockId);

        cluster.call(new ClientRequest.ReportBadBlocks(
                List.of(new ClientRequest.ReportBadBlocks.BadBlock(file.block(), List.of("storage-0", "storage-1")))));
        cluster.runSeconds(10);

        cluster.assertOrderCounts(1, 0);
        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @Test
    void successorDeletesTheReplicasOfANodeThatMissedTheDeletion() throws IOException {
        ScriptedCluster cluster = startCluster(1);
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.getStorageNode(0).crash();
        cluster.call(new ClientRequest.Delete("/file", false));
        cluster.runSeconds(5);
        long reusingBlockId = cluster.writeFile("/new", 3);
        cluster.failOver();

        cluster.nodes.startNode(cluster.getStorageNode(0));
        cluster.runSeconds(5);

        assertThat(cluster.findHolders(blockId)).isEmpty();
        cluster.assertOrderCounts(0, 3);
        cluster.assertReplicas(reusingBlockId, 3, BLOCK_LENGTH);
    }

    @Test
    void neverDeletesAReplicaThatNoRecordExplains() throws IOException {
        ScriptedCluster cluster = startCluster(1);
        cluster.writeFile("/file", 3);
        cluster.writeReplica(cluster.getStorageNode(0), new BlockVersion(500, 1, 0), BLOCK_LENGTH)
                .finalizeReplica();

        cluster.runSeconds(70);

        cluster.assertOrderCounts(0, 0);
    }

    private static ScriptedCluster startCluster(long seed) {
        return new ScriptedCluster(seed, 6, Map.of());
    }
}
