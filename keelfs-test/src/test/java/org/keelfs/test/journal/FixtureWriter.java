package org.keelfs.test.journal;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.keelfs.cli.cluster.NodeProcess;

/** Writes the stored-data fixture of this version: the directories of a killed cluster, and a backup. */
public final class FixtureWriter {
    static final org.apache.hadoop.fs.Path CHECKPOINTED_ROOT = new org.apache.hadoop.fs.Path("/checkpointed");
    static final org.apache.hadoop.fs.Path LAYERED_ROOT = new org.apache.hadoop.fs.Path("/layered");
    static final org.apache.hadoop.fs.Path LOGGED_ROOT = new org.apache.hadoop.fs.Path("/logged");
    static final String BACKUP_NAME = "backup";

    private FixtureWriter() {}

    /** The one argument is the zip file to create. */
    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("keelfs-fixture-");
        JournalCluster cluster = new JournalCluster(directory.resolve("cluster"));
        try (var nodes = cluster.nodes;
                FileSystem archive = FileSystems.newFileSystem(Path.of(arguments[0]), Map.of("create", "true"))) {
            new StoredContents(cluster.fileSystem, CHECKPOINTED_ROOT).write();
            cluster.runSuccessfully("admin", "checkpoint");
            // The second checkpoint stores these few changes as a layer.
            new StoredContents(cluster.fileSystem, LAYERED_ROOT).write();
            cluster.runSuccessfully("admin", "checkpoint");
            new StoredContents(cluster.fileSystem, LOGGED_ROOT).write();
            cluster.runSuccessfully(
                    "backup", "create", directory.resolve(BACKUP_NAME).toString());
            nodes.stop();
            copyTree(directory.resolve(BACKUP_NAME), archive.getPath(BACKUP_NAME));
            for (NodeProcess node : nodes.getNodes()) {
                copyTree(node.getDataDirectory(), archive.getPath(node.getName()));
            }
        }
        PathUtils.deleteDirectory(directory);
        // Hadoop's shutdown hook would try to close the open files on the stopped cluster.
        Runtime.getRuntime().halt(0);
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
