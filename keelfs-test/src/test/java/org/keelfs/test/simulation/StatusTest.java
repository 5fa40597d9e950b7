package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedNode;

/** The counts of {@code admin status}, which {@code dfsadmin -report} shows too. */
class StatusTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());

    @Test
    void leavesOutUncommittedRecordsWithoutAJournalMajority() throws IOException {
        cluster.writeFile("/file", 3);
        cluster.runSeconds(1);
        long inodeCount = cluster.getStatus().getInodeCount();
        cluster.nodes.journalMachines.forEach(SimulatedNode::pause);
        var _ = cluster.submitCall(new ClientRequest.Delete("/file", false));
        var _ = cluster.submitAdmin(
                AdminOperation.SAFE_MODE,
                SafeModeRequest.newBuilder()
                        .setAction(SafeModeRequest.Action.ENTER)
                        .build());
        cluster.runSeconds(3);

        ServerStatus status = cluster.getStatus();
        assertThat(status.getRole()).isEqualTo(ServerStatus.Role.NO_MAJORITY);
        assertThat(status.getInodeCount()).isEqualTo(inodeCount);
        assertThat(status.getBlockCount()).isEqualTo(1);
        assertThat(status.getManualSafeMode()).isFalse();
        assertThat(cluster.callAdmin(AdminOperation.AUDIT, Empty.getDefaultInstance())
                        .getEntriesList())
                .isEmpty();
    }

    @Test
    void showsAJournalNodeAsStalledUntilItsWriteEnds() {
        SimulatedNode journalNode = cluster.nodes.journalMachines.getLast();
        journalNode.setWorkerDelay(Duration.ofSeconds(20), Duration.ofSeconds(21));
        cluster.callAdmin(RepairOperations.PROBE_JOURNAL, Empty.getDefaultInstance());
        cluster.runSeconds(12);
        assertThat(cluster.getStatus().getJournalNodes(2).getState()).isEqualTo("STALLED");

        journalNode.setWorkerDelay(Duration.ZERO, Duration.ofMillis(1));
        cluster.runSeconds(12);
        assertThat(cluster.getStatus().getJournalNodes(2).getState()).isEqualTo("VOTING");
    }

    @Test
    void countsCorruptReplicasAndPendingDeletions() throws IOException {
        long blockId = cluster.writeFile("/corrupt", 1, 0);
        cluster.writeFile("/deleted", 1, 1);
        cluster.writeFile("/lost", 1, 2);
        cluster.corruptReplica(cluster.getStorageNode(0), blockId);
        cluster.call(new ClientRequest.SetReplication("/corrupt", 2));
        cluster.runSeconds(3);
        cluster.getStorageNode(1).crash();
        cluster.killAndDeclareLost(cluster.getStorageNode(2));
        cluster.call(new ClientRequest.Delete("/deleted", false));
        cluster.runSeconds(2);

        assertThat(cluster.getStatus().getRepair().getCorruptBlocks()).isEqualTo(1);
        assertThat(cluster.getStatus().getRepair().getPendingDeletions()).isEqualTo(1);
        assertThat(cluster.getStatus().getRepair().getUnreportedSingleReplicaBlocks())
                .isEqualTo(1);
    }

    @Test
    void namesTheOpenFileThatKeepsANodeDraining() {
        cluster.createFile("/log", 1, 0);
        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, cluster.getStorageNode(0));
        cluster.runSeconds(2);

        assertThat(cluster.getStatus().getNodesList())
                .anyMatch(node -> node.getDrainWaitReason().startsWith("the open file /log;"));
    }
}
