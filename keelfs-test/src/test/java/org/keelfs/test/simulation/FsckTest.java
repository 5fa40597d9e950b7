package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** The checks of one path, and of the nodes in maintenance. */
class FsckTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 6, Map.of());

    @Test
    void checksOnlyTheBlocksBelowAPath() throws IOException {
        for (int index = 0; index < 150; index++) {
            cluster.writeFile("/runs/" + index % 3 + "/file-" + index, 1, index == 77 ? 0 : 1);
        }
        cluster.writeFile("/runs-other", 1, 0);
        cluster.createFile("/runs/open", 1, 1);
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(1);

        FsckReport report = checkPath("/runs/");

        assertThat(List.of(report.getBlockCount(), report.getOpenBlocks(), report.getLostBlocks()))
                .containsExactly(150L, 1L, 1L);
        assertThat(report.getUnreadableBlocks(0).getPath()).isEqualTo("/runs/2/file-77");
        assertThat(checkPath("/runs/1").getLostBlocks()).isZero();
        assertThat(checkPath("/runs-other").getLostBlocks()).isEqualTo(1);
        assertThatThrownBy(() -> checkPath("/missing")).hasMessageContaining("/missing");
        assertThatThrownBy(() -> checkPath("runs")).hasMessageContaining("runs");
    }

    @Test
    void countsTheBlocksThatOnlyNodesInMaintenanceOrAbsentOnesHold() throws IOException {
        cluster.writeFile("/three", 3, 0, 1, 2);
        cluster.writeFile("/two", 2, 0, 1);
        cluster.createFile("/open", 2, 0, 1);
        cluster.writeFile("/one", 1, 0);
        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, cluster.getStorageNode(0));
        assertThat(checkMaintenance().getWaitingBlocks()).isEqualTo(1);

        cluster.getStorageNode(1).crash();
        cluster.runSeconds(1);

        assertThat(checkMaintenance().getWaitingBlocks()).isEqualTo(3);
        assertThat(checkMaintenance().getWaitingSingleReplicaBlocks()).isEqualTo(1);
    }

    @Test
    void countsTheMembersOfAnOpenBlockThatADiscardedHistoryExtended() throws IOException {
        OpenFile file = cluster.createFile("/file", 2, 0, 1);
        for (SimulatedNode member : file.members()) {
            try (ReplicaWriter writer = cluster.writeReplica(
                    member, new BlockVersion(file.block().blockId(), 1000, 0), ScriptedCluster.BLOCK_LENGTH)) {
                writer.finalizeReplica();
            }
        }
        cluster.runSeconds(2);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);

        assertThat(checkPath("/file").getLostBlocks()).isZero();
    }

    /** Go and Rust record no length, and the discarded history can have deleted the file. */
    @Test
    void listsAnOpenBlockFromBeforeARestoreThatHasNoReplica() throws IOException {
        OpenFile file = cluster.createFile("/file", 1, 0);
        SimulatedNode member = file.members().getFirst();
        long blockId = file.block().blockId();
        for (long replicaBlockId : List.of(blockId, blockId + 100)) {
            try (ReplicaWriter writer = cluster.writeReplica(member, new BlockVersion(replicaBlockId, 1000, 0), 700)) {
                writer.finalizeReplica();
            }
        }
        cluster.getStore(member).deleteReplica(blockId, 1000);
        member.stallWorkerPool("cleanup", Duration.ofSeconds(60));
        cluster.restartServers();
        cluster.runSeconds(20);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);
        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.createFile("/unwritten", 1, 0);

        FsckReport report = checkPath("/");

        assertThat(report.getLostBlocks()).isEqualTo(1);
        assertThat(report.getUnreadableBlocks(0).getPath()).isEqualTo("/file");

        cluster.runSeconds(60);
        assertThat(checkPath("/").getLostBlocks()).isZero();
    }

    private FsckReport checkPath(String path) {
        return cluster.callAdmin(
                RepairOperations.FSCK_PATH,
                FsckRequest.newBuilder()
                        .setPath(path)
                        .setMaxListedBlockCount(10)
                        .build());
    }

    private FsckReport checkMaintenance() {
        return cluster.callAdmin(RepairOperations.FSCK_MAINTENANCE, FsckRequest.getDefaultInstance());
    }
}
