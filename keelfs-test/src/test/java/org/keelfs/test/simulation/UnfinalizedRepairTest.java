package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.upgrade.UpgradeOperations;
import org.keelfs.metadata.upgrade.UpgradeSettings;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.junit.ExpectedToFail;
import org.keelfs.storage.replica.ReplicaWriter;

/** At feature version 4 no block has a holder digest, and the replica bounds must stay true for the previous release. */
class UnfinalizedRepairTest {
    private final ScriptedCluster cluster =
            new ScriptedCluster(1, 9, Map.of(UpgradeSettings.INITIAL_FEATURE_VERSION.name(), "4"));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsTheLossOfAReportedNodeBesideAnUnreportedOne(boolean failsOver) throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        restartServersWithoutNode(5);
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        cluster.killAndDeclareLost(cluster.getStorageNode(0), cluster.getStorageNode(1));
        cluster.runSeconds(1);
        if (failsOver) {
            cluster.failOver();
        }

        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.runSeconds(10);

        cluster.assertOrderCounts(2, 0);
        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @Test
    void drainsANodeAndRaisesATargetBesideAnUnreportedNode() throws IOException {
        cluster.writeFile("/drained", 3, 0, 1, 2);
        cluster.writeFile("/raised", 1, 3);
        restartServersWithoutNode(5);

        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, cluster.getStorageNode(0));
        cluster.call(new ClientRequest.SetReplication("/raised", 3));
        cluster.runSeconds(10);

        cluster.assertOrderCounts(3, 0);
    }

    @Test
    void copiesOnlyTheLostReplicaBesideAnUnreportedHolder() throws IOException {
        cluster.writeFile("/file", 3, 0, 1, 2);
        restartServersWithoutNode(2);

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);

        cluster.assertOrderCounts(1, 0);
    }

    @Test
    @ExpectedToFail(
            value = "Before finalization, a loss from before a restart waits for every unreported node",
            failure = "Expected size: 1 but was: 0")
    void repairsALossFromBeforeARestartBesideAnUnreportedNode() throws IOException {
        cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(1);
        restartServersWithoutNode(5);

        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.runSeconds(10);

        cluster.assertOrderCounts(1, 0);
    }

    @Test
    void waitsForNoUnrelatedNodeBeforeOrAfterTheUpgradeIsFinalized() throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        restartServersWithoutNode(5);
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);
        cluster.assertOrderCounts(1, 0);

        cluster.nodes.startNode(cluster.getStorageNode(5));
        cluster.runSeconds(10);
        cluster.assertOrderCounts(1, 0);
        cluster.callAdmin(UpgradeOperations.FINALIZE, Empty.getDefaultInstance());
        cluster.runSeconds(2);
        restartServersWithoutNode(4);
        cluster.killAndDeclareLost(cluster.getStorageNode(2));
        cluster.runSeconds(10);

        cluster.assertOrderCounts(2, 0);
        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
    }

    @Test
    void waitsForNoUnrelatedNodeAfterABlockFromBeforeTheUpgradeIsTruncated() throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.callAdmin(UpgradeOperations.FINALIZE, Empty.getDefaultInstance());
        cluster.runSeconds(2);
        restartServersWithoutNode(8);
        cluster.call(new ClientRequest.Truncate("/file", 1000, "other"));

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);

        assertThat(cluster.findHolders(blockId)).hasSize(3);
    }

    /** Node 2 has a replica as an append of version 4 without a new stamp leaves it. The truncate makes that current. */
    @Test
    void copiesNothingForAShorterReplicaFromBeforeTheUpgrade() throws IOException {
        ScriptedCluster.OpenFile file = cluster.createFile("/file", 3, 0, 1, 2);
        SimulatedNode shortMember = cluster.getStorageNode(2);
        try (ReplicaWriter writer = cluster.writeReplica(shortMember, file.block(), 1000)) {
            writer.finalizeReplica();
        }
        cluster.finishFile(file, cluster.nodes.storageMachines.subList(0, 2), BLOCK_LENGTH);
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        cluster.callAdmin(UpgradeOperations.FINALIZE, Empty.getDefaultInstance());
        cluster.runSeconds(5);
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, shortMember);
        shortMember.crash();
        cluster.restartServers();
        cluster.runSeconds(5);
        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);

        cluster.call(new ClientRequest.Truncate("/file", 1000, "other"));
        cluster.runSeconds(10);

        cluster.assertOrderCounts(0, 0);
    }

    /** Node 2 is awaited when an append without a new stamp leaves it out, but has never stored the block. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForNoUnrelatedNodeAfterAShorterReplicaProvesMissing(boolean isMemberLost) throws IOException {
        ScriptedCluster.OpenFile file = cluster.createFile("/file", 3, 0, 1, 2);
        SimulatedNode emptyMember = cluster.getStorageNode(2);
        emptyMember.crash();
        long blockId = cluster.finishFile(file, cluster.nodes.storageMachines.subList(0, 2), BLOCK_LENGTH);
        cluster.appendWithoutNewStamp("/file", blockId);
        cluster.callAdmin(UpgradeOperations.FINALIZE, Empty.getDefaultInstance());
        if (isMemberLost) {
            cluster.killAndDeclareLost(emptyMember);
        } else {
            cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, emptyMember);
            cluster.nodes.startNode(emptyMember);
        }
        cluster.runSeconds(10);
        List<SimulatedNode> otherNodes = new ArrayList<>(cluster.nodes.storageMachines.subList(3, 9));
        otherNodes.removeAll(cluster.findHolders(blockId));
        restartServersWithoutNode(cluster.nodes.storageMachines.indexOf(otherNodes.getFirst()));

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(10);

        cluster.assertReplicas(blockId, 3, 2 * BLOCK_LENGTH);
    }

    @Test
    void appliesRecordsToTheBoundAsThePreviousReleaseDoes() throws IOException {
        long blockId = cluster.writeFile("/file", 2);
        cluster.call(new ClientRequest.SetReplication("/file", 3));
        cluster.runSeconds(5);
        cluster.call(new ClientRequest.Truncate("/file", 1000, "other"));

        assertThat(getReplicaBound(blockId)).isEqualTo(3);
    }

    /** The record has only the fields of the previous release. */
    @Test
    void raisesTheBoundForAReturningNodeAndReplaysThatRecord() throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.nodes.startNode(cluster.getStorageNode(0));
        cluster.runSeconds(5);

        cluster.restartServers();

        assertThat(getReplicaBound(blockId)).isEqualTo(BlockTable.ALL_NODES_BOUND);
    }

    private int getReplicaBound(long blockId) {
        return cluster.nodes
                .findServer(cluster.awaitActiveServer())
                .getInstance()
                .getState()
                .blocks()
                .getReplicaBound(blockId);
    }

    private void restartServersWithoutNode(int nodeIndex) {
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, cluster.getStorageNode(nodeIndex));
        cluster.getStorageNode(nodeIndex).crash();
        cluster.restartServers();
        cluster.runSeconds(5);
    }
}
