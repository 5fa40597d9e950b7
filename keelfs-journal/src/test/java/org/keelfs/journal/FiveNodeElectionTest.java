package org.keelfs.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNetwork;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;

/** Elections without the last writer's watermark, in which nodes 0 to 2 promise and nodes 3 and 4 report no vote. */
class FiveNodeElectionTest {
    private static final Duration LONGER_THAN_ANY_TIMEOUT = Duration.ofMinutes(2);

    private final SimulatedJournal cluster = SimulatedJournal.start(5, 5);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedNetwork network = simulation.getNetwork();
    private final List<SimulatedNode> nodes = cluster.journalMachines;
    private final List<SimulatedNode> voters = nodes.subList(0, 3);
    private final List<SimulatedNode> nonVoters = nodes.subList(3, 5);
    private final SimulatedNode writer = cluster.serverMachines.get(0);
    private final SimulatedNode candidate = cluster.serverMachines.get(1);

    @BeforeEach
    void completeWatermarks() {
        cluster.runPastTimeouts();
    }

    @Test
    void restartedMajorityElectsWhileTwoNodesHaveEmptyDisks() {
        long lastId = cluster.writeRecords(10);
        simulation.getNodes().forEach(SimulatedNode::losePower);
        restartWithEmptyDisk(3);
        restartWithEmptyDisk(4);

        cluster.startStoppedJournalNodes();
        cluster.startServer(1);

        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    @Test
    void staleReportsOfTwoNodesDoNotVerifyOldDisk() {
        network.partition(List.of(writer), nonVoters);
        restartWithEmptyDisk(3);
        restartWithEmptyDisk(4);
        cluster.runPastTimeouts();
        candidate.pause();
        network.heal();
        network.partition(List.of(candidate), nonVoters);
        simulation.runUntil(() -> cluster.isCaughtUp(3) && cluster.isCaughtUp(4));
        long lastId = commitRecordsThatVotersLack();

        candidate.resume();

        assertElectionAwaitsNonVoters(lastId);
    }

    @Test
    void nodesThatLackTheirVotesOneAfterTheOtherDoNotVerifyOldDisk() throws IOException {
        candidate.crash();
        long lastId = commitRecordsThatVotersLack();
        nonVoters.forEach(SimulatedNode::crash);
        cluster.corruptRecord(3, "record 1");
        cluster.startJournalNode(3);
        cluster.startServer(1);
        simulation.runUntil(() -> cluster.getNodeStatus(0).promisedEpoch() == 2);
        simulation.runFor(Duration.ofMillis(200));
        assertThat(cluster.getNodeStatus(3).voting()).isFalse();

        // Node 3 has reported no vote after the promises. It repairs its log, and only then does node 4 lose its disk.
        candidate.pause();
        network.partition(List.of(candidate), List.of(nodes.get(3)));
        cluster.startJournalNode(4);
        simulation.runUntil(() -> cluster.getNodeStatus(3).voting());
        network.isolate(nodes.get(3));
        restartWithEmptyDisk(4);
        candidate.resume();

        assertElectionAwaitsNonVoters(lastId);
    }

    /** Commits on nodes 0, 3 and 4, crashes the writer, and gives node 0 an old disk. Returns the last id. */
    private long commitRecordsThatVotersLack() {
        nodes.get(1).crash();
        nodes.get(2).crash();
        SimulatedDisk.Snapshot oldDisk = nodes.get(0).getDisk().createSnapshot();
        long lastId = cluster.writeRecords(2);
        writer.crash();
        nodes.get(0).crash();
        nodes.get(0).getDisk().restore(oldDisk);
        network.partition(voters, nonVoters);
        cluster.startStoppedJournalNodes();
        return lastId;
    }

    private void assertElectionAwaitsNonVoters(long expectedLastId) {
        simulation.runFor(LONGER_THAN_ANY_TIMEOUT);
        assertThat(cluster.findActiveServer()).isEmpty();

        network.heal();
        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(expectedLastId);
    }

    private void restartWithEmptyDisk(int index) {
        nodes.get(index).crash();
        nodes.get(index).getDisk().erase();
        cluster.startJournalNode(index);
    }
}
