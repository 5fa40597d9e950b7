package org.keelfs.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.disk.RecordFile;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.journal.client.Readiness;
import org.keelfs.journal.disk.MirroredFile;
import org.keelfs.journal.node.JournalNode;
import org.keelfs.journal.proto.StoredNodeState;
import org.keelfs.journal.proto.Watermark;
import org.keelfs.sim.SimulatedNetwork;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;

/** A second process runs under the name of a journal node or a metadata server, at another address. */
class DuplicateIdentityTest {
    final SimulatedJournal cluster = SimulatedJournal.startDefault(1);
    final Simulation simulation = cluster.simulation;
    final SimulatedNetwork network = simulation.getNetwork();
    final List<SimulatedNode> nodes = cluster.journalMachines;
    final List<SimulatedNode> servers = cluster.serverMachines;
    final SimulatedNode copy = simulation.getNode("copy");
    private final List<String> haltReasons = new ArrayList<>();

    @BeforeEach
    void expectHaltOfCopy() {
        copy.setHaltHandler((reason, _) -> haltReasons.add(reason));
    }

    @Test
    void copyOfRunningServerIsNotElectedAndExits() {
        ModelServer duplicate = new ModelServer(copy.start(), cluster.configuration, 1, cluster.history);
        cluster.getServer(1).setReadiness(Readiness.NOT_ELIGIBLE);
        servers.get(0).crash();
        cluster.runPastTimeouts();

        assertThat(duplicate.isActive()).isFalse();
        assertThat(haltReasons).singleElement().asString().contains("Another metadata-1 is already running");
    }

    @Test
    void serverThatHasMovedIsElected() {
        servers.forEach(SimulatedNode::losePower);
        ModelServer moved = new ModelServer(copy.start(), cluster.configuration, 1, cluster.history);
        cluster.runPastTimeouts();

        assertThat(moved.isActive()).isTrue();
        assertThat(haltReasons).isEmpty();
    }

    @Test
    void copyOfRunningJournalNodeExits() throws IOException {
        startCopyOfSecondNode();
        cluster.runPastTimeouts();

        assertThat(haltReasons).singleElement().asString().contains("Another journal-1 is already running");
        nodes.get(0).crash();
        cluster.writeRecords(1);
        assertThat(cluster.history.getPromotionCount()).isEqualTo(1);
    }

    /** The copy and journal-2 commit a record. The original, which is still admitted, and journal-0 lack it. */
    @Test
    void originalThatReturnsAfterItsCopyHasCommittedFormsNoMajority() throws IOException {
        nodes.get(1).pause();
        startCopyOfSecondNode();
        network.addHostAlias("journal-1", copy);
        cluster.runPastTimeouts();
        servers.get(1).pause();
        network.partition(
                List.of(nodes.get(0), nodes.get(1), servers.get(1)), List.of(copy, nodes.get(2), servers.get(0)));
        long recordId = cluster.writeRecords(1);

        copy.crash();
        servers.get(0).crash();
        network.addHostAlias("journal-1", nodes.get(1));
        simulation.getNodes().forEach(SimulatedNode::resume);
        cluster.runPastTimeouts();
        assertThat(cluster.getServer(1).isActive()).isFalse();

        network.heal();
        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(recordId);
    }

    /** journal-0 learns of the copy only from the active server. */
    @Test
    void originalFormsNoMajorityWithNodeThatItsCopyNeverReached() throws IOException {
        nodes.get(1).pause();
        servers.get(1).pause();
        network.partition(List.of(copy), List.of(nodes.get(0)));

        commitOnCopyAndResumeOriginal();

        assertThat(cluster.getServer(1).isActive()).isFalse();
    }

