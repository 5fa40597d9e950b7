package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.editlog.EditRecords;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.server.MetadataState;
import org.keelfs.metadata.table.RowBudget;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** A file that was open at the backup is closed with at least its synced bytes, and no replica gets a new stamp. */
class RestoreOpenFilesTest extends RestoreFixture {
    @Test
    void stopsTheWriterAndSyncsItsBytesUnderTheOldStamp() throws IOException {
        OpenFile file = cluster.createFile("/open", 1, 0);
        long blockId = file.block().blockId();
        ReplicaWriter writer = cluster.writeReplica(getNode(0), file.block(), 700);

        restoreBackup(createBackup());

        assertFile("/open", blockId, 700, 1);
        assertThatThrownBy(() -> ScriptedCluster.writeBytes(writer, blockId, 800))
                .hasMessageContaining("stopped");
        getNode(0).losePower();
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(5);
        assertFile("/open", blockId, 700, 1);
        assertThat(getStore(0).findReplica(blockId).generationStamp())
                .isEqualTo(file.block().generation());
    }

    @ParameterizedTest
    @ValueSource(strings = {JAVA_CLIENT, GO_CLIENT})
    void keepsAnAppendWhoseReplicaHasMovedAndBeenDeleted(String clientName) throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        BlockVersion block = startAppend("/file", clientName);
        SimulatedBackup backup = createBackup();
        cluster.call(new ClientRequest.Complete("/file", 0, clientName, block));
        cluster.writeReplica(getNode(1), block, 2 * BLOCK_LENGTH).finalizeReplica();
        getNode(0).getDisk().delete(cluster.getReplicaFile(getNode(0), blockId));
        deleteFile("/file");

        restoreBackup(backup);
        assertFile("/file", blockId, 2 * BLOCK_LENGTH, 1);
        restoreBackup(backup);
        assertFile("/file", blockId, 2 * BLOCK_LENGTH, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {JAVA_CLIENT, GO_CLIENT})
    void closesAnUnusedAppendAndFilesWithoutBytes(String clientName) throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        cluster.call(new ClientRequest.Append("/file", clientName, false));
        BlockVersion unwrittenBlock = cluster.createFile("/unwritten", 3).block();
        cluster.writeReplica(getNode(0), unwrittenBlock, 0).sync();
        cluster.call(new ClientRequest.Create("/empty", 0644, clientName, true, false, true, 3, 1 << 20));

        restoreBackup(createBackup());

