package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.RestoreTrashRequest;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.ReplicaWriter;

/** {@code admin restore-trash}, with the only replica of a live block in the trash, as after a restore of the metadata. */
class RestoreTrashTest {
    private ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());
    private SimulatedNode node;
    private ReplicaStore store;
    private long blockId;

    @BeforeEach
    void moveReplicaToTrash() throws IOException {
        node = cluster.getStorageNode(0);
        store = cluster.getStore(node);
        blockId = cluster.writeFile("/file", 1, 0);
        store.deleteReplica(blockId, store.findReplica(blockId).generationStamp());
    }

    /** No server ever deletes a replica that it cannot explain, so restoring one would take its space for good. */
    @Test
    void leavesReplicasNewerThanTheMetadataInTheTrashUnlessNamed() throws IOException {
        BlockVersion laterBlock = new BlockVersion(blockId + 1, 1000, 0);
        try (ReplicaWriter writer = cluster.writeReplica(node, laterBlock, BLOCK_LENGTH)) {
            writer.finalizeReplica();
        }
        cluster.runSeconds(1);
        store.deleteReplica(laterBlock.blockId(), laterBlock.generation());
        assertThatThrownBy(() ->
                        cluster.callAdmin(RepairOperations.RESTORE_TRASH, RestoreTrashRequest.getDefaultInstance()))
                .hasMessageContaining("override-rollback");
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);

        cluster.callAdmin(RepairOperations.RESTORE_TRASH, RestoreTrashRequest.getDefaultInstance());

        cluster.assertReplicas(blockId, 1, BLOCK_LENGTH);
        assertThat(store.findReplica(laterBlock.blockId())).isNull();

        cluster.callAdmin(
                RepairOperations.RESTORE_TRASH,
                RestoreTrashRequest.newBuilder()
                        .addBlockIds(laterBlock.blockId())
                        .build());
        assertThat(store.findReplica(laterBlock.blockId())).isNotNull();
    }

    /** Otherwise they are the only entries left, and the next write purges them. */
    @Test
    void restoresTheAppendedReplicasOfBlocksThatHaveNoOther() throws IOException {
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            blockIds.add(cluster.writeFile("/file-" + index, 1, 0));
        }
        for (long appendedBlockId : blockIds) {
            restampReplica(appendedBlockId, 5000);
        }
        cluster.runSeconds(2);
        for (long appendedBlockId : blockIds) {
            store.deleteReplica(appendedBlockId, 5000);
        }
        cluster.runSeconds(2);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);

        assertThat(restoreTrash()).isEqualTo("Restored 4 replicas on 3 nodes");

        assertThat(store.listTrash()).isEmpty();
    }

    @Test
    void leavesAnAppendedReplicaInTheTrashWhileTheReportOfACurrentOneIsDelayed() throws IOException {
        SimulatedNode appendedNode = cluster.getStorageNode(1);
        writeFinalizedReplica(appendedNode, new BlockVersion(blockId, 1000, 0));
        cluster.runSeconds(2);
        cluster.getStore(appendedNode).deleteReplica(blockId, 1000);
        cluster.runSeconds(2);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);
        cluster.simulation.getNetwork().stallConnections(node, ReportProtocols.REPORT, Duration.ofSeconds(5));

        assertThat(restoreTrash()).isEqualTo("Restored 1 replicas on 3 nodes");

        assertThat(cluster.findHolders(blockId)).containsExactly(node);
    }

    @Test
    void restoresTheAppendedReplicaOfAnOpenBlockInsteadOfAnOlderOne() throws IOException {
        long stamp = store.listTrash().getFirst().replica().generationStamp();
        writeFinalizedReplica(node, new BlockVersion(blockId, stamp, 0));
        cluster.runSeconds(1);
        appendWithoutNewStamp("/file");
        trashUnderLaterStamp();

        restoreTrash();

        assertThat(store.findReplica(blockId).length()).isEqualTo(2 * BLOCK_LENGTH);
    }

    /** That history may have started from an earlier backup, and appended other bytes. */
    @Test
    void leavesAnAppendedReplicaOfASkippedIncarnationInTheTrash() throws IOException {
        long skippedStamp = (1L << 48) + 1;
        restoreOldestTrashEntry();
        restampReplica(blockId, skippedStamp);
        cluster.runSeconds(2);
        store.deleteReplica(blockId, skippedStamp);
        cluster.runSeconds(2);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);

        assertThat(restoreTrash()).isEqualTo("Restored 0 replicas on 3 nodes");
    }

    @Test
    @ExpectedToFail(
            value = "In safe mode, replicas that restore-trash returns for no file keep their space",
            withExceptions = AssertionError.class)
    void leavesTheReplicasOfDeletedFilesInTheTrash() throws IOException {
        long deletedBlockId = cluster.writeFile("/deleted", 1, 0);
        cluster.call(new ClientRequest.Delete("/deleted", false));
        cluster.simulation.runUntil(() -> store.findReplica(deletedBlockId) == null);
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);

        restoreTrash();
        cluster.runSeconds(30);

        assertThat(store.findReplica(deletedBlockId)).isNull();
    }

    @Test
    void recoveryOfAJavaAppendThatFollowedARestoreIgnoresTheBytesOfTheDiscardedHistory() throws IOException {
        restoreOldestTrashEntry();
        long stamp = store.findReplica(blockId).generationStamp();
        cluster.writeReplica(cluster.getStorageNode(1), new BlockVersion(blockId, stamp, 0), 2 * BLOCK_LENGTH)
                .finalizeReplica();
        overrideRollback();
        cluster.call(new ClientRequest.Append("/file", "DFSClient_1", false));
        store.deleteReplica(blockId, stamp);
        cluster.restartServers();
        cluster.runSeconds(20);

        cluster.call(new ClientRequest.RecoverLease("/file", "other"));
        cluster.runSeconds(15);

        assertThat(cluster.call(new ClientRequest.IsFileClosed("/file"))).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "A replica that changed after another restore hides the backup's replica in its node's trash",
            withExceptions = AssertionError.class)
    void namedBlockReplacesAReplicaOfASkippedIncarnation() throws IOException {
        writeFinalizedReplica(node, new BlockVersion(blockId, (1L << 48) + 1, 0));
        long stamp = store.listTrash().getFirst().replica().generationStamp();
        overrideRollback();

        restoreTrash();
        restoreNamedBlock();

        assertThat(store.findReplica(blockId).generationStamp()).isEqualTo(stamp);
    }

    @Test
    void failsWhileANodeIsSkipped() {
        node.crash();
        cluster.runSeconds(1);

        assertThatThrownBy(this::restoreTrash).hasMessageContainingAll("Restored 0 replicas", node.getName());

        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(5);
        assertThat(restoreTrash()).contains("Restored 1 replicas");
    }

    @Test
    void skipsANodeThatWasDeclaredLost() {
        cluster.killAndDeclareLost(cluster.getStorageNode(1));

        assertThat(restoreTrash()).isEqualTo("Restored 1 replicas on 2 nodes");
    }

    @Test
    void namedBlockReplacesAStaleReplicaOfAnOpenBlock() throws IOException {
        long stamp = store.listTrash().getFirst().replica().generationStamp();
        writeFinalizedReplica(node, new BlockVersion(blockId, stamp, 0));
        cluster.runSeconds(1);
        cluster.call(new ClientRequest.Append("/file", "DFSClient_1", false));
        cluster.call(new ClientRequest.RecoverLease("/file", "other"));
        cluster.runSeconds(5);
        appendWithoutNewStamp("/file");
        trashUnderLaterStamp();
        restoreOldestTrashEntry();
        assertThat(store.findReplica(blockId).generationStamp()).isEqualTo(stamp);

        restoreNamedBlock();

        assertThat(store.findReplica(blockId).generationStamp()).isEqualTo(1000);
    }

    @Test
    void namedBlockKeepsTheReplicaOfAnAppendThatFollowedTheRestore() throws IOException {
        overrideRollback();
        blockId = cluster.writeFile("/new", 1, 0);
        long stamp = store.findReplica(blockId).generationStamp();
        try (ReplicaWriter writer = store.resumeReplica(blockId, 0, stamp, BLOCK_LENGTH, BLOCK_LENGTH)) {
            ScriptedCluster.writeBytes(writer, blockId, 2 * BLOCK_LENGTH);
        }
        store.deleteReplica(blockId, stamp);
        writeFinalizedReplica(node, new BlockVersion(blockId, stamp, 0));
        cluster.runSeconds(1);
        cluster.call(new ClientRequest.Append("/new", "go-hdfs-1", false));

        restoreNamedBlock();

        assertThat(store.findReplica(blockId).length()).isEqualTo(BLOCK_LENGTH);
    }

    @Test
    void namedBlockReplacesAReplicaFromBeforeAGoAppend() throws IOException {
        long stamp = store.listTrash().getFirst().replica().generationStamp();
        writeFinalizedReplica(node, new BlockVersion(blockId, stamp, 0));
        cluster.runSeconds(1);
        appendWithoutNewStamp("/file");
        cluster.call(new ClientRequest.Complete(
                "/file", 0, "go-hdfs-1", new BlockVersion(blockId, stamp, 2 * BLOCK_LENGTH)));
        trashUnderLaterStamp();
        restoreOldestTrashEntry();

        restoreNamedBlock();

        assertThat(store.findReplica(blockId).generationStamp()).isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void namedBlockReplacesOnlyAStaleReplica(boolean stale) throws IOException {
        assertReplacedOnlyIfStale(stale);
    }

    private void assertReplacedOnlyIfStale(boolean stale) throws IOException {
        long stamp = store.listTrash().getFirst().replica().generationStamp();
        writeFinalizedReplica(node, new BlockVersion(blockId, stamp, 0));
        cluster.runSeconds(1);
        if (stale) {
            cluster.call(new ClientRequest.Append("/file", "DFSClient_1", false));
            cluster.call(new ClientRequest.RecoverLease("/file", "other"));
            cluster.runSeconds(5);
            assertThat(store.findReplica(blockId).generationStamp()).isGreaterThan(stamp);
        }
        try (ReplicaWriter writer = store.resumeReplica(blockId, 0, 1000, BLOCK_LENGTH, BLOCK_LENGTH)) {
            writer.finalizeReplica();
        }
        cluster.runSeconds(2);
        store.deleteReplica(blockId, 1000);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);
        restoreOldestTrashEntry();

        restoreNamedBlock();

        assertThat(store.findReplica(blockId).generationStamp()).isEqualTo(stale ? 1000 : stamp);
    }

    private void restampReplica(long replicaBlockId, long stamp) throws IOException {
        try (ReplicaWriter writer = store.resumeReplica(replicaBlockId, 0, stamp, BLOCK_LENGTH, BLOCK_LENGTH)) {
            writer.finalizeReplica();
        }
    }

    private void writeFinalizedReplica(SimulatedNode holder, BlockVersion block) throws IOException {
        try (ReplicaWriter writer = cluster.writeReplica(holder, block, BLOCK_LENGTH)) {
            writer.finalizeReplica();
        }
    }

    /** Doubles the length of the replica on {@code node} as Go does, and leaves the file open. */
    private BlockVersion appendWithoutNewStamp(String path) throws IOException {
        BlockVersion block = cluster.call(new ClientRequest.Append(path, "go-hdfs-1", false))
                .lastBlock()
                .block();
        try (ReplicaWriter writer =
                store.resumeReplica(block.blockId(), 0, block.generation(), BLOCK_LENGTH, BLOCK_LENGTH)) {
            ScriptedCluster.writeBytes(writer, block.blockId(), 2 * BLOCK_LENGTH);
            writer.finalizeReplica();
        }
        return block;
    }

    /** Leaves the appended replica in the trash, with a stamp that the metadata has not issued. */
    private void trashUnderLaterStamp() throws IOException {
        try (ReplicaWriter writer = store.resumeReplica(blockId, 0, 1000, 2 * BLOCK_LENGTH, 2 * BLOCK_LENGTH)) {
            writer.finalizeReplica();
        }
        cluster.runSeconds(2);
        store.deleteReplica(blockId, 1000);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);
    }

    /** Reports a replica with a stamp that the metadata has not issued, and accepts the rollback. */
    private void overrideRollback() throws IOException {
        try (ReplicaWriter writer = cluster.writeReplica(node, new BlockVersion(blockId + 100, 1000, 0), 1)) {
            writer.finalizeReplica();
        }
        cluster.runSeconds(2);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);
    }

    /** Does what the first order of {@code restore-trash} does if the newer entry has a stamp of the discarded history. */
    private void restoreOldestTrashEntry() throws IOException {
        store.restoreReplica(store.listTrash().getFirst());
    }

    private void restoreNamedBlock() {
        cluster.callAdmin(
                RepairOperations.RESTORE_TRASH,
                RestoreTrashRequest.newBuilder().addBlockIds(blockId).build());
    }

    private String restoreTrash() {
        return cluster.callAdmin(RepairOperations.RESTORE_TRASH, RestoreTrashRequest.getDefaultInstance())
                .getSummary();
    }

    @Test
    void waitsForANodeThatTakesMinutes() {
        node.setWorkerDelay(Duration.ofMinutes(3), Duration.ofMinutes(4));

        CompletableFuture<ActionResult> result =
                cluster.submitAdmin(RepairOperations.RESTORE_TRASH, RestoreTrashRequest.getDefaultInstance());
        cluster.simulation.runUntil(result::isDone, Duration.ofMinutes(9));

        assertThat(result.join().getSummary()).contains("Restored 1 replicas");
    }
}
