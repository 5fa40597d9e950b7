package org.keelfs.test.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.NodeProcess;
import org.keelfs.core.netty.ProcessRuntime;
import org.keelfs.journal.backup.BackupDirectory;

/** Starts a cluster on the directories that each release has written. {@link FixtureWriter} adds a release. */
@Timeout(300)
class StoredDataIT {
    static List<Path> listFixtures() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src", "test", "fixtures"))) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void opensJournalCheckpointVolumesAndBackup(Path fixture, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException {
        try (LocalCluster cluster = LocalCluster.create(directory.resolve("cluster"), JournalCluster.SPEC);
                FileSystem archive = FileSystems.newFileSystem(fixture)) {
            for (NodeProcess node : cluster.getNodes()) {
                PathUtils.deleteDirectory(Files.createDirectories(node.getDataDirectory()));
                FixtureWriter.copyTree(archive.getPath(node.getName()), node.getDataDirectory());
            }
            Path backupPath = directory.resolve(FixtureWriter.BACKUP_NAME);
            FixtureWriter.copyTree(archive.getPath(FixtureWriter.BACKUP_NAME), backupPath);

            cluster.startAll();

            try (var fileSystem = cluster.createFileSystem()) {
                new StoredContents(fileSystem, FixtureWriter.CHECKPOINTED_ROOT).verify();
                new StoredContents(fileSystem, FixtureWriter.LAYERED_ROOT).verify();
                new StoredContents(fileSystem, FixtureWriter.LOGGED_ROOT).verify();
            }
            // Replaying the whole log after a checkpoint failed to load would give the same files.
            assertThat(cluster.getAdminClient().getActiveStatus().getCheckpointTransactionId())
                    .isPositive();
            try (ProcessRuntime runtime = new ProcessRuntime(cluster.getConfiguration())) {
                BackupDirectory backup = new BackupDirectory(runtime.getDisk(), backupPath);
                backup.verify(backup.readManifest());
            }
        }
    }
}
