package org.keelfs.test.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.keelfs.test.journal.JournalCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.cli.cluster.NodeProcess;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.core.disk.LocalDisk;
import org.keelfs.journal.disk.MirroredFile;
import org.keelfs.journal.proto.StoredNodeState;
import org.keelfs.journal.protocol.Positions;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.test.journal.JournalCluster.CommandResult;

@Timeout(300)
class BackupRestoreIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private JournalCluster cluster;
    private String backup;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new JournalCluster(directory.resolve("cluster"));
        backup = directory.resolve("backup").toString();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    /** HDFS-4015: the blocks that were written after the backup must not be deleted as orphans. */
    @Test
    void restoredMetadataHoldsSafeModeAndDeletesNoLaterReplica() throws IOException {
        cluster.writeFiles(3);
        cluster.runSuccessfully("admin", "checkpoint");
        cluster.writeFiles(3);
        cluster.runSuccessfully("backup", "create", backup);
        var laterFile = cluster.writeFiles(4);
        cluster.closedFiles.subList(6, 10).clear();
        assertFails("is not empty", "backup", "restore", backup);
        replaceJournalDisks("journal-0", "journal-1", "journal-2");

        cluster.runSuccessfully("backup", "restore", backup);
        // The metadata servers were left running by mistake, and must drop their newer state.
        cluster.nodes.restart("journal-0", "journal-1", "journal-2");

        await().atMost(TIMEOUT).ignoreExceptions().until(() -> getStatus().getFutureReplicas() == 12);
        assertThat(getStatus().getFutureBytes()).isEqualTo(12 * 3000);
        assertThat(getStatus().getSafeMode()).isTrue();
        assertThat(cluster.fileSystem.exists(laterFile)).isFalse();
        cluster.verifyClosedFiles();

        cluster.runSuccessfully("admin", "safemode", "override-rollback", "--yes", "--reason", "restore drill");
        cluster.nodes.waitUntilWritable();
        cluster.writeFiles(6);
        cluster.verifyClosedFiles();
        assertThat(getStatus().getDeleteOrderCount()).isZero();

        cluster.nodes.stop();
        cluster.nodes.startAll();
        cluster.verifyClosedFiles();
        assertThat(getStatus().getDeleteOrderCount()).isZero();
        assertThat(cluster.runCommand("admin", "audit").output()).contains("restore drill");

        recoverDeletedFilesBySecondRestore();
    }

    /** The storage nodes have seen a later incarnation than the backup's. */
    private void recoverDeletedFilesBySecondRestore() throws IOException {
        cluster.closedFiles.subList(6, 12).clear();
        for (var file : cluster.closedFiles) {
            cluster.fileSystem.delete(file, false);
        }
        await().atMost(TIMEOUT)
                .until(() -> cluster.nodes.getAdminClient().getStatus(true).getNodesList().stream()
                        .allMatch(node -> node.getReplicaCount() == 10));
        cluster.nodes.kill("metadata-0", "metadata-1");
        replaceJournalDisks("journal-0", "journal-1", "journal-2");
        cluster.runSuccessfully("backup", "restore", backup);
        cluster.nodes.restart("journal-0", "journal-1", "journal-2", "metadata-0", "metadata-1");
        await().atMost(TIMEOUT).ignoreExceptions().until(() -> getStatus().getFutureReplicas() == 30);
        waitUntilNodesReported();

        assertFails("override-rollback", "admin", "discard-history", "--yes", "--reason", "too early");
        cluster.runSuccessfully("admin", "safemode", "override-rollback", "--yes", "--reason", "second drill");
        cluster.nodes.waitUntilWritable();
        cluster.verifyClosedFiles();

        CommandResult discard = cluster.runCommand("admin", "discard-history", "--yes", "--reason", "drill is over");
        assertThat(discard.exitCode()).isZero();
        assertThat(discard.output()).contains("30 reported replicas");
        await().atMost(TIMEOUT)
                .until(() -> cluster.nodes.getAdminClient().getStatus(true).getNodesList().stream()
                        .allMatch(node -> node.getReplicaCount() == 6));
        cluster.verifyClosedFiles();
    }

    @Test
    void recoversFilesThatWereAppendedToOrDeletedAfterTheBackup() throws IOException {
        var appendedFile = cluster.writeFiles(1);
        var deletedFile = cluster.writeFiles(1);
        var appendedAndDeletedFile = cluster.writeFiles(1);
        cluster.runSuccessfully("backup", "create", backup);
        for (var file : List.of(appendedFile, appendedAndDeletedFile)) {
            try (var output = cluster.fileSystem.append(file)) {
                output.write(new byte[700]);
            }
        }
        cluster.fileSystem.delete(deletedFile, false);
        cluster.fileSystem.delete(appendedAndDeletedFile, false);
        await().atMost(TIMEOUT).ignoreExceptions().until(() -> countTrashedReplicas() == 6);
        cluster.nodes.stop();
        replaceJournalDisks("journal-0", "journal-1", "journal-2");
        cluster.runSuccessfully("backup", "restore", backup);
        startAllNodes();
        await().atMost(TIMEOUT).ignoreExceptions().until(() -> getStatus().getFutureReplicas() == 3);
        waitUntilNodesReported();

        cluster.runSuccessfully("admin", "safemode", "override-rollback", "--yes", "--reason", "restore drill");

        cluster.nodes.waitUntilWritable();
        cluster.verifyClosedFiles();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversFromLossOfJournalMajorityAndRejectsNodeThatWasNotRestored(boolean killsActiveFirst)
            throws IOException {
        cluster.writeFiles(5);
        cluster.runSuccessfully("backup", "create", directory.resolve("earlier").toString());
        String activeName = cluster.nodes.getActiveServerName();
        String standbyName = activeName.equals("metadata-0") ? "metadata-1" : "metadata-0";
        cluster.nodes.kill(killsActiveFirst ? activeName : standbyName, killsActiveFirst ? standbyName : activeName);
        replaceJournalDisks("journal-0", "journal-1");
        cluster.nodes.pause("journal-2");
        cluster.nodes.restart("journal-0", "journal-1");
        CommandResult withoutSurvivor = cluster.runCommand("backup", "create", backup, "--timeout", "5s");
        assertThat(withoutSurvivor.exitCode()).as(withoutSurvivor.output()).isEqualTo(ExitCode.UNAVAILABLE);
        cluster.nodes.resume("journal-2");
        CommandResult withoutServers = cluster.runCommand("backup", "create", backup, "--timeout", "5s");
        assertThat(withoutServers.exitCode()).as(withoutServers.output()).isEqualTo(ExitCode.UNAVAILABLE);
        cluster.nodes.restart("metadata-0", "metadata-1");
        cluster.runSuccessfully("backup", "create", backup);
        cluster.nodes.stop();
        replaceJournalDisks("journal-0", "journal-1");
        String epoch = String.valueOf(Instant.now().getEpochSecond());
        for (String name : List.of("journal-0", "journal-1")) {
            cluster.runSuccessfully("backup", "restore", backup, "--name", name, "--epoch", epoch);
        }
        startAllNodes();

        NodeProcess leftover = cluster.nodes.getNode("journal-2");
        await().atMost(TIMEOUT).until(() -> leftover.getState() == NodeProcess.State.STOPPED);
        assertThat(leftover.getLogFile()).content().contains("restored from a backup");
        replaceJournalDisks("journal-2");
        cluster.nodes.restart("journal-2");
        cluster.waitUntilJournalNodesVote();
        cluster.verifyClosedFiles();

        assertFails("is not empty", "backup", "create", backup);
        assertFails("not a complete backup", "backup", "restore", directory.toString());
        replaceJournalDisks("journal-2");
        Files.write(Path.of(backup, "00000000.batches"), new byte[100]);
        assertFails("is damaged", "backup", "restore", backup, "--name", "journal-2", "--epoch", epoch);
        assertThat(leftover.getDataDirectory()).doesNotExist();
    }

    @Test
    void backsUpSurvivorWhoseSavedCommitPositionPrecedesItsCheckpoint() throws IOException {
        Path survivorDirectory = cluster.nodes.getNode("journal-2").getDataDirectory();
        MirroredFile<StoredNodeState> stateFile =
                new MirroredFile<>(new LocalDisk(), survivorDirectory, "state", StoredNodeState.parser());
        cluster.nodes.kill("journal-0");
        cluster.writeFiles(2);
        cluster.runSuccessfully("admin", "checkpoint");
        cluster.nodes.stop();
        StoredNodeState state = stateFile.load().orElseThrow();
        stateFile.save(state.toBuilder().setCommitted(Positions.of(1, 1)).build());
        replaceJournalDisks("journal-0", "journal-1");
        cluster.nodes.restart("journal-0", "journal-1", "journal-2");

        CommandResult refusal = cluster.runCommand("backup", "create", backup, "--timeout", "10s");
        assertThat(refusal.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
        assertThat(refusal.output()).contains("transactions after 1 ", "--committed-only");
        cluster.runSuccessfully("backup", "create", backup, "--committed-only");

        cluster.nodes.stop();
        replaceJournalDisks("journal-0", "journal-1", "journal-2");
        cluster.runSuccessfully("backup", "restore", backup);
        startAllNodes();
        cluster.waitUntilJournalNodesVote();
        cluster.verifyClosedFiles();
    }

    @Test
    void backsUpTheOlderCheckpointIfNoNodeHasTheNewestIntact() throws IOException {
        cluster.writeFiles(2);
        cluster.runSuccessfully("admin", "checkpoint");

        assertBackupSkipsADamagedCheckpoint(
                listChunkFiles().stream().map(Path::getFileName).collect(Collectors.toSet()));
    }

    @Test
    void backsUpTheWholeLogIfTheOnlyCheckpointIsDamaged() throws IOException {
        assertBackupSkipsADamagedCheckpoint(Set.of());
    }

    /** Writes a checkpoint, and damages each of its chunks that is not in {@code olderNames}. */
    private void assertBackupSkipsADamagedCheckpoint(Set<Path> olderNames) throws IOException {
        cluster.writeFiles(2);
        cluster.runSuccessfully("admin", "checkpoint");
        cluster.nodes.stop();
        List<Path> newerFiles = listChunkFiles().stream()
                .filter(file -> !olderNames.contains(file.getFileName()))
                .toList();
        assertThat(newerFiles).isNotEmpty();
        for (Path file : newerFiles) {
            Files.write(file, new byte[100]);
        }
        startAllNodes();
        cluster.nodes.waitUntilWritable();

        cluster.runSuccessfully("backup", "create", backup);

        cluster.nodes.stop();
        replaceJournalDisks("journal-0", "journal-1", "journal-2");
        cluster.runSuccessfully("backup", "restore", backup);
        startAllNodes();
        cluster.waitUntilJournalNodesVote();
        cluster.verifyClosedFiles();
    }

    private List<Path> listChunkFiles() {
        // A node outside the majority may still be renaming its temporary files.
        return await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> {
                            try (Stream<Path> files = Files.walk(cluster.nodes.getDirectory())) {
                                return files.filter(file -> file.toString().endsWith(".chunk"))
                                        .toList();
                            }
                        },
                        files -> !files.isEmpty());
    }

    private void waitUntilNodesReported() {
        await().atMost(TIMEOUT).ignoreExceptions().until(() -> getStatus().getAwaitedNodesCount() == 0);
    }

    private void assertFails(String expectedMessage, String... arguments) {
        CommandResult result = cluster.runCommand(arguments);
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.output()).contains(expectedMessage);
    }

    private long countTrashedReplicas() throws IOException {
        try (Stream<Path> files = Files.walk(cluster.nodes.getDirectory())) {
            return files.filter(file -> file.toString().contains("/trash/") && Files.isRegularFile(file))
                    .count();
        }
    }

    private void replaceJournalDisks(String... names) throws IOException {
        for (String name : names) {
            cluster.nodes.replaceDisk(name);
        }
    }

    /** Unlike {@code startAll}, it does not wait for safe mode to end. */
    private void startAllNodes() throws IOException {
        cluster.nodes.restart(Stream.of(NodeKind.values())
                .flatMap(kind -> cluster.nodes.getNodeNames(kind).stream())
                .toArray(String[]::new));
    }

    private ServerStatus getStatus() throws IOException {
        return cluster.nodes.getAdminClient().getActiveStatus();
    }
}
