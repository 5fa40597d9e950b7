package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import com.google.protobuf.ByteString;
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
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.AppendResult;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.editlog.EditRecords;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.storage.replica.ReplicaWriter;

/** After {@code override-rollback} alone, a file that was closed at the backup has exactly its bytes. */
class RestoreClosedFilesTest extends RestoreFixture {
    /** What an append after a restore had before feature version 4. */
    private static final long SKIPPED_STAMP = (1L << 48) + 1;

    @ParameterizedTest
    @ValueSource(strings = {JAVA_CLIENT, GO_CLIENT})
    void restoresANewerBackupAfterAnAppendToAnOlderOne(String clientName) throws IOException, ClientException {
        long blockId = cluster.writeFile("/file", 3);
        SimulatedBackup older = createBackup();
        appendToFile("/file", clientName);
        SimulatedBackup newer = createBackup();

        restoreBackup(older);
        assertFile("/file", blockId, BLOCK_LENGTH, 3);
        appendZeros("/file", clientName);
        SimulatedBackup branched = createBackup();
        byte[] branchedBytes = readFile("/file");

        restoreBackup(newer);
        assertFile("/file", blockId, 2 * BLOCK_LENGTH, 3);
        restoreBackup(branched);
        assertThat(readFile("/file")).isEqualTo(branchedBytes).hasSize(BLOCK_LENGTH + 100);
        restoreBackup(older);
        assertFile("/file", blockId, BLOCK_LENGTH, 3);
        cluster.assertOrderCounts(0, 0);
    }

    @Test
    void restoresExactlyTheReplicasThatTheFilesLack() throws IOException {
        long earlierBlockId = cluster.writeFile("/deleted-earlier", 3);
        deleteFile("/deleted-earlier");
        long trimmedBlockId = cluster.writeFile("/trimmed", 3);
        cluster.call(new ClientRequest.SetReplication("/trimmed", 2));
        long appendedBlockId = cluster.writeFile("/appended", 3);
        cluster.runSeconds(10);
        SimulatedBackup backup = createBackup();
        appendToFile("/appended", JAVA_CLIENT);
        long laterBlockId = cluster.writeFile("/later", 3);
        deleteFile("/trimmed");
        deleteFile("/appended");
        deleteFile("/later");
        cluster.orders.clear();

        restoreBackup(backup);

        assertFile("/trimmed", trimmedBlockId, BLOCK_LENGTH, 2);
        assertFile("/appended", appendedBlockId, BLOCK_LENGTH, 3);
        assertThat(cluster.findHolders(earlierBlockId)).isEmpty();
        assertThat(cluster.findHolders(laterBlockId)).isEmpty();
        cluster.runSeconds(30);
        cluster.assertOrderCounts(0, 0);
    }

    @Test
    void restoresTheTrashOfANodeThatReportsAfterAFailover() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        SimulatedBackup backup = createBackup();
        deleteFile("/file");
        getNode(0).crash();
        startRestore(backup);
        cluster.runSeconds(10);
        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.failOver();
        cluster.runSeconds(10);

        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(10);

