package org.keelfs.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.core.member.MemberKind.JOURNAL_NODE;
import static org.keelfs.core.member.MemberKind.SERVER;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.MemberKind;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.backup.BackupDirectory;
import org.keelfs.journal.client.MemberChanges;
import org.keelfs.journal.node.JournalNode;
import org.keelfs.journal.node.JournalNodeStatus;
import org.keelfs.journal.node.NodeRestorer;
import org.keelfs.journal.proto.BackupManifest;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.protocol.NodeProbe;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;

/** The first three journal nodes and two servers keep their first configuration throughout. */
class MemberChangeTest {
    private final SimulatedJournal cluster = new SimulatedJournal(1, 3, 2, 13, 2);
    private final Simulation simulation = cluster.simulation;

    @BeforeEach
    void startCluster() {
        cluster.history.enableMembership();
        IntStream.range(0, 3).forEach(cluster::startJournalNode);
        IntStream.range(0, 2).forEach(cluster::startServer);
        cluster.writeRecords(20);
        assertThat(runChange(_ -> new MemberChanges.Done())).isEqualTo(new MemberChanges.Done());
        cluster.awaitConvergence();
    }

    @Test
    void growsToFiveNodesAndShrinksToOthersInOneEpoch() {
        addJournalNode(3);
        addJournalNode(4);
        crashJournalNodes(0, 1);
        cluster.writeRecords(5);
        removeMember(JOURNAL_NODE, 0);
        removeMember(JOURNAL_NODE, 1);
        crashJournalNodes(2);

        cluster.writeRecords(5);

        assertThat(cluster.history.getPromotionCount()).isEqualTo(1);
        assertThat(cluster.getServer(1).getMembers().journalNodes().getVoterIndexes())
                .containsExactly(2, 3, 4);
    }

    @Test
    void newNodeVotesOnlyWithTheLogAndACheckpoint() {
        for (int count = 0; count < 3; count++) {
            cluster.writeRecords(50);
            simulation.awaitResult(cluster.awaitActiveServer().writeCheckpoint());
        }
        cluster.runPastTimeouts();
        assertThat(cluster.getNodeStatus(0).firstTransactionId()).isGreaterThan(1);

        addJournalNode(3);

        assertThat(cluster.getNodeStatus(3).checkpointTransactionId())
                .isEqualTo(cluster.getNodeStatus(0).checkpointTransactionId());
        assertThat(cluster.isCaughtUp(3)).isTrue();
    }

    @Test
    void joiningNodeCountsInNoMajority() {
        cluster.startJournalNode(3);
        cluster.changeMembers(cluster.awaitActiveServer(), changes -> cluster.planAddition(changes, JOURNAL_NODE, 3));
        cluster.awaitConvergence();
        crashJournalNodes(1, 2);

        CompletableFuture<Long> write = cluster.startWrite(cluster.getServer(0));
        cluster.runPastTimeouts();

        assertThat(write).isNotDone();
    }

