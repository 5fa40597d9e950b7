package org.keelfs.test.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelfs.cli.Keelfs;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.NodeProcess;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.core.disk.LocalDisk;
import org.keelfs.core.disk.RecordFile;
import org.keelfs.journal.backup.BackupDirectory;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.StoredCheckpoint;
import org.keelfs.journal.proto.Watermark;
import org.keelfs.metadata.checkpoint.proto.CheckpointManifest;
import org.keelfs.metadata.proto.EditRecord;

/** Starts a cluster on the directories that each release has written. {@link FixtureWriter} adds a release. */
@Timeout(300)
class StoredDataIT {
    static final Path FIXTURE_DIRECTORY = Path.of("src", "test", "fixtures");
    private static final Set<String> FIXTURES_WITHOUT_REPLACED_FILE = Set.of("0.1.0.zip", "0.1.0-with-witness.zip");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    static List<Path> listFixtures() throws IOException {
        try (Stream<Path> files = Files.list(FIXTURE_DIRECTORY)) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void opensJournalAndVolumes(Path fixture) throws IOException {
        try (LocalCluster cluster =
                createCluster(directory, fixture, EnumSet.complementOf(EnumSet.of(NodeKind.ROUTER)))) {
            if (isOfFeatureVersion4(fixture)) {
                startAtNewAddresses(cluster);
            }
            cluster.startAll();

            verifyContents(cluster, fixture);
        }
    }

    /** A server rebuilds a watermark that it cannot decode, so a running cluster would not show the failure. */
    @Test
    void decodesWatermark() throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(FIXTURE_DIRECTORY.resolve("0.1.0-with-witness.zip"))) {
            Path file = archive.getPath("metadata-0", "journal-witness");

            Watermark watermark = RecordFile.VERSIONED.decode(file, Files.readAllBytes(file), Watermark.parser());

            assertThat(watermark.getComplete()).isTrue();
            assertThat(watermark.getEpoch()).isPositive();
        }
    }

    @Test
    void decodesBlockReplacementInTheLog() throws IOException {
        Path backupPath = directory.resolve(FixtureWriter.BACKUP_NAME);
        try (FileSystem archive =
                FileSystems.newFileSystem(FIXTURE_DIRECTORY.resolve("0.1.0-with-replaced-block.zip"))) {
            FixtureWriter.copyTree(archive.getPath(FixtureWriter.BACKUP_NAME), backupPath);
        }
        BackupDirectory backup = new BackupDirectory(new LocalDisk(), backupPath);

        List<EditRecord> records = new ArrayList<>();
        for (int fileIndex = 0; fileIndex < backup.readManifest().getLogFileCount(); fileIndex++) {
            for (Batch batch : backup.readLogFile(fileIndex)) {
                for (ByteString record : batch.getRecordsList()) {
                    records.add(EditRecord.parseFrom(record));
                }
            }
        }

        assertThat(records).anyMatch(record -> record.getNamespace().hasReplaceBlock());
    }

    /** A backup lacks the log before its checkpoint, so replay cannot hide a checkpoint that fails to load. */
    @ParameterizedTest
    @MethodSource("listFixtures")
    void restoresBackupAndLoadsItsLayeredCheckpoint(Path fixture) throws IOException {
        Path backupPath = directory.resolve(FixtureWriter.BACKUP_NAME);
        try (LocalCluster cluster = createCluster(directory, fixture, EnumSet.of(NodeKind.STORAGE_NODE));
                FileSystem archive = FileSystems.newFileSystem(fixture)) {
            FixtureWriter.copyTree(archive.getPath(FixtureWriter.BACKUP_NAME), backupPath);
            BackupDirectory backup = new BackupDirectory(new LocalDisk(), backupPath);
            assertThat(backup.readManifest().getLogBase().getTransactionId()).isPositive();
            assertThat(readCheckpointManifest(backupPath).getLayerChunkCountsList())
                    .isNotEmpty();

            StringWriter output = new StringWriter();
            PrintWriter writer = new PrintWriter(output);
            int exitCode = Keelfs.run(
                    writer,
                    writer,
                    "backup",
                    "restore",
                    "--dir",
                    cluster.getDirectory().toString(),
                    backupPath.toString());
            assertThat(exitCode).as("%s", output).isZero();
            // The restored cluster stays in safe mode, which allows reads.
            if (isOfFeatureVersion4(fixture)) {
                startAtNewAddresses(cluster);
            } else {
                startNodes(cluster);
            }

            verifyContents(cluster, fixture);
        }
    }

    /** Returns a stopped cluster. Nodes of {@code storedKinds} have the fixture's directories, and the others none. */
    static LocalCluster createCluster(Path directory, Path fixture, Set<NodeKind> storedKinds) throws IOException {
        LocalCluster cluster = LocalCluster.create(directory.resolve("cluster"), JournalCluster.SPEC);
        try (FileSystem archive = FileSystems.newFileSystem(fixture)) {
            for (NodeProcess node : cluster.getNodes()) {
                PathUtils.deleteDirectory(Files.createDirectories(node.getDataDirectory()));
                if (storedKinds.contains(node.getKind())) {
                    FixtureWriter.copyTree(archive.getPath(node.getName()), node.getDataDirectory());
                }
            }
        }
        return cluster;
    }

    private static boolean isOfFeatureVersion4(Path fixture) {
        return fixture.getFileName().toString().startsWith("feature-version-4");
    }

    private static void startNodes(LocalCluster cluster) throws IOException {
        cluster.restart(cluster.getNodes().stream().map(NodeProcess::getName).toArray(String[]::new));
    }

    /** Starts a cluster whose roster has pinned the storage nodes to the ports of the fixture's writer. */
    private static void startAtNewAddresses(LocalCluster cluster) throws IOException {
        startNodes(cluster);
        for (String name : cluster.getNodeNames(NodeKind.STORAGE_NODE)) {
            await().atMost(JournalCluster.TIMEOUT).ignoreExceptions().untilAsserted(() -> {
                StringWriter output = new StringWriter();
                PrintWriter writer = new PrintWriter(output);
                String clusterDirectory = cluster.getDirectory().toString();
                Keelfs.run(
                        writer,
                        writer,
                        "admin",
                        "accept-move",
                        name,
                        "--yes",
                        "--reason",
                        "fixture",
                        "--dir",
                        clusterDirectory);
                assertThat(cluster.getAdminClient().getActiveStatus().getAwaitedNodesList())
                        .as("%s", output)
                        .doesNotContain(name);
            });
        }
    }

    private static CheckpointManifest readCheckpointManifest(Path backupPath) throws IOException {
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(backupPath.resolve("checkpoints"), "*.checkpoint")) {
            Path file = files.iterator().next();
            return CheckpointManifest.parseFrom(RecordFile.VERSIONED
                    .decode(file, Files.readAllBytes(file), StoredCheckpoint.parser())
                    .getManifest());
        }
    }

    private static void verifyContents(LocalCluster cluster, Path fixture) throws IOException {
        try (var fileSystem = cluster.createFileSystem()) {
            new StoredContents(fileSystem, FixtureWriter.CHECKPOINTED_ROOT).verify();
            new StoredContents(fileSystem, FixtureWriter.LAYERED_ROOT).verify();
            new StoredContents(fileSystem, FixtureWriter.LOGGED_ROOT).verify();
            if (!fixture.getFileName().toString().startsWith("0.1.0")) {
                new SharedDirectory(fileSystem, FixtureWriter.CHECKPOINTED_SHARED_PATH).verify();
                new SharedDirectory(fileSystem, FixtureWriter.LOGGED_SHARED_PATH).verify();
            }
            if (isOfFeatureVersion4(fixture)) {
                new SealedFiles(fileSystem, FixtureWriter.CHECKPOINTED_SEALED_PATH).verify();
                new SealedFiles(fileSystem, FixtureWriter.LOGGED_SEALED_PATH).verify();
                new SnapshottedBucket(fileSystem, FixtureWriter.CHECKPOINTED_BUCKET).verify(cluster);
                new SnapshottedBucket(fileSystem, FixtureWriter.LOGGED_BUCKET).verify(cluster);
                FixtureWriter.LOGGED_OBJECTS.verify(fileSystem);
            }
            if (!FIXTURES_WITHOUT_REPLACED_FILE.contains(fixture.getFileName().toString())) {
                try (var input = fileSystem.open(FixtureWriter.REPLACED_FILE)) {
                    assertThat(input.readAllBytes())
                            .isEqualTo(JournalCluster.createContents(FixtureWriter.REPLACED_FILE));
                }
            }
        }
    }
}