        assertFile("/file", blockId, BLOCK_LENGTH, 1);
    }

    /** A write can purge the trash, and coverage does not wait for the last few blocks. */
    @Test
    void staysInSafeModeThroughAFailoverUntilASlowNodeHasRestoredItsTrash() throws IOException {
        cluster = new ScriptedCluster(1, 3, Map.of("safemode.threshold", "0.0"));
        long blockId = cluster.writeFile("/file", 1, 0);
        SimulatedBackup backup = createBackup();
        deleteFile("/file");
        getNode(0).stallWorkerPool("cleanup", Duration.ofMinutes(3));
        startRestore(backup);
        cluster.runSeconds(10);
        cluster.failOver();
        cluster.runSeconds(10);

        assertThat(cluster.getStatus().getExitConditionsList())
                .filteredOn(condition -> !condition.getMet())
                .singleElement()
                .satisfies(condition -> assertThat(condition.getDetail()).contains("trash"));
        awaitSafeModeEnd();
        assertFile("/file", blockId, BLOCK_LENGTH, 1);
    }

    /** The server sees neither a closed connection nor a silent node. */
    @Test
    void repeatsTheListingOfANodeThatLostPowerAndReturnedAtOnce() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        SimulatedBackup backup = createBackup();
        deleteFile("/file");
        getNode(0).stallWorkerPool("cleanup", Duration.ofMinutes(3));
        startRestore(backup);
        cluster.runSeconds(3);

        getNode(0).losePower();
        cluster.nodes.startStoppedNodes();
        awaitSafeModeEnd();

        assertFile("/file", blockId, BLOCK_LENGTH, 1);
    }

    @Test
    void retriesAnEntryThatCouldNotBeRestored() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        SimulatedBackup backup = createBackup();
        deleteFile("/file");
        SimulatedDisk disk = getNode(0).getDisk();
        disk.findFiles(SimulatedCluster.DATA_DIRECTORY).stream()
                .filter(file -> file.getFileName().toString().contains("-" + blockId + "_"))
                .forEach(disk::failOperations);
        startRestore(backup);
        cluster.runSeconds(10);
        assertThat(cluster.findHolders(blockId)).isEmpty();

        disk.clearFaults();
        awaitSafeModeEnd();

        assertFile("/file", blockId, BLOCK_LENGTH, 1);
    }

    @Test
    void replacesAStaleReplicaByTheOneInTheTrash() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        appendToFile("/file", JAVA_CLIENT);
        SimulatedBackup backup = createBackup();
        deleteFile("/file");
        backup.restoreJournal(cluster.nodes);
        cluster.writeReplica(getNode(0), new BlockVersion(blockId, 1, 0), BLOCK_LENGTH)
                .finalizeReplica();

        restoreBackup(backup);

        assertFile("/file", blockId, 2 * BLOCK_LENGTH, 1);
    }

    @Test
    void usesNoReplicaOfASkippedIncarnationAndReplacesItByTheOneInTheTrash() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        SimulatedBackup backup = createBackup();
        deleteFile("/file");
        backup.restoreJournal(cluster.nodes);
        for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
            try (ReplicaWriter writer =
                    cluster.writeReplica(getNode(nodeIndex), new BlockVersion(blockId, SKIPPED_STAMP, 0), 0)) {
                ScriptedCluster.writeBytes(writer, blockId + 1, 2 * BLOCK_LENGTH);
                writer.finalizeReplica();
            }
        }

        restoreBackup(backup);

        assertFile("/file", blockId, BLOCK_LENGTH, 1);
        assertThat(getStore(1).findReplica(blockId).generationStamp()).isEqualTo(SKIPPED_STAMP);
    }

    /** The server rejects those replicas when the nodes report, before the override. */
    @Test
    void restartedNodesServeAppendedReplicasAtTheFirstRead() throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        SimulatedBackup backup = createBackup();
        appendToFile("/file", JAVA_CLIENT);
        cluster.nodes.storageMachines.forEach(node -> node.crash());
        cluster.nodes.startStoppedNodes();

        restoreBackup(backup);

        assertFile("/file", blockId, BLOCK_LENGTH, 3);
    }

    @Test
    void copiesToANodeThatTheDiscardedHistoryHasFenced() throws IOException {
        long blockId = cluster.writeFile("/file", 2, 0, 1);
        SimulatedBackup backup = createBackup();
        assertThatThrownBy(() -> getStore(2).fenceReplica(blockId, 1000)).isInstanceOf(IOException.class);
        restoreBackup(backup);

        cluster.call(new ClientRequest.SetReplication("/file", 3));
        cluster.runSeconds(10);

        assertFile("/file", blockId, BLOCK_LENGTH, 3);
    }

    @Test
    void restoresABackupOfFeatureVersion3WhileANodeIsDown() throws IOException {
        cluster = new ScriptedCluster(1, 3, Map.of("upgrade.initial-feature-version", "4"));
        long blockId = cluster.writeFile("/file", 2, 0, 1);
        SimulatedBackup backup = createBackup().withFeatureVersion(FeatureVersion.V3);
        appendToFile("/file", GO_CLIENT);
        getNode(2).crash();

        restoreBackup(backup);

        assertFile("/file", blockId, BLOCK_LENGTH, 2);
    }

    /** Before feature version 3, a Go append after a restore extended the block under its old stamp. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsNoDiscardedReplicaOfARestoreBeforeFeatureVersion3(boolean restoredAgain) throws IOException {
        cluster = new ScriptedCluster(1, 3, Map.of("upgrade.initial-feature-version", "4"));
        long blockId = cluster.writeFile("/file", 1, 0);
        List<ByteString> overrides = new ArrayList<>(List.of(createOverrideRecord(1, 0)));
        if (restoredAgain) {
            overrides.add(createOverrideRecord(2, 1000));
        }
        createBackup().withFeatureVersion(FeatureVersion.V3).restoreJournal(cluster.nodes, overrides);
        try (ReplicaWriter writer = cluster.writeReplica(getNode(1), new BlockVersion(blockId, 1000, 0), 0)) {
            ScriptedCluster.writeBytes(writer, blockId + 1, 2 * BLOCK_LENGTH);
            writer.finalizeReplica();
        }
        cluster.runSeconds(10);

        cluster.runSeconds(5);
        assertFile("/file", blockId, BLOCK_LENGTH, 1);

        SimulatedBackup finalizedBackup = createBackup();
        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        cluster.restartServers();
        cluster.runSeconds(10);
        assertFile("/file", blockId, BLOCK_LENGTH, 1);

        restoreBackup(finalizedBackup);
        assertFile("/file", blockId, BLOCK_LENGTH, 1);
    }

    @Test
    void acceptsTheAppendedReplicasOfARestoreOfFeatureVersion3() throws IOException {
        cluster = new ScriptedCluster(1, 3, Map.of("upgrade.initial-feature-version", "4"));
        long blockId = cluster.writeFile("/file", 3);
        SimulatedBackup backup = createBackup().withFeatureVersion(FeatureVersion.V3);
        appendToFile("/file", JAVA_CLIENT);
        backup.restoreJournal(cluster.nodes, List.of(createOverrideRecord(1, 1000)));
        cluster.runSeconds(10);

        awaitSafeModeEnd();

        assertFile("/file", blockId, BLOCK_LENGTH, 3);
    }

    @Test
    void takesNothingFromTheTrashForALateNodeAfterTheRestoreHasFinished() throws IOException {
        long blockId = cluster.writeFile("/single", 3);
        cluster.writeFile("/double", 3);
        restoreBackup(createBackup());
        discardHistory();
        cluster.call(new ClientRequest.SetReplication("/single", 1));
        cluster.call(new ClientRequest.SetReplication("/double", 2));
        cluster.runSeconds(10);
        cluster.orders.clear();

        cluster.findHolders(blockId).getFirst().crash();
        cluster.restartServers();
        cluster.runSeconds(20);
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(20);

        assertThat(cluster.getOrders(Order.KindCase.RESTORE_TRASH)).isEmpty();
        cluster.assertOrderCounts(0, 0);
    }

    @Test
    void salvagesAReplicaThatIsDamagedInALaterAppend() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        SimulatedBackup backup = createBackup();
        appendToFile("/file", JAVA_CLIENT);
        corruptLastByte(0, blockId);

        startRestore(backup);
        cluster.runSeconds(15);
        cluster.declareBlocksLost();
        cluster.runSeconds(60);

        assertFile("/file", blockId, BLOCK_LENGTH, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsTheTrashOfANodeThatMissedTheRestoreBesideAnAwaitedOne(boolean discardsHistory) throws IOException {
        cluster = new ScriptedCluster(1, 4, Map.of());
        long blockId = cluster.writeFile("/file", 1, 0);
        SimulatedBackup backup = createBackup();
        deleteFile("/file");
        getNode(0).crash();
        startRestore(backup);
        cluster.runSeconds(10);
        if (discardsHistory) {
            cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
            discardHistory();
        }
        getNode(1).crash();
        cluster.restartServers();
        cluster.runSeconds(10);

        cluster.nodes.startNode(getNode(0));
        cluster.runSeconds(10);

        assertFile("/file", blockId, BLOCK_LENGTH, 1);
    }

    @Test
    void salvagesATrashedReplicaThatIsDamagedInALaterAppend() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        SimulatedBackup backup = createBackup();
        appendToFile("/file", JAVA_CLIENT);
        corruptLastByte(0, blockId);
        deleteFile("/file");

        startRestore(backup);
        cluster.runSeconds(15);
        cluster.declareBlocksLost();
        cluster.runSeconds(60);

        assertFile("/file", blockId, BLOCK_LENGTH, 1);
    }

    @Test
    void listsNoTrashAfterARestartOfACompleteCluster() throws IOException {
        cluster.writeFile("/file", 3);
        restoreBackup(createBackup());
        cluster.runSeconds(1);
        cluster.orders.clear();

        cluster.restartServers();
        cluster.runSeconds(20);

        assertThat(cluster.getOrders(Order.KindCase.LIST_TRASH)).isEmpty();
    }

    /** Returns the override of an earlier release, whose {@code fileIdOffset} is 0 before feature version 3. */
    private static ByteString createOverrideRecord(int incarnation, int fileIdOffset) {
        EditRecord.Builder override = EditRecord.newBuilder();
        override.getSafeModeBuilder()
                .getRollbackOverrideBuilder()
                .setIncarnation(incarnation)
                .setFileIdOffset(fileIdOffset);
        return EditRecords.buildRecord(override, 0).toByteString();
    }

    private void appendZeros(String path, String clientName) throws IOException, ClientException {
        AppendResult result = cluster.call(new ClientRequest.Append(path, clientName, false));
        SequentialWriter writer = new SequentialWriter(
                cluster.nodes,
                new SequentialClient(cluster.nodes),
                path,
                result.status().fileId(),
                clientName);
        writer.resumeBlock(result.lastBlock());
        writer.preparePacket();
        writer.writePacket(new byte[100]);
        writer.closeFile();
    }
}
