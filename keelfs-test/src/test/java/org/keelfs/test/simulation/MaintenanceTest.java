package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.NodeActionRequest.Action;
import org.keelfs.metadata.admin.proto.NodeSelection;
import org.keelfs.metadata.admin.proto.StorageNodeStatus.State;
import org.keelfs.metadata.membership.MembershipSettings;
import org.keelfs.sim.SimulatedNode;

/** How a maintenance window of 2 minutes starts and ends. Times are virtual. */
class MaintenanceTest {
    private final ScriptedCluster cluster =
            new ScriptedCluster(1, 9, Map.of(MembershipSettings.ABSENCE_TIMEOUT.name(), "30s"));
    private final SimulatedNode node = cluster.getStorageNode(0);

    @Test
    void windowIgnoresAJumpOfTheWallClock() throws IOException {
        stopNodeInMaintenanceForOneMinute();

        cluster.awaitActiveServer().jumpWallClock(Duration.ofHours(3));

        assertRepairStartsBetween(58, 65);
    }

    @Test
    void windowOutlastsARestartWithAWrongWallClock() throws IOException {
        stopNodeInMaintenanceForOneMinute();
        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());

        cluster.nodes.serverMachines.forEach(machine -> machine.jumpWallClock(Duration.ofHours(3)));
        cluster.restartServers();

        assertRepairStartsBetween(55, 65);
    }

    @Test
    void maintenanceEndRestartsTheAbsenceOnce() throws IOException {
        stopNodeInMaintenanceForOneMinute();

        cluster.applyNodeAction(Action.END_MAINTENANCE, node);
        cluster.failOver();
        cluster.runSeconds(15);
        cluster.applyNodeAction(Action.END_MAINTENANCE, node);

        assertRepairStartsBetween(2, 15);
    }

    @Test
    void copiesABlockOfOneRackWhileThatRackIsInMaintenance() throws IOException {
        applyNodeActions(Action.START_MAINTENANCE, 1, 4, 7, 2, 5, 8);
        long blockId = cluster.writeFile("/file", 3);
        applyNodeActions(Action.START_MAINTENANCE, 0, 3, 6);

        applyNodeActions(Action.END_MAINTENANCE, 1, 4, 7);
        cluster.runSeconds(30);

        assertThat(cluster.countRacks(blockId)).isEqualTo(2);
        cluster.assertOrderCounts(1, 0);
    }

    @Test
    void rackSelectionSkipsADecommissionedNode() {
        cluster.applyNodeAction(Action.START_DECOMMISSION, node);
        cluster.runSeconds(10);
        node.crash();
        cluster.runSeconds(15);

        applyRackAction(Action.START_MAINTENANCE);
        assertThat(cluster.getNodeState(cluster.getStorageNode(3))).isEqualTo(State.MAINTENANCE);
        applyRackAction(Action.END_MAINTENANCE);
        assertThat(cluster.getNodeState(cluster.getStorageNode(3))).isNotEqualTo(State.MAINTENANCE);

        assertThat(cluster.getNodeState(node)).isEqualTo(State.DECOMMISSIONED);
        assertThatThrownBy(() -> cluster.applyNodeAction(Action.START_MAINTENANCE, node))
                .hasMessageContaining("DECOMMISSIONED");
    }

    @Test
    void rackWithARunningDrainCannotEnterMaintenance() {
        cluster.createFile("/open", 1, 0);
        cluster.applyNodeAction(Action.START_DECOMMISSION, node);

        assertThatThrownBy(() -> applyRackAction(Action.START_MAINTENANCE)).hasMessageContaining("DRAINING");
    }

    private void stopNodeInMaintenanceForOneMinute() throws IOException {
        cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.applyNodeAction(Action.START_MAINTENANCE, node);
        cluster.runSeconds(20);
        node.crash();
        cluster.runSeconds(40);
    }

    private void assertRepairStartsBetween(int minSeconds, int maxSeconds) {
        cluster.runSeconds(minSeconds);
        cluster.assertOrderCounts(0, 0);
        cluster.runSeconds(maxSeconds - minSeconds);
        cluster.assertOrderCounts(1, 0);
    }

    private void applyRackAction(Action action) {
        cluster.callAdmin(
                RepairOperations.NODE_ACTION,
                NodeActionRequest.newBuilder()
                        .setAction(action)
                        .setNodes(NodeSelection.newBuilder().addRacks("rack-0"))
                        .setMaintenanceWindowMillis(60_000)
                        .build());
    }

    private void applyNodeActions(Action action, int... nodeIndexes) {
        for (int nodeIndex : nodeIndexes) {
            cluster.applyNodeAction(action, cluster.getStorageNode(nodeIndex));
        }
    }
}
