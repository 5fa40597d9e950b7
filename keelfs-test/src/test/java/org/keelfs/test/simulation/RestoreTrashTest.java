package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.RestoreTrashRequest;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.ReplicaWriter;

/** {@code admin restore-trash}, with the only replica of a live block in the trash, as after a restore of the metadata. */
class RestoreTrashTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());
    private final SimulatedNode node = cluster.getStorageNode(0);
    private final ReplicaStore store = cluster.getStore(node);
    private long blockId;

    @BeforeEach
    void moveReplicaToTrash() throws IOException {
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

    @Test
    void waitsForANodeThatTakesMinutes() {
        node.setWorkerDelay(Duration.ofMinutes(3), Duration.ofMinutes(4));

        CompletableFuture<ActionResult> result =
                cluster.submitAdmin(RepairOperations.RESTORE_TRASH, RestoreTrashRequest.getDefaultInstance());
        cluster.simulation.runUntil(result::isDone, Duration.ofMinutes(9));

        assertThat(result.join().getSummary()).contains("Restored 1 replicas");
    }
}
