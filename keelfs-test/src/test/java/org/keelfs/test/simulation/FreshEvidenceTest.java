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
import org.keelfs.metadata.admin.proto.BlockLossPreview;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.admin.proto.MemberRequest;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.NodeSelection;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** What an operator is told to be safe or lost rests on evidence that is newer than the question. */
class FreshEvidenceTest {
    private static final FsckRequest FSCK_REQUEST =
            FsckRequest.newBuilder().setPath("/").build();

    private final ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of());
    private final SimulatedNode firstNode = cluster.getStorageNode(0);
    private final SimulatedNode secondNode = cluster.getStorageNode(1);

    @Test
    void fsckAwaitsANodeThatHasJustHung() throws IOException {
        cluster.writeFile("/file", 1, 0);
        firstNode.pause();

        FsckReport report = cluster.callAdmin(RepairOperations.FSCK_PATH, FSCK_REQUEST);

        assertThat(report.getAwaitedNodesList()).containsExactly(firstNode.getName());
        assertThat(report.getWaitingBlocks()).isEqualTo(1);
        firstNode.resume();
        cluster.runSeconds(2);
        assertThat(runFsck().getAwaitedNodesList()).isEmpty();
    }

    @Test
    void maintenanceAwaitsARestartedNodeThatStillScans() throws IOException {
        cluster.writeFile("/file", 2, 0, 1);
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, secondNode);
        restartWithSlowDisk(firstNode);

        FsckReport report = cluster.callAdmin(RepairOperations.FSCK_MAINTENANCE, FSCK_REQUEST);

        assertThat(report.getWaitingBlocks()).isEqualTo(1);
    }

    @Test
    void syncedBlockIsNotLostBeforeItsFirstReport() throws IOException {
        createSyncedFile();

        FsckReport report = runFsck();

        assertThat(report.getLostBlocks() + report.getDegradedOpenBlocks()).isZero();
    }

    @Test
    void syncedBlockIsLostIfItsMemberReturnsWithoutTheUnreportedReplica() throws IOException {
        OpenFile file = createSyncedFile();
        firstNode.crash();
        firstNode
                .getDisk()
                .delete(cluster.getReplicaFile(firstNode, file.block().blockId()));
        cluster.nodes.startNode(firstNode);
        cluster.runSeconds(3);

        assertThat(runFsck().getLostBlocks()).isEqualTo(1);
    }

    @Test
    void previewOfANodesLossCountsAnotherNodeThatHasJustHung() throws IOException {
        cluster.writeFile("/file", 2, 0, 1);
        firstNode.crash();
        cluster.runSeconds(1);
        secondNode.pause();

        assertThat(previewLossOfFirstNode()).contains("1 blocks have no other replica");
    }

    @Test
    void declaresNoFurtherVolumeLostThanThePreviewHad() {
        firstNode.crash();
        cluster.runSeconds(1);
        String preview = previewLossOfFirstNode();
        NodeActionRequest.Builder request = createLossRequest().setConfirmedPreview(preview);
        secondNode.crash();
        cluster.runSeconds(1);
        request.getNodesBuilder().addNodeNames(secondNode.getName());

        assertThatThrownBy(() -> cluster.callAdmin(RepairOperations.NODE_ACTION, request.build()))
                .hasMessageContaining("changed since the preview");
    }

    @Test
    void keepsAnOpenBlockThatThePreviewDidNotList() throws IOException {
        createSyncedFile();
        cluster.runSeconds(1);
        cluster.killAndDeclareLost(firstNode);
        BlockLossPreview preview = cluster.previewBlockLoss();
        cluster.call(new ClientRequest.RecoverLease("/open", "other"));
        cluster.runSeconds(5);

        assertThat(cluster.callAdmin(RepairOperations.DECLARE_BLOCKS_LOST, preview.getLosses())
                        .getSummary())
                .contains("1 open blocks were not in the preview");

        cluster.runSeconds(15);
        cluster.nodes.startNode(firstNode);
        cluster.runSeconds(30);
        cluster.assertClosedWithLength("/open", 700);
    }

    @Test
    void declaresNoFurtherClosedBlockLostThanThePreviewHad() throws IOException {
        cluster.writeFile("/file", 1, 0);
        BlockLossPreview preview = cluster.previewBlockLoss();
        cluster.killAndDeclareLost(firstNode);
        cluster.runSeconds(1);

        assertThatThrownBy(() -> cluster.callAdmin(RepairOperations.DECLARE_BLOCKS_LOST, preview.getLosses()))
                .hasMessageContaining("the preview showed 0");
    }

    @Test
    void declaresNoBlockLostWhileALostNodeScans() throws IOException {
        cluster.writeFile("/file", 1, 0);
        cluster.killAndDeclareLost(firstNode);
        restartWithSlowDisk(firstNode);

        assertThatThrownBy(cluster::previewBlockLoss).hasMessageContaining("wait until these nodes have reported");
    }

    @Test
    void fsckListsASnapshotsBlockThatADeclaredLossHasDropped() throws IOException {
        dropBlockOfSnapshot();

        FsckReport report = cluster.callAdmin(
                RepairOperations.FSCK_PATH,
                FsckRequest.newBuilder()
                        .setPath("/.snapshot/before")
                        .setMaxListedBlockCount(1)
                        .build());

        assertThat(report.getLostBlocks()).isEqualTo(1);
        assertThat(report.getUnreadableBlocks(0).getPath()).isEqualTo("/.snapshot/before/open");
    }

    @Test
    void fsckOfAllBlocksListsASnapshotsDroppedBlock() throws IOException {
        dropBlockOfSnapshot();

        assertThat(runFsck().getLostBlocks()).as("the lost blocks").isEqualTo(1);

        cluster.call(new ClientRequest.DeleteSnapshot("/", "before"));
        assertThat(runFsck().getLostBlocks()).isZero();
    }

    @Test
    void keepsAJournalNodeBesideAnIdleOneWhoseDiskHangs() {
        cluster.call(new ClientRequest.Mkdirs("/before", 0755, false));
        cluster.runSeconds(5);
        cluster.nodes.journalMachines.getFirst().setWorkerDelay(Duration.ofHours(1), Duration.ofHours(2));

        assertThatThrownBy(() -> cluster.callAdmin(
                        AdminOperation.CHANGE_MEMBERS,
                        MemberRequest.newBuilder().setIndex(1).build()))
                .hasMessageContaining("no live majority: journal-0");

        cluster.call(new ClientRequest.Mkdirs("/after", 0755, false));
    }

    @Test
    void idleClusterHasCommittedItsMembers() {
        ScriptedCluster idleCluster = new ScriptedCluster(1, 0, Map.of());

        assertThat(idleCluster.getStatus().getMembership().getVersion()).isEqualTo(1);
    }

    @Test
    void statusShowsTheCheckpointRightAfterARestart() {
        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        long checkpointId = cluster.getStatus().getCheckpointTransactionId();

        cluster.restartServers();

        assertThat(cluster.getStatus().getCheckpointTransactionId())
                .isPositive()
                .isEqualTo(checkpointId);
    }

    private void dropBlockOfSnapshot() throws IOException {
        createSyncedFile();
        cluster.call(new ClientRequest.AllowSnapshots("/"));
        cluster.call(new ClientRequest.CreateSnapshot("/", "before"));
        cluster.killAndDeclareLost(firstNode);
        cluster.call(new ClientRequest.RecoverLease("/open", "other"));
        cluster.runSeconds(5);
        cluster.declareBlocksLost();
        cluster.runSeconds(15);
    }

    private OpenFile createSyncedFile() throws IOException {
        OpenFile file = cluster.createFile("/open", 1, 0);
        cluster.writeReplica(firstNode, file.block(), 700).sync();
        cluster.call(new ClientRequest.Fsync(file.path(), file.fileId(), ScriptedCluster.WRITER, 700));
        return file;
    }

    private void restartWithSlowDisk(SimulatedNode node) {
        node.crash();
        cluster.nodes.startNode(node);
        node.setWorkerDelay(Duration.ofSeconds(4), Duration.ofSeconds(5));
        cluster.runSeconds(3);
    }

    private FsckReport runFsck() {
        return cluster.callAdmin(RepairOperations.FSCK, FSCK_REQUEST);
    }

    private String previewLossOfFirstNode() {
        return cluster.callAdmin(
                        RepairOperations.NODE_ACTION,
                        createLossRequest().setPreview(true).build())
                .getSummary();
    }

    private NodeActionRequest.Builder createLossRequest() {
        return NodeActionRequest.newBuilder()
                .setAction(NodeActionRequest.Action.DECLARE_LOST)
                .setNodes(NodeSelection.newBuilder().addNodeNames(firstNode.getName()));
    }
}
