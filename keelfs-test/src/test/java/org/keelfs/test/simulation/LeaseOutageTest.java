package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedNode;

/** Leases do not age while the active server cannot take renewals. */
class LeaseOutageTest {
    private final ScriptedCluster cluster =
            new ScriptedCluster(1, 3, Map.of("lease.soft-limit", "35s", "lease.hard-limit", "60s"));
    private final SimulatedNode activeServer = cluster.awaitActiveServer();

    /** An election would restart the ages too. */
    @BeforeEach
    void stopStandby() {
        cluster.nodes.serverMachines.stream()
                .filter(machine -> machine != activeServer)
                .forEach(SimulatedNode::crash);
    }

    @Test
    void keepsLeasesWhileTheJournalHasNoMajority() {
        assertLeaseOutlastsPause(cluster.nodes.journalMachines.subList(0, 2));
    }

    @Test
    void keepsLeasesWhileTheServerIsPaused() {
        assertLeaseOutlastsPause(List.of(activeServer));
    }

    private void assertLeaseOutlastsPause(List<SimulatedNode> machines) {
        cluster.createFile("/file", 3);
        machines.forEach(SimulatedNode::pause);
        cluster.runSeconds(70);
        machines.forEach(SimulatedNode::resume);
        cluster.runSeconds(10);

        assertThatThrownBy(() -> cluster.call(new ClientRequest.Append("/file", "other", false)))
                .hasMessageContaining("is being written by");
        cluster.runSeconds(60);
        cluster.assertClosedWithLength("/file", 0);
    }
}
