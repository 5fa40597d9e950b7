package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.ReportBadBlocks;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** Lease recovery and truncation, from the client's call down to the replicas. */
class BlockRecoveryTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of());
    private final OpenFile file = cluster.createFile("/file", 3, 0, 1, 2);
    private final long blockId = file.block().blockId();

    @Test
    void takesTheLongestReplicaAndClosesWithTheMinimumCount() throws IOException {
        writeReplicas(2100, 1400, 700);

        startRecovery();
        for (int attempt = 0; attempt < 1000 && !isClosed(); attempt++) {
            cluster.simulation.runFor(Duration.ofMillis(1));
        }

        assertThat(cluster.call(new ClientRequest.GetBlockLocations("/file", 0, 1))
                        .blocks()
                        .getFirst()
                        .nodes())
                .hasSizeGreaterThanOrEqualTo(2);
        cluster.runSeconds(10);
        cluster.assertReplicas(blockId, 3, 2100);
    }

    @Test
    void recoversABlockWhoseFenceTakesLongerThanTheOrderTimeout() throws IOException {
        ScriptedCluster slow = new ScriptedCluster(1, 3, Map.of());
        OpenFile file = slow.createFile("/file", 1, 0);
        slow.writeReplica(slow.getStorageNode(0), file.block(), 700).sync();
        slow.simulation.getNetwork().setMessageObserver((_, target, message) -> {
            if (message instanceof Order order && order.hasFence()) {
                target.setWorkerDelay(Duration.ofSeconds(150), Duration.ofSeconds(151));
            } else if (message instanceof OrderResult) {
                slow.getStorageNode(0).setWorkerDelay(Duration.ZERO, Duration.ofMillis(1));
            }
        });

        slow.call(new ClientRequest.RecoverLease("/file", "other"));
        slow.runSeconds(600);

        slow.assertClosedWithLength("/file", 700);
    }

    /** HDFS-10240. */
    @Test
    void fencesTheWriterAtTheNodesAndAtTheServer() throws IOException {
        List<ReplicaWriter> writers = writeReplicas(1400, 1400, 1400);
        cluster.getStorageNode(2).pause();

        startRecovery();
        cluster.simulation.runFor(Duration.ofMillis(200));

        assertThatThrownBy(() -> writers.getFirst().finalizeReplica()).isInstanceOf(ReplicaException.class);
        assertThatThrownBy(() -> cluster.simulation.awaitResult(cluster.submitComplete(file, 1400)))
                .hasMessageContaining("does not hold the lease");
        cluster.getStorageNode(2).resume();
        cluster.runSeconds(5);
        assertClosedWithLength(1400);
        cluster.assertReplicas(blockId, 3, 1400);
    }

    /** HDFS-15725. */
    @Test
    void closesAFileWhoseWriterDiedBetweenCompleteAndFinalize() throws IOException {
        writeReplicas(1400, 1400, 1400);
        CompletableFuture<Boolean> complete = cluster.submitComplete(file, 1400);
        cluster.runSeconds(1);
        assertThat(complete).isNotDone();

        startRecovery();
        cluster.runSeconds(2);

        assertClosedWithLength(1400);
        assertThat(cluster.call(new ClientRequest.Append("/file", "other", false))
                        .lastBlock()
                        .nodes())
                .hasSize(3);
    }

    /** HDFS-11576. */
    @Test
    void letsASlowAttemptFinishWhileRecoveryIsRequestedAgain() throws IOException {
        writeReplicas(1400, 1400, 1400);
        file.members().forEach(node -> node.setWorkerDelay(Duration.ofSeconds(6), Duration.ofSeconds(7)));

        for (int second = 0; second < 30; second++) {
            startRecovery();
            cluster.runSeconds(1);
        }

        assertClosedWithLength(1400);
        assertThat(cluster.getOrders(Order.KindCase.FENCE)).hasSize(3);
    }

    /** HDFS-11576. */
    @Test
    void repeatsAnAttemptThatWasLost() throws IOException {
        writeReplicas(1400, 1400, 1400);
        startRecovery();
        cluster.simulation.runUntil(
                () -> cluster.getOrders(Order.KindCase.FENCE).size() == 3);

        file.members().forEach(SimulatedNode::crash);
        cluster.runSeconds(3);
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(10);

        assertClosedWithLength(1400);
    }

    @Test
    void successorFinishesTheRecovery() throws IOException {
        writeReplicas(1400, 1400, 1400);
        startRecovery();
        cluster.simulation.runUntil(
                () -> !cluster.getOrders(Order.KindCase.FINALIZE).isEmpty());

        cluster.failOver();
        cluster.runSeconds(10);

        assertClosedWithLength(1400);
        cluster.assertReplicas(blockId, 3, 1400);
    }

    @Test
    void doesWithoutDeadMembersIfOneHasNotRestarted() throws IOException {
        writeReplicas(1400, 1400, 1400);
        cluster.getStorageNode(0).losePower();
        cluster.getStorageNode(1).crash();

        startRecovery();
        cluster.runSeconds(3);

        assertClosedWithLength(1400);
        cluster.assertReplicas(blockId, 2, 1400);
    }

    @Test
    void doesNotCommitASingleReplicaWhileOtherMembersCanReturn() throws IOException {
        for (ReplicaWriter writer : writeReplicas(1400, 1400, 1400)) {
            writer.sync();
        }
        cluster.getStorageNode(1).crash();
        cluster.getStorageNode(2).crash();
        startRecovery();
        cluster.simulation.runUntil(
                () -> !cluster.getOrders(Order.KindCase.COPY).isEmpty());

        cluster.corruptReplica(cluster.getStorageNode(0), blockId);
        cluster.runSeconds(10);
        assertThat(isClosed()).isFalse();

        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(15);
        assertClosedWithLength(1400);
        cluster.assertReplicas(blockId, 3, 1400);
    }

    @Test
    void waitsForAnUnreachableMemberWhenTheOthersHaveRestarted() throws IOException {
        writeReplicas(700, 700, 1400);
        cluster.getStorageNode(0).crash();
        cluster.getStorageNode(1).crash();
        cluster.nodes.startStoppedNodes();
        cluster.getStorageNode(2).pause();

        startRecovery();
        cluster.runSeconds(60);
        assertThat(isClosed()).isFalse();

        cluster.getStorageNode(2).resume();
        cluster.runSeconds(10);
        assertClosedWithLength(1400);
    }

    @Test
    void staysOpenWhenEveryMemberIsLost() throws IOException {
        for (ReplicaWriter writer : writeReplicas(1400, 1400, 1400)) {
            writer.sync();
        }
        cluster.killAndDeclareLost(file.members().toArray(SimulatedNode[]::new));

        startRecovery();
        cluster.runSeconds(30);
        assertThat(isClosed()).isFalse();

        cluster.nodes.startNode(cluster.getStorageNode(1));
        cluster.nodes.startNode(cluster.getStorageNode(2));
        cluster.runSeconds(10);
        assertClosedWithLength(1400);
    }

    @Test
    void keepsFlushedBytesThatOnlyLostMembersMayHave() throws IOException {
        for (int index = 0; index < 2; index++) {
            cluster.writeReplica(cluster.getStorageNode(index), file.block(), 1400)
                    .sync();
        }
        cluster.call(new ClientRequest.Fsync("/file", 0, ScriptedCluster.WRITER, 1400));
        cluster.killAndDeclareLost(cluster.getStorageNode(0), cluster.getStorageNode(1));

        startRecovery();
        cluster.runSeconds(30);
        assertThat(isClosed()).isFalse();

        cluster.nodes.startNode(cluster.getStorageNode(1));
        cluster.runSeconds(10);
        assertClosedWithLength(1400);
    }

    @Test
    void keepsSyncedBytesWhenTheOnlyMemberLeftHasAnOldDisk() throws IOException {
        List<ReplicaWriter> writers = writeReplicas(700, 1400, 1400);
        for (ReplicaWriter writer : writers) {
            writer.sync();
        }
        restartFirstMemberAndLoseTheOthers();

        startRecovery();
        cluster.runSeconds(30);
        assertThat(isClosed()).isFalse();

        cluster.nodes.startNode(cluster.getStorageNode(1));
        cluster.runSeconds(10);
        assertClosedWithLength(1400);
    }

    @Test
    void closesOnOneRestartedMemberWhenTheOperatorGivesUpTheOthers() throws IOException {
        writeReplicas(1400, 1400, 1400).getFirst().sync();
        restartFirstMemberAndLoseTheOthers();
        startRecovery();
        cluster.runSeconds(10);

        assertThat(cluster.callAdmin(RepairOperations.PREVIEW_BLOCK_LOSS, Empty.getDefaultInstance())
                        .getSummary())
                .contains("0 blocks have no reported replica", "1 open blocks cannot be recovered");
        assertThat(isClosed()).isFalse();
        cluster.declareBlocksLost();
        cluster.runSeconds(5);

        assertClosedWithLength(1400);
    }

    @Test
    void doesNotCommitASingleReplicaWhenEveryOtherNodeIsLost() throws IOException {
        for (ReplicaWriter writer : writeReplicas(1400, 1400, 1400)) {
            writer.sync();
        }
        cluster.killAndDeclareLost(cluster.getStorageNode(1), cluster.getStorageNode(2), cluster.getStorageNode(3));
        startRecovery();
        cluster.runSeconds(30);

        cluster.corruptReplica(cluster.getStorageNode(0), blockId);
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(20);

        assertClosedWithLength(1400);
        cluster.assertReplicas(blockId, 3, 1400);
    }

    @Test
    void recoversFromAReplicaThatAnAppendLeftOutWhenItsMembersHaveNone() throws IOException {
        cluster.finishFile(file, file.members(), 1400);
        cluster.runSeconds(1);
        cluster.killAndDeclareLost(cluster.getStorageNode(2), cluster.getStorageNode(3));
        cluster.runSeconds(1);
        assertThat(cluster.call(new ClientRequest.Append("/file", "appender", false))
                        .lastBlock()
                        .nodes())
                .hasSize(2);
        for (SimulatedNode member : List.of(cluster.getStorageNode(0), cluster.getStorageNode(1))) {
            cluster.getStore(member).deleteReplica(blockId, file.block().generation());
        }
        cluster.nodes.startStoppedNodes();

        startRecovery();
        cluster.runSeconds(20);

        assertClosedWithLength(1400);
        cluster.assertReplicas(blockId, 3, 1400);
    }

    @Test
    void ignoresALongerReplicaThatIsCorrupt() throws IOException {
        writeReplicas(2100, 1400, 1400).getFirst().sync();
        cluster.corruptReplica(cluster.getStorageNode(0), blockId);

        startRecovery();
        cluster.runSeconds(10);

        assertClosedWithLength(1400);
        cluster.assertReplicas(blockId, 3, 1400);
    }

    @Test
    void sendsNoOrderInSafeMode() throws IOException {
        OpenFile closedFile = cluster.createFile("/closed", 1, 3);
        cluster.finishFile(closedFile, closedFile.members(), 700);
        writeReplicas(1400, 1400, 1400);
        cluster.getStorageNode(0).crash();
        cluster.getStorageNode(1).crash();
        cluster.getStorageNode(2).pause();
        startRecovery();
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);

        cluster.getStorageNode(2).resume();
        cluster.call(
                new ReportBadBlocks(List.of(new ReportBadBlocks.BadBlock(closedFile.block(), List.of("storage-3")))));
        cluster.runSeconds(5);
        assertThat(cluster.orders).allMatch(received -> received.order().hasFence());
        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.runSeconds(5);

        assertClosedWithLength(1400);
    }

    @Test
    void dropsABlockThatNoMemberHas() {
        startRecovery();
        cluster.runSeconds(2);

        assertClosedWithLength(0);
    }

    @Test
    void refusesAnAppendRetryablyUntilRepairReachesARaisedMinimumCount() throws IOException {
        cluster.writeFile("/single", 1, 0);
        cluster.getStorageNode(0).setWorkerDelay(Duration.ofSeconds(7), Duration.ofSeconds(8));
        cluster.call(new ClientRequest.SetReplication("/single", 3));
        ClientRequest.Append append = new ClientRequest.Append("/single", "other", false);

        for (int second = 0; second < 7; second++) {
            assertThatThrownBy(() -> cluster.call(append))
                    .rootCause()
                    .hasFieldOrPropertyWithValue("kind", ErrorKind.RETRIABLE);
            cluster.runSeconds(1);
        }
        cluster.getStorageNode(0).setWorkerDelay(Duration.ZERO, Duration.ofMillis(1));
        cluster.runSeconds(30);

        assertThat(cluster.call(append).lastBlock().nodes()).hasSize(3);
    }

    @Test
    void waitsForTheLongestReplicaWhileItsVolumeIsTimedOut() throws IOException {
        SimulatedDisk disk = keepOnlyFirstReplicaComplete();
        SimulatedCluster.VOLUMES.forEach(volume -> disk.hangOperations(volume, 1));
        startRecovery();
        cluster.runSeconds(10);
        assertThat(isClosed()).isFalse();

        disk.clearFaults();
        cluster.runSeconds(60);

        assertClosedWithLength(1400);
    }

    /** The node's volumes keep reporting, so only its answer to the fence tells that the replica may return. */
    @Test
    void waitsForTheLongestReplicaWhileItsFileHasDisappeared() throws IOException {
        SimulatedDisk disk = keepOnlyFirstReplicaComplete();
        cluster.getStorageNode(0).crash();
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(2);
        Path replicaFile = disk.findFiles(SimulatedCluster.DATA_DIRECTORY).stream()
                .filter(path -> path.getFileName().toString().startsWith(blockId + "_"))
                .findFirst()
                .orElseThrow();
        Path hiddenFile = replicaFile.resolveSibling("hidden");
        cluster.getStorageNode(0).getRuntime().getDisk().rename(replicaFile, hiddenFile);
        startRecovery();
        cluster.runSeconds(5);
        assertThat(isClosed()).isFalse();

        cluster.getStorageNode(0).getRuntime().getDisk().rename(hiddenFile, replicaFile);
        cluster.runSeconds(60);

        assertClosedWithLength(1400);
    }

    /** Leaves 1,400 bytes on storage node 0, and 700 on the restarted others. Returns the disk of node 0. */
    private SimulatedDisk keepOnlyFirstReplicaComplete() throws IOException {
        writeReplicas(1400, 700, 700);
        cluster.getStorageNode(1).crash();
        cluster.getStorageNode(2).crash();
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(2);
        return cluster.getStorageNode(0).getDisk();
    }

    /** Writes open replicas on storage nodes 0, 1 and 2. */
    private List<ReplicaWriter> writeReplicas(int... lengths) throws IOException {
        List<ReplicaWriter> writers = new ArrayList<>();
        for (int index = 0; index < lengths.length; index++) {
            writers.add(cluster.writeReplica(cluster.getStorageNode(index), file.block(), lengths[index]));
        }
        return writers;
    }

    private void restartFirstMemberAndLoseTheOthers() {
        cluster.getStorageNode(0).crash();
        cluster.nodes.startStoppedNodes();
        cluster.killAndDeclareLost(cluster.getStorageNode(1), cluster.getStorageNode(2));
    }

    private void startRecovery() {
        cluster.call(new ClientRequest.RecoverLease("/file", "other"));
    }

    private boolean isClosed() {
        return cluster.call(new ClientRequest.IsFileClosed("/file"));
    }

    private void assertClosedWithLength(long length) {
        cluster.assertClosedWithLength("/file", length);
    }
}
