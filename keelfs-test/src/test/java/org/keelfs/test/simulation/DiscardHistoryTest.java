package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.api.ClientRequest;

/** Replicas that are newer than the restored backup stay until {@code admin discard-history}. */
class DiscardHistoryTest extends RestoreFixture {
    @Test
    void deletesTheReplicasOfLaterBlocksAndOfADeletedAppendedFile() throws IOException {
        long appendedBlockId = cluster.writeFile("/appended", 3);
        SimulatedBackup backup = createBackup();
        appendToFile("/appended", JAVA_CLIENT);
        long laterBlockId = 0;
        for (int index = 0; index < 3; index++) {
            laterBlockId = cluster.writeFile("/later-" + index, 3);
        }
        restoreBackup(backup);
        long newBlockId = cluster.writeFile("/new", 3);
        deleteFile("/appended");
        cluster.runSeconds(60);
        cluster.assertOrderCounts(0, 0);
        assertThat(cluster.callAdmin(RepairOperations.PREVIEW_HISTORY_DISCARD, Empty.getDefaultInstance())
                        .getSummary())
                .startsWith("12 reported replicas (22,500 bytes)");
        getNode(0).crash();

        discardHistory();
        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        cluster.restartServers();
        cluster.runSeconds(20);
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(20);

        assertThat(cluster.findHolders(appendedBlockId)).isEmpty();
        assertThat(cluster.findHolders(laterBlockId)).isEmpty();
        assertFile("/new", newBlockId, BLOCK_LENGTH, 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {JAVA_CLIENT, GO_CLIENT})
    void trimsNoAppendedReplicaBeforehand(String clientName) throws IOException {
        long blockId = cluster.writeFile("/file", 3);
        SimulatedBackup backup = createBackup();
        appendToFile("/file", clientName);
        restoreBackup(backup);
        cluster.call(new ClientRequest.SetReplication("/file", 1));
        cluster.runSeconds(120);
        cluster.assertReplicas(blockId, 3, 2 * BLOCK_LENGTH);

        discardHistory();
        cluster.runSeconds(120);

        assertFile("/file", blockId, BLOCK_LENGTH, 1);
        assertThat(cluster.findHolders(blockId)).hasSize(1);
    }

    @Test
    void trimsTheRepairCopiesOfABlockAndKeepsItsAppendedReplica() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 1);
        SimulatedBackup backup = createBackup();
        appendToFile("/file", JAVA_CLIENT);
        restoreBackup(backup);
        cluster.call(new ClientRequest.SetReplication("/file", 3));
        cluster.runSeconds(15);
        assertFile("/file", blockId, BLOCK_LENGTH, 3);

        cluster.call(new ClientRequest.SetReplication("/file", 1));
        cluster.runSeconds(15);

        cluster.assertReplicas(blockId, 1, 2 * BLOCK_LENGTH);
    }

    /** The trim would delete each copy again. */
    @Test
    void movesNoAppendedReplicaToAnotherRack() throws IOException {
        cluster = new ScriptedCluster(1, 4, Map.of());
        cluster.killAndDeclareLost(getNode(1), getNode(2));
        long blockId = cluster.writeFile("/file", 2, 0, 3);
        SimulatedBackup backup = createBackup();
        appendToFile("/file", JAVA_CLIENT);
        restoreBackup(backup);

        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(120);
        cluster.assertOrderCounts(0, 0);
        discardHistory();
        cluster.runSeconds(120);

        assertThat(cluster.countRacks(blockId)).isEqualTo(2);
    }

    @Test
    void keepsReplicasAgainAfterTheNextRestore() throws IOException {
        SimulatedBackup empty = createBackup();
        long blockId = cluster.writeFile("/file", 3);
        SimulatedBackup full = createBackup();
        restoreBackup(empty);
        discardHistory();
        cluster.runSeconds(5);
        SimulatedBackup discarded = createBackup();
        restoreBackup(full);
        assertFile("/file", blockId, BLOCK_LENGTH, 3);

        restoreBackup(discarded);
        cluster.runSeconds(30);

        assertThat(cluster.findHolders(blockId)).hasSize(3);
    }

    @Test
    void refusesWithoutAnAcceptedRestore() {
        assertThatThrownBy(this::discardHistory).hasMessageContaining("never been restored");

        createBackup().restoreJournal(cluster.nodes);
        cluster.runSeconds(5);

        assertThatThrownBy(this::discardHistory).hasMessageContaining("override-rollback");
    }
}