    /** One of two voters is no minority, so this is outside the fault model. */
    @Test
    void twoVotersElectNoServerUntilAnErasedDiskIsRestored() {
        removeMember(JOURNAL_NODE, 2);
        long lastId = cluster.writeRecords(1);
        cluster.runPastTimeouts();
        simulation.getNodes().forEach(SimulatedNode::crash);
        SimulatedDisk disk = cluster.journalMachines.get(1).getDisk();
        SimulatedDisk.Snapshot currentDisk = disk.createSnapshot();
        disk.erase();

        IntStream.range(0, 2).forEach(cluster::startJournalNode);
        IntStream.range(0, 2).forEach(cluster::startServer);
        cluster.runPastTimeouts();
        assertThat(cluster.findActiveServer()).isEmpty();

        crashJournalNodes(1);
        disk.restore(currentDisk);
        cluster.startJournalNode(1);
        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    @Test
    void replacesADeadNode() {
        crashJournalNodes(2);

        addJournalNode(3);
        removeMember(JOURNAL_NODE, 2);
        crashJournalNodes(0);

        assertThat(cluster.writeRecords(1)).isPositive();
    }

    /** journal-1 holds the change that lets journal-3 vote, but never hears that it is committed. */
    @Test
    void twoVotersWithAnOldDiskDoNotElectWithoutTheJoiningNode() {
        removeMember(JOURNAL_NODE, 2);
        crashJournalNodes(2);
        cluster.startJournalNode(3);
        ModelServer active = cluster.getServer(0);
        cluster.changeMembers(active, changes -> cluster.planAddition(changes, JOURNAL_NODE, 3));
        cluster.runPastTimeouts();
        cluster.serverMachines.get(1).crash();
        SimulatedDisk.Snapshot oldDisk =
                cluster.journalMachines.get(0).getDisk().createSnapshot();
        int joiningVersion = active.getMembers().getVersion();
        cluster.changeMembers(active, changes -> cluster.planAddition(changes, JOURNAL_NODE, 3));
        simulation.runUntil(() -> active.getMembers().getVersion() > joiningVersion);
        crashJournalNodes(1);
        long lastId = cluster.writeRecords(1);
        simulation.getNodes().forEach(SimulatedNode::crash);
        cluster.journalMachines.get(0).getDisk().restore(oldDisk);

        IntStream.range(0, 2).forEach(cluster::startJournalNode);
        cluster.startServer(1);
        cluster.runPastTimeouts();
        assertThat(cluster.findActiveServer()).isEmpty();

        cluster.startJournalNode(3);
        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    @Test
    void twoRestartedVotersElectWithTheJoiningNodeWhileAServerIsDown() {
        removeMember(JOURNAL_NODE, 2);
        cluster.startJournalNode(3);
        cluster.changeMembers(cluster.getServer(0), changes -> cluster.planAddition(changes, JOURNAL_NODE, 3));
        cluster.runPastTimeouts();
        long lastId = cluster.writeRecords(1);
        simulation.getNodes().forEach(SimulatedNode::crash);

        IntStream.of(0, 1, 3).forEach(cluster::startJournalNode);
        cluster.startServer(1);

        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    /** The old disk and the node that has missed everything are a majority of the first list. */
    @Test
    void removedNodesElectNoServerFromTheirOldDisks() {
        SimulatedDisk.Snapshot oldNodeDisk =
                cluster.journalMachines.get(1).getDisk().createSnapshot();
        crashJournalNodes(2);
        addJournalNode(3);
        removeMember(JOURNAL_NODE, 2);
        addJournalNode(4);
        removeMember(JOURNAL_NODE, 1);
        cluster.writeRecords(5);
        simulation.getNodes().forEach(SimulatedNode::losePower);
        cluster.journalMachines.get(1).getDisk().restore(oldNodeDisk);

        IntStream.of(1, 2).forEach(cluster::startJournalNode);
        IntStream.range(0, 2).forEach(cluster::startServer);
        cluster.runPastTimeouts();

        assertThat(cluster.findActiveServer()).isEmpty();
        IntStream.of(0, 3, 4).forEach(cluster::startJournalNode);
        cluster.writeRecords(1);
        cluster.runPastTimeouts();
        assertThat(List.of(cluster.getNodeStatus(1), cluster.getNodeStatus(2))).noneMatch(JournalNodeStatus::voting);
    }

    @Test
    void restartsWithOutdatedConfigurationsAfterEveryNodeWasReplaced() {
        for (int index = 3; index < cluster.journalMachines.size(); index++) {
            addJournalNode(index);
            removeMember(JOURNAL_NODE, index - 3);
            crashJournalNodes(index - 3);
        }
        cluster.runPastTimeouts();
        simulation.getNodes().forEach(SimulatedNode::losePower);

        // With one node missing, the election needs the stored watermarks.
        IntStream.of(14, 15).forEach(cluster::startJournalNode);
        IntStream.range(0, 2).forEach(cluster::startServer);

        assertThat(cluster.writeRecords(1)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void serverThatMissedEveryReplacementFindsTheMembersThroughTheCurrentFile(boolean formerNodesRun) {
        cluster.runPastTimeouts();
        cluster.serverMachines.get(1).crash();
        List<SimulatedDisk.Snapshot> formerDisks = cluster.journalMachines.subList(0, 3).stream()
                .map(machine -> machine.getDisk().createSnapshot())
                .toList();
        for (int index = 3; index < 6; index++) {
            addJournalNode(index);
            removeMember(JOURNAL_NODE, index - 3);
            crashJournalNodes(index - 3);
        }
        long lastId = cluster.writeRecords(1);
        Configuration currentFile = cluster.configuration.with(
                JOURNAL_NODE.getKey(),
                cluster.getServer(0).getMembers().journalNodes().formatSetting());
        for (int index = 0; index < 2 && formerNodesRun; index++) {
            cluster.journalMachines.get(index).getDisk().restore(formerDisks.get(index));
            cluster.startJournalNode(index);
        }

        ModelServer standby = new ModelServer(cluster.serverMachines.get(1).start(), currentFile, 1, cluster.history);
        cluster.serverMachines.get(0).crash();

        simulation.runUntil(standby::isActive);
        assertThat(standby.getCommittedRecordId()).isEqualTo(lastId);
    }

    /** Only one restored node has the index of a former member. */
    @Test
    void serverLeavesTheFormerMembersForNodesThatWereRestored() throws IOException {
        for (int index = 0; index < 2; index++) {
            addJournalNode(index + 3);
            removeMember(JOURNAL_NODE, index);
        }
        cluster.runPastTimeouts();
        simulation.getNodes().forEach(SimulatedNode::crash);
        List<SimulatedNode> machines = cluster.journalMachines.subList(5, 8);
        Configuration configuration = cluster.configuration.with(
                JOURNAL_NODE.getKey(),
                machines.stream()
                        .map(machine -> machine.getAddress().toString())
                        .collect(Collectors.joining(",")));
        for (int index : new int[] {0, 1}) {
            SimulatedNode machine = machines.get(index);
            BackupDirectory backup = new BackupDirectory(machine.getDisk(), Path.of("/backup"));
            backup.create();
            backup.writeManifest(BackupManifest.newBuilder()
                    .setClusterId("test")
                    .setNamespaceId(cluster.history.getNamespaceId())
                    .build());
            new NodeRestorer(machine.start(), configuration, Path.of("/backup"), 1_800_000_000L)
                    .restore(index, SimulatedJournal.DIRECTORY, List.of(ByteString.EMPTY));
            machine.crash();
            JournalNode.start(machine.start(), configuration, index, SimulatedJournal.DIRECTORY);
        }
        JournalNode.start(machines.get(2).start(), configuration, 2, SimulatedJournal.DIRECTORY);

        ModelServer server = new ModelServer(cluster.serverMachines.get(0).start(), configuration, 0, new History());

        simulation.runUntil(server::isActive);
    }

    @Test
    void emptyServerFindsTheMembersThroughOneConfiguredNode() {
        for (int index = 3; index < 5; index++) {
            addJournalNode(index);
            removeMember(JOURNAL_NODE, index - 3);
            crashJournalNodes(index - 3);
        }
        simulation.awaitResult(cluster.awaitActiveServer().writeCheckpoint());
        cluster.serverMachines.get(1).crash();
        cluster.serverMachines.get(1).getDisk().erase();

        cluster.startServer(1);
        cluster.runPastTimeouts();
        cluster.serverMachines.get(0).crash();

        assertThat(cluster.awaitActiveServer()).isSameAs(cluster.getServer(1));
    }

    @Test
    void serverIsElectedOnlyWhileItIsAMember() {
        cluster.startServer(2);
        removeMember(SERVER, 1);
        cluster.serverMachines.get(0).crash();
        cluster.runPastTimeouts();
        assertThat(cluster.findActiveServer()).isEmpty();

        cluster.startServer(0);
        assertThat(runChange(changes -> cluster.planAddition(changes, SERVER, 2)))
                .isEqualTo(new MemberChanges.Done());
        cluster.serverMachines.get(0).crash();

        assertThat(cluster.awaitActiveServer()).isSameAs(cluster.getServer(2));
    }

    @Test
    void restartedNodesDoNotWaitForARemovedServer() {
        cluster.serverMachines.get(1).crash();
        removeMember(SERVER, 1);
        cluster.runPastTimeouts();
        simulation.getNodes().forEach(SimulatedNode::crash);

        IntStream.range(0, 2).forEach(cluster::startJournalNode);
        cluster.startServer(0);

        assertThat(cluster.writeRecords(1)).isPositive();
    }

    /** The new list has the members' addresses at other indexes. */
    @ParameterizedTest
    @EnumSource(MemberKind.class)
    void formattedNodesTakeNoMembersFromAProcessOfTheFormerFileSystem(MemberKind runningKind) throws IOException {
        addJournalNode(3);
        removeMember(JOURNAL_NODE, 0);
        cluster.runPastTimeouts();
        List<SimulatedNode> machines = cluster.journalMachines.subList(1, 4);
        Configuration configuration = cluster.configuration.with(
                JOURNAL_NODE.getKey(),
                machines.stream()
                        .map(machine -> machine.getAddress().toString())
                        .collect(Collectors.joining(",")));
        SimulatedNode serverMachine = cluster.serverMachines.get(0);
        serverMachine.crash();
        serverMachine.getDisk().erase();
        (runningKind == SERVER ? cluster.journalMachines.get(0) : cluster.serverMachines.get(1)).crash();
        machines.forEach(SimulatedNode::crash);

        for (int index = 0; index < machines.size(); index++) {
            SimulatedNode machine = machines.get(index);
            machine.getDisk().erase();
            JournalNode.format(machine.start(), configuration, index, SimulatedJournal.DIRECTORY);
            machine.crash();
            JournalNode.start(machine.start(), configuration, index, SimulatedJournal.DIRECTORY);
        }
        cluster.runPastTimeouts();
        ModelServer server = new ModelServer(serverMachine.start(), configuration, 0, new History());
        cluster.runPastTimeouts();

        assertThat(server.getMembers().getVersion()).isZero();
        assertThat(server.isActive()).isTrue();
    }

    @Test
    void addsANodeThatWasFormatted() throws IOException {
        SimulatedNode machine = cluster.journalMachines.get(3);
        JournalNode.format(machine.start(), cluster.fullConfiguration, 3, SimulatedJournal.DIRECTORY);
        machine.crash();

        addJournalNode(3);

        assertThat(cluster.isCaughtUp(3)).isTrue();
    }

    @Test
    void refusesUnsafeChanges() {
        removeMember(SERVER, 1);
        crashJournalNodes(2);
        cluster.runPastTimeouts();
        NodeAddress spareAddress = cluster.journalMachines.get(3).getAddress();

        assertRefused(changes -> changes.planRemoval(JOURNAL_NODE, 0), "no live majority: journal-2 is unreachable");
        assertRefused(changes -> changes.planRemoval(SERVER, 0), "metadata-0 is the last metadata server");
        assertRefused(changes -> changes.planRemoval(JOURNAL_NODE, 7), "journal-7 is no member");
        assertRefused(changes -> cluster.planAddition(changes, SERVER, 1), "a name is never used again");
        assertRefused(changes -> changes.planAddition(JOURNAL_NODE, 1, spareAddress), "the next name is journal-3");
        assertRefused(
                changes -> changes.planAddition(
                        JOURNAL_NODE, 3, cluster.journalMachines.get(0).getAddress()),
                "is the address of journal-0");
    }

    @Test
    void refusesANewNodeThatRunsUnderAnotherName() {
        cluster.startJournalNode(3);
        cluster.startJournalNode(4);
        cluster.runPastTimeouts();

        assertThat(checkNodeAsJournal3(3, probeNode(3).orElseThrow())).isEmpty();
        assertThat(checkNodeAsJournal3(4, probeNode(4).orElseThrow()).toString())
                .contains("runs as journal-4, expected journal-3");
        assertThat(checkNodeAsJournal3(0, probeNode(0).orElseThrow()).toString())
                .contains("runs as journal-0, expected journal-3");
    }

    @Test
    void refusesANewNodeOfAnotherFileSystem() {
        NodeReport report = NodeReport.newBuilder()
                .setNodeIndex(3)
                .setNamespaceId(cluster.getServer(0).getMembers().membership().getNamespaceId() + 1)
                .build();

        assertThat(checkNodeAsJournal3(3, report).toString()).contains("another file system");
    }

    @Test
    void probeOfAStoppedOrPausedNodeIsEmpty() {
        cluster.journalMachines.get(2).pause();

        assertThat(probeNode(2)).isEmpty();
        assertThat(probeNode(3)).isEmpty();
    }

    @Test
    void refusesAChangeWhileTheWatermarkCannotBeSaved() {
        cluster.serverMachines.get(1).crash();
        cluster.serverMachines.get(0).getDisk().failOperations(Path.of("/"));
        cluster.writeRecords(1);
        cluster.runPastTimeouts();

        assertRefused(changes -> changes.planRemoval(JOURNAL_NODE, 0), "cannot write to its directory");
    }

    private Optional<NodeReport> probeNode(int index) {
        NodeRuntime runtime = simulation.getNode("prober-" + index).start();
        return simulation.awaitResult(NodeProbe.requestReport(
                runtime.getNetwork(),
                cluster.journalMachines.get(index).getAddress(),
                runtime.getEventLoop("probe"),
                Duration.ofSeconds(2)));
    }

    private Optional<MemberChanges.Step> checkNodeAsJournal3(int machineIndex, NodeReport report) {
        return new MemberChanges(cluster.getServer(0).getJournal().getMemberStatus(), 0)
                .checkNewJournalNode(
                        3, cluster.journalMachines.get(machineIndex).getAddress(), report);
    }

    private void assertRefused(Function<MemberChanges, MemberChanges.Step> planner, String reason) {
        assertThat(runChange(planner))
                .isInstanceOfSatisfying(
                        MemberChanges.Refuse.class,
                        refusal -> assertThat(refusal.reason()).contains(reason));
    }

    private void addJournalNode(int index) {
        cluster.startJournalNode(index);
        assertThat(runChange(changes -> cluster.planAddition(changes, JOURNAL_NODE, index)))
                .isEqualTo(new MemberChanges.Done());
    }

    private void removeMember(MemberKind kind, int index) {
        assertThat(runChange(changes -> changes.planRemoval(kind, index))).isEqualTo(new MemberChanges.Done());
    }

    private void crashJournalNodes(int... indexes) {
        IntStream.of(indexes)
                .forEach(index -> cluster.journalMachines.get(index).crash());
    }

    /** Repeats the request, as the command does, and returns the step that has ended the change. */
    private MemberChanges.Step runChange(Function<MemberChanges, MemberChanges.Step> planner) {
        for (int attemptCount = 0; ; attemptCount++) {
            MemberChanges.Step step = cluster.changeMembers(cluster.awaitActiveServer(), planner);
            if (step instanceof MemberChanges.Done || step instanceof MemberChanges.Refuse || attemptCount == 200) {
                return step;
            }
            simulation.runFor(Duration.ofMillis(100));
        }
    }
}
