package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.admin.proto.SafeModeRequest.Action;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.sim.SimulatedNode;

/** A manual leave applies once, to every server that runs at the time and to no other. */
class SafeModeLeaveTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());

    @Test
    void delayedAttemptDoesNotEndALaterSafeMode() {
        SafeModeRequest leave = SafeModeRequest.newBuilder()
                .setAction(Action.LEAVE)
                .setCall(CallIdentity.newBuilder().setClientIdLow(7))
                .build();
        cluster.changeSafeMode(Action.ENTER);
        cluster.callAdmin(AdminOperation.SAFE_MODE, leave);
        assertThat(cluster.getStatus().getSafeMode()).isFalse();
        cluster.changeSafeMode(Action.ENTER);
        cluster.failOver();

        cluster.callAdmin(AdminOperation.SAFE_MODE, leave);

        assertThat(cluster.getStatus().getSafeMode()).isTrue();
    }

    @Test
    void leaveJustBeforeACrashDoesNotEndTheNextStartupSafeMode() throws IOException {
        cluster.writeFile("/file", 3);
        cluster.changeSafeMode(Action.ENTER);
        cluster.changeSafeMode(Action.LEAVE);
        cluster.nodes.machines.forEach(SimulatedNode::crash);

        cluster.nodes.journalMachines.forEach(cluster.nodes::startNode);
        cluster.nodes.serverMachines.forEach(cluster.nodes::startNode);
        cluster.runSeconds(10);

        assertThat(cluster.nodes.serverMachines).allMatch(this::isInSafeMode);
        cluster.changeSafeMode(Action.LEAVE);
        cluster.runSeconds(1);
        assertThat(cluster.nodes.serverMachines).noneMatch(this::isInSafeMode);
    }

    @Test
    void leaveEndsTheStartupSafeModeOfTheStandbyAlone() throws IOException {
        cluster.writeFile("/file", 1, 0);
        cluster.getStorageNode(0).crash();
        cluster.failOver();
        cluster.runSeconds(10);
        assertThat(cluster.nodes.serverMachines).filteredOn(this::isInSafeMode).hasSize(1);

        cluster.changeSafeMode(Action.LEAVE);
        cluster.runSeconds(1);

        assertThat(cluster.nodes.serverMachines).noneMatch(this::isInSafeMode);
    }

    private boolean isInSafeMode(SimulatedNode machine) {
        return cluster.nodes
                .findServer(machine)
                .getInstance()
                .getState()
                .safeMode()
                .isOn();
    }
}