    /** The copy is verified by watermarks, so only the servers' disks know of it. */
    @Test
    void originalFormsNoMajorityWithNodeThatWasPausedWhileItsCopyRan() throws IOException {
        assignNamespaceIdAndPauseTwoNodes();

        commitOnCopyAndResumeOriginal();

        assertThat(cluster.getServer(1).isActive()).isFalse();
        cluster.startJournalNode(2);
        cluster.awaitConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyAtAnotherAddressCommitsNothingWithoutTheOtherNodes(boolean finalized) throws IOException {
        cluster.getServer(0).getJournal().setNamespaceId(finalized ? 1 : 0);
        cluster.runPastTimeouts();
        nodes.get(0).pause();
        nodes.get(1).pause();
        startCopyOfSecondNode();
        network.addHostAlias("journal-1", copy);
        cluster.runPastTimeouts();
        assertThat(cluster.findActiveServer()).isEmpty();

        nodes.get(0).resume();
        cluster.writeRecords(1);
    }

    @Test
    void movedNodeIsVerifiedByWatermarksAfterItsAdmission() throws IOException {
        cluster.runPastTimeouts();
        nodes.get(1).crash();
        startCopyOfSecondNode();
        network.addHostAlias("journal-1", copy);
        cluster.runPastTimeouts();
        simulation.getNodes().forEach(SimulatedNode::crash);

        JournalNode.start(copy.start(), replaceSecondAddress(copy.getAddress()), 1, SimulatedJournal.DIRECTORY);
        cluster.startJournalNode(2);
        cluster.startServer(0);
        cluster.startServer(1);
        cluster.runPastTimeouts();

        assertThat(cluster.findActiveServer()).isPresent();
    }

    @Test
    void originalAndPausedNodeElectNoServerBeforeFinalization() throws IOException {
        cluster.runPastTimeouts();
        nodes.get(0).pause();
        nodes.get(1).pause();

        commitOnCopyAndResumeOriginal();

        assertThat(cluster.getServer(1).isActive()).isFalse();
    }

    @Test
    void originalAndPausedNodeElectNoServerWithEmptyDisk() throws IOException {
        assignNamespaceIdAndPauseTwoNodes();
        commitOnCopy();
        servers.get(1).getDisk().erase();

        resumeOriginal();

        assertThat(cluster.getServer(1).isActive()).isFalse();
    }

    /** metadata-1 rebuilds its watermark while journal-2 answers, and loses that node before it is elected. */
    @Test
    void originalAndPausedNodeElectNoServerWithRebuiltWatermark() throws IOException {
        assignNamespaceIdAndPauseTwoNodes();
        commitOnCopy();
        servers.get(1).getDisk().erase();
        cluster.startJournalNode(2);
        network.addHostAlias("journal-1", nodes.get(1));
        simulation.getNodes().forEach(network::resetConnections);
        network.heal();
        network.partition(nodes.subList(0, 2), nodes.subList(2, 3));
        simulation.getNodes().forEach(SimulatedNode::resume);
        cluster.startServer(1);
        cluster.getServer(1).setReadiness(Readiness.NOT_ELIGIBLE);
        cluster.runPastTimeouts();
        List.of(nodes.get(2), servers.get(1)).forEach(SimulatedNode::crash);

        cluster.startServer(1);
        cluster.runPastTimeouts();

        assertThat(cluster.getServer(1).isActive()).isFalse();
        cluster.startJournalNode(2);
        cluster.awaitConvergence();
    }

    /** metadata-1 rebuilds its watermark while the writer is cut off from the copy, of which journal-2 has not heard. */
    @Test
    void originalElectsNoServerThatRebuiltItsWatermarkBeforeTheCopyCommitted() throws IOException {
        cluster.runPastTimeouts();
        nodes.get(1).pause();
        nodes.get(2).pause();
        network.partition(List.of(nodes.get(2)), List.of(copy, servers.get(0), servers.get(1)));
        startCopyAtTheSameAddress();
        servers.get(1).crash();
        servers.get(1).getDisk().erase();
        network.isolate(copy);
        cluster.runPastTimeouts();
        network.resetConnections(nodes.get(2));
        network.heal();
        network.isolate(copy);
        nodes.get(2).resume();
        cluster.runPastTimeouts();

        assertOriginalElectsNoServerThatRebuiltBeforeACommit();
    }

    /** Only metadata-1 has reached the copy, which keeps that watermark while metadata-1 loses it and rebuilds another. */
    @Test
    void originalElectsNoServerWhoseLostWatermarkVerifiedTheCopy() throws IOException {
        cluster.runPastTimeouts();
        nodes.get(1).pause();
        List<SimulatedNode> others = List.of(nodes.get(0), nodes.get(2), servers.get(0));
        network.partition(List.of(copy, servers.get(1)), others);
        startCopyAtTheSameAddress();
        servers.get(1).losePower();
        servers.get(1).getDisk().erase();
        network.resetConnections(servers.get(1));
        network.heal();
        network.isolate(copy);

        assertOriginalElectsNoServerThatRebuiltBeforeACommit();
    }

    /** The restarted original has only metadata-1's watermark when its copy takes over, and elects that server. */
    @Test
    void originalThatKeepsAnEarlierWatermarkCommitsNothingForADeposedServer() throws IOException {
        cluster.runPastTimeouts();
        nodes.get(1).crash();
        network.partition(List.of(nodes.get(0)), List.of(nodes.get(1), nodes.get(2), copy, servers.get(1)));
        network.partition(List.of(nodes.get(1)), List.of(servers.get(0)));
        cluster.startJournalNode(1);
        cluster.runPastTimeouts();
        nodes.get(1).pause();
        startCopyAtTheSameAddress();
        ModelServer deposed = cluster.getServer(0);
        network.isolate(servers.get(0));
        simulation.runFor(Duration.ofMillis(10));
        servers.get(0).pause();
        cluster.writeRecords(1);

        List.of(copy, nodes.get(2), servers.get(1)).forEach(SimulatedNode::losePower);
        simulation.getNodes().forEach(network::resetConnections);
        network.addHostAlias("journal-1", nodes.get(1));
        network.heal();
        simulation.getNodes().forEach(SimulatedNode::resume);
        assertThat(deposed.isActive()).isTrue();
        CompletableFuture<Long> write = cluster.startWrite(deposed);
        cluster.runPastTimeouts();

        assertThat(write).isNotDone();
    }

    /** metadata-1 is down while the original starts and is admitted, so its watermark cannot list that process. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void originalAndPausedNodeElectNoServerThatNeverReachedTheOriginal(boolean finalized) throws IOException {
        cluster.getServer(0).getJournal().setNamespaceId(finalized ? 1 : 0);
        cluster.runPastTimeouts();
        restartNodesWithoutSecondServer(1);
        nodes.get(0).pause();
        nodes.get(1).pause();
        cluster.startServer(1);
        cluster.getServer(1).setReadiness(Readiness.NOT_ELIGIBLE);

        commitOnCopyAndResumeOriginal();

        assertThat(cluster.getServer(1).isActive()).isFalse();
        cluster.startJournalNode(2);
        cluster.awaitConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void serverThatMissedARollingRestartIsElectedByTwoNodes(boolean finalized) {
        cluster.getServer(0).getJournal().setNamespaceId(finalized ? 1 : 0);
        cluster.runPastTimeouts();
        restartNodesWithoutSecondServer(0, 1, 2, 0, 1, 2);

        assertSecondServerIsElectedByTwoNodes();
    }

    void assertSecondServerIsElectedByTwoNodes() {
        nodes.get(2).crash();
        servers.get(0).crash();

        cluster.startServer(1);
        cluster.runPastTimeouts();

        assertThat(cluster.getServer(1).isActive()).isTrue();
    }

    /** Only metadata-1 has reached the process of journal-0 that ran between the two restarts. */
    @Test
    void returningServerThatNamesAnEarlierProcessIsElectedByTwoNodes() {
        cluster.runPastTimeouts();
        servers.get(0).crash();
        nodes.get(0).crash();
        cluster.startJournalNode(0);
        cluster.runPastTimeouts();
        servers.get(1).crash();
        nodes.get(0).losePower();
        cluster.startJournalNode(0);
        cluster.startServer(0);
        cluster.runPastTimeouts();

        assertSecondServerIsElectedByTwoNodes();
    }

    void replaceDiskWhileOnlyTheSecondServerKnowsItsProcess() {
        cluster.runPastTimeouts();
        servers.get(0).crash();
        nodes.get(0).crash();
        cluster.startJournalNode(0);
        cluster.runPastTimeouts();
        servers.get(1).crash();
        nodes.get(0).crash();
        nodes.get(0).getDisk().erase();
        cluster.startJournalNode(0);
        cluster.startServer(0);
        cluster.runPastTimeouts();
    }

    @Test
    void serverThatMissedManyRollingRestartsIsElectedByTwoNodes() {
        cluster.runPastTimeouts();
        restartNodesWithoutSecondServer(
                IntStream.range(0, 24).map(count -> count % 3).toArray());

        assertSecondServerIsElectedByTwoNodes();
    }

    /** An earlier release sends the stored fields back unchanged, and stale process ids would verify no restarted node. */
    @Test
    void storesNoProcessIdsThatNodesCompareBeforeFinalization() throws IOException {
        cluster.runPastTimeouts();

        Path file = servers.get(0).getDisk().findFiles(Path.of("/")).stream()
                .filter(path -> path.endsWith("journal-witness"))
                .findFirst()
                .orElseThrow();
        Watermark stored = RecordFile.VERSIONED.readRecord(servers.get(0).getDisk(), file, Watermark.parser());

        assertThat(stored.getNodeProcessIdsList()).isEmpty();
        assertThat(stored.getUnfinalizedProcessIdsList()).hasSize(3);
    }

    @Test
    void restartsOfTheThirdNodeDoNotEvictTheReplacedOriginal() throws IOException {
        assignNamespaceIdAndPauseTwoNodes();
        commitOnCopy();
        cluster.startServer(1);
        JournalNode.start(copy.start(), replaceSecondAddress(copy.getAddress()), 1, SimulatedJournal.DIRECTORY);
        for (int restartCount = 0; restartCount < 45; restartCount++) {
            cluster.startJournalNode(2);
            simulation.runFor(Duration.ofSeconds(3));
            nodes.get(2).crash();
        }
        List.of(copy, servers.get(1)).forEach(SimulatedNode::losePower);

        resumeOriginal();

        assertThat(cluster.getServer(1).isActive()).isFalse();
    }

    @Test
    void originalFormsNoMajorityAfterManyRestartsWithinOneOutage() throws IOException {
        assertOriginalFormsNoMajorityAfterRestarts(45);
    }

    @Test
    void originalFormsNoMajorityAfterSomeRestartsWithinOneOutage() throws IOException {
        assertOriginalFormsNoMajorityAfterRestarts(15);
    }

    private void assertOriginalFormsNoMajorityAfterRestarts(int restartCount) throws IOException {
        cluster.getServer(0).getJournal().setNamespaceId(1);
        cluster.runPastTimeouts();
        nodes.get(0).pause();
        for (int index = 0; index < restartCount; index++) {
            nodes.get(1).crash();
            cluster.startJournalNode(1);
            simulation.runFor(Duration.ofSeconds(3));
        }
        nodes.get(1).pause();

        commitOnCopyAndResumeOriginal();

        assertThat(cluster.getServer(1).isActive()).isFalse();
    }

    /** The standby's first heartbeats after its pause name the predecessor of journal-1's process. */
    @Test
    void restartedNodeVotesAfterStaleProcessIdFromPausedServer() {
        servers.get(1).pause();
        for (int index = 0; index < 2; index++) {
            nodes.get(index).crash();
            cluster.startJournalNode(index);
            cluster.awaitConvergence();
        }
        servers.get(1).resume();
        cluster.runPastTimeouts();

        nodes.get(2).crash();
        cluster.writeRecords(1);

        assertThat(cluster.history.getPromotionCount()).isEqualTo(1);
    }

    @Test
    void nodeThatIsListedTwiceCountsOnceAndStartsNoElection() {
        cluster.runPastTimeouts();
        servers.forEach(SimulatedNode::crash);
        NodeAddress alias = new NodeAddress("alias", nodes.get(0).getAddress().port());
        network.addHostAlias(alias.host(), nodes.get(0));
        ModelServer writer = new ModelServer(servers.get(0).start(), replaceSecondAddress(alias), 0, cluster.history);
        simulation.runUntil(writer::isActive);
        writer.setReadiness(Readiness.ELIGIBLE);
        cluster.startServer(1);
        cluster.runPastTimeouts();
        assertThat(cluster.history.getPromotionCount()).isEqualTo(2);

        nodes.get(2).crash();
        CompletableFuture<Long> write = cluster.startWrite(writer);
        cluster.runPastTimeouts();
        assertThat(write).isNotDone();
    }

    private void assertOriginalElectsNoServerThatRebuiltBeforeACommit() {
        cluster.startServer(1);
        cluster.runPastTimeouts();
        network.heal();
        List.of(nodes.get(2), servers.get(1)).forEach(network::isolate);
        long recordId = cluster.writeRecords(1);
        List.of(copy, nodes.get(0), servers.get(0), servers.get(1)).forEach(SimulatedNode::losePower);

        resumeOriginal();

        assertThat(cluster.getServer(1).isActive()).isFalse();
        cluster.startJournalNode(0);
        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(recordId);
    }

    private void restartNodesWithoutSecondServer(int... nodeIndexes) {
        servers.get(1).crash();
        for (int index : nodeIndexes) {
            nodes.get(index).crash();
            cluster.startJournalNode(index);
            cluster.runPastTimeouts();
        }
    }

    private void assignNamespaceIdAndPauseTwoNodes() {
        cluster.getServer(0).getJournal().setNamespaceId(1);
        cluster.runPastTimeouts();
        nodes.get(0).pause();
        nodes.get(1).pause();
    }

    private void commitOnCopyAndResumeOriginal() throws IOException {
        commitOnCopy();
        resumeOriginal();
    }

    /** The simulated network cannot move an IP address, so the copy's stored address is changed instead. */
    private void startCopyAtTheSameAddress() throws IOException {
        copy.getDisk().restore(nodes.get(1).getDisk().createSnapshot());
        var stateFile =
                new MirroredFile<>(copy.getDisk(), SimulatedJournal.DIRECTORY, "state", StoredNodeState.parser());
        stateFile.initialize(stateFile.load().orElseThrow().toBuilder()
                .setAdmittedAddress(copy.getAddress().toString())
                .build());
        JournalNode.start(copy.start(), replaceSecondAddress(copy.getAddress()), 1, SimulatedJournal.DIRECTORY);
        network.addHostAlias("journal-1", copy);
        cluster.runPastTimeouts();
    }

    private void commitOnCopy() throws IOException {
        startCopyAtTheSameAddress();
        network.isolate(nodes.get(0));
        CompletableFuture<Long> write = cluster.startWrite(cluster.getServer(0));
        if (!simulation.tryRunUntil(write::isDone, Duration.ofSeconds(5))) {
            throw new IllegalStateException("the copy and journal-2 did not commit the record");
        }
        List.of(copy, nodes.get(2), servers.get(0), servers.get(1)).forEach(SimulatedNode::losePower);
    }

    void resumeOriginal() {
        simulation.getNodes().forEach(network::resetConnections);
        network.addHostAlias("journal-1", nodes.get(1));
        network.heal();
        simulation.getNodes().forEach(SimulatedNode::resume);
        cluster.startServer(1);
        cluster.runPastTimeouts();
    }

    void startCopyOfSecondNode() throws IOException {
        copy.getDisk().restore(nodes.get(1).getDisk().createSnapshot());
        Configuration configuration = replaceSecondAddress(copy.getAddress());
        JournalNode.start(copy.start(), configuration, 1, SimulatedJournal.DIRECTORY);
    }

    private Configuration replaceSecondAddress(NodeAddress address) {
        return cluster.configuration.with(
                ClusterSettings.JOURNAL_NODES,
                nodes.get(0).getAddress() + "," + address + "," + nodes.get(2).getAddress());
    }
}
