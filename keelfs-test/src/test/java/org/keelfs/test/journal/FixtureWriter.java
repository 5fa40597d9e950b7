package org.keelfs.test.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.inotify.MissingEventsException;
import org.keelfs.cli.cluster.NodeProcess;
import org.keelfs.cli.config.NodeKind;

/** Writes the stored-data fixture of this version: the directories of a killed cluster, and a backup. */
public final class FixtureWriter {
    static final org.apache.hadoop.fs.Path CHECKPOINTED_ROOT = new org.apache.hadoop.fs.Path("/checkpointed");
    static final org.apache.hadoop.fs.Path LAYERED_ROOT = new org.apache.hadoop.fs.Path("/layered");
    static final org.apache.hadoop.fs.Path LOGGED_ROOT = new org.apache.hadoop.fs.Path("/logged");
    static final org.apache.hadoop.fs.Path REPLACED_FILE = new org.apache.hadoop.fs.Path("/file-0");
    static final String CHECKPOINTED_SEALED_PATH = "/checkpointed-sealed";
    static final String LOGGED_SEALED_PATH = "/logged-sealed";
    static final String CHECKPOINTED_SHARED_PATH = "/checkpointed-shared";
    static final String LOGGED_SHARED_PATH = "/logged-shared";
    static final String CHECKPOINTED_BUCKET = "checkpointed-bucket";
    static final String LOGGED_BUCKET = "logged-bucket";
    static final UploadedObjects LOGGED_OBJECTS = new UploadedObjects("logged");
    static final String BACKUP_NAME = "backup";

    private static final Set<NodeKind> STORED_KINDS =
            Set.of(NodeKind.JOURNAL_NODE, NodeKind.METADATA_SERVER, NodeKind.STORAGE_NODE);

    /** Not the current time, because the machine that restores the fixture's backup may have an earlier clock. */
    private static final int FIRST_RESTORE_EPOCH = 1000;

    private FixtureWriter() {}

    /** The one argument is the zip file to create. */
    public static void main(String[] arguments) throws IOException, MissingEventsException {
        Path directory = Files.createTempDirectory("keelfs-fixture-");
        JournalCluster cluster = new JournalCluster(directory.resolve("cluster"));
        try (var nodes = cluster.nodes;
                FileSystem archive = FileSystems.newFileSystem(Path.of(arguments[0]), Map.of("create", "true"))) {
            // A restore closes every open file, so the files that stay open follow it.
            restoreSealedFiles(cluster, CHECKPOINTED_SEALED_PATH, directory, FIRST_RESTORE_EPOCH);
            cluster.runSuccessfully("admin", "discard-history", "--yes", "--reason", "fixture");
            new StoredContents(cluster.fileSystem, CHECKPOINTED_ROOT).write();
            new SharedDirectory(cluster.fileSystem, CHECKPOINTED_SHARED_PATH).write();
            // The watch puts events into the checkpoints.
            ((DistributedFileSystem) cluster.fileSystem).getInotifyEventStream().poll();
            new SnapshottedBucket(cluster.fileSystem, CHECKPOINTED_BUCKET).write(cluster);
            cluster.runSuccessfully("admin", "balancer", "start");
            cluster.runSuccessfully("admin", "checkpoint");
            // The second checkpoint stores these few changes as a layer.
            new StoredContents(cluster.fileSystem, LAYERED_ROOT).write();
            cluster.runSuccessfully("admin", "checkpoint");
            assertThat(cluster.writeFiles(1)).isEqualTo(REPLACED_FILE);
            restoreSealedFiles(cluster, LOGGED_SEALED_PATH, directory, 2 * FIRST_RESTORE_EPOCH);
            logRareRecords(cluster);
            nodes.addS3Gateway(0);
            LOGGED_OBJECTS.write(nodes);
            new StoredContents(cluster.fileSystem, LOGGED_ROOT).write();
            new SharedDirectory(cluster.fileSystem, LOGGED_SHARED_PATH).write();
            new SnapshottedBucket(cluster.fileSystem, LOGGED_BUCKET).write(cluster);
            cluster.runSuccessfully("admin", "balancer", "stop");
            cluster.runSuccessfully(
                    "backup", "create", directory.resolve(BACKUP_NAME).toString());
            nodes.stop();
            copyTree(directory.resolve(BACKUP_NAME), archive.getPath(BACKUP_NAME));
            for (NodeProcess node : nodes.getNodes()) {
                if (STORED_KINDS.contains(node.getKind())) {
                    copyTree(node.getDataDirectory(), archive.getPath(node.getName()));
                }
            }
        }
        PathUtils.deleteDirectory(directory);
        // Hadoop's shutdown hook would try to close the open files on the stopped cluster.
        Runtime.getRuntime().halt(0);
    }

