package org.keelfs.metadata.safemode;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.checkpoint.DurableState;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.proto.BlocksDeclaredLost;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.SafeModeEdit;
import org.keelfs.metadata.report.BlockCluster;
import org.keelfs.metadata.report.BlockServer;
import org.keelfs.metadata.report.ScriptedNode;

class SafeModeTest {
    private final BlockCluster cluster = new BlockCluster(3, 3);
    private final ScriptedNode node = cluster.nodes.get(0);
    private final ScriptedNode lateNode = cluster.nodes.get(1);

    @Test
    void leavesAfterThresholdAndGracePeriodAndStaysOut() {
        for (int count = 0; count < 999; count++) {
            cluster.active.writeBlock(node);
        }
        cluster.active.writeBlock(lateNode);
        BlockServer server = cluster.restartActive();
        cluster.simulation.runFor(ofSeconds(5));
        assertThat(server.safeMode.getStatus().describe()).contains("0 of 1000 blocks are reported, 999 are required");

        node.reportTo(server);
        cluster.simulation.runFor(ofMillis(1900));
        assertThat(server.safeMode.isOn()).isTrue();
        cluster.deliverMessages();
        assertThat(server.safeMode.isOn()).isFalse();

        server.writeBlock();
        cluster.deliverMessages();
        assertThat(server.safeMode.isOn()).isFalse();
    }

    @Test
    void gracePeriodPassesWhileTheLogIsReplayed() throws InvalidProtocolBufferException {
        cluster.active.writeBlock(node);
        BlockServer server = cluster.startServer("metadata-1");
        server.loadCheckpoint(cluster.active);
        node.reportTo(server.startReports());
        cluster.simulation.runFor(ofSeconds(3));
        assertThat(server.safeMode.isOn()).isTrue();

        assertThat(server.catchUp().safeMode.isOn()).isFalse();
    }

    @Test
    void gracePeriodRestartsWhenReplayAddsUnreportedBlocks() throws InvalidProtocolBufferException {
        cluster.active.writeBlock(node);
        BlockServer server = cluster.startServer("metadata-1");
        server.loadCheckpoint(cluster.active);
        cluster.active.writeBlock(lateNode);
        node.reportTo(server.startReports());
        cluster.simulation.runFor(ofSeconds(3));

        lateNode.reportTo(server.catchUp());
        cluster.simulation.runFor(ofMillis(1900));
        assertThat(server.safeMode.isOn()).isTrue();
        cluster.deliverMessages();
        assertThat(server.safeMode.isOn()).isFalse();
    }

    /** HDFS-3921. */
    @Test
    void promotionKeepsSafeModeAndUnreportedNodesUnaccounted() {
        cluster.active.writeBlock(lateNode);
        BlockServer standby = cluster.startServer("metadata-1").load();
        node.reportTo(standby);
        cluster.nodes.get(2).reportTo(standby);
        cluster.active.machine.crash();

        standby.promote(2);
        cluster.simulation.runFor(ofSeconds(30));

        assertThat(standby.safeMode.isOn()).isTrue();
        assertThat(standby.accounting.getUnaccountedNodes())
                .extracting(RosterNode::name)
                .containsExactly("storage-1");
        assertThat(standby.witnessedLosses.toLongArray()).isEmpty();
    }

    @Test
    void manualEntryOutlastsCheckpointAndRestart() throws InvalidProtocolBufferException {
        cluster.active.writeBlock(node);
        cluster.active.allocateBlock(0, 1);
        appendEdit(cluster.active.safeMode.createEnterEdit("alice", "upgrade"));
        BlockServer server = cluster.startServer("metadata-1");
        server.loadCheckpoint(cluster.active);
        node.reportTo(server.load());
        cluster.simulation.runFor(ofSeconds(5));

        assertThat(server.safeMode.getStatus().describe()).contains("alice: upgrade");
        assertThat(server.getDurableComponents().stream().map(DurableState::saveSection))
                .isEqualTo(cluster.active.getDurableComponents().stream()
                        .map(DurableState::saveSection)
                        .toList());

        appendEdit(cluster.active.safeMode.createLeaveEdit("alice", "done"));
        server.replay();
        assertThat(server.safeMode.isOn()).isFalse();
    }

