package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.journal.JournalSettings;
import org.keelfs.metadata.admin.CallbackReply;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.sim.SimulatedNetwork;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;
import org.keelfs.sim.junit.ExpectedToFail;

/** The active server hands over when a standby does better, and only then (I15). Durations are virtual. */
class ImpairedActiveTest {
    private static final Duration NETWORK_FAULT_LIMIT = Duration.ofSeconds(3);
    private static final ClientRequest.GetFileInfo STAT = new ClientRequest.GetFileInfo("/", false, false);

    private final ScriptedCluster cluster = new ScriptedCluster(1, 6, Map.of());
    private final Simulation simulation = cluster.simulation;
    private final SimulatedNetwork network = simulation.getNetwork();
    private final List<SimulatedNode> servers = cluster.nodes.serverMachines;
    private final List<SimulatedNode> storageNodes = cluster.nodes.storageMachines;
    private final SimulatedNode first = servers.get(0);
    private final SimulatedNode second = servers.get(1);
    private long initialEpoch;

    @BeforeEach
    void runPastProbation() {
        cluster.runSeconds(5);
        assertThat(isActive(first)).isTrue();
        initialEpoch = cluster.getStatus().getEpoch();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 6})
    void handsOverOnceWhenStorageNodesReachOnlyTheStandby(int nodeCount) throws IOException {
        network.partition(List.of(first), storageNodes.subList(0, nodeCount));

        simulation.runUntil(() -> isActive(second), NETWORK_FAULT_LIMIT);
        cluster.writeFile("/file", 3);
        cluster.runSeconds(60);

        assertThat(countElections()).isEqualTo(1);
        assertThat(findImpairment(first)).contains((6 - nodeCount) + " storage nodes reach it, and 6 reach metadata-1");
        assertThat(findImpairment(second)).isEmpty();
        cluster.assertOrderCounts(0, 0);
    }

    @Test
    void staysActiveWhenOneStorageNodeIsAtFaultOrNodesStop() {
        network.partition(List.of(first), storageNodes.subList(0, 1));
        cluster.runSeconds(10);
        storageNodes.subList(1, 5).forEach(SimulatedNode::losePower);
        cluster.runSeconds(30);

        assertThat(countElections()).isZero();
    }

    @Test
    void refusesNewBlocksAsRetriableWhenNoServerReachesStorageNodes() {
        network.partition(servers, storageNodes);
        cluster.runSeconds(60);

        assertThatThrownBy(() -> cluster.createFile("/file", 3))
                .cause()
                .isInstanceOfSatisfying(
                        ClientException.class,
                        error -> assertThat(error.getKind()).isEqualTo(ErrorKind.RETRIABLE));
        assertThat(countElections()).isZero();
        assertThat(cluster.getStatus().getImpairment()).isEqualTo("no storage node reaches it");
    }

    @Test
    void handsOverWhenItsPacketsAreDelayed() {
        raiseDelayGradually(List.of(first));

        simulation.runUntil(() -> isActive(second), NETWORK_FAULT_LIMIT.minusSeconds(1));
        cluster.runSeconds(60);

        assertThat(countElections()).isEqualTo(1);
    }

    @Test
    void keepsCommittingWhenBothServersAreDelayed() {
        raiseDelayGradually(servers);

        for (int index = 0; index < 50; index++) {
            CompletableFuture<?> change = cluster.submitCall(new ClientRequest.Mkdirs("/" + index, 0755, true));
            simulation.runUntil(change::isDone, Duration.ofMillis(450));
            assertThat(change).isCompleted();
        }
        assertThat(countElections()).isZero();
        assertThat(cluster.getStatus().getImpairment()).startsWith("a round trip to the journal takes 40");
    }

    @Test
    void staysActiveWhenBothServersAreDelayedAtOnce() {
        // The journal nodes do not count the gap in the heartbeats while they are paused.
        cluster.nodes.journalMachines.forEach(SimulatedNode::pause);
        servers.forEach(server -> server.setSendDelay(Duration.ofMillis(420)));
        simulation.runFor(Duration.ofMillis(350));
        cluster.nodes.journalMachines.forEach(SimulatedNode::resume);
        cluster.runSeconds(30);

        assertThat(countElections()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"apply", "reply", "journal-client"})
    void handsOverWhenThreadIsStuck(String loopName) {
        first.stallEventLoop(loopName, Duration.ofSeconds(30));

        simulation.runUntil(
                () -> isActive(second),
                cluster.nodes
                        .configuration
                        .get(JournalSettings.ELECTION_TIMEOUT)
                        .plusMillis(100));
        cluster.runSeconds(60);

        assertThat(countElections()).isEqualTo(1);
        assertThat(isActive(first)).isFalse();
        assertThat(findImpairment(first)).isEmpty();
    }

    @Test
    void staysActiveWhenBothServersHaveStuckThreads() {
        second.stallEventLoop("reply", Duration.ofSeconds(32));
        cluster.runSeconds(1);
        first.stallEventLoop("apply", Duration.ofSeconds(30));
        cluster.runSeconds(10);
        assertThat(findImpairment(first)).contains("thread apply is stuck");
        cluster.runSeconds(30);

        assertThat(countElections()).isZero();
    }

    @Test
    void backsOffWhenStallsFollowTheActiveRole() {
        for (int index = 0; index < 60; index++) {
            cluster.awaitActiveServer().stallEventLoop("apply", Duration.ofMillis(900));
            cluster.runSeconds(1);
        }

        assertThat(countElections()).isBetween(1L, 4L);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 30})
    void successorFinishesTheLongTaskThatDeposedItsPredecessor(int taskSeconds) {
        first.occupyEventLoop("apply", Duration.ofSeconds(taskSeconds));
        simulation.runUntil(() -> isActive(second), Duration.ofSeconds(1));

        second.occupyEventLoop("apply", Duration.ofSeconds(taskSeconds + 5));
        cluster.runSeconds(60);

        assertThat(countElections()).isEqualTo(1);
    }

    @Test
    @ExpectedToFail(
            value = "A server that is too slow for the load stays active beside an idle, faster standby",
            failure = "the standby is active")
    void handsOverWhenEachOfItsTasksIsSlow() {
        for (int taskCount = 0; taskCount < 1000 && !isActive(second); taskCount++) {
            first.occupyEventLoop("apply", Duration.ofMillis(100));
            simulation.runFor(Duration.ofMillis(105));
        }

        assertThat(isActive(second)).as("the standby is active").isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, 70", "false, 3"})
    void successorOfABusyServerStillHandsOverWhenItStaysStuck(boolean busy, int timeoutSeconds) {
        first.occupyEventLoop("apply", Duration.ofSeconds(1));
        simulation.runUntil(() -> isActive(second), Duration.ofSeconds(1));

        if (busy) {
            second.occupyEventLoop("apply", Duration.ofMinutes(10));
        } else {
            second.stallEventLoop("apply", Duration.ofMinutes(10));
        }

        simulation.runUntil(() -> isActive(first), Duration.ofSeconds(timeoutSeconds));
    }

    @Test
    void handsOverWhenClientsReachOnlyTheStandby() {
        for (int clientId = 10; clientId < 13; clientId++) {
            submitStat(second, clientId, 1);
        }

        simulation.runUntil(() -> isActive(second), Duration.ofSeconds(1));
        cluster.runSeconds(30);

        assertThat(countElections()).isEqualTo(1);
    }

    @Test
    void staysActiveWhenOneClientIsCutOffAndAnotherIsServed() {
        for (int retryCount = 1; retryCount < 200; retryCount += 2) {
            submitStat(first, 10, 0);
            submitStat(second, 11, retryCount);
            simulation.runFor(Duration.ofMillis(300));
        }

        assertThat(countElections()).isZero();
    }

    @Test
    void staysActiveWhenTheOnlyClientNeverTriesIt() {
        for (int retryCount = 0; retryCount < 100; retryCount++) {
            submitStat(second, 11, retryCount);
            simulation.runFor(Duration.ofMillis(300));
        }

        assertThat(countElections()).isZero();
    }

    /** A sudden delay would be a silence, and start an election by itself. */
    private void raiseDelayGradually(List<SimulatedNode> machines) {
        for (int millis = 40; millis <= 400; millis += 40) {
            for (SimulatedNode machine : machines) {
                machine.setSendDelay(Duration.ofMillis(millis));
            }
            simulation.runFor(Duration.ofMillis(100));
        }
    }

    private void submitStat(SimulatedNode machine, int clientId, int retryCount) {
        CallContext context = new CallContext(SimulatedCluster.SUPERUSER, 0, clientId, 1, retryCount, "client");
        cluster.nodes
                .findServer(machine)
                .getClientService()
                .submit(context, STAT, new CallbackReply<>(_ -> {}, _ -> {}));
    }

    private boolean isActive(SimulatedNode machine) {
        return cluster.nodes.findServer(machine).getInstance().isActive();
    }

    private Optional<String> findImpairment(SimulatedNode machine) {
        return cluster.nodes.findServer(machine).getHealthMonitor().findImpairment();
    }

    private long countElections() {
        return cluster.getStatus().getEpoch() - initialEpoch;
    }
}
