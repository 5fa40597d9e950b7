package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.test.simulation.ScriptedCluster.ReceivedOrder;

/** Copies that the server can know to be useless are not ordered (P3). */
class NeedlessCopyTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 9, Map.of());
    private final SimulatedNode[] firstRack = {
        cluster.getStorageNode(0), cluster.getStorageNode(3), cluster.getStorageNode(6)
    };

    @Test
    void placesNoBlockInTwoRacksWhileAllNodesReconnect() throws IOException {
        restartAllButTheFirstRack();

        assertThatThrownBy(() -> cluster.writeFile("/early", 3)).hasMessageContaining("reconnecting");

        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(1);
        cluster.writeFile("/file", 3);
        cluster.runSeconds(20);
        cluster.assertOrderCounts(0, 0);
    }

    @Test
    void placesABlockInTwoRacksIfTheThirdDoesNotReconnect() throws IOException {
        restartAllButTheFirstRack();
        cluster.runSeconds(2);

        assertThat(cluster.countRacks(cluster.writeFile("/file", 3))).isEqualTo(2);
    }

    @Test
    void placesNoBlockInTwoRacksJustAfterTheReportsOfARackWereInterrupted() {
        for (SimulatedNode node : firstRack) {
            node.crash();
            cluster.nodes.startNode(node);
            node.setWorkerDelay(Duration.ofSeconds(4), Duration.ofSeconds(5));
        }
        cluster.runSeconds(1);

        assertThatThrownBy(() -> cluster.writeFile("/file", 3)).hasMessageContaining("reconnecting");
    }

    @Test
    void placesABlockInTwoRacksAtOnceAfterOneRackHasFailed() throws IOException {
        Arrays.stream(firstRack).forEach(SimulatedNode::crash);
        cluster.runSeconds(1);

        assertThat(cluster.countRacks(cluster.writeFile("/file", 3))).isEqualTo(2);
    }

    @Test
    void doesNotRepeatACopyWhoseResultIsLost() throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        SimulatedNode target = awaitCopyTarget();

        cluster.nodes.serverMachines.forEach(
                server -> cluster.simulation.getNetwork().block(target, server));
        cluster.runSeconds(30);
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(30);

        cluster.assertOrderCounts(1, 0);
        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsAnInterruptedCopyOnceItsTargetIsBackOrLost(boolean targetReturns) throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        SimulatedNode target = awaitCopyTarget();

        target.crash();
        if (targetReturns) {
            cluster.nodes.startNode(target);
        } else {
            cluster.killAndDeclareLost(target);
        }
        cluster.runSeconds(10);

        cluster.assertOrderCounts(2, 0);
        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @Test
    void ordersFewCopiesToARackThatHasJustLostPower() throws IOException {
        Arrays.stream(firstRack).forEach(SimulatedNode::losePower);
        for (int index = 0; index < 100; index++) {
            cluster.writeFile("/file-" + index, 3, 1, 2, 4, 5, 7, 8);
        }
        cluster.runSeconds(15);

        assertThat(cluster.getStatus().getCopyOrderCount()).isLessThanOrEqualTo(4L * firstRack.length);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ordersNoCopyWhileALostRackReturnsNodeByNode(boolean failsOver) throws IOException {
        List<Long> blockIds = loseAndRepairFirstRack();

        for (SimulatedNode node : firstRack) {
            cluster.nodes.startNode(node);
            cluster.runSeconds(20);
            if (failsOver) {
                cluster.failOver();
                cluster.runSeconds(20);
            }
        }

        cluster.assertOrderCounts(blockIds.size(), blockIds.size());
        assertThat(blockIds).allMatch(blockId -> cluster.countRacks(blockId) == 3);
    }

    @Test
    void restoresThreeRacksIfTheRestOfALostRackStaysAway() throws IOException {
        List<Long> blockIds = loseAndRepairFirstRack();

        cluster.nodes.startNode(firstRack[0]);
        cluster.runSeconds(12 * 60);

        assertThat(blockIds).allMatch(blockId -> cluster.countRacks(blockId) == 3);
    }

    @Test
    void awaitsAMemberWhoseReturnIsNotJournaledYet() throws IOException {
        long blockId = writeUnreportedReplicaOnReturningNode();

        cluster.runSeconds(3);
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(10);

        cluster.assertOrderCounts(0, 0);
        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @Test
    void replacesAMemberThatCrashesBeforeItsReturnIsJournaled() throws IOException {
        long blockId = writeUnreportedReplicaOnReturningNode();

        cluster.simulation.getNetwork().heal();
        firstRack[0].crash();
        cluster.runSeconds(30);

        cluster.assertOrderCounts(1, 0);
        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    /** Closes a block on a lost node that has just sent its full report, and blocks that node's messages to the servers. */
    private long writeUnreportedReplicaOnReturningNode() throws IOException {
        SimulatedNode node = firstRack[0];
        cluster.killAndDeclareLost(node);
        cluster.nodes.startNode(node);
        cluster.simulation.runFor(Duration.ofMillis(100));
        ScriptedCluster.OpenFile file = cluster.createFile("/file", 3, 0, 1, 2);
        assertThat(file.members()).contains(node);
        cluster.nodes.serverMachines.forEach(
                server -> cluster.simulation.getNetwork().block(node, server));
        return cluster.finishFile(file, file.members(), BLOCK_LENGTH);
    }

    private List<Long> loseAndRepairFirstRack() throws IOException {
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < 30; index++) {
            blockIds.add(cluster.writeFile("/file-" + index, 3));
        }
        cluster.killAndDeclareLost(firstRack);
        cluster.runSeconds(10);
        cluster.assertOrderCounts(blockIds.size(), 0);
        return blockIds;
    }

    /** Declares the first node lost, and returns the node that gets the first copy order, as that order arrives. */
    private SimulatedNode awaitCopyTarget() {
        cluster.killAndDeclareLost(firstRack[0]);
        cluster.simulation.runUntil(() -> !cluster.orders.isEmpty());
        ReceivedOrder received = cluster.orders.getFirst();
        assertThat(received.order().hasCopy()).isTrue();
        return received.node();
    }

    private void restartAllButTheFirstRack() {
        cluster.nodes.storageMachines.forEach(SimulatedNode::crash);
        cluster.nodes.storageMachines.stream()
                .filter(node -> !Arrays.asList(firstRack).contains(node))
                .forEach(cluster.nodes::startNode);
        cluster.runSeconds(1);
    }
}
