package org.keelfs.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.keelfs.journal.SimulatedJournal.DIRECTORY;

import org.junit.jupiter.api.Test;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.node.JournalNode;

/** One node is a majority of a list that names only it, and a majority of the full list can exclude that node. */
class MembershipTest {
    private final SimulatedJournal cluster = SimulatedJournal.startDefault(1);
    private final Configuration firstNodeOnly = cluster.configuration.with(
            ClusterSettings.JOURNAL_NODES, cluster.journalMachines.getFirst().getAddress());

    @Test
    void serverThatListsFewerNodesIsNeverElected() {
        cluster.serverMachines.forEach(machine -> machine.crash());

        ModelServer server =
                new ModelServer(cluster.serverMachines.getFirst().start(), firstNodeOnly, 0, cluster.history);
        cluster.runPastTimeouts();

        assertThat(server.isActive()).isFalse();
    }

    /** A restarted node would not wait for this server's watermark. */
    @Test
    void serverThatNodesDoNotListIsNeverElected() {
        cluster.serverMachines.forEach(machine -> machine.crash());
        int unlistedIndex = cluster.serverMachines.size();

        ModelServer server = new ModelServer(
                cluster.serverMachines.getFirst().start(), cluster.configuration, unlistedIndex, cluster.history);
        cluster.runPastTimeouts();

        assertThat(server.isActive()).isFalse();
    }

    @Test
    void nodeRefusesToStartWithAnotherNumberOfNodes() {
        cluster.journalMachines.getFirst().crash();
        NodeRuntime runtime = cluster.journalMachines.getFirst().start();

        assertThatIOException()
                .isThrownBy(() -> JournalNode.start(runtime, firstNodeOnly, 0, DIRECTORY))
                .withMessageContainingAll("one of 3 journal nodes", "cluster.journal-nodes lists 1");
    }
}
