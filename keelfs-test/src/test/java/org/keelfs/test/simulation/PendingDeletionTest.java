package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.metadata.admin.proto.NodeActionRequest.Action.START_DECOMMISSION;
import static org.keelfs.metadata.admin.proto.NodeActionRequest.Action.START_MAINTENANCE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.order.proto.Order;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.admin.proto.StorageNodeStatus.State;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.sim.SimulatedNode;

/** No node is released on account of a replica whose delete order has yet to run. */
class PendingDeletionTest {
    private static final int FILE_COUNT = 10;

    private final ScriptedCluster cluster = new ScriptedCluster(1, 5, Map.of());
    private final SimulatedNode victim = cluster.getStorageNode(0);
    private final SimulatedNode survivor = cluster.getStorageNode(1);
    private final List<Long> blockIds = new ArrayList<>();

    @BeforeEach
    void orderDeletionsOnAPausedNode() throws IOException {
        for (int index = 0; index < FILE_COUNT; index++) {
            blockIds.add(cluster.writeFile("/file-" + index, 2, 0, 1));
        }
        cluster.runSeconds(1);
        victim.pause();
        setReplication(1);
        cluster.runSeconds(1);
        assertThat(cluster.getStatus().getDeleteOrderCount()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivorDrainsUntilTheDeletedReplicasAreReplaced(boolean failsOver) {
        if (failsOver) {
            cluster.failOver();
        }
        cluster.applyNodeAction(START_DECOMMISSION, survivor);
        cluster.runSeconds(2);
        assertThat(cluster.getNodeState(survivor)).isEqualTo(State.DRAINING);

        victim.resume();
        cluster.runSeconds(15);
        assertThat(cluster.getNodeState(survivor)).isEqualTo(State.DECOMMISSIONED);
        survivor.crash();
        assertThat(blockIds).allMatch(blockId -> cluster.findHolders(blockId).size() == 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivorInMaintenanceIsNotRedundant(boolean failsOver) {
        if (failsOver) {
            cluster.failOver();
        }
        cluster.applyNodeAction(START_MAINTENANCE, survivor);

        assertThat(countBlocksWaitingForMaintenance()).isPositive();
    }

    @Test
    void restoredTargetIsNotMetByAReplicaThatIsBeingDeleted() {
        setReplication(2);

        assertThat(cluster.callAdmin(RepairOperations.FSCK, FsckRequest.getDefaultInstance())
                        .getHeldBlocks())
                .isPositive();
    }

    @Test
    void survivorInMaintenanceIsNotRedundantForAReopenedBlock() {
        setReplication(2);
        for (int index = 0; index < FILE_COUNT; index++) {
            cluster.call(new ClientRequest.Append("/file-" + index, "go-hdfs-1", false));
        }
        cluster.applyNodeAction(START_MAINTENANCE, survivor);

        assertThat(countBlocksWaitingForMaintenance()).isPositive();
    }

    private long countBlocksWaitingForMaintenance() {
        return cluster.callAdmin(RepairOperations.FSCK_MAINTENANCE, FsckRequest.getDefaultInstance())
                .getWaitingBlocks();
    }

    @Test
    void appendGetsNoReplicaThatIsBeingDeleted() {
        List<Long> memberBlockIds = new ArrayList<>();
        for (int index = 0; index < FILE_COUNT; index++) {
            LocatedBlock block = cluster.call(new ClientRequest.Append("/file-" + index, ScriptedCluster.WRITER, false))
                    .lastBlock();
            if (block.nodes().stream().anyMatch(node -> node.name().equals(victim.getName()))) {
                memberBlockIds.add(block.block().blockId());
            }
        }

        victim.resume();
        cluster.runSeconds(5);

        assertThat(blockIds).anyMatch(blockId -> !cluster.findHolders(blockId).contains(victim));
        assertThat(memberBlockIds)
                .allMatch(blockId -> cluster.findHolders(blockId).contains(victim));
    }

    @Test
    void sendsNoConfirmationToAnAbsentVolume() {
        victim.getDisk().hangOperations(SimulatedCluster.VOLUMES.getFirst(), 1);
        victim.resume();
        cluster.runSeconds(20);
        assertThat(cluster.getStatus().getRepair().getPendingDeletions()).isPositive();
        int confirmationCount = cluster.getOrders(Order.KindCase.CONFIRM).size();

        cluster.runSeconds(60);

        assertThat(cluster.getOrders(Order.KindCase.CONFIRM).size()).isEqualTo(confirmationCount);
    }

    private void setReplication(int replication) {
        for (int index = 0; index < FILE_COUNT; index++) {
            cluster.call(new ClientRequest.SetReplication("/file-" + index, replication));
        }
    }
}