    @Test
    void manualLeaveAppliesOnlyToRunningServers() {
        cluster.active.writeBlock(lateNode);
        BlockServer server = cluster.restartActive();
        BlockServer standby = cluster.startServer("metadata-1").load();

        appendEdit(server.safeMode.createLeaveEdit("alice", "the rack is gone"));
        standby.replay();

        assertThat(server.safeMode.isOn()).isFalse();
        assertThat(standby.safeMode.isOn()).isFalse();
        assertThat(server.accounting.hasUnaccountedVolume()).isTrue();
        assertThat(cluster.restartActive().safeMode.isOn()).isTrue();
    }

    @Test
    void blocksDeclaredLostDoNotCount() {
        long blockId = cluster.active.writeBlock(lateNode);
        appendEdit(SafeModeEdit.newBuilder()
                .setBlocksDeclaredLost(BlocksDeclaredLost.newBuilder().addBlockIds(blockId))
                .build());

        BlockServer server = cluster.restartActive();
        cluster.simulation.runFor(ofSeconds(3));

        assertThat(server.safeMode.isOn()).isFalse();
    }

    /** HDFS-4015. */
    @Test
    void rollbackHoldsSafeModeUntilOverrideAndLaterReplicasStayUntouched() {
        long oldBlockId = cluster.active.writeBlock(node);
        int backupLength = cluster.journal.size();
        long laterBlockId = cluster.active.writeBlock(node);
        long laterStamp = cluster.active.blocks.getStamp(laterBlockId);
        cluster.journal.subList(backupLength, cluster.journal.size()).clear();

        node.reportTo(cluster.restartActive());
        cluster.simulation.runFor(ofSeconds(5));
        BlockServer server = cluster.restartActive();
        appendEdit(server.safeMode.createLeaveEdit("alice", "manual leave"));
        assertThat(server.safeMode.isOn()).isTrue();
        assertThat(server.safeMode.getStatus().describe()).contains("generation stamp " + laterStamp);

        node.reportTo(server);
        cluster.deliverMessages();
        appendEdit(server.rollbackDetector.createOverrideEdit());
        assertThat(server.safeMode.getStatus().describe()).contains("trash");
        appendEdit(SafeModeEdit.newBuilder()
                .setRestoreFinished(Empty.getDefaultInstance())
                .build());
        long newBlockId = server.writeBlock(node);
        cluster.simulation.runFor(ofSeconds(5));

        assertThat(server.safeMode.isOn()).isFalse();
        assertThat(newBlockId).isNotEqualTo(laterBlockId);
        assertThat(server.blocks.getStamp(newBlockId)).isGreaterThan(laterStamp);
        assertThat(server.locations.getReplicas(laterBlockId))
                .extracting(ClassifiedReplica::verdict)
                .containsExactly(Verdict.UNKNOWN);
        assertThat(List.of(oldBlockId, newBlockId))
                .allSatisfy(blockId -> assertThat(server.getHolders(blockId)).containsExactly("storage-0"));
    }

    @Test
    void journalsNoRollbackWhenItsRoundEndsDuringAHandover() {
        int backupLength = cluster.journal.size();
        cluster.active.writeBlock(node);
        cluster.journal.subList(backupLength, cluster.journal.size()).clear();
        BlockServer server = cluster.restartActive();
        server.beginHandover();
        int recordCount = cluster.journal.size();

        node.reportTo(server);
        cluster.simulation.runFor(ofSeconds(5));

        assertThat(server.safeMode.getStatus().rollbackEvidence()).isNotNull();
        assertThat(cluster.journal).hasSize(recordCount);
    }

    @Test
    void deposedServerJournalsNoRollback() {
        BlockServer deposed = cluster.active;
        deposed.depose();
        BlockServer successor = cluster.startServer("metadata-1").load().promote(2);
        cluster.nodes.forEach(each -> each.reportTo(successor));
        successor.writeBlock(node);

        cluster.simulation.runFor(ofSeconds(5));
        successor.replay();

        assertThat(deposed.safeMode.isOn()).isTrue();
        assertThat(successor.safeMode.isOn()).isFalse();
    }

    private void appendEdit(SafeModeEdit edit) {
        cluster.active.append(EditRecord.newBuilder().setSafeMode(edit));
    }
}
