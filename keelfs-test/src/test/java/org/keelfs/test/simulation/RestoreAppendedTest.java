package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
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
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelfs.core.order.proto.Order;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.admin.proto.RestoreAppendedRequest;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.ReplicaWriter;

/** {@code admin restore-appended}. Replicas are extended without the server's knowledge, as if it had been restored. */
class RestoreAppendedTest {
    private static final long LATER_STAMP = 1000;

    private ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());

    /** The discarded history can have trimmed the replicas of members that have never restarted. */
    @Test
    void recoveryOfABlockFromBeforeARestoreWaitsForItsOnlyHolder() throws IOException {
        var file = cluster.createFile("/open", 3, 0, 1, 2);
        cluster.writeReplica(cluster.getStorageNode(0), file.block(), 700).finalizeReplica();
        appendToReplicas(cluster.writeFile("/file", 3), LATER_STAMP, 0, 1, 2);
        overrideRollback();
        restoreAppended();
        cluster.getStorageNode(0).crash();
        cluster.restartServers();
        cluster.runSeconds(20);

        cluster.call(new ClientRequest.RecoverLease("/open", "other"));
        cluster.runSeconds(15);
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(15);

        cluster.assertClosedWithLength("/open", 700);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void replacesTheBlockAtAnyIndexAndKeepsTheNewerReplicas(int index) throws IOException {
        for (String path : List.of("/file", "/second", "/third")) {
            cluster.writeFile(path, 3);
        }
        cluster.call(new ClientRequest.Concat("/file", List.of("/second", "/third")));
        List<Long> originalIds = getBlockIds("/file");
        long blockId = originalIds.get(index);
        appendToReplicas(blockId, LATER_STAMP, 0, 1, 2);
        overrideRollback();

        assertThat(restoreAppended()).isEqualTo("Restored 1 appended blocks");

        cluster.restartServers();
        cluster.runSeconds(20);
        List<Long> expectedIds = new ArrayList<>(originalIds);
        expectedIds.set(index, getBlockIds("/file").get(index));
        assertThat(getBlockIds("/file")).isEqualTo(expectedIds).doesNotContain(blockId);
        assertCopied(blockId, expectedIds.get(index));
        cluster.assertReplicas(blockId, 3, 2 * BLOCK_LENGTH);
        cluster.assertOrderCounts(0, 0);
        assertThat(cluster.getStatus().getSafeMode()).isFalse();
        assertThat(restoreAppended()).isEqualTo("Restored 0 appended blocks");

        cluster.writeFile("/fourth", 3);
        expectedIds.addAll(getBlockIds("/fourth"));
        cluster.call(new ClientRequest.Concat("/file", List.of("/fourth")));
        assertThat(getBlockIds("/file")).isEqualTo(expectedIds);
    }

    @Test
    @ExpectedToFail(
            value = "Replicas that were written after a restored backup keep their space for ever",
            withExceptions = AssertionError.class)
    void deletesTheNewerReplicasOfADeletedFile() throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        appendToReplicas(blockId, LATER_STAMP, 0, 1, 2);
        overrideRollback();
        restoreAppended();
        cluster.runSeconds(5);

        cluster.call(new ClientRequest.Delete("/file", false));
        cluster.runSeconds(120);

        assertThat(cluster.findHolders(blockId)).isEmpty();
    }

    @Test
    void restoresMoreBlocksThanRunAtOnce() throws IOException {
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            blockIds.add(cluster.writeFile("/file-" + index, 3));
        }
        for (long blockId : blockIds) {
            appendToReplicas(blockId, LATER_STAMP, 0, 1, 2);
        }
        overrideRollback();
        cluster.nodes.storageMachines.forEach(
                node -> node.setWorkerDelay(Duration.ofSeconds(1), Duration.ofSeconds(2)));

        assertThat(restoreAppended()).isEqualTo("Restored 20 appended blocks");

        for (int index = 0; index < 20; index++) {
            assertCopied(blockIds.get(index), getBlockIds("/file-" + index).getFirst());
        }
    }

    @Test
    void repairsFromOneReplicaThatWasAppendedToWithoutNewStamp() throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        appendToReplicas(blockId, getStore(0).findReplica(blockId).generationStamp(), 0);
        appendToReplicas(blockId, LATER_STAMP, 1, 2);
        corruptPrefix(blockId, 1, 2);
        overrideRollback();

        assertThat(restoreAppended()).isEqualTo("Restored 1 appended blocks");

        cluster.runSeconds(30);
        assertCopied(blockId, getBlockIds("/file").getFirst());
    }

    @Test
    void failsIfEveryReplicaIsCorrupt() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        appendToReplicas(blockId, LATER_STAMP, 0);
        corruptPrefix(blockId, 0);
        overrideRollback();

        assertThatThrownBy(this::restoreAppended)
                .hasMessageContainingAll("no node could copy 1 others", "--block " + blockId);
    }

    /** That history may have started from an earlier backup, in which the block was shorter. */
    @Test
    void copiesReplicasOfASkippedIncarnationOnlyWhenTheBlockIsNamed() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        appendToReplicas(blockId, (1L << 48) + 1, 0);
        overrideRollback();

        assertThatThrownBy(this::restoreAppended)
                .hasMessageContainingAll("Restored 0 appended blocks", "restore-appended --block " + blockId);
        assertThat(cluster.getOrders(Order.KindCase.COPY_PREFIX)).isEmpty();

        assertThat(restoreAppended(blockId)).isEqualTo("Restored 1 appended blocks");
        cluster.runSeconds(1);
        cluster.assertReplicas(
                getBlockIds("/file").getFirst(), 1, ScriptedCluster.createContents(blockId, BLOCK_LENGTH));
    }

    /** The recovery gives the block a stamp above those of the discarded history. */
    @Test
    void restoresReplicationOfABlockThatWasRecoveredAfterTheRestore() throws IOException {
        var file = cluster.createFile("/open", 3, 0, 1, 2);
        long blockId = file.block().blockId();
        for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
            cluster.writeReplica(cluster.getStorageNode(nodeIndex), file.block(), BLOCK_LENGTH)
                    .finalizeReplica();
            getStore(nodeIndex)
                    .resumeReplica(blockId, 0, LATER_STAMP, BLOCK_LENGTH, BLOCK_LENGTH)
                    .finalizeReplica();
        }
        overrideRollback();
        cluster.killAndDeclareLost(cluster.getStorageNode(2));
        cluster.call(new ClientRequest.RecoverLease("/open", "other"));
        cluster.runSeconds(15);
        cluster.assertClosedWithLength("/open", BLOCK_LENGTH);
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(15);

        assertThat(restoreAppended()).isEqualTo("Restored 1 appended blocks");

        cluster.runSeconds(30);
        assertCopied(blockId, getBlockIds("/open").getFirst());
        assertThat(getStore(2).findReplica(blockId).generationStamp()).isEqualTo(LATER_STAMP);
    }

    @Test
    void fsckListsARestoredOpenBlockWhoseOnlyReplicaIsStale() throws IOException {
        long otherBlockId = cluster.writeFile("/other", 1, 0);
        BlockVersion block = cluster.createFile("/open", 1, 0).block();
        BlockVersion staleVersion = new BlockVersion(block.blockId(), block.generation() - 1, 0);
        cluster.writeReplica(cluster.getStorageNode(0), staleVersion, BLOCK_LENGTH)
                .finalizeReplica();
        appendToReplicas(otherBlockId, LATER_STAMP, 0);
        overrideRollback();
        restoreAppended();
        cluster.runSeconds(5);

        FsckReport report = cluster.callAdmin(RepairOperations.FSCK, FsckRequest.getDefaultInstance());

        assertThat(report.getLostBlocks()).isOne();
    }

    @Test
    void restoresReplicationOfABlockWhoseOtherNodesHaveNewerReplicas() throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        appendToReplicas(blockId, LATER_STAMP, 0, 1);
        overrideRollback();

        assertThat(restoreAppended()).isEqualTo("Restored 1 appended blocks");

        cluster.runSeconds(30);
        assertCopied(blockId, getBlockIds("/file").getFirst());
        cluster.assertReplicas(blockId, 2, 2 * BLOCK_LENGTH);
    }

    @Test
    void restoresReplicationOfABlockWhoseOtherReplicasAreLongerUnderItsStamp() throws IOException {
        assertRepairedBesideLongerReplicas();
    }

    private void assertRepairedBesideLongerReplicas() throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        appendToReplicas(cluster.writeFile("/other", 1, 0), LATER_STAMP, 0);
        appendToReplicas(blockId, getStore(0).findReplica(blockId).generationStamp(), 0, 1);
        overrideRollback();

        restoreAppended();
        cluster.runSeconds(120);

        assertCopied(blockId, getBlockIds("/file").getFirst());
    }

    @Test
    void keepsLongerReplicasWithTheStampOfABlockThatHasItsReplication() throws IOException {
        assertLongerReplicasOutlastATrim();
    }

    private void assertLongerReplicasOutlastATrim() throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        appendToReplicas(cluster.writeFile("/other", 1, 0), LATER_STAMP, 0);
        appendToReplicas(blockId, getStore(0).findReplica(blockId).generationStamp(), 0, 1);
        overrideRollback();
        restoreAppended();

        cluster.call(new ClientRequest.SetReplication("/file", 1));
        cluster.runSeconds(120);

        assertThat(cluster.findHolders(blockId)).contains(cluster.getStorageNode(0), cluster.getStorageNode(1));
    }

    @Test
    void keepsLongerReplicasWithTheStampOfAReplacedBlockAfterItsSlotIsReused() throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        appendToReplicas(cluster.writeFile("/other", 1, 0), LATER_STAMP, 0);
        appendToReplicas(blockId, getStore(0).findReplica(blockId).generationStamp(), 0, 1);
        overrideRollback();
        restoreAppended();
        cluster.runSeconds(10);

        for (int index = 0; index < 3; index++) {
            cluster.writeFile("/new-" + index, 3);
        }
        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        cluster.restartServers();
        cluster.runSeconds(60);

        assertCopied(blockId, getBlockIds("/file").getFirst());
        cluster.assertReplicas(blockId, 2, 2 * BLOCK_LENGTH);
    }

    @Test
    void releasesTheBlockOfAFailedCopyInSafeMode() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        appendToReplicas(blockId, LATER_STAMP, 0);
        corruptPrefix(blockId, 0);
        overrideRollback();
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);

        assertThatThrownBy(this::restoreAppended).hasMessageContaining("no node could copy 1 others");

        assertThat(cluster.callAdmin(RepairOperations.FSCK, FsckRequest.getDefaultInstance())
                        .getOpenBlocks())
                .isZero();
    }

    @Test
    void keepsAReadableBlockWhileANodeIsUnreported() throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        appendToReplicas(blockId, LATER_STAMP, 0);
        overrideRollback();
        cluster.getStorageNode(2).crash();
        cluster.restartServers();
        cluster.runSeconds(5);

        assertThatThrownBy(this::restoreAppended)
                .hasMessageContainingAll("Restored 0 appended blocks", "1 readable blocks");
        assertThat(getBlockIds("/file")).containsExactly(blockId);
    }

    @Test
    void failsWhileTheOnlyHolderIsSkipped() throws IOException {
        appendToReplicas(cluster.writeFile("/file", 1, 0), LATER_STAMP, 0);
        overrideRollback();
        cluster.getStorageNode(0).crash();
        cluster.restartServers();
        cluster.runSeconds(5);

        assertThatThrownBy(this::restoreAppended).hasMessageContaining("storage-0");

        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(10);
        assertThat(restoreAppended()).isEqualTo("Restored 1 appended blocks");
    }

    @Test
    void replacesNoUnreportedReplicasByASingleCopy() throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        appendToReplicas(blockId, LATER_STAMP, 0);
        overrideRollback();
        cluster.getStorageNode(1).crash();
        cluster.getStorageNode(2).crash();
        cluster.restartServers();
        cluster.runSeconds(5);

        assertThatThrownBy(this::restoreAppended).hasMessageContaining("1 blocks have too few sources");

        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(10);
        assertThat(getBlockIds("/file")).containsExactly(blockId);
    }

    @Test
    void replacesNoUnreportedReplicaIfOnlyOneOfTwoSourcesIsCopied() throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        appendToReplicas(blockId, LATER_STAMP, 0, 1);
        overrideRollback();
        cluster.getStorageNode(2).crash();
        cluster.restartServers();
        cluster.runSeconds(5);
        corruptPrefix(blockId, 1);

        assertThatThrownBy(this::restoreAppended).hasMessageContaining("no node could copy 1 ");

        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(10);
        assertThat(getBlockIds("/file")).containsExactly(blockId);
    }

    @Test
    void keepsABlockThatHasItsReplication() throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        appendToReplicas(blockId, LATER_STAMP, 0, 1);
        overrideRollback();
        cluster.call(new ClientRequest.SetReplication("/file", 1));

        assertThat(restoreAppended()).isEqualTo("Restored 0 appended blocks");
        assertThat(getBlockIds("/file")).containsExactly(blockId);
    }

    /** A Go append of the discarded history can have left a longer replica under the block's stamp on an absent node. */
    @Test
    void goAppendsToABlockFromBeforeARestoreUnderANewId() throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        appendToReplicas(cluster.writeFile("/other", 1, 0), LATER_STAMP, 0);
        overrideRollback();
        restoreAppended();
        cluster.runSeconds(5);

        long appendedBlockId = cluster.call(new ClientRequest.Append("/file", "go-hdfs-1", false))
                .lastBlock()
                .block()
                .blockId();

        assertThat(appendedBlockId).isNotEqualTo(blockId);
        assertCopied(blockId, appendedBlockId);
    }

    @Test
    @ExpectedToFail(
            value = "The first Go or Rust append to a file from before a restore can fail its open readers",
            withExceptions = AssertionError.class)
    void keepsTheBlockIdThatAReaderHasLocatedThroughAGoAppend() throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        appendToReplicas(cluster.writeFile("/other", 1, 0), LATER_STAMP, 0);
        overrideRollback();
        restoreAppended();
        cluster.runSeconds(5);

        cluster.call(new ClientRequest.Append("/file", "go-hdfs-1", false));

        assertThat(getBlockIds("/file")).containsExactly(blockId);
    }

    @Test
    void refusesBeforeTheOverride() throws IOException {
        appendToReplicas(cluster.writeFile("/file", 1, 0), LATER_STAMP, 0);
        cluster.runSeconds(2);

        assertThatThrownBy(this::restoreAppended).hasMessageContaining("override-rollback");
    }

    private void appendToReplicas(long blockId, long stamp, int... nodeIndexes) throws IOException {
        for (int nodeIndex : nodeIndexes) {
            try (ReplicaWriter writer =
                    getStore(nodeIndex).resumeReplica(blockId, 0, stamp, BLOCK_LENGTH, BLOCK_LENGTH)) {
                ScriptedCluster.writeBytes(writer, blockId, 2 * BLOCK_LENGTH);
                writer.finalizeReplica();
            }
        }
    }

    private void corruptPrefix(long blockId, int... nodeIndexes) throws IOException {
        for (int nodeIndex : nodeIndexes) {
            cluster.corruptReplica(cluster.getStorageNode(nodeIndex), blockId, 2 * BLOCK_LENGTH);
        }
    }

    private void overrideRollback() {
        cluster.runSeconds(2);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);
    }

    private String restoreAppended(Long... blockIds) {
        return cluster.callAdmin(
                        RepairOperations.RESTORE_APPENDED,
                        RestoreAppendedRequest.newBuilder()
                                .addAllBlockIds(List.of(blockIds))
                                .build())
                .getSummary();
    }

    private List<Long> getBlockIds(String path) {
        return cluster.call(new ClientRequest.GetBlockLocations(path, 0, Long.MAX_VALUE)).blocks().stream()
                .map(located -> located.block().blockId())
                .toList();
    }

    private void assertCopied(long sourceBlockId, long blockId) throws IOException {
        cluster.assertReplicas(blockId, 3, ScriptedCluster.createContents(sourceBlockId, BLOCK_LENGTH));
    }

    private ReplicaStore getStore(int nodeIndex) {
        return cluster.getStore(cluster.getStorageNode(nodeIndex));
    }
}
