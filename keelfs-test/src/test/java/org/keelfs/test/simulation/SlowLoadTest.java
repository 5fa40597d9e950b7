package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.journal.JournalSettings;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.server.ServerInstance;
import org.keelfs.sim.SimulatedNode;

/** A standby needs longer to load a checkpoint than the active server needs to write two newer ones. */
class SlowLoadTest {
    private final ScriptedCluster cluster =
            new ScriptedCluster(1, 3, Map.of(JournalSettings.SEGMENT_SIZE.name(), "2KiB"));

    @Test
    void standbyLoadsItsFirstCheckpointWhileNewerOnesAreWritten() {
        SimulatedNode standby = cluster.nodes.serverMachines.getLast();
        standby.crash();
        standby.getDisk().erase();
        writeCheckpoint(0);
        standby.setWorkerDelay(Duration.ofSeconds(1), Duration.ofSeconds(2));
        cluster.nodes.startNode(standby);
        cluster.simulation.runUntil(() -> cluster.nodes.findServer(standby) != null);
        ServerInstance firstInstance = cluster.nodes.findServer(standby).getInstance();

        for (int roundIndex = 1; roundIndex <= 200 && firstInstance.getCheckpointScheduler() == null; roundIndex++) {
            writeCheckpoint(roundIndex);
        }

        assertThat(cluster.nodes.findServer(standby).getInstance()).isSameAs(firstInstance);
        assertThat(firstInstance.getCheckpointScheduler())
                .as("the scheduler of a server that has caught up")
                .isNotNull();
    }

    private void writeCheckpoint(int roundIndex) {
        cluster.call(new ClientRequest.Mkdirs("/directory-" + roundIndex, 0755, true));
        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        cluster.runSeconds(1);
    }
}
