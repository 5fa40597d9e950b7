package org.keelfs.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.journal.client.Journal;
import org.keelfs.journal.client.Readiness;
import org.keelfs.journal.proto.LogRequest;
import org.keelfs.sim.SimulatedNetwork;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;

/** Durations here are virtual: they show which timeouts a path waits for, not how fast a machine is. */
class FailoverTest {
    private static final Duration ONE_TICK = Duration.ofMillis(50);

    private final SimulatedJournal cluster = SimulatedJournal.startDefault(1);
    private final Simulation simulation = cluster.simulation;
    private final ModelServer first = cluster.getServer(0);
    private final ModelServer second = cluster.getServer(1);

    @Test
    void electsStandbyWithoutTimeoutWhenActiveIsKilled() {
        long lastId = cluster.writeRecords(5);

        cluster.serverMachines.get(0).crash();
        simulation.runUntil(second::isActive, ONE_TICK);

        assertThat(simulation.awaitResult(second.read())).isEqualTo(lastId);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20, 30, 40})
    void journalNodesWaitForExactlyTheElectionTimeout(int tickPhaseMillis) {
        simulation.runFor(Duration.ofMillis(tickPhaseMillis));
        cluster.writeRecords(1);
        AtomicBoolean electionStarted = new AtomicBoolean();
        simulation.getNetwork().setMessageObserver((_, _, message) -> {
            if (message instanceof LogRequest request && request.hasPrepare()) {
                electionStarted.set(true);
            }
        });

        cluster.serverMachines.get(0).pause();

        simulation.runFor(Duration.ofMillis(240));
        assertThat(electionStarted).isFalse();
        simulation.runFor(Duration.ofMillis(20));
        assertThat(electionStarted).isTrue();
    }

    @Test
    void resumedActiveAnswersNothingAfterItWasDeposed() {
        cluster.serverMachines.get(0).pause();
        simulation.runUntil(second::isActive, Duration.ofMillis(650));
        cluster.writeRecords(1);

        CompletableFuture<Long> staleRead = first.read();
        CompletableFuture<Long> staleWrite = cluster.startWrite(first);
        cluster.serverMachines.get(0).resume();
        cluster.runPastTimeouts();

        assertThat(staleRead).isNotDone();
        assertThat(staleWrite).isNotDone();
        assertThat(first.getReloadCount()).isEqualTo(1);
        assertThat(first.getCommittedRecordId()).isEqualTo(second.getCommittedRecordId());
    }

    @Test
    void plannedHandoverCommitsPendingRecordsAndNeedsNoReload() {
        CompletableFuture<Long> pendingWrite = cluster.startWrite(first);

        first.getJournal().resign(1);
        simulation.runUntil(second::isActive, ONE_TICK);
        cluster.writeRecords(1);
        cluster.awaitConvergence();

        assertThat(pendingWrite).isDone();
        assertThat(first.getReloadCount()).isZero();
        assertThat(first.getJournal().getActiveServerIndex()).hasValue(1);
    }

    @Test
    void repeatedHandoversUnderLoadNeverWaitForTick() {
        simulation.getNetwork().setDelay(Duration.ofNanos(50_000), Duration.ofMillis(1));
        RandomGenerator random = simulation.createRandom();
        for (int handover = 0; handover < 200; handover++) {
            ModelServer active = cluster.getServer(handover % 2);
            for (int remaining = random.nextInt(30); remaining > 0; remaining--) {
                var _ = cluster.startWrite(active);
                simulation.runFor(Duration.ofNanos(random.nextInt(2_000_000)));
            }

            active.getJournal().resign(1 - handover % 2);
            simulation.runUntil(cluster.getServer(1 - handover % 2)::isActive, ONE_TICK);
        }

        assertThat(cluster.history.getPromotionCount()).isEqualTo(201);
    }

    @Test
    void resumesAfterHandoverToDeadSuccessor() {
        cluster.serverMachines.get(1).crash();

        first.getJournal().resign(1);
        simulation.runUntil(() -> cluster.history.getPromotionCount() == 2);

        assertThat(first.isActive()).isTrue();
    }

    @Test
    void prefersReadyServerToLowerIndex() {
        SimulatedJournal three = new SimulatedJournal(2, 3, 3);
        three.startStoppedNodes();
        three.simulation.runUntil(three.getServer(0)::isActive);
        three.getServer(1).setReadiness(Readiness.ELIGIBLE);
        three.runPastTimeouts();

        three.serverMachines.get(0).crash();

        assertThat(three.awaitActiveServer()).isSameAs(three.getServer(2));
    }

    @Test
    void neverElectsServerThatIsNotEligible() {
        second.setReadiness(Readiness.NOT_ELIGIBLE);

        cluster.serverMachines.get(0).crash();
        cluster.runPastTimeouts();

        assertThat(second.isActive()).isFalse();
        assertThat(second.getJournal().getActiveServerIndex()).isEmpty();
    }

    @Test
    void standbyThatWasCutOffDoesNotDeposeActive() {
        simulation.getNetwork().isolate(cluster.serverMachines.get(1));
        cluster.runPastTimeouts();
        simulation.getNetwork().heal();
        cluster.runPastTimeouts();

        assertThat(cluster.history.getPromotionCount()).isEqualTo(1);
    }

    @Test
    void pauseOfJournalNodesIsNotCountedAsSilenceOfActive() {
        cluster.journalMachines.forEach(SimulatedNode::pause);
        simulation.runFor(Duration.ofMillis(400));
        cluster.serverMachines.forEach(SimulatedNode::pause);
        simulation.runFor(Duration.ofSeconds(30));
        simulation.getNodes().forEach(SimulatedNode::resume);
        cluster.runPastTimeouts();

        assertThat(cluster.history.getPromotionCount()).isEqualTo(1);
    }

    @Test
    void busyApplyThreadStartsNoElection() {
        CompletableFuture<Long> write = cluster.startWrite(first);
        cluster.serverMachines.get(0).stallEventLoop("apply", Duration.ofSeconds(3));
        cluster.runPastTimeouts();

        assertThat(write).isCompleted();
        assertThat(cluster.history.getPromotionCount()).isEqualTo(1);
    }

    @Test
    void slowDisksStartNoElection() {
        cluster.journalMachines.forEach(node -> node.setWorkerDelay(Duration.ofSeconds(1), Duration.ofSeconds(2)));

        cluster.writeRecords(5);

        assertThat(cluster.history.getPromotionCount()).isEqualTo(1);
        assertThat(first.hasQuorum()).isTrue();
    }

    @Test
    void readRoundNeedsNoDisk() {
        cluster.journalMachines.forEach(node -> node.setWorkerDelay(Duration.ofHours(1), Duration.ofHours(2)));

        assertThat(simulation.tryRunUntil(first.read()::isDone, ONE_TICK)).isTrue();
    }

    @Test
    void activeThatReachesOnlyOneNodeDoesNotBlockElection() {
        cluster.journalMachines.get(2).crash();
        simulation.getNetwork().block(cluster.serverMachines.get(0), cluster.journalMachines.get(1));

        simulation.runUntil(second::isActive);

        assertThat(first.hasQuorum()).isFalse();
    }

    @Test
    void twoDeadNodesStopAcknowledgementsUntilOneReturns() {
        cluster.journalMachines.get(0).crash();
        cluster.writeRecords(3);
        cluster.journalMachines.get(1).crash();
        CompletableFuture<Long> write = cluster.startWrite(first);
        cluster.runPastTimeouts();
        assertThat(write).isNotDone();
        assertThat(first.hasQuorum()).isFalse();

        cluster.startJournalNode(0);

        assertThat(cluster.writeRecords(1)).isGreaterThan(4);
    }

    @Test
    void groupsConcurrentRecordsAndAcceptsTheLargest() {
        List<Integer> batchSizes = new ArrayList<>();
        simulation.getNetwork().setMessageObserver((source, target, message) -> {
            if (message instanceof LogRequest request && target.equals(cluster.journalMachines.get(0))) {
                request.getAppend().getBatchesList().forEach(batch -> batchSizes.add(batch.getRecordsCount()));
            }
        });

        for (int index = 0; index < 100; index++) {
            var _ = cluster.startWrite(first);
        }
        simulation.awaitResult(first.write(ByteString.copyFrom(new byte[Journal.MAX_RECORD_BYTES])));
        cluster.awaitConvergence();

        assertThat(batchSizes).containsExactly(101);
        assertThat(first.getJournal().getUncommittedBytes()).isZero();
    }

    @Test
    void rejectsInvalidAppends() {
        assertThatIllegalArgumentException().isThrownBy(() -> first.getJournal().append(ByteString.EMPTY));
        assertThatIllegalStateException().isThrownBy(() -> second.getJournal().append(ByteString.copyFromUtf8("x")));
    }

    /** HDFS-16689: one node has none of the edits, one answers normally, and one slowly. */
    @Test
    void promotionReplaysEveryCommittedRecordDespiteLaggingAndSlowNodes() {
        simulation.getNetwork().isolate(cluster.journalMachines.get(0));
        simulation.getNetwork().isolate(cluster.serverMachines.get(1));
        long lastId = cluster.writeRecords(50);
        cluster.journalMachines.get(2).setWorkerDelay(Duration.ofMinutes(5), Duration.ofMinutes(6));

        cluster.serverMachines.get(0).crash();
        simulation.getNetwork().heal();
        simulation.runUntil(second::isActive);

        assertThat(second.getCommittedRecordId()).isEqualTo(lastId);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void standbyReadsFromAnotherNodeWhenOneDiskHangs(int hungIndex) {
        cluster.serverMachines.get(1).pause();
        long lastId = cluster.writeRecords(50);
        cluster.runPastTimeouts();
        cluster.journalMachines.get(hungIndex).setWorkerDelay(Duration.ofHours(1), Duration.ofHours(2));

        cluster.serverMachines.get(1).resume();
        simulation.runUntil(() -> second.getCommittedRecordId() == lastId);

        assertThat(second.getReloadCount()).isZero();
    }

    /** The silent node may hold a promise that a restarted one has forgotten. */
    @Test
    void confirmationByRestartedNodesWaitsForTheRest() {
        simulation.getNodes().forEach(SimulatedNode::crash);
        simulation.getNetwork().setMessageObserver((source, target, message) -> {
            if (message instanceof LogRequest request && request.getPrepare().getConfirmation()) {
                simulation.getNetwork().block(cluster.journalMachines.get(2), source);
            }
        });
        cluster.startStoppedJournalNodes();
        cluster.startServer(0);

        simulation.runFor(Duration.ofMinutes(1));
        assertThat(cluster.findActiveServer()).isEmpty();

        simulation.getNetwork().setMessageObserver((_, _, _) -> {});
        simulation.getNetwork().heal();
        assertThat(cluster.awaitActiveServer().hasQuorum()).isTrue();
    }

    /** Figure 8 of the Raft paper: an old epoch's record on a majority can still be replaced. */
    @Test
    void deposedWriterDoesNotCountNodeThatHasPromisedHigherEpoch() {
        SimulatedNetwork network = simulation.getNetwork();
        SimulatedNode oldServer = cluster.serverMachines.get(0);
        SimulatedNode slowNode = cluster.journalMachines.get(1);
        network.partition(List.of(cluster.serverMachines.get(1)), List.of(cluster.journalMachines.get(0)));
        network.partition(List.of(oldServer), List.of(cluster.journalMachines.get(2)));
        slowNode.setWorkerDelay(Duration.ofMillis(200), Duration.ofMillis(201));
        CompletableFuture<Long> write = cluster.startWrite(first);
        simulation.runFor(Duration.ofMillis(120));
        network.block(slowNode, oldServer);
        oldServer.pause();
        network.setSendObserver((source, target, message) -> {
            if (message instanceof LogRequest request && request.getPrepare().getConfirmation()) {
                network.isolate(source);
            }
        });
        simulation.runUntil(() -> cluster.getNodeStatus(1).promisedEpoch() == 2);

        network.resetConnections(oldServer, slowNode);
        network.unblock(slowNode, oldServer);
        oldServer.resume();
        cluster.runPastTimeouts();

        assertThat(write).isNotDone();
    }

    /** HDFS-3955: three logs of different lengths, and two recoveries that lose power at each disk operation. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void recoveryOfUnequalLogsSurvivesPowerLossAtEveryStep(int absentIndex) {
        for (int firstStep = 0; firstStep < 10; firstStep++) {
            for (int secondStep = 0; secondStep < 10; secondStep++) {
                SimulatedJournal unequal = createUnequalLogs(firstStep * 10L + secondStep);
                long acknowledgedId = unequal.history.getAcknowledgedId();

                interruptRecovery(unequal, absentIndex, firstStep);
                interruptRecovery(unequal, (absentIndex + 1) % 3, secondStep);
                unequal.startStoppedNodes();

                assertThat(unequal.awaitActiveServer().getCommittedRecordId()).isGreaterThanOrEqualTo(acknowledgedId);
                unequal.writeRecords(1);
                unequal.awaitConvergence();
            }
        }
    }

    private static SimulatedJournal createUnequalLogs(long seed) {
        SimulatedJournal unequal = SimulatedJournal.startDefault(seed);
        unequal.writeRecords(2);
        unequal.runPastTimeouts();
        unequal.journalMachines.get(0).crash();
        unequal.writeRecords(1);
        unequal.journalMachines.get(1).crash();
        var _ = unequal.startWrite(unequal.getServer(0));
        unequal.simulation.runFor(ONE_TICK);
        unequal.simulation.getNodes().forEach(SimulatedNode::losePower);
        return unequal;
    }

    private static void interruptRecovery(SimulatedJournal unequal, int absentIndex, int operationCount) {
        unequal.startJournalNode((absentIndex + 1) % 3);
        unequal.startJournalNode((absentIndex + 2) % 3);
        SimulatedNode victim = unequal.journalMachines.get((absentIndex + 2) % 3);
        victim.losePowerAfterDiskOperations(operationCount);
        unequal.startServer(0);
        unequal.startServer(1);
        unequal.simulation.runUntil(() -> !victim.isRunning());
        unequal.simulation.getNodes().forEach(SimulatedNode::losePower);
    }

    @Test
    void laggingNodeThatOnlyServersReachCatchesUp() {
        cluster.journalMachines.get(2).crash();
        cluster.writeRecords(100);

        restartThirdNodeWithoutPeers();

        assertThat(cluster.isCaughtUp(2)).isTrue();
    }

    @Test
    void nodeThatOnlyServersReachCatchesUpWithTrimmedLogs() {
        cluster.journalMachines.get(2).crash();
        for (int index = 0; index < 2; index++) {
            cluster.writeRecords(50);
            cluster.simulation.awaitResult(cluster.getServer(0).writeCheckpoint());
        }
        cluster.runPastTimeouts();

        restartThirdNodeWithoutPeers();

        assertThat(cluster.isCaughtUp(2))
                .as("node that only servers reach catches up with trimmed logs")
                .isTrue();
    }

    @Test
    void twoNodesThatReachOnlyEachOtherCatchUpWithTrimmedLogs() {
        SimulatedJournal journal = new SimulatedJournal(1, 5, 2);
        journal.startStoppedNodes();
        journal.runPastTimeouts();
        journal.journalMachines.subList(3, 5).forEach(SimulatedNode::crash);
        for (int index = 0; index < 2; index++) {
            journal.writeRecords(50);
            journal.simulation.awaitResult(journal.getServer(0).writeCheckpoint());
        }
        journal.runPastTimeouts();
        journal.serverMachines.get(0).crash();
        journal.awaitActiveServer();

        journal.simulation
                .getNetwork()
                .partition(journal.journalMachines.subList(0, 3), journal.journalMachines.subList(3, 5));
        journal.startStoppedJournalNodes();
        journal.simulation.runFor(Duration.ofSeconds(15));

        assertThat(journal.isCaughtUp(3)).isTrue();
        assertThat(journal.isCaughtUp(4)).isTrue();
    }

    @Test
    void nodeThatOnlyServersReachGetsEveryCheckpoint() {
        cluster.journalMachines.get(2).crash();
        restartThirdNodeWithoutPeers();

        for (int index = 0; index < 3; index++) {
            cluster.writeRecords(50);
            cluster.simulation.awaitResult(cluster.getServer(1).writeCheckpoint());
            cluster.runPastTimeouts();
            assertThat(cluster.getNodeStatus(2).checkpointTransactionId())
                    .isEqualTo(cluster.getNodeStatus(0).checkpointTransactionId());
        }
    }

    /** Without metadata-2's watermark, only a server that reaches every restarted node can win. */
    @Test
    void preferredServerThatCannotWinDoesNotStarveAnother() {
        SimulatedJournal journal = new SimulatedJournal(1, 3, 3);
        journal.startStoppedNodes();
        journal.runPastTimeouts();
        journal.simulation.getNodes().forEach(SimulatedNode::crash);
        journal.simulation
                .getNetwork()
                .partition(journal.serverMachines.subList(0, 1), journal.journalMachines.subList(2, 3));

        journal.startStoppedJournalNodes();
        journal.startServer(0);
        journal.startServer(1);
        journal.simulation.runFor(Duration.ofSeconds(15));

        assertThat(journal.getServer(1).isActive()).isTrue();
    }

    private void restartThirdNodeWithoutPeers() {
        cluster.serverMachines.get(0).crash();
        cluster.awaitActiveServer();
        cluster.simulation
                .getNetwork()
                .partition(cluster.journalMachines.subList(0, 2), cluster.journalMachines.subList(2, 3));
        cluster.startJournalNode(2);
        cluster.runPastTimeouts();
    }
}
