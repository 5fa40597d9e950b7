package org.keelfs.journal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.journal.backup.BackupDirectory;
import org.keelfs.journal.node.NodeRestorer;
import org.keelfs.journal.proto.BackupManifest;
import org.keelfs.journal.proto.LogReply;
import org.keelfs.journal.proto.LogRequest;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;
import org.keelfs.sim.junit.ExpectedToFail;

/** Machines that boot without their disks on an idle cluster, where no high-water mark reveals the former directory. */
class SupersededDirectoryTest {
    private static final Duration LONGER_THAN_ANY_TIMEOUT = Duration.ofMinutes(2);
    private static final String UNFINALIZED = "unfinalized";

    private final SimulatedJournal cluster = new SimulatedJournal(5, 3, 2);
    private final Simulation simulation = cluster.simulation;
    private final List<SimulatedNode> nodes = cluster.journalMachines;
    private final List<SimulatedNode> servers = cluster.serverMachines;

    /** Leaves metadata-1 active. */
    @BeforeEach
    void startCluster(TestInfo test) {
        cluster.history.enableMembership();
        cluster.history.setFeatureVersion(
                test.getTags().contains(UNFINALIZED) ? FeatureVersion.V4 : FeatureVersion.NEWEST);
        cluster.startStoppedJournalNodes();
        cluster.startServer(1);
        cluster.writeRecords(1);
        cluster.startServer(0);
        cluster.runPastTimeouts();
        cluster.writeRecords(1);
        cluster.runPastTimeouts();
    }

    /** Each of the two directories is either superseded, or a snapshot that nothing tells from the current one. */
    @ParameterizedTest
    @ValueSource(strings = {"node and server", "node", "server"})
    void supersededDirectoryElectsNoServerWithLaggingNode(String superseded) {
        SimulatedDisk.Snapshot oldNodeDisk = nodes.get(0).getDisk().createSnapshot();
        SimulatedDisk.Snapshot oldServerDisk = servers.get(0).getDisk().createSnapshot();
        if (superseded.contains("node")) {
            cluster.switchDisk(nodes.get(0));
        }
        if (superseded.contains("server")) {
            cluster.switchDisk(servers.get(0));
        }
        cluster.startStoppedNodes();
        cluster.runPastTimeouts();
        long lastId = writeWithoutLastNodeAndServer();
        nodes.get(0).getDisk().restore(oldNodeDisk);
        servers.get(0).getDisk().restore(oldServerDisk);

        assertElectionWaitsForNode(1, lastId);
    }

