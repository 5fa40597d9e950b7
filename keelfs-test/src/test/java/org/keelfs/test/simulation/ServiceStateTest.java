package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.metadata.admin.proto.NodeActionRequest.Action.START_DECOMMISSION;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;
import static org.keelfs.test.simulation.ScriptedCluster.WRITER;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.metadata.admin.proto.StorageNodeStatus.State;
import org.keelfs.metadata.api.AppendResult;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** No data depends on a node that shows as decommissioned, and the operator's reports include open blocks. */
class ServiceStateTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 5, Map.of());
    private final SimulatedNode firstNode = cluster.getStorageNode(0);

    @Test
    void appendLeavesOutADecommissionedHolder() throws IOException {
        SimulatedNode newHolder = decommissionOnlyHolder();

        AppendResult result = cluster.call(new ClientRequest.Append("/file", WRITER, false));

        assertThat(result.lastBlock().nodes()).extracting(NodeLocation::name).containsExactly(newHolder.getName());
    }

    @Test
    void keepsDrainingWhileAnOnlyReplicaHasAnUnrecordedAppend() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        long stamp = cluster.getStore(firstNode).findReplica(blockId).generationStamp();
        try (ReplicaWriter writer =
                cluster.getStore(firstNode).resumeReplica(blockId, 0, stamp, BLOCK_LENGTH, BLOCK_LENGTH)) {
            ScriptedCluster.writeBytes(writer, blockId, 2 * BLOCK_LENGTH);
            writer.finalizeReplica();
        }
        cluster.runSeconds(2);

        cluster.applyNodeAction(START_DECOMMISSION, firstNode);
        cluster.runSeconds(30);

        assertThat(cluster.getStatus().getRepair().getUnreadableBlocks()).isEqualTo(1);
        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DRAINING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsDrainingAHolderOutsideAShortPipelineUntilItsBlockIsRepaired(boolean losesMember) throws IOException {
        long blockId = startGoAppendWithoutFirstNode();
        if (losesMember) {
            cluster.killAndDeclareLost(cluster.getStorageNode(1));
        }

        cluster.applyNodeAction(START_DECOMMISSION, firstNode);
        cluster.runSeconds(10);
        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DRAINING);

        cluster.call(new ClientRequest.RecoverLease("/file", "other"));
        cluster.runSeconds(10);
        if (losesMember) {
            // The lost member may have had appended bytes.
            cluster.declareBlocksLost();
        }
        cluster.runSeconds(60);
        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DECOMMISSIONED);
        firstNode.crash();
        cluster.assertClosedWithLength("/file", BLOCK_LENGTH);
        cluster.assertReplicas(blockId, 2, BLOCK_LENGTH);
    }

    @Test
    void keepsDrainingAHolderWhoseFileIsMissingWhileEveryMemberOfItsOpenBlockIsLost() throws IOException {
        removeReplicaFile(startGoAppendWithoutFirstNode());
        cluster.killAndDeclareLost(cluster.getStorageNode(1));

        cluster.applyNodeAction(START_DECOMMISSION, firstNode);
        cluster.runSeconds(30);
        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DRAINING);

        cluster.call(new ClientRequest.Delete("/file", false));
        cluster.runSeconds(30);
        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DECOMMISSIONED);
    }

    @Test
    void decommissionedHolderDrainsAgainOnlyWhenItsOpenBlockHasNoServingMember() throws IOException {
        SimulatedNode newHolder = decommissionOnlyHolder();
        cluster.call(new ClientRequest.Append("/file", "go-hdfs-1", false));
        cluster.runSeconds(10);
        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DECOMMISSIONED);

        cluster.killAndDeclareLost(newHolder);
        cluster.runSeconds(10);

        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DRAINING);
    }

    /** Returns a block of replication 2 whose pipeline is node 1 alone, and whose closed bytes the first node has too. */
    private long startGoAppendWithoutFirstNode() throws IOException {
        long blockId = cluster.writeFile("/file", 2, 0, 1);
        firstNode.crash();
        cluster.runSeconds(2);
        assertThat(cluster.call(new ClientRequest.Append("/file", "go-hdfs-1", false))
                        .lastBlock()
                        .nodes())
                .hasSize(1);
        cluster.nodes.startNode(firstNode);
        cluster.runSeconds(5);
        return blockId;
    }

    @Test
    void readersGetADecommissionedHolderLast() throws IOException {
        SimulatedNode newHolder = decommissionOnlyHolder();

        for (int attempt = 0; attempt < 4; attempt++) {
            assertThat(cluster.call(new ClientRequest.GetBlockLocations("/file", 0, BLOCK_LENGTH, false))
                            .blocks()
                            .getFirst()
                            .nodes())
                    .extracting(NodeLocation::name)
                    .containsExactly(newHolder.getName(), firstNode.getName());
        }
    }

    @Test
    void appendWaitsWhileOnlyADecommissionedHolderResponds() throws IOException {
        decommissionOnlyHolder().crash();
        cluster.runSeconds(1);

        Throwable error =
                cluster.simulation.awaitResult(cluster.submitCall(new ClientRequest.Append("/file", WRITER, false))
                        .handle((_, failure) -> failure));
        assertThat(error)
                .isInstanceOfSatisfying(
                        ClientException.class,
                        refusal -> assertThat(refusal.getKind()).isEqualTo(ErrorKind.RETRIABLE));
    }

    @Test
    void nodeThatWasLostWhileDrainingDrainsAgainWhenItReturns() throws IOException {
        cluster.writeFile("/file", 5);
        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, firstNode);
        cluster.killAndDeclareLost(firstNode);
        cluster.runSeconds(15);
        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DECOMMISSIONED);

        cluster.nodes.startNode(firstNode);
        cluster.runSeconds(15);

        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DRAINING);
    }

    @Test
    void nodeThatWasLostWhileDrainingDrainsAgainIfAFailoverFollowsItsReturn() throws IOException {
        returnLostDrainingNodeInSafeMode();

        cluster.failOver();
        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.runSeconds(120);

        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DRAINING);
    }

    @Test
    void nodeThatWasLostWhileDrainingDrainsAgainIfItReturnsInSafeMode() throws IOException {
        returnLostDrainingNodeInSafeMode();

        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.runSeconds(120);

        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DRAINING);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 30, 60, 100, 200})
    void returnedNodeNeverShowsAsDecommissionedWhileABlockDependsOnIt(int failoverStep) throws IOException {
        cluster.writeFile("/file", 5);
        cluster.applyNodeAction(START_DECOMMISSION, firstNode);
        cluster.killAndDeclareLost(firstNode);
        cluster.runSeconds(15);

        cluster.nodes.startNode(firstNode);

        for (int step = 0; step < 400; step++) {
            if (step == failoverStep) {
                cluster.failOver();
            }
            assertThat(cluster.getStatus().getNodesList())
                    .filteredOn(StorageNodeStatus::getLive)
                    .noneMatch(node -> node.getState() == State.DECOMMISSIONED);
            cluster.simulation.runFor(Duration.ofMillis(10));
        }
        cluster.runSeconds(120);
        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DRAINING);
    }

    @Test
    void returnedNodeOnWhichNoBlockDependsIsDecommissionedAgain() throws IOException {
        cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.applyNodeAction(START_DECOMMISSION, firstNode);
        cluster.killAndDeclareLost(firstNode);
        cluster.runSeconds(30);

        cluster.nodes.startNode(firstNode);
        cluster.runSeconds(30);

        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DECOMMISSIONED);
    }

    /** No scan runs in safe mode. */
    private void returnLostDrainingNodeInSafeMode() throws IOException {
        cluster.writeFile("/file", 5);
        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, firstNode);
        cluster.killAndDeclareLost(firstNode);
        cluster.runSeconds(15);
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        cluster.nodes.startNode(firstNode);
        cluster.runSeconds(15);
    }

    @Test
    void decommissionedNodeWithAFailedVolumeIgnoresALaterShortfall() throws IOException {
        cluster.writeFile("/file", 3, 0, 1, 2);
        firstNode.getDisk().failOperations(SimulatedCluster.VOLUMES.getLast());
        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, firstNode);
        cluster.runSeconds(30);
        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DECOMMISSIONED);

        cluster.call(new ClientRequest.SetReplication("/file", 5));
        cluster.runSeconds(30);

        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DECOMMISSIONED);
    }

    @Test
    void keepsDrainingWhileAnOnlyReplicaIsUnreadable() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        firstNode.getDisk().failOperations(cluster.getReplicaFile(firstNode, blockId));

        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, firstNode);
        cluster.runSeconds(30);

        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DRAINING);
    }

    @Test
    void keepsDrainingUntilAMissingOnlyReplicaIsDeclaredLost() throws IOException {
        removeReplicaFile(cluster.writeFile("/file", 1, 0));

        cluster.applyNodeAction(START_DECOMMISSION, firstNode);
        cluster.runSeconds(30);
        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DRAINING);

        cluster.declareBlocksLost();
        cluster.runSeconds(5);
        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DECOMMISSIONED);
    }

    @Test
    void keepsDrainingWhileItsReplicaIsMissingAndTheOtherHolderIsAbsent() throws IOException {
        long blockId = cluster.writeFile("/file", 2, 0, 1);
        cluster.runSeconds(1);
        cluster.getStorageNode(1).crash();
        cluster.runSeconds(15);
        removeReplicaFile(blockId);

        cluster.applyNodeAction(START_DECOMMISSION, firstNode);
        cluster.runSeconds(30);

        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DRAINING);
    }

    @Test
    void decommissionsANodeWhileTheOnlyHolderOfAnotherBlockIsAbsent() throws IOException {
        cluster.writeFile("/other", 1, 1);
        cluster.runSeconds(1);
        cluster.getStorageNode(1).crash();
        cluster.runSeconds(15);

        decommissionOnlyHolder();
    }

    @Test
    void decommissionsANodeWhileTheReportOfAnotherBlockIsAwaited() throws IOException {
        OpenFile file = cluster.createFile("/file", 1, 1);
        SimulatedNode member = cluster.getStorageNode(1);
        cluster.simulation.getNetwork().partition(List.of(member), cluster.nodes.serverMachines);
        try (ReplicaWriter writer = cluster.writeReplica(member, file.block(), BLOCK_LENGTH)) {
            writer.finalizeReplica();
        }
        BlockVersion written =
                new BlockVersion(file.block().blockId(), file.block().generation(), BLOCK_LENGTH);
        long nextBlockId = cluster.call(
                        new ClientRequest.AddBlock("/file", file.fileId(), WRITER, written, List.of("storage-0")))
                .block()
                .blockId();
        assertThat(nextBlockId).isNotEqualTo(written.blockId());

        decommissionFirstNode();
    }

    @Test
    void maintenanceWaitsUntilAMissingOnlyReplicaIsDeclaredLost() throws IOException {
        removeReplicaFile(cluster.writeFile("/file", 1, 0));
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, firstNode);
        assertThat(cluster.getStatus().getRepair().getUnreadableBlocks()).isEqualTo(1);

        FsckRequest request = FsckRequest.getDefaultInstance();
        FsckReport report = cluster.callAdmin(RepairOperations.FSCK_MAINTENANCE, request);
        assertThat(report.getWaitingBlocks()).isEqualTo(1);
        assertThat(report.getWaitingSingleReplicaBlocks()).isEqualTo(1);

        cluster.declareBlocksLost();
        assertThat(cluster.callAdmin(RepairOperations.FSCK_MAINTENANCE, request).getWaitingBlocks())
                .isZero();
    }

    @Test
    void maintenanceIgnoresALostOpenBlockOfOtherNodes() throws IOException {
        writeOpenFile(1, 1);
        cluster.killAndDeclareLost(cluster.getStorageNode(1));
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, firstNode);
        cluster.runSeconds(2);

        FsckReport report = cluster.callAdmin(RepairOperations.FSCK_MAINTENANCE, FsckRequest.getDefaultInstance());

        assertThat(report.getWaitingBlocks()).isZero();
        assertThat(report.getLostBlocks()).isEqualTo(1);
    }

    @Test
    void maintenanceWaitsForAnOpenBlockWhoseFileIsMissingOnItsMember() throws IOException {
        OpenFile file = cluster.createFile("/file", 1, 0);
        cluster.writeReplica(firstNode, file.block(), BLOCK_LENGTH).sync();
        cluster.runSeconds(1);
        removeReplicaFile(file.block().blockId());
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, firstNode);

        assertThat(cluster.callAdmin(RepairOperations.FSCK_MAINTENANCE, FsckRequest.getDefaultInstance())
                        .getWaitingBlocks())
                .isEqualTo(1);
    }

    @Test
    void decommissionedNodeDrainsAgainWhileItHasTheOnlyPresentReplica() throws IOException {
        SimulatedNode newHolder = decommissionOnlyHolder();

        newHolder.crash();
        cluster.runSeconds(15);
        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DRAINING);

        cluster.nodes.startNode(newHolder);
        cluster.runSeconds(5);
        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DECOMMISSIONED);
    }

    @Test
    void decommissionedNodeDrainsAgainWhenAWriterAddsItToItsPipeline() {
        OpenFile file = cluster.createFile("/file", 2, 1, 2);
        decommissionFirstNode();

        BlockVersion newBlock = cluster.call(new ClientRequest.UpdateBlockForPipeline(WRITER, file.block()))
                .block();
        cluster.call(
                new ClientRequest.UpdatePipeline(WRITER, file.block(), newBlock, List.of("storage-0", "storage-1")));
        cluster.runSeconds(1);

        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DRAINING);
    }

    @Test
    void nodeStaysDrainingUntilItHasReportedTheReplicaOfAClosedBlock() throws IOException {
        OpenFile file = cluster.createFile("/file", 1, 0);
        cluster.applyNodeAction(START_DECOMMISSION, firstNode);
        cluster.simulation.getNetwork().partition(List.of(firstNode), cluster.nodes.serverMachines);
        try (ReplicaWriter writer = cluster.writeReplica(firstNode, file.block(), BLOCK_LENGTH)) {
            writer.finalizeReplica();
        }
        BlockVersion written =
                new BlockVersion(file.block().blockId(), file.block().generation(), BLOCK_LENGTH);
        cluster.call(new ClientRequest.AddBlock("/file", file.fileId(), WRITER, written, List.of()));
        cluster.runSeconds(3);
        assertThat(cluster.getNodeState(firstNode)).isNotEqualTo(State.DECOMMISSIONED);

        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(10);
        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DECOMMISSIONED);
        cluster.assertReplicas(written.blockId(), 2, BLOCK_LENGTH);
    }

    @Test
    void declaredLossEndsWhenTheBlockReturns() throws IOException {
        cluster.writeFile("/file", 1, 0);
        cluster.killAndDeclareLost(firstNode);
        cluster.runSeconds(1);
        cluster.declareBlocksLost();
        assertThat(cluster.getStatus().getBlockCount()).isZero();
        cluster.nodes.startNode(firstNode);
        cluster.runSeconds(5);
        cluster.restartServers();
        cluster.runSeconds(5);

        cluster.killAndDeclareLost(firstNode);
        cluster.applyNodeAction(START_DECOMMISSION, firstNode);
        cluster.runSeconds(5);

        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.LOST);
        assertThat(cluster.getStatus().getUnreportedBlocks()).isEqualTo(1);
    }

    @Test
    void trimDoesNotRelyOnANodeInMaintenance() throws IOException {
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            blockIds.add(cluster.writeFile("/file-" + index, 2, 0, 1));
        }
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, firstNode);
        for (int index = 0; index < 10; index++) {
            cluster.call(new ClientRequest.SetReplication("/file-" + index, 1));
        }
        cluster.runSeconds(10);

        firstNode.crash();
        for (long blockId : blockIds) {
            cluster.assertReplicas(blockId, 1, BLOCK_LENGTH);
        }
    }

    @Test
    void reportsAnOpenBlockWhoseOnlyMemberIsAbsentOrLost() throws IOException {
        writeOpenFile(1, 0);
        firstNode.crash();
        cluster.runSeconds(1);
        assertThat(runFsck().getWaitingBlocks()).isEqualTo(1);

        cluster.killAndDeclareLost(firstNode);
        cluster.runSeconds(2);

        FsckReport report = runFsck();
        assertThat(report.getLostBlocks()).isEqualTo(1);
        assertThat(report.getUnreadableBlocksList())
                .singleElement()
                .matches(block -> block.getPath().equals("/file") && block.getLost() && block.getOpen());
        assertThat(cluster.getStatus().getRepair().getUnreadableBlocks()).isEqualTo(1);
    }

    @Test
    void reportsAnOpenBlockThatHasLostOneOfItsMembers() throws IOException {
        writeOpenFile(3, 0, 1, 2);
        cluster.createFile("/unwritten", 3, 1, 2, 3);
        assertThat(runFsck().getDegradedOpenBlocks()).isZero();

        cluster.killAndDeclareLost(firstNode);
        cluster.runSeconds(2);

        assertThat(runFsck().getDegradedOpenFilesList()).containsExactly("/file");
        assertThat(runFsck().getUnreadableBlocksList()).isEmpty();
        assertThat(cluster.getStatus().getRepair().getDegradedOpenBlocks()).isEqualTo(1);
    }

    @Test
    void reportsAnOpenBlockWhosePipelineIsShorterThanItsReplication() throws IOException {
        writeOpenFile(2, 0);

        assertThat(runFsck().getDegradedOpenFilesList()).containsExactly("/file");
    }

    @Test
    void reportsAMemberThatLostItsReplicaBeforeAServerRestart() throws IOException {
        OpenFile file = cluster.createFile("/file", 2, 0, 1);
        for (SimulatedNode member : file.members()) {
            try (ReplicaWriter writer = cluster.writeReplica(member, file.block(), BLOCK_LENGTH)) {
                writer.sync();
            }
        }
        cluster.getStore(firstNode)
                .deleteReplica(file.block().blockId(), file.block().generation());
        cluster.restartServers();
        cluster.runSeconds(5);

        assertThat(runFsck().getDegradedOpenFilesList()).containsExactly("/file");
    }

    @Test
    void reportsAnOnlyMemberWhoseReplicaVanishedBeforeAServerRestart() throws IOException {
        OpenFile file = cluster.createFile("/file", 1, 0);
        cluster.createFile("/unwritten", 1, 1);
        cluster.writeReplica(firstNode, file.block(), BLOCK_LENGTH).sync();
        firstNode
                .getDisk()
                .delete(cluster.getReplicaFile(firstNode, file.block().blockId()));
        firstNode.crash();
        cluster.nodes.startNode(firstNode);
        cluster.restartServers();
        cluster.runSeconds(5);

        assertThat(runFsck().getDegradedOpenFilesList()).containsExactly("/file");
    }

    @Test
    void maintenanceForeseesThatARestartedMemberCannotAnswerForAnAppend() throws IOException {
        cluster.writeFile("/file", 2, 0, 1);
        cluster.runSeconds(1);
        cluster.call(new ClientRequest.Append("/file", "go-hdfs-1", false));
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, cluster.getStorageNode(1));
        FsckRequest request = FsckRequest.getDefaultInstance();
        assertThat(cluster.callAdmin(RepairOperations.FSCK_MAINTENANCE, request).getWaitingBlocks())
                .isZero();

        firstNode.crash();
        cluster.nodes.startNode(firstNode);
        cluster.runSeconds(5);

        assertThat(cluster.callAdmin(RepairOperations.FSCK_MAINTENANCE, request).getWaitingBlocks())
                .isEqualTo(1);
        assertThat(runFsck().getWaitingBlocks()).isZero();
    }

    @Test
    void statusCountsABlockWhoseRaisedTargetCannotBeMet() throws IOException {
        cluster.writeFile("/file", 5);
        cluster.runSeconds(2);
        cluster.call(new ClientRequest.SetReplication("/file", 6));
        cluster.runSeconds(1);

        assertThat(cluster.getStatus().getUnderReplicatedBlocks()).isEqualTo(1);
    }

    /** Deletes the block's file on the first node, and restarts that node, which then has no record of the replica. */
    private void removeReplicaFile(long blockId) throws IOException {
        Path file = cluster.getReplicaFile(firstNode, blockId);
        firstNode.getDisk().delete(file);
        firstNode.getDisk().syncDirectory(file.getParent());
        firstNode.crash();
        cluster.nodes.startNode(firstNode);
        cluster.runSeconds(5);
    }

    private void writeOpenFile(int replication, int... nodeIndexes) throws IOException {
        OpenFile file = cluster.createFile("/file", replication, nodeIndexes);
        for (SimulatedNode member : file.members()) {
            cluster.writeReplica(member, file.block(), BLOCK_LENGTH).sync();
        }
        cluster.runSeconds(1);
    }

    /** Writes a file at replication 1 to the first node, decommissions that node, and returns the new holder. */
    private SimulatedNode decommissionOnlyHolder() throws IOException {
        long blockId = cluster.writeFile("/file", 1, 0);
        decommissionFirstNode();
        return cluster.findHolders(blockId).getLast();
    }

    private void decommissionFirstNode() {
        cluster.applyNodeAction(START_DECOMMISSION, firstNode);
        cluster.runSeconds(5);
        assertThat(cluster.getNodeState(firstNode)).isEqualTo(State.DECOMMISSIONED);
    }

    private FsckReport runFsck() {
        return cluster.callAdmin(
                RepairOperations.FSCK,
                FsckRequest.newBuilder().setMaxListedBlockCount(10).build());
    }
}