        assertFile("/file", blockId, BLOCK_LENGTH, 3);
        cluster.assertClosedWithLength("/unwritten", 0);
        cluster.assertClosedWithLength("/empty", 0);
    }

    /** Each file costs a thousand row accesses, so that a few thousand stand for the limit of open files. */
    @Test
    void closesManyOpenFilesInBoundedTasks() {
        cluster = new ScriptedCluster(1, 3, Map.of(), 1 << 20);
        int fileCount = 4500;
        for (int index = 0; index < fileCount; index++) {
            cluster.call(new ClientRequest.Create("/open/" + index, 0644, JAVA_CLIENT, true, false, true, 3, 1 << 20));
        }
        String directory = "/d".repeat(Limits.MAX_PATH_DEPTH - 2);
        cluster.call(new ClientRequest.Mkdirs(directory, 0755, true));
        cluster.call(new ClientRequest.Rename2("/open", directory + "/d", false, false));
        createBackup().restoreJournal(cluster.nodes);
        cluster.runSeconds(5);
        MetadataState state = cluster.nodes
                .findServer(cluster.awaitActiveServer())
                .getInstance()
                .getState();

        var _ = cluster.submitAdmin(
                AdminOperation.SAFE_MODE,
                SafeModeRequest.newBuilder()
                        .setAction(SafeModeRequest.Action.OVERRIDE_ROLLBACK)
                        .build());
        long deadlineNanos =
                cluster.simulation.nowNanos() + Duration.ofMinutes(5).toNanos();
        while (state.safeMode().isOn()) {
            try (RowBudget budget = RowBudget.open(Long.MAX_VALUE)) {
                cluster.simulation.step();
                assertThat(budget.getAccessCount())
                        .as("row accesses of one task")
                        .isLessThan(1_000_000);
            }
            assertThat(cluster.simulation.nowNanos()).isLessThan(deadlineNanos);
        }

        assertThat(state.namespace().getOpenFileCount()).isZero();
    }

    /** Go and Rust record no length, so only a replica shows whether the block had synced bytes. */
    @Test
    void closesABlockWhoseReplicasHaveLeftTheTrashOnlyAfterDeclareLost() throws IOException {
        OpenFile file = cluster.createFile("/open", 1, 0);
        long blockId = file.block().blockId();
        cluster.writeReplica(getNode(0), file.block(), 700).finalizeReplica();
        SimulatedBackup backup = createBackup();
        getNode(0).crash();
        getNode(0).getDisk().delete(cluster.getReplicaFile(getNode(0), blockId));
        cluster.nodes.startStoppedNodes();

        restoreBackup(backup);
        cluster.runSeconds(15);

        assertThat(cluster.call(new ClientRequest.IsFileClosed("/open"))).isFalse();
        assertThat(cluster.getStatus().getBlockers(0).getCause()).contains("no pipeline member has a replica");
        cluster.declareBlocksLost();
        cluster.runSeconds(15);
        cluster.assertClosedWithLength("/open", 0);
    }

    /** Its flushes involve no metadata server, and would be acknowledged although no file has their bytes. */
    @Test
    void stopsAWriterThatStartedAfterTheBackup() throws IOException {
        SimulatedBackup backup = createBackup();
        BlockVersion block = cluster.createFile("/later", 1, 0).block();
        ReplicaWriter writer = cluster.writeReplica(getNode(0), block, 700);

        restoreBackup(backup);

        assertThatThrownBy(() -> ScriptedCluster.writeBytes(writer, block.blockId(), 800))
                .hasMessageContaining("stopped");
        assertThat(cluster.findHolders(block.blockId())).hasSize(1);
    }

    /** Shorter replicas of the first block fill the first page of the listing. */
    @Test
    void sealsMoreBlocksThanRunAtOnceFromTheSecondPageOfTheTrash() throws IOException {
        int length = OrderProtocol.MAX_BLOCKS_PER_ORDER + 1;
        BlockVersion[] blocks = new BlockVersion[100];
        for (int index = 0; index < blocks.length; index++) {
            blocks[index] = cluster.createFile("/files/" + index, 1, 0).block();
        }
        for (int shortLength = 1; shortLength < length; shortLength++) {
            cluster.writeReplica(getNode(0), blocks[0], shortLength).finalizeReplica();
            getStore(0).deleteReplica(blocks[0].blockId(), blocks[0].generation());
        }
        for (BlockVersion block : blocks) {
            cluster.writeReplica(getNode(0), block, length).finalizeReplica();
        }
        SimulatedBackup backup = createBackup();
        cluster.call(new ClientRequest.Delete("/files", true));
        cluster.runSeconds(10);
        assertThat(getStore(0).listTrash()).hasSize(OrderProtocol.MAX_BLOCKS_PER_ORDER + blocks.length);

        restoreBackup(backup);

        for (int index = 0; index < blocks.length; index++) {
            assertFile("/files/" + index, blocks[index].blockId(), length, 1);
        }
    }

    @Test
    void waitsForAnUnreportedHolderAndFencesTheWriterMeanwhile() throws IOException {
        OpenFile file = cluster.createFile("/open", 3, 0, 1, 2);
        cluster.writeReplica(getNode(0), file.block(), 700).finalizeReplica();
        SimulatedBackup backup = createBackup();
        getNode(0).crash();
        restoreBackup(backup);

        assertThatThrownBy(() ->
                        cluster.call(new ClientRequest.UpdateBlockForPipeline(ScriptedCluster.WRITER, file.block())))
                .hasMessageContaining("lease");
        assertThat(cluster.call(new ClientRequest.RecoverLease("/open", "other")))
                .isFalse();
        cluster.runSeconds(15);
        assertThat(cluster.call(new ClientRequest.IsFileClosed("/open"))).isFalse();
        assertThatThrownBy(this::discardHistory).hasMessageContaining("1 files have been open");
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(15);

        assertFile("/open", file.block().blockId(), 700, 3);
        assertThat(getBlocks("/open").getFirst().block().generation())
                .isEqualTo(file.block().generation());
    }

    /** The discarded history recovered the block without the unacknowledged tail, and appended other bytes. */
    @Test
    void acceptsNoLaterStampWithOtherBytesThanTheSealedOnes() throws IOException {
        cluster = new ScriptedCluster(1, 4, Map.of());
        OpenFile file = cluster.createFile("/open", 3, 0, 1, 2);
        long blockId = file.block().blockId();
        SimulatedBackup backup = createBackup();
        cluster.writeReplica(getNode(0), file.block(), 900).sync();
        cluster.writeReplica(getNode(1), file.block(), 700).sync();
        cluster.writeReplica(getNode(2), file.block(), 700).sync();
        try (ReplicaWriter writer = getStore(2).resumeReplica(blockId, 0, 1000, 700, 700)) {
            ScriptedCluster.writeBytes(writer, blockId + 1, BLOCK_LENGTH);
            writer.finalizeReplica();
        }
        getNode(2).crash();
        restoreBackup(backup);
        cluster.killAndDeclareLost(getNode(2));
        cluster.runSeconds(15);
        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());

        cluster.nodes.startStoppedNodes();
        cluster.restartServers();
        cluster.runSeconds(15);

        assertFile("/open", blockId, 900, 3);
    }

    @Test
    void replacesAShorterReplicaOfTheDiscardedHistory() throws IOException {
        OpenFile file = cluster.createFile("/open", 3);
        long blockId = file.block().blockId();
        SimulatedBackup backup = createBackup();
        for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
            cluster.writeReplica(getNode(nodeIndex), new BlockVersion(blockId, 1000 + nodeIndex, 0), 700 + nodeIndex)
                    .finalizeReplica();
        }

        restoreBackup(backup);
        cluster.runSeconds(15);

        assertFile("/open", blockId, 702, 3);
    }

    @Test
    void trustsASingleMemberBesideALostOneOnlyAfterDeclareLost() throws IOException {
        OpenFile file = cluster.createFile("/open", 2, 0, 1);
        cluster.writeReplica(getNode(0), file.block(), 700).sync();
        SimulatedBackup backup = createBackup();
        getNode(1).crash();
        restoreBackup(backup);
        cluster.killAndDeclareLost(getNode(1));
        cluster.runSeconds(15);
        assertThat(cluster.getStatus().getBlockers(0).getCause()).contains("700", "a lost volume of storage-1");

        cluster.declareBlocksLost();
        cluster.runSeconds(15);

        assertFile("/open", file.block().blockId(), 700, 2);
        assertThat(cluster.getStatus().getBlockersList()).isEmpty();
    }

    @Test
    void closesNoFileAtTheLengthOfATruncatedCopy() throws IOException {
        cluster = new ScriptedCluster(1, 2, Map.of());
        OpenFile file = cluster.createFile("/open", 1, 0);
        long blockId = file.block().blockId();
        cluster.writeReplica(getNode(0), file.block(), 900).finalizeReplica();
        SimulatedBackup backup = createBackup();
        closeAndTruncate(file, 900, 300);
        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, getNode(0));
        cluster.runSeconds(10);
        getNode(0).crash();

        restoreBackup(backup);
        cluster.killAndDeclareLost(getNode(0));
        cluster.runSeconds(15);

        assertThat(cluster.call(new ClientRequest.IsFileClosed("/open"))).isFalse();
        assertThat(cluster.getStatus().getBlockers(0).getCause()).contains("300 of its bytes");
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(30);
        assertFile("/open", blockId, 900, 1);
    }

    @Test
    void prefersATrashedReplicaToATruncatedCopyWithALaterStamp() throws IOException {
        OpenFile file = cluster.createFile("/open", 1, 0);
        long blockId = file.block().blockId();
        cluster.writeReplica(getNode(0), file.block(), 900).finalizeReplica();
        SimulatedBackup backup = createBackup();
        getStore(0).deleteReplica(blockId, file.block().generation());
        cluster.writeReplica(getNode(0), new BlockVersion(blockId, 1000, 0), 300)
                .finalizeReplica();

        restoreBackup(backup);

        assertFile("/open", blockId, 900, 1);
    }

    @Test
    void keepsTheVerifiedPrefixOfAReplicaThatIsDamagedAfterTheBackupsBytes() throws IOException {
        OpenFile file = cluster.createFile("/open", 1, 0);
        long blockId = file.block().blockId();
        SimulatedBackup backup = createBackup();
        cluster.writeReplica(getNode(0), file.block(), 1500).finalizeReplica();
        corruptLastByte(0, blockId);

        restoreBackup(backup);
        cluster.runSeconds(15);
        cluster.declareBlocksLost();
        cluster.runSeconds(60);

        assertFile("/open", blockId, 1024, 1);
    }

    @Test
    void closesNoBlockAtALengthThatOnlyOneNodeHas() throws IOException {
        OpenFile file = cluster.createFile("/open", 3, 0, 1, 2);
        long blockId = file.block().blockId();
        SimulatedBackup backup = createBackup();
        cluster.writeReplica(getNode(0), file.block(), 900).sync();
        cluster.writeReplica(getNode(1), file.block(), 700).sync();
        cluster.writeReplica(getNode(2), file.block(), 700).sync();

        startRestore(backup);
        cluster.simulation.runUntil(() -> !cluster.nodes
                .findServer(cluster.nodes.guessActiveServer())
                .getInstance()
                .getState()
                .blocks()
                .isOpen(blockId));
        getNode(0).crash();
        cluster.killAndDeclareLost(getNode(0));
        cluster.runSeconds(30);

        assertFile("/open", blockId, 900, 2);
    }

    @Test
    void usesNoReplicaOfASkippedIncarnation() throws IOException {
        OpenFile file = cluster.createFile("/open", 2, 0, 1);
        long blockId = file.block().blockId();
        SimulatedBackup backup = createBackup();
        cluster.writeReplica(getNode(0), file.block(), 700).finalizeReplica();
        cluster.writeReplica(getNode(1), new BlockVersion(blockId, (1L << 48) + 1, 0), BLOCK_LENGTH)
                .finalizeReplica();

        restoreBackup(backup);
        cluster.runSeconds(15);

        assertFile("/open", blockId, 700, 2);
    }

    @Test
    void listsAnAppendWithoutAnyReplicaUntilItsFileIsDeleted() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        startAppend("/file", JAVA_CLIENT);
        SimulatedBackup backup = createBackup();
        SimulatedNode node = getNode(0);
        node.crash();
        node.getDisk().delete(cluster.getReplicaFile(node, blockId));
        cluster.nodes.startStoppedNodes();

        restoreBackup(backup);

        assertThat(cluster.getStatus().getBlockers(0).getCause()).contains("records " + BLOCK_LENGTH + " bytes");
        assertThat(cluster.callAdmin(RepairOperations.FSCK, FsckRequest.getDefaultInstance())
                        .getLostBlocks())
                .isOne();
        deleteFile("/file");
        assertThat(cluster.getStatus().getBlockersList()).isEmpty();
    }

    @Test
    void migrationCompletesARestoreOfFeatureVersion3() throws IOException {
        cluster = new ScriptedCluster(1, 3, Map.of("upgrade.initial-feature-version", "4"));
        OpenFile file = cluster.createFile("/open", 1, 0);
        cluster.writeReplica(getNode(0), file.block(), 700).sync();
        SimulatedBackup backup = createBackup().withFeatureVersion(FeatureVersion.V3);
        deleteFile("/open");
        EditRecord.Builder override = EditRecord.newBuilder();
        override.getSafeModeBuilder().getRollbackOverrideBuilder().setIncarnation(1);
        backup.restoreJournal(
                cluster.nodes, List.of(EditRecords.buildRecord(override, 0).toByteString()));
        cluster.runSeconds(15);

        assertFile("/open", file.block().blockId(), 700, 1);
    }

    @Test
    void closesNoFileInAManualSafeMode() throws IOException {
        OpenFile file = cluster.createFile("/open", 1, 0);
        cluster.writeReplica(getNode(0), file.block(), 700).sync();
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        startRestore(createBackup());
        cluster.runSeconds(10);
        assertThat(cluster.call(new ClientRequest.IsFileClosed("/open"))).isFalse();

        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.runSeconds(2);

        assertFile("/open", file.block().blockId(), 700, 1);
    }

    private void closeAndTruncate(OpenFile file, int length, int newLength) {
        BlockVersion block =
                new BlockVersion(file.block().blockId(), file.block().generation(), length);
        assertThat(cluster.call(new ClientRequest.Complete("/open", 0, ScriptedCluster.WRITER, block)))
                .isTrue();
        cluster.call(new ClientRequest.Truncate("/open", newLength, ScriptedCluster.WRITER));
    }
}