    /** Such a node would hide the table that it has saved. */
    @Test
    void nodeOfThePreviousReleaseDoesNotVote() {
        nodes.get(0).crash();
        simulation.getNetwork().setMaxWireVersion(nodes.get(0), FeatureVersion.V4);
        cluster.startJournalNode(0);
        cluster.runPastTimeouts();
        long lastId = cluster.writeRecords(1);

        nodes.get(1).crash();
        servers.forEach(SimulatedNode::crash);
        cluster.startServer(0);
        cluster.startServer(1);
        cluster.runPastTimeouts();
        assertThat(cluster.findActiveServer()).isEmpty();

        nodes.get(0).crash();
        simulation.getNetwork().setMaxWireVersion(nodes.get(0), FeatureVersion.NEWEST);
        cluster.startStoppedNodes();
        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    @Test
    @ExpectedToFail(
            value = "Snapshots of a journal node's and a server's disks elect a server without a commit",
            failure = "epoch 2 is new")
    void snapshotsOfBothDirectoriesElectNoServerWithLaggingNode() {
        supersededDirectoryElectsNoServerWithLaggingNode("neither");
    }

    @Test
    @Tag(UNFINALIZED)
    @ExpectedToFail(value = "Before feature version 5, a superseded directory votes", failure = "epoch 2 is new")
    void supersededDirectoryElectsNoServerBeforeFinalization() {
        supersededDirectoryElectsNoServerWithLaggingNode("node and server");
    }

    @Test
    void directoryBelowTheMountPointIsSupersededInTurn() {
        switchFirstMachineAndRestart();
        switchFirstMachineAndRestart();
        long lastId = writeWithoutLastNodeAndServer();
        cluster.switchDisk(nodes.get(0));
        cluster.switchDisk(servers.get(0));

        assertElectionWaitsForNode(1, lastId);
    }

    /** journal-2 is down throughout, so only metadata-1 remembers the server's second directory. */
    @Test
    void otherServerRevealsSupersededWatermarkToAnOldJournalDisk() {
        nodes.get(2).crash();
        SimulatedDisk.Snapshot oldNodeDisk = nodes.get(0).getDisk().createSnapshot();
        cluster.switchDisk(servers.get(0));
        cluster.startServer(0);
        cluster.runPastTimeouts();
        long lastId = writeWithoutLastNodeAndServer();
        nodes.get(0).getDisk().restore(oldNodeDisk);
        cluster.switchDisk(servers.get(0));

        assertElectionWaitsForNode(1, lastId);
    }

    @Test
    void majorityOfSupersededDirectoriesElectsNoServer() {
        switchFirstMachineAndRestart();
        cluster.switchDisk(nodes.get(1));
        cluster.startStoppedNodes();
        cluster.runPastTimeouts();
        long lastId = writeWithoutLastNodeAndServer();
        List.of(nodes.get(0), nodes.get(1), servers.get(0)).forEach(cluster::switchDisk);

        cluster.startStoppedNodes();
        simulation.runFor(LONGER_THAN_ANY_TIMEOUT);
        assertThat(cluster.findActiveServer()).isEmpty();

        cluster.switchDisk(nodes.get(1));
        cluster.startStoppedNodes();
        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    @Test
    void emptyNodeVotesOnlyAfterAMajorityHasSavedItsDirectory() {
        nodes.get(2).setWorkerDelay(Duration.ofSeconds(10), Duration.ofSeconds(11));
        cluster.switchDisk(nodes.get(0));
        cluster.startJournalNode(0);

        cluster.runPastTimeouts();
        assertThat(cluster.getNodeStatus(0).voting()).isFalse();

        nodes.get(2).setWorkerDelay(Duration.ZERO, Duration.ofMillis(1));
        simulation.runUntil(() -> cluster.isCaughtUp(0));
    }

    @Test
    void bootOfEveryMachineWithoutItsDiskSupersedesNothing() {
        long lastId = cluster.writeRecords(1);
        simulation.getNodes().forEach(cluster::switchDisk);
        cluster.startStoppedNodes();
        cluster.runPastTimeouts();
        simulation.getNodes().forEach(cluster::switchDisk);
        simulation.getNetwork().isolate(nodes.get(2));

        cluster.startStoppedNodes();

        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    @Test
    void serversThatKeptTheirDirectoriesAcceptRestoredNodes() throws IOException {
        simulation.getNodes().forEach(SimulatedNode::crash);
        Path backupPath = Path.of("/backup");
        for (int index = 0; index < nodes.size(); index++) {
            SimulatedNode machine = nodes.get(index);
            machine.getDisk().erase();
            BackupDirectory backup = new BackupDirectory(machine.getDisk(), backupPath);
            backup.create();
            backup.writeManifest(BackupManifest.newBuilder()
                    .setClusterId("test")
                    .setNamespaceId(cluster.history.getNamespaceId())
                    .build());
            new NodeRestorer(machine.start(), cluster.configuration, backupPath, 1_800_000_000L)
                    .restore(index, SimulatedJournal.DIRECTORY, List.of(ByteString.EMPTY));
            machine.crash();
        }
        cluster.startStoppedJournalNodes();

        ModelServer server = new ModelServer(servers.get(0).start(), cluster.configuration, 0, new History());

        simulation.runUntil(server::isActive);
    }

    @Test
    void serversThatCannotRebuildTheirWatermarksSupersedeNothing() {
        long lastId = cluster.writeRecords(1);
        nodes.get(2).crash();
        servers.forEach(cluster::switchDisk);
        cluster.startServer(0);
        cluster.startServer(1);
        cluster.runPastTimeouts();
        servers.forEach(cluster::switchDisk);

        cluster.startServer(0);

        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    @Test
    @Tag(UNFINALIZED)
    void storesNoDirectoryBeforeFinalization() {
        simulation.getNetwork().setSendObserver((_, _, message) -> {
            if (message instanceof LogReply reply) {
                assertThat(reply.getReport().getMarks().hasDirectories()).isFalse();
            } else if (message instanceof LogRequest request) {
                assertThat(request.getHeartbeat().getWatermark().getDirectoryId())
                        .isZero();
            }
        });

        switchFirstMachineAndRestart();
    }

    private void switchFirstMachineAndRestart() {
        cluster.switchDisk(nodes.get(0));
        cluster.switchDisk(servers.get(0));
        cluster.startStoppedNodes();
        cluster.runPastTimeouts();
    }

    /** Commits a record through metadata-0 on the first two nodes, and then stops every machine. */
    private long writeWithoutLastNodeAndServer() {
        nodes.get(2).crash();
        servers.get(1).crash();
        long lastId = cluster.writeRecords(1);
        simulation.getNodes().forEach(SimulatedNode::crash);
        return lastId;
    }

    private void assertElectionWaitsForNode(int nodeIndex, long expectedLastId) {
        simulation.getNetwork().isolate(nodes.get(nodeIndex));
        cluster.startStoppedNodes();
        simulation.runFor(LONGER_THAN_ANY_TIMEOUT);
        assertThat(cluster.findActiveServer()).isEmpty();

        simulation.getNetwork().heal();
        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(expectedLastId);
        cluster.awaitConvergence();
    }
}
