package org.keelfs.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.keelfs.journal.SimulatedJournal.DIRECTORY;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.journal.node.JournalNode;
import org.keelfs.sim.SimulatedNode;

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
    void nodeWithALongerListVotesOnlyOnceItKnowsAMembership() throws IOException {
        cluster.runPastTimeouts();
        SimulatedNode machine = cluster.journalMachines.getFirst();
        Configuration longerList = cluster.configuration.with(
                ClusterSettings.JOURNAL_NODES, "journal-0:9000,journal-1:9000,journal-2:9000,journal-3:9000");
        machine.crash();
        JournalNode.start(machine.start(), longerList, 0, DIRECTORY);
        cluster.runPastTimeouts();
        machine.crash();
        JournalNode node = JournalNode.start(machine.start(), longerList, 0, DIRECTORY);
        cluster.runPastTimeouts();
        assertThat(node.getStatus().voting()).isFalse();

        cluster.getServer(0).getJournal().setNamespaceId(1);
        cluster.getServer(0).getJournal().setFeatureVersion(FeatureVersion.NEWEST);
        cluster.runPastTimeouts();
        cluster.writeRecords(1);

        cluster.simulation.runUntil(
                () -> node.getStatus().voting() && node.getStatus().admitted());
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
