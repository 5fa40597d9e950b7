package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.admin.proto.StatusRequest;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedNode;

/** A Java stream has lost a member, and cannot replace it while the metadata server accepts no change. */
class PipelineTimeoutOutageTest {
    private static final String CLIENT_NAME = "DFSClient_1";
    private static final int OUTAGE_SECONDS = 135;

    enum Outage {
        NO_JOURNAL_MAJORITY,
        HUNG_JOURNAL_DISKS,
        PAUSED_SERVER,
        SAFE_MODE
    }

    private final ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of());

    @ParameterizedTest
    @EnumSource
    void restartsTheTimeoutOfAFailedPipelineAfterAnOutage(Outage outage) throws IOException {
        SimulatedNode active = cluster.awaitActiveServer();
        // A successor would start with new timeouts.
        cluster.nodes.serverMachines.stream()
                .filter(server -> !server.equals(active))
                .forEach(SimulatedNode::crash);
        long fileId = cluster.call(new ClientRequest.Create("/file", 0644, CLIENT_NAME, true, false, true, 3, 1 << 20))
                .fileId();
        var located = cluster.call(new ClientRequest.AddBlock("/file", fileId, CLIENT_NAME, null, List.of()));
        List<SimulatedNode> members = located.nodes().stream()
                .map(node -> cluster.simulation.getNode(node.name()))
                .toList();
        for (SimulatedNode member : members) {
            cluster.writeReplica(member, located.block(), 700).sync();
        }
        cluster.killAndDeclareLost(members.getFirst());
        cluster.runSeconds(5);

        runOutage(outage, active);
        cluster.runSeconds(60);
        assertThat(cluster.getStatus().getOpenFileCount()).isOne();

        cluster.runSeconds(80);
        cluster.assertClosedWithLength("/file", 700);
    }

    @Test
    void answersTheStatusWhileJournalDisksHang() {
        hangJournalDisks();
        cluster.runSeconds(20);

        var status = cluster.submitAdmin(AdminOperation.STATUS, StatusRequest.getDefaultInstance());
        cluster.runSeconds(5);

        assertThat(status).isCompleted();
    }

    @Test
    void refusesChangesAndServesUnaffectedQueriesWhileJournalDisksHang() {
        cluster.call(new ClientRequest.Mkdirs("/committed/child", 0755, true));
        cluster.call(new ClientRequest.Mkdirs("/changed", 0755, true));
        cluster.runSeconds(2);
        stallJournalWrites();
        var uncommittedChange = cluster.submitCall(new ClientRequest.Mkdirs("/changed/child", 0755, true));
        cluster.runSeconds(20);

        var refusedChange = cluster.submitCall(new ClientRequest.Mkdirs("/refused", 0755, true));
        var affectedQuery = cluster.submitCall(new ClientRequest.GetFileInfo("/changed/child", false, false, false));
        var unaffectedQuery =
                cluster.submitCall(new ClientRequest.GetFileInfo("/committed/child", false, false, false));
        cluster.runSeconds(1);

        assertThat(uncommittedChange).isNotDone();
        assertThat(refusedChange).isCompletedExceptionally();
        assertThat(affectedQuery).isCompletedExceptionally();
        assertThat(unaffectedQuery).isCompleted();
        long visibleInodeCount = cluster.getStatus().getInodeCount();

        cluster.runSeconds(OUTAGE_SECONDS);
        assertThat(cluster.getStatus().getInodeCount()).isEqualTo(visibleInodeCount + 1);
        cluster.call(new ClientRequest.Mkdirs("/later", 0755, true));
    }

    @Test
    void refusesOperatorActionsWhileJournalDisksHang() {
        hangJournalDisks();
        cluster.runSeconds(20);

        var action = cluster.submitAdmin(
                AdminOperation.SAFE_MODE,
                SafeModeRequest.newBuilder()
                        .setAction(SafeModeRequest.Action.ENTER)
                        .build());
        cluster.runSeconds(1);

        assertThat(action).isCompletedExceptionally();
        cluster.runSeconds(OUTAGE_SECONDS);
        assertThat(cluster.getStatus().getSafeMode()).isFalse();
    }

    /** Leaves a record uncommitted, as the writer's own call would. */
    private void hangJournalDisks() {
        stallJournalWrites();
        var _ = cluster.submitAdmin(RepairOperations.PROBE_JOURNAL, Empty.getDefaultInstance());
    }

    private void stallJournalWrites() {
        cluster.nodes
                .journalMachines
                .subList(0, 2)
                .forEach(node -> node.stallWorkerPool("journal-write", Duration.ofSeconds(OUTAGE_SECONDS)));
    }

    private void runOutage(Outage outage, SimulatedNode active) {
        if (outage == Outage.SAFE_MODE) {
            cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
            cluster.runSeconds(OUTAGE_SECONDS);
            cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
            return;
        }
        if (outage == Outage.HUNG_JOURNAL_DISKS) {
            hangJournalDisks();
            cluster.runSeconds(OUTAGE_SECONDS);
            return;
        }
        List<SimulatedNode> paused =
                outage == Outage.PAUSED_SERVER ? List.of(active) : cluster.nodes.journalMachines.subList(0, 2);
        paused.forEach(SimulatedNode::pause);
        cluster.runSeconds(OUTAGE_SECONDS);
        paused.forEach(SimulatedNode::resume);
    }
}
