package org.keelfs.test.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.keelfs.test.journal.JournalCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.config.RackFile;
import org.keelfs.test.journal.JournalCluster.CommandResult;

/** Restores a backup while the whole cluster is stopped, as after a power failure. */
class RestoreOnRestartedNodesIT {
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

    @Test
    void readsAFileThatWasOpenAtTheBackupAndAppendedToSince() throws IOException {
        var file = new org.apache.hadoop.fs.Path("/open");
        try (var output = cluster.fileSystem.create(file)) {
            output.write(new byte[] {1, 2, 3});
            output.hsync();
            cluster.runSuccessfully("backup", "create", backup);
        }
        try (var output = cluster.fileSystem.append(file)) {
            output.write(4);
        }
        restoreBackup();
        assertThat(overrideRollback().exitCode()).isZero();
        cluster.runSuccessfully("admin", "wait-healthy", "--timeout", "90s");

        try (var input = cluster.fileSystem.open(file)) {
            assertThat(input.readAllBytes()).containsExactly(1, 2, 3, 4);
        }
    }

    @Test
    void refusesTheOverrideWhileANodeOfTheRackFileIsUnregistered() throws IOException {
        cluster.runSuccessfully("backup", "create", backup);
        cluster.writeFiles(1);
        restoreBackup();
        Path rackFile = RackFile.getFile(cluster.nodes.getConfiguration());
        String originalText = Files.readString(rackFile);
        Files.writeString(rackFile, originalText + "\nstorage-added storage-added.invalid:9866 rack-0\n");

        CommandResult refusal = overrideRollback();
        Files.writeString(rackFile, originalText);

        assertThat(refusal.exitCode()).isOne();
        assertThat(refusal.output()).contains("storage-added");
        assertThat(overrideRollback().exitCode()).isZero();
    }

    private void restoreBackup() throws IOException {
        cluster.nodes.stop();
        for (String name : cluster.nodes.getNodeNames(NodeKind.JOURNAL_NODE)) {
            cluster.nodes.replaceDisk(name);
        }
        cluster.runSuccessfully("backup", "restore", backup);
        cluster.nodes.restart(Stream.of(NodeKind.values())
                .flatMap(kind -> cluster.nodes.getNodeNames(kind).stream())
                .toArray(String[]::new));
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(
                        cluster.nodes.getAdminClient()::getActiveStatus,
                        status -> status.getAwaitedNodesCount() == 0
                                && !status.getRollbackEvidence().isEmpty());
    }

    private CommandResult overrideRollback() {
        return cluster.runCommand("admin", "safemode", "override-rollback", "--yes", "--reason", "restore drill");
    }
}