    /** Logs the records of repair, recovery and operators, so that the next release replays them. */
    private static void logRareRecords(JournalCluster cluster) throws IOException, MissingEventsException {
        DistributedFileSystem fileSystem = (DistributedFileSystem) cluster.fileSystem;
        var target = new org.apache.hadoop.fs.Path("/rare/target");
        var source = new org.apache.hadoop.fs.Path("/rare/source");
        try (var output = fileSystem.create(target)) {
            output.write(new byte[700]);
        }
        var unclosed = fileSystem.create(source);
        unclosed.write(new byte[700]);
        unclosed.hsync();
        await().atMost(JournalCluster.TIMEOUT).until(() -> fileSystem.recoverLease(source));
        fileSystem.concat(target, new org.apache.hadoop.fs.Path[] {source});
        fileSystem.getInotifyEventStream().poll();
        for (short replication : new short[] {1, 3}) {
            fileSystem.setReplication(target, replication);
            await().atMost(JournalCluster.TIMEOUT)
                    .until(() -> fileSystem.getFileBlockLocations(target, 0, 1)[0].getHosts().length == replication);
        }
        runAction(cluster, "safemode", "enter");
        runAction(cluster, "safemode", "leave", "--yes");
        runAction(cluster, "maintenance", "start", "storage-1", "--window=1h");
        runAction(cluster, "maintenance", "end", "storage-1");
        cluster.nodes.kill("storage-2");
        await().atMost(JournalCluster.TIMEOUT)
                .untilAsserted(() -> runAction(cluster, "declare-lost", "storage-2", "--yes"));
        cluster.nodes.restart("storage-2");
        cluster.runSuccessfully("admin", "wait-healthy");
    }

    private static void runAction(JournalCluster cluster, String... arguments) {
        cluster.runSuccessfully(Stream.of(List.of("admin"), List.of(arguments), List.of("--reason", "fixture"))
                .flatMap(List::stream)
                .toArray(String[]::new));
    }

    /** Logs a restore of {@link SealedFiles} in {@code root}. The discarded history appends to every file of {@code cluster}. */
    private static void restoreSealedFiles(JournalCluster cluster, String root, Path directory, int epoch)
            throws IOException {
        String backup = directory.resolve("backup-" + epoch).toString();
        SealedFiles files = new SealedFiles(cluster.fileSystem, root);
        try (var _ = files.writeBeforeBackup()) {
            cluster.runSuccessfully("backup", "create", backup);
        }
        for (var file : Iterables.concat(cluster.closedFiles, List.of(files.getAppendedFile()))) {
            try (var output = cluster.fileSystem.append(file)) {
                output.write(new byte[700]);
            }
        }
        cluster.nodes.kill("metadata-0", "metadata-1");
        for (String name : cluster.nodes.getNodeNames(NodeKind.JOURNAL_NODE)) {
            cluster.nodes.replaceDisk(name);
            cluster.runSuccessfully("backup", "restore", backup, "--name", name, "--epoch", String.valueOf(epoch));
        }
        cluster.nodes.restart("journal-0", "journal-1", "journal-2", "metadata-0", "metadata-1");
        await().atMost(JournalCluster.TIMEOUT)
                .ignoreExceptions()
                .until(() -> cluster.nodes.getAdminClient().getActiveStatus().getAwaitedNodesCount() == 0);
        cluster.runSuccessfully("admin", "safemode", "override-rollback", "--yes", "--reason", "fixture");
        cluster.nodes.waitUntilWritable();
        cluster.verifyClosedFiles();
        files.verify();
    }

    /** Copies between file systems. */
    static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path).toString()));
            }
        }
    }
}
