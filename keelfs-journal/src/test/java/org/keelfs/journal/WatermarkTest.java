package org.keelfs.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.journal.client.JournalStatus.NodeState;
import org.keelfs.journal.client.JournalStatus.NodeStatus;
import org.keelfs.journal.client.WatermarkWaiver;
import org.keelfs.journal.proto.LogRequest;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNetwork;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;

/** Restarted journal nodes that must form a majority while another is unreachable (invariants I2 and I11). */
class WatermarkTest {
    private static final Duration LONGER_THAN_ANY_TIMEOUT = Duration.ofMinutes(2);
    private static final Path ROOT = Path.of("/");

    private final SimulatedJournal cluster = SimulatedJournal.startDefault(5);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedDisk firstDisk = cluster.journalMachines.get(0).getDisk();
    private final SimulatedDisk activeDisk = cluster.serverMachines.get(0).getDisk();

    @BeforeEach
    void completeWatermarks() {
        cluster.runPastTimeouts();
    }

    @ParameterizedTest
    @ValueSource(strings = {"intact", "empty", "damaged", "absent"})
    void oldDiskThatNoMarkRevealsFormsNoMajorityWithLaggingNode(String watermarkState) {
        simulation.getNetwork().isolate(cluster.journalMachines.get(1));
        SimulatedDisk.Snapshot oldDisk = firstDisk.createSnapshot();
        long lastId = cluster.writeRecords(1);
        simulation.getNodes().forEach(SimulatedNode::losePower);
        simulation.getNetwork().heal();
        firstDisk.restore(oldDisk);
        if (watermarkState.equals("empty")) {
            activeDisk.erase();
        } else if (watermarkState.equals("damaged")) {
            activeDisk.findFiles(ROOT).forEach(file -> activeDisk.corrupt(file, 13));
        }

        startFirstTwoNodes();
        cluster.startServer(1);
        if (!watermarkState.equals("absent")) {
            cluster.startServer(0);
        }
        simulation.runFor(LONGER_THAN_ANY_TIMEOUT);
        assertThat(cluster.findActiveServer()).isEmpty();

        cluster.startJournalNode(2);
        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    /** journal-0 forgets that it has promised epoch 2, promises it again, and is then admitted by the first winner. */
    @Test
    void admissionAfterPromiseDoesNotVerifyIt() {
        SimulatedNetwork links = simulation.getNetwork();
        List<SimulatedNode> journalNodes = cluster.journalMachines;
        SimulatedNode candidate = cluster.serverMachines.get(0);
        SimulatedNode winner = cluster.serverMachines.get(1);
        cluster.runPastTimeouts();
        SimulatedDisk.Snapshot oldDisk = journalNodes.get(0).getDisk().createSnapshot();
        links.isolate(journalNodes.get(2));
        candidate.crash();
        simulation.runUntil(cluster.getServer(1)::isActive);

        winner.pause();
        journalNodes.get(0).losePower();
        journalNodes.get(0).getDisk().restore(oldDisk);
        links.resetConnections(journalNodes.get(2));
        links.heal();
        links.partition(List.of(journalNodes.get(1)), List.of(candidate, journalNodes.get(0), journalNodes.get(2)));
        cluster.startStoppedNodes();
        simulation.runUntil(() -> cluster.getNodeStatus(0).promisedEpoch() == 2);
        List<SimulatedNode> confirmingServers = new ArrayList<>();
        links.setSendObserver((source, _, message) -> {
            if (message instanceof LogRequest request && request.getPrepare().getConfirmation()) {
                confirmingServers.add(source);
            }
        });
        winner.resume();
        cluster.runPastTimeouts();

        assertThat(confirmingServers)
                .as("servers that take their promises for a quorum")
                .isEmpty();

        assertThat(cluster.history.getPromotionCount()).isEqualTo(2);
        assertThat(cluster.getServer(1).isActive()).isTrue();
    }

    /** journal-0 acknowledges a record of epoch 1 with a forgotten promise, and is then verified by the watermark of epoch 2. */
    @Test
    void verificationInLaterEpochDoesNotValidateEarlierAcknowledgement() {
        SimulatedNetwork links = simulation.getNetwork();
        List<SimulatedNode> journalNodes = cluster.journalMachines;
        SimulatedNode oldWriter = cluster.serverMachines.get(0);
        SimulatedNode successor = cluster.serverMachines.get(1);
        cluster.runPastTimeouts();
        SimulatedDisk.Snapshot oldDisk = journalNodes.get(0).getDisk().createSnapshot();
        links.partition(
                List.of(oldWriter, journalNodes.get(2)), List.of(successor, journalNodes.get(0), journalNodes.get(1)));
        CompletableFuture<Long> oldWrite = cluster.startWrite(cluster.getServer(0));
        oldWriter.pause();
        simulation.runUntil(cluster.getServer(1)::isActive);

        successor.crash();
        journalNodes.get(1).crash();
        journalNodes.get(0).losePower();
        journalNodes.get(0).getDisk().restore(oldDisk);
        simulation.getNodes().forEach(links::resetConnections);
        links.heal();
        cluster.startJournalNode(0);
        oldWriter.resume();
        simulation.runUntil(() -> cluster.getNodeStatus(0).lastTransactionId() == 2);
        cluster.startServer(1);
        cluster.runPastTimeouts();

        assertThat(oldWrite).isNotDone();
    }

    /**
     * journal-2 acknowledges a record of epoch 1, and promises epoch 2 only after that has been won without the record. If
     * journal-0 then forgets its promise, only the winner's watermark keeps it from completing the record's majority.
     */
    @Test
    void latePromiseWithLongerLogDoesNotReplaceTheWatermark() {
        SimulatedNetwork links = simulation.getNetwork();
        List<SimulatedNode> journalNodes = cluster.journalMachines;
        SimulatedNode oldWriter = cluster.serverMachines.get(0);
        SimulatedNode candidate = cluster.serverMachines.get(1);
        cluster.runPastTimeouts();
        SimulatedDisk.Snapshot oldDisk = journalNodes.get(0).getDisk().createSnapshot();
        links.partition(List.of(oldWriter), journalNodes.subList(0, 2));
        CompletableFuture<Long> oldWrite = cluster.startWrite(cluster.getServer(0));
        simulation.runFor(Duration.ofMillis(20));
        links.isolate(oldWriter);
        journalNodes.get(2).setWorkerDelay(Duration.ofMillis(100), Duration.ofMillis(101));
        candidate.pause();
        simulation.runFor(Duration.ofMillis(350));
        candidate.setWorkerDelay(Duration.ofHours(1), Duration.ofHours(2));
        candidate.resume();
        boolean elected = simulation.tryRunUntil(cluster.getServer(1)::isActive, Duration.ofMillis(800));

        candidate.losePower();
        candidate.setWorkerDelay(Duration.ZERO, Duration.ofMillis(1));
        journalNodes.get(0).losePower();
        journalNodes.get(0).getDisk().restore(oldDisk);
        links.heal();
        links.partition(List.of(oldWriter, candidate, journalNodes.get(0)), journalNodes.subList(1, 3));
        cluster.startStoppedNodes();
        cluster.runPastTimeouts();

        assertThat(oldWrite).isCompleted();
        assertThat(elected).as("epoch 2 was won without the committed record").isFalse();
    }

    @Test
    void staleReportOfNonVotingNodeDoesNotVerifyOldDisk() {
        SimulatedNode recoveringNode = cluster.journalMachines.get(2);
        SimulatedNode active = cluster.serverMachines.get(0);
        SimulatedNode standby = cluster.serverMachines.get(1);
        recoveringNode.crash();
        recoveringNode.getDisk().erase();
        simulation.getNetwork().block(active, recoveringNode);
        cluster.startJournalNode(2);
        cluster.runPastTimeouts();
        // From here on, the standby's last report from that node says that it does not vote.
        standby.pause();
        simulation.getNetwork().block(recoveringNode, standby);
        simulation.getNetwork().unblock(active, recoveringNode);
        simulation.runUntil(() -> cluster.getNodeStatus(2).voting());
        cluster.journalMachines.get(1).crash();
        SimulatedDisk.Snapshot oldDisk = firstDisk.createSnapshot();
        long lastId = cluster.writeRecords(1);
        simulation.getNetwork().isolate(recoveringNode);
        active.crash();
        cluster.journalMachines.get(0).crash();
        firstDisk.restore(oldDisk);
        startFirstTwoNodes();

        standby.resume();
        simulation.runFor(LONGER_THAN_ANY_TIMEOUT);
        assertThat(cluster.findActiveServer()).isEmpty();

        simulation.getNetwork().heal();
        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    @Test
    void restartedNodesElectWithoutEveryWatermarkWhileTheThirdHasAnEmptyDisk() {
        long lastId = cluster.writeRecords(10);
        simulation.getNodes().forEach(SimulatedNode::losePower);
        cluster.journalMachines.get(2).getDisk().erase();

        cluster.startStoppedJournalNodes();
        cluster.startServer(1);

        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    @Test
    void forgottenPromiseDoesNotReviveDeposedWriter() {
        ModelServer deposed = cluster.getServer(0);
        cluster.serverMachines.get(0).pause();
        simulation.getNetwork().isolate(cluster.journalMachines.get(1));
        SimulatedDisk.Snapshot oldDisk = firstDisk.createSnapshot();
        cluster.writeRecords(1);
        cluster.journalMachines.forEach(SimulatedNode::crash);
        cluster.serverMachines.get(1).crash();
        simulation.getNodes().forEach(simulation.getNetwork()::resetConnections);
        simulation.getNetwork().heal();
        firstDisk.restore(oldDisk);
        startFirstTwoNodes();

        cluster.serverMachines.get(0).resume();
        CompletableFuture<Long> staleRead = deposed.read();
        simulation.runFor(LONGER_THAN_ANY_TIMEOUT);

        assertThat(staleRead).isNotDone();
    }

    @Test
    void epochIsNotWonTwiceWhenItsWatermarkArrivesAfterThePromise() {
        simulation.getNetwork().isolate(cluster.journalMachines.get(1));
        SimulatedDisk.Snapshot oldDisk = firstDisk.createSnapshot();
        simulation.getNetwork().setSendObserver((source, target, message) -> {
            if (message instanceof LogRequest request && request.getAppend().getEpoch() == 2) {
                simulation.getNetwork().block(source, cluster.journalMachines.get(0));
            }
        });
        cluster.serverMachines.get(0).crash();
        simulation.runUntil(() -> cluster.getNodeStatus(2).lastTransactionId() == 2);
        simulation.getNodes().forEach(SimulatedNode::losePower);
        simulation.getNodes().forEach(simulation.getNetwork()::resetConnections);
        simulation.getNetwork().setSendObserver((_, _, _) -> {});
        simulation.getNetwork().heal();
        firstDisk.restore(oldDisk);
        // The marks are saved at intervals, so they may lack the promise.
        cluster.serverMachines.get(1).getDisk().findFiles(ROOT).stream()
                .filter(file -> file.toString().contains("marks"))
                .forEach(file -> cluster.serverMachines.get(1).getDisk().corrupt(file, 13));
        startFirstTwoNodes();
        cluster.startServer(0);
        simulation.runUntil(() -> cluster.getNodeStatus(0).promisedEpoch() == 2);

        cluster.startServer(1);

        assertThat(cluster.awaitActiveServer().getJournal().getStatus().epoch()).isGreaterThan(2);
    }

    @Test
    void majorityStartsAtOnceAfterTotalPowerLossWithOneNodeGone() {
        long lastId = cluster.writeRecords(10);
        simulation.getNodes().forEach(SimulatedNode::losePower);

        startFirstTwoNodes();
        cluster.startServer(0);
        cluster.startServer(1);
        simulation.runFor(Duration.ofMillis(400));

        assertThat(cluster.findActiveServer().orElseThrow().getCommittedRecordId())
                .isEqualTo(lastId);
    }

    @Test
    void activeServerWithoutStandbyResumesAfterEveryJournalNodeRestarts() {
        long lastId = cluster.writeRecords(10);
        cluster.serverMachines.get(1).crash();
        cluster.journalMachines.forEach(SimulatedNode::losePower);
        cluster.runPastTimeouts();

        cluster.startStoppedJournalNodes();
        cluster.runPastTimeouts();

        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
        assertThat(cluster.writeRecords(1)).isGreaterThan(lastId);
    }

    @Test
    void operatorStartsMajorityWithoutWatermarkOfLostServer() {
        long lastId = cluster.writeRecords(10);
        simulation.getNodes().forEach(SimulatedNode::losePower);
        startFirstTwoNodes();
        cluster.startServer(1);
        cluster.runPastTimeouts();
        assertThat(cluster.getServer(1).getJournal().getStatus().nodes())
                .extracting(NodeStatus::state)
                .containsExactly(NodeState.UNVERIFIED, NodeState.UNVERIFIED, NodeState.UNREACHABLE);

        var trustedIndexes =
                WatermarkWaiver.send(simulation.getNode("operator").start(), cluster.configuration, "root", "fire");

        assertThat(simulation.awaitResult(trustedIndexes)).containsExactly(0, 1);
        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    @Test
    void serverWithEmptyDiskNeedsEveryNodeOrOneWaiverForEachElection() {
        long lastId = cluster.writeRecords(10);
        cluster.journalMachines.get(2).crash();
        for (int incidentCount = 0; incidentCount < 2; incidentCount++) {
            restartOnlySecondServerWithEmptyDisk();
            assertThat(cluster.findActiveServer()).isEmpty();
            assertThat(cluster.getServer(1).getJournal().getStatus().nodes())
                    .extracting(NodeStatus::state)
                    .containsExactly(NodeState.UNVERIFIED, NodeState.UNVERIFIED, NodeState.UNREACHABLE);

            SimulatedNode operator = simulation.getNode("operator-" + incidentCount);
            simulation.awaitResult(WatermarkWaiver.send(operator.start(), cluster.configuration, "root", "fire"));
            assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
            cluster.runPastTimeouts();
        }

        restartOnlySecondServerWithEmptyDisk();
        cluster.startJournalNode(2);
        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    @Test
    void serverWithEmptyDiskRebuildsItsWatermarkBesideALiveWriter() {
        long lastId = cluster.writeRecords(10);
        cluster.journalMachines.get(2).crash();
        cluster.serverMachines.get(1).crash();
        cluster.serverMachines.get(1).getDisk().erase();
        cluster.startServer(1);
        simulation.runFor(Duration.ofSeconds(1));

        cluster.serverMachines.get(0).crash();

        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    @Test
    void preferredServerWithEmptyDiskDoesNotStarveTheOther() {
        cluster.journalMachines.get(2).crash();
        cluster.serverMachines.forEach(SimulatedNode::crash);
        activeDisk.erase();
        cluster.startServer(0);
        cluster.runPastTimeouts();

        cluster.startServer(1);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(cluster.findActiveServer()).contains(cluster.getServer(1));
    }

    private void restartOnlySecondServerWithEmptyDisk() {
        cluster.serverMachines.forEach(SimulatedNode::crash);
        cluster.serverMachines.get(1).getDisk().erase();
        cluster.startServer(1);
        cluster.runPastTimeouts();
    }

    @Test
    void rebuiltWatermarkDoesNotRequireRecordThatOnlyOneNodeHolds() {
        long lastId = cluster.writeRecords(10);
        cluster.runPastTimeouts();
        cluster.serverMachines.get(1).crash();
        cluster.serverMachines.get(1).getDisk().erase();
        cluster.journalMachines.get(2).crash();
        cluster.journalMachines.get(1).setWorkerDelay(Duration.ofHours(1), Duration.ofHours(2));
        var _ = cluster.startWrite(cluster.getServer(0));
        cluster.runPastTimeouts();
        cluster.startServer(1);
        cluster.runPastTimeouts();
        simulation.getNodes().forEach(SimulatedNode::losePower);
        cluster.journalMachines.get(1).setWorkerDelay(Duration.ZERO, Duration.ofMillis(1));
        simulation.getNetwork().isolate(cluster.journalMachines.get(0));
        cluster.startStoppedNodes();

        simulation.awaitResult(
                WatermarkWaiver.send(simulation.getNode("operator").start(), cluster.configuration, "root", "fire"));

        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    @Test
    void commitsWithoutWatermarkWhileEveryNodeAnswers() {
        activeDisk.failOperations(ROOT);

        cluster.writeRecords(100);

        assertThat(cluster.history.getPromotionCount()).isEqualTo(1);
    }

    @Test
    void activeThatCannotSaveNeededWatermarkIsReplaced() {
        activeDisk.failOperations(ROOT);
        cluster.journalMachines.get(2).crash();

        CompletableFuture<Long> write = cluster.startWrite(cluster.getServer(0));
        simulation.runUntil(cluster.getServer(1)::isActive);

        assertThat(write).isNotDone();
    }

    @Test
    void serverThatRestartsOnFullDiskSavesItsWatermark() {
        cluster.serverMachines.forEach(SimulatedNode::crash);
        activeDisk.setCapacity(ROOT, 0);
        cluster.startServer(0);
        cluster.runPastTimeouts();
        cluster.journalMachines.get(2).crash();

        CompletableFuture<Long> write = cluster.startWrite(cluster.getServer(0));
        cluster.runPastTimeouts();

        assertThat(write).isCompleted();
    }

    @Test
    void standbyWithHungDiskReportsImpairment() {
        cluster.serverMachines.get(1).setWorkerDelay(Duration.ofHours(1), Duration.ofHours(2));
        cluster.writeRecords(1);
        simulation.runFor(Duration.ofSeconds(15));

        assertThat(cluster.getServer(1).getJournal().findImpairment())
                .get()
                .asString()
                .contains("its directory");
    }

    @Test
    void hungDiskIsReportedAfterTenSecondsWithLongElectionTimeout() {
        cluster.serverMachines.get(1).crash();
        ModelServer standby = new ModelServer(
                cluster.serverMachines.get(1).start(),
                cluster.configuration.with(JournalSettings.ELECTION_TIMEOUT, "1s"),
                1,
                cluster.history);
        cluster.runPastTimeouts();
        cluster.serverMachines.get(1).setWorkerDelay(Duration.ofHours(1), Duration.ofHours(2));
        cluster.writeRecords(1);
        simulation.runFor(Duration.ofSeconds(15));

        assertThat(standby.getJournal().findImpairment()).get().asString().contains("its directory");
    }

    @Test
    void standbyReportsImpairmentWhileItsDiskFails() {
        cluster.runPastTimeouts();
        cluster.serverMachines.get(1).getDisk().failOperations(ROOT);
        cluster.writeRecords(1);
        cluster.runPastTimeouts();
        assertThat(cluster.getServer(1).getJournal().findImpairment())
                .get()
                .asString()
                .contains("its directory");

        cluster.serverMachines.get(1).getDisk().clearFaults();
        cluster.runPastTimeouts();

        assertThat(cluster.getServer(1).getJournal().findImpairment()).isEmpty();
    }

    @Test
    void serverThatCannotSaveItsWatermarkDoesNotStarveTheOther() {
        cluster.serverMachines.get(0).crash();
        simulation.runUntil(cluster.getServer(1)::isActive);
        activeDisk.failOperations(ROOT);
        cluster.startServer(0);
        cluster.runPastTimeouts();
        assertThat(cluster.getServer(0).getJournal().findImpairment()).isPresent();
        cluster.journalMachines.get(2).setWorkerDelay(Duration.ofHours(1), Duration.ofHours(2));
        cluster.serverMachines.get(1).pause();
        simulation.runFor(Duration.ofSeconds(1));

        cluster.serverMachines.get(1).resume();
        cluster.runPastTimeouts();

        assertThat(cluster.findActiveServer()).contains(cluster.getServer(1));
    }

    private void startFirstTwoNodes() {
        cluster.startJournalNode(0);
        cluster.startJournalNode(1);
    }
}
