package org.keelfs.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.disk.RecordFile;
import org.keelfs.journal.backup.BackupDirectory;
import org.keelfs.journal.checkpoint.Checkpoint;
import org.keelfs.journal.checkpoint.CheckpointDirectory;
import org.keelfs.journal.disk.MirroredFile;
import org.keelfs.journal.node.NodeRestorer;
import org.keelfs.journal.proto.BackupManifest;
import org.keelfs.journal.proto.StoredNodeState;
import org.keelfs.journal.proto.Watermark;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.junit.ExpectedToFail;

/** A node starts on a directory of an earlier file system with the same cluster id. An id of 0 is one before version 3. */
class ForeignDirectoryTest {
    private static final long NAMESPACE_ID = 1;

    private final SimulatedJournal cluster = startCluster(NAMESPACE_ID);
    private final SimulatedNode thirdNode = cluster.journalMachines.get(2);
    private final List<String> haltReasons = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"2, 100", "2, 2", "0, 100", "0, 2"})
    void journalNodeExitsAndTheMajorityKeepsItsLog(long foreignNamespaceId, int recordsPerEpoch) {
        SimulatedJournal earlier = createEarlierCluster(foreignNamespaceId, recordsPerEpoch);
        long lastId = cluster.writeRecords(20);
        thirdNode.setHaltHandler((reason, _) -> haltReasons.add(reason));

        replaceDisk(thirdNode, earlier.journalMachines.get(2));

        assertThat(haltReasons).singleElement().asString().contains("another file system", "empty one");
        assertThat(cluster.findFiles(2, "")).isEqualTo(earlier.findFiles(2, ""));
        assertThat(cluster.getNodeStatus(2).lastTransactionId())
                .isEqualTo(earlier.getNodeStatus(2).lastTransactionId());
        assertThat(cluster.getNodeStatus(0).checkpointTransactionId()).isZero();
        assertThat(cluster.writeRecords(1)).isEqualTo(lastId + 1);
    }

    @Test
    @ExpectedToFail(
            value =
                    "While data of feature version 1 or 2 is migrated, one journal directory of another file system replaces the majority's log",
            failure = "checkpoint of journal-0")
    void majorityKeepsItsLogBesideAForeignDirectoryWithoutNamespaceIds() {
        SimulatedJournal unfinalized = startCluster(0);
        unfinalized.writeRecords(20);
        SimulatedNode machine = unfinalized.journalMachines.get(2);
        machine.setHaltHandler((reason, _) -> haltReasons.add(reason));
        unfinalized.serverMachines.forEach(SimulatedNode::crash);

        machine.crash();
        machine.getDisk()
                .restore(createEarlierCluster(0, 100)
                        .journalMachines
                        .get(2)
                        .getDisk()
                        .createSnapshot());
        unfinalized.startJournalNode(2);
        unfinalized.runPastTimeouts();

        assertThat(unfinalized.getNodeStatus(0).checkpointTransactionId())
                .as("checkpoint of journal-0")
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2})
    void serversIgnoreForeignJournalNodeThatReachesNoPeer(long foreignNamespaceId) {
        SimulatedJournal earlier = createEarlierCluster(foreignNamespaceId, 100);
        long lastId = cluster.writeRecords(20);
        cluster.simulation.getNetwork().partition(List.of(thirdNode), cluster.journalMachines.subList(0, 2));
        cluster.serverMachines.forEach(SimulatedNode::crash);

        replaceDisk(thirdNode, earlier.journalMachines.get(2));
        cluster.simulation.awaitResult(cluster.awaitActiveServer().writeCheckpoint());

        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
        assertThat(cluster.findFiles(2, "")).isEqualTo(earlier.findFiles(2, ""));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2})
    void standbyDiscardsItsMarksAndWatermark(long foreignNamespaceId) {
        SimulatedJournal earlier = createEarlierCluster(foreignNamespaceId, 100);
        long lastId = cluster.writeRecords(20);

        replaceDisk(cluster.serverMachines.get(1), earlier.serverMachines.get(1));
        assertThat(cluster.writeRecords(1)).isEqualTo(lastId + 1);

        // Without the third node, an election needs the watermark of each server.
        cluster.simulation.getNodes().forEach(SimulatedNode::losePower);
        cluster.simulation.getNetwork().isolate(thirdNode);
        cluster.startStoppedNodes();
        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId + 1);
    }

    @Test
    void ownDiskFromBeforeTheNamespaceIdIsAdmitted() {
        SimulatedJournal upgraded = startCluster(0);
        upgraded.writeRecords(20);
        upgraded.runPastTimeouts();
        upgraded.journalMachines.get(2).crash();
        upgraded.history.setNamespaceId(NAMESPACE_ID);
        upgraded.getServer(0).getJournal().setNamespaceId(NAMESPACE_ID);
        long lastId = upgraded.writeRecords(20);
        upgraded.runPastTimeouts();

        upgraded.journalMachines.get(0).crash();
        upgraded.startJournalNode(2);

        assertThat(upgraded.writeRecords(1)).isGreaterThan(lastId);
    }

    @Test
    void serverWithAnEmptyDirectoryNeverReportsAConflict() {
        cluster.writeRecords(20);
        cluster.runPastTimeouts();
        cluster.serverMachines.forEach(SimulatedNode::crash);
        cluster.serverMachines.get(0).getDisk().erase();

        cluster.startServer(0);

        for (int step = 0; step < 20_000; step++) {
            cluster.simulation.runFor(Duration.ofNanos(50_000));
            assertThat(cluster.getServer(0).getJournal().getStatus().identityConflict())
                    .isEmpty();
        }
        assertThat(cluster.awaitActiveServer()).isSameAs(cluster.getServer(0));
    }

    @Test
    void serversDoNotAbandonTheirNamespaceForFormattedJournalNodes() {
        cluster.writeRecords(20);
        cluster.runPastTimeouts();
        cluster.simulation.getNodes().forEach(SimulatedNode::crash);
        for (int index = 0; index < 3; index++) {
            cluster.journalMachines.get(index).getDisk().erase();
            cluster.formatJournalNode(index);
        }

        cluster.startStoppedNodes();
        cluster.runPastTimeouts();

        assertThat(cluster.findActiveServer()).isEmpty();
        assertThat(cluster.getServer(0).getJournal().getStatus().identityConflict())
                .isPresent();
        assertThat(cluster.getNodeStatus(0).voting()).isTrue();
    }

    @Test
    void originalJournalElectsServerThatHasRunOnRestoredOne() throws IOException {
        long lastId = cluster.writeRecords(20);
        cluster.runPastTimeouts();
        cluster.simulation.getNodes().forEach(SimulatedNode::crash);
        SimulatedJournal restored = startRestoredCluster();
        for (int index = 0; index < 2; index++) {
            cluster.serverMachines
                    .get(index)
                    .getDisk()
                    .restore(restored.serverMachines.get(index).getDisk().createSnapshot());
        }

        cluster.startStoppedNodes();

        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(lastId);
    }

    /** Two empty nodes have stored the namespace id, and not yet the restore epoch. */
    @Test
    void serversKeepTheirWatermarksWhileEmptyNodesJoinRestoredJournal() throws IOException {
        SimulatedJournal restored = startRestoredCluster();
        restored.simulation.getNodes().forEach(SimulatedNode::crash);
        SimulatedDisk serverDisk = restored.serverMachines.get(0).getDisk();
        Path watermarkFile = serverDisk.findFiles(Path.of("/")).stream()
                .filter(file -> file.endsWith("journal-witness"))
                .findFirst()
                .orElseThrow();
        Watermark expected = readWatermark(serverDisk, watermarkFile);
        for (int index = 0; index < 2; index++) {
            SimulatedDisk disk = restored.journalMachines.get(index).getDisk();
            disk.erase();
            disk.createDirectories(SimulatedJournal.DIRECTORY);
            new MirroredFile<>(disk, SimulatedJournal.DIRECTORY, "state", StoredNodeState.parser())
                    .initialize(StoredNodeState.newBuilder()
                            .setClusterId("test")
                            .setNodeIndex(index)
                            .setRecovering(true)
                            .setNamespaceId(NAMESPACE_ID)
                            .build());
            restored.startJournalNode(index);
            restored.startServer(index);
        }
        restored.runPastTimeouts();

        restored.startJournalNode(2);
        restored.runPastTimeouts();

        assertThat(readWatermark(serverDisk, watermarkFile)).isEqualTo(expected);
    }

    @Test
    void nodeWithoutIdKeepsItsLogBesideOneForeignPeer() {
        SimulatedJournal unfinalized = startCluster(0);
        long lastId = unfinalized.writeRecords(20);
        unfinalized.runPastTimeouts();
        unfinalized.journalMachines.subList(1, 3).forEach(SimulatedNode::crash);
        unfinalized
                .journalMachines
                .get(2)
                .getDisk()
                .restore(createEarlierCluster(2, 100)
                        .journalMachines
                        .get(2)
                        .getDisk()
                        .createSnapshot());

        unfinalized.startJournalNode(2);
        unfinalized.runPastTimeouts();

        assertThat(unfinalized.getNodeStatus(0).lastTransactionId()).isEqualTo(lastId);
    }

    @Test
    void obsoleteDiskFromBeforeTheNamespaceIdCatchesUpFromOnePeer() {
        SimulatedJournal upgraded = startCluster(0);
        upgraded.journalMachines.get(2).crash();
        upgraded.history.setNamespaceId(NAMESPACE_ID);
        upgraded.getServer(0).getJournal().setNamespaceId(NAMESPACE_ID);
        for (int index = 0; index < 2; index++) {
            upgraded.writeRecords(100);
            upgraded.simulation.awaitResult(upgraded.awaitActiveServer().writeCheckpoint());
            upgraded.runPastTimeouts();
        }

        upgraded.journalMachines.get(0).crash();
        upgraded.startJournalNode(2);

        assertThat(upgraded.writeRecords(1)).isGreaterThan(200);
    }

    @Test
    void restoredJournalRefusesCheckpointOfServerThatWasPaused() throws IOException {
        cluster.writeRecords(5);
        cluster.serverMachines.get(1).crash();
        var upload = cluster.getServer(0).writeCheckpoint();
        cluster.serverMachines.get(0).pause();
        for (int index = 0; index < 3; index++) {
            cluster.journalMachines.get(index).crash();
            restoreEmptyBackup(cluster, index);
        }
        cluster.startStoppedJournalNodes();
        cluster.serverMachines.get(0).stallEventLoop("journal-client", Duration.ofSeconds(20));
        cluster.serverMachines.get(0).resume();
        cluster.simulation.runUntil(upload::isDone);

        var retry = cluster.getServer(0).writeCheckpoint();
        cluster.runPastTimeouts();

        assertThat(cluster.getNodeStatus(0).checkpointTransactionId()).isZero();
        assertThat(retry).isCompletedExceptionally();
    }

    @Test
    void nodeWithOnlyACheckpointOfTheReplacedJournalExits() throws IOException {
        SimulatedJournal restored = startRestoredCluster();
        SimulatedNode machine = restored.journalMachines.get(2);
        List<String> reasons = new ArrayList<>();
        machine.setHaltHandler((reason, _) -> reasons.add(reason));
        machine.crash();
        machine.getDisk().erase();
        restored.formatJournalNode(2);
        CheckpointDirectory.open(machine.getDisk(), SimulatedJournal.DIRECTORY.resolve("checkpoints"))
                .write(new Checkpoint(100, ByteString.EMPTY, List.of("a")), ByteString::copyFromUtf8);

        restored.startJournalNode(2);
        restored.runPastTimeouts();

        assertThat(restored.getNodeStatus(0).checkpointTransactionId()).isZero();
        assertThat(reasons).singleElement().asString().contains("restored from a backup");
    }

    /** Checkpoints do not name their file system, so the peers would copy a foreign one and drop their own. */
    @ParameterizedTest
    @ValueSource(strings = {"checkpoints", "log"})
    void nodeRefusesASubdirectoryOfAnotherNodeDirectory(String name) throws IOException {
        SimulatedDisk disk = thirdNode.getDisk();
        Path subdirectory = SimulatedJournal.DIRECTORY.resolve(name);
        Path foreignDirectory = Path.of("/foreign");
        thirdNode.crash();
        disk.restore(
                createEarlierCluster(2, 100).journalMachines.get(2).getDisk().createSnapshot());
        disk.rename(SimulatedJournal.DIRECTORY, foreignDirectory);
        cluster.startJournalNode(2);
        cluster.runPastTimeouts();
        thirdNode.crash();
        disk.rename(subdirectory, Path.of("/covered"));
        disk.rename(foreignDirectory.resolve(name), subdirectory);
        List<Path> changedPaths = new ArrayList<>();
        disk.setChangeListener(changedPaths::add);

        assertThatThrownBy(() -> cluster.startJournalNode(2))
                .hasMessageContaining(subdirectory + " does not belong to");

        assertThat(changedPaths).noneMatch(path -> path.startsWith(subdirectory));
    }

    /** An earlier release wrote no owner file. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeRefusesCheckpointsWithoutAnOwnerFile(boolean newlyFormatted) throws IOException {
        SimulatedDisk disk = thirdNode.getDisk();
        Path subdirectory = SimulatedJournal.DIRECTORY.resolve("checkpoints");
        thirdNode.crash();
        if (newlyFormatted) {
            disk.erase();
            cluster.formatJournalNode(2);
        }
        CheckpointDirectory.open(disk, subdirectory)
                .write(new Checkpoint(1_000, ByteString.EMPTY, List.of("a")), ByteString::copyFromUtf8);
        disk.delete(subdirectory.resolve("owner"));
        List<Path> changedPaths = new ArrayList<>();
        disk.setChangeListener(changedPaths::add);

        assertThatThrownBy(() -> cluster.startJournalNode(2))
                .hasMessageContaining(subdirectory + " holds checkpoints, but no file 'owner'");

        assertThat(changedPaths).noneMatch(path -> path.startsWith(subdirectory));
    }

    @Test
    void migratedNodeAdoptsMountedCheckpointsOnlyAfterTheOperatorHasIdentifiedThem() throws IOException {
        SimulatedDisk disk = thirdNode.getDisk();
        Path subdirectory = SimulatedJournal.DIRECTORY.resolve("checkpoints");
        thirdNode.crash();
        for (Path file : cluster.findFiles(2, "owner")) {
            disk.delete(file);
        }
        CheckpointDirectory.open(disk, subdirectory)
                .write(new Checkpoint(1_000, ByteString.EMPTY, List.of("a")), ByteString::copyFromUtf8);
        disk.addMountPoint(subdirectory);

        assertThatThrownBy(() -> cluster.startJournalNode(2))
                .hasMessageContaining(subdirectory + " holds checkpoints, but no file 'owner'");

        thirdNode.crash();
        Path ownerFile = SimulatedJournal.DIRECTORY.resolve("owner");
        RecordFile.VERSIONED.writeRecord(
                disk,
                subdirectory.resolve("owner"),
                RecordFile.VERSIONED.readRecord(disk, ownerFile, StoredNodeState.parser()));
        cluster.startJournalNode(2);
        assertThat(cluster.getNodeStatus(2).checkpointTransactionId()).isEqualTo(1_000);
    }

    @Test
    void nodeKeepsItsCheckpointsAtTheFirstStartAfterAnUpgrade() throws IOException {
        cluster.writeRecords(1);
        cluster.simulation.awaitResult(cluster.awaitActiveServer().writeCheckpoint());
        cluster.runPastTimeouts();
        thirdNode.crash();
        for (Path file : cluster.findFiles(2, "owner")) {
            thirdNode.getDisk().delete(file);
        }

        cluster.startJournalNode(2);

        assertThat(cluster.getNodeStatus(2).checkpointTransactionId()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"checkpoints", "log"})
    void nodeReplacesADamagedOwnerFile(String name) throws IOException {
        Path file = SimulatedJournal.DIRECTORY.resolve(name, "owner");
        byte[] contents = thirdNode.getDisk().readAllBytes(file);
        thirdNode.crash();
        thirdNode.getDisk().corrupt(file, contents.length - 1);

        cluster.startJournalNode(2);

        assertThat(thirdNode.getDisk().readAllBytes(file)).isEqualTo(contents);
    }

    @Test
    void refusesRestoreEpochInNanoseconds() {
        cluster.journalMachines.get(0).crash();

        assertThatThrownBy(() -> restoreEmptyBackup(cluster, 0, 1_800_000_000_000_000_000L))
                .hasMessageContaining("epoch must be at most");
    }

    @Test
    void secondRestoreWithEarlierClockElectsServersThatKeptTheirDirectories() throws IOException {
        SimulatedJournal first = startRestoredCluster();
        SimulatedJournal second = new SimulatedJournal(2, 3, 2);
        for (int index = 0; index < 3; index++) {
            restoreEmptyBackup(second, index, 1_000);
        }
        for (int index = 0; index < 2; index++) {
            second.serverMachines
                    .get(index)
                    .getDisk()
                    .restore(first.serverMachines.get(index).getDisk().createSnapshot());
        }

        second.startStoppedNodes();
        long lastId = second.writeRecords(1);
        second.awaitConvergence();

        assertThat(second.getServer(1).getCommittedRecordId()).isEqualTo(lastId);
    }

    /** Leaves out the process ids, which change when a journal node restarts. */
    private static Watermark readWatermark(SimulatedDisk disk, Path file) throws IOException {
        return RecordFile.VERSIONED.readRecord(disk, file, Watermark.parser()).toBuilder()
                .clearNodeProcessIds()
                .clearReplacedProcessIds()
                .build();
    }

    private static SimulatedJournal startRestoredCluster() throws IOException {
        SimulatedJournal restored = new SimulatedJournal(1, 3, 2);
        for (int index = 0; index < 3; index++) {
            restoreEmptyBackup(restored, index);
        }
        restored.startStoppedNodes();
        restored.writeRecords(1);
        restored.runPastTimeouts();
        return restored;
    }

    private static void restoreEmptyBackup(SimulatedJournal journal, int nodeIndex) throws IOException {
        restoreEmptyBackup(journal, nodeIndex, 1_800_000_000L);
    }

    private static void restoreEmptyBackup(SimulatedJournal journal, int nodeIndex, long epoch) throws IOException {
        SimulatedNode machine = journal.journalMachines.get(nodeIndex);
        machine.getDisk().erase();
        Path backupPath = Path.of("/backup");
        BackupDirectory backup = new BackupDirectory(machine.getDisk(), backupPath);
        backup.create();
        backup.writeManifest(BackupManifest.newBuilder()
                .setClusterId("test")
                .setNamespaceId(NAMESPACE_ID)
                .build());
        new NodeRestorer(machine.start(), journal.configuration, backupPath, epoch)
                .restore(nodeIndex, SimulatedJournal.DIRECTORY, List.of(ByteString.EMPTY));
        machine.crash();
    }

    private void replaceDisk(SimulatedNode machine, SimulatedNode source) {
        machine.crash();
        machine.getDisk().restore(source.getDisk().createSnapshot());
        cluster.startStoppedNodes();
        cluster.runPastTimeouts();
    }

    private static SimulatedJournal createEarlierCluster(long namespaceId, int recordsPerEpoch) {
        SimulatedJournal earlier = startCluster(namespaceId);
        for (int epochIndex = 0; epochIndex < 2; epochIndex++) {
            earlier.serverMachines.forEach(SimulatedNode::crash);
            earlier.serverMachines.get(1).getDisk().erase();
            earlier.startStoppedNodes();
            earlier.writeRecords(recordsPerEpoch);
            earlier.simulation.awaitResult(earlier.awaitActiveServer().writeCheckpoint());
            earlier.runPastTimeouts();
        }
        return earlier;
    }

    private static SimulatedJournal startCluster(long namespaceId) {
        SimulatedJournal journal = new SimulatedJournal(namespaceId, 3, 2);
        journal.history.setNamespaceId(namespaceId);
        journal.startStoppedNodes();
        journal.runPastTimeouts();
        return journal;
    }
}
