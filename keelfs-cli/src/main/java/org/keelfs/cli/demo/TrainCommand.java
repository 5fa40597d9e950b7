package org.keelfs.cli.demo;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.commons.io.file.PathUtils;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.keelfs.cli.cluster.AotCache;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.metadata.checkpoint.CheckpointSettings;
import org.keelfs.metadata.safemode.SafeModeSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code keelfs train}. */
@Command(
        name = "train",
        description = "Creates the JVM cache that shortens a metadata server's restart and failover, from a run of a"
                + " temporary local cluster. Run it on each metadata machine after installing KeelFS or a JDK.")
public final class TrainCommand implements Callable<Integer> {
    private static final String SERVER_NAME = NodeKind.METADATA_SERVER.getNodeName(0);
    private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(2);
    private static final int FILES_PER_CLIENT = 20;
    private static final int NAMESPACE_ITERATIONS = 500;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        spec.commandLine().getOut().println("Created " + createCache());
        return ExitCode.SUCCESS;
    }

    /** Replaces the cache, and returns its file. */
    public static Path createCache() throws IOException {
        Path cacheFile = AotCache.getFile();
        if (!Files.isWritable(cacheFile.resolveSibling(""))) {
            throw new IOException("cannot create " + cacheFile + ": its directory is not writable");
        }
        Files.deleteIfExists(cacheFile);
        Path directory = Files.createTempDirectory("keelfs-train-");
        Path trainedFile = directory.resolve(SERVER_NAME).resolve("trained.aot");
        ClusterSpec clusterSpec = ClusterSpec.DEFAULT
                .withMetadataServers(1)
                .withStorageNodes(3, 3)
                .withSettings(Map.of(
                        SafeModeSettings.GRACE_PERIOD.name(), "0s", CheckpointSettings.INTERVAL_RECORDS.name(), "200"));
        try (LocalCluster cluster = LocalCluster.start(directory, clusterSpec);
                CheckedLoad load = new CheckedLoad(cluster)) {
            // The trained server then starts as a real one does: from a checkpoint, a log and reports.
            load.start();
            runLoad(cluster, load);
            cluster.setJvmOptions(NodeKind.METADATA_SERVER, List.of("-XX:AOTCacheOutput=" + trainedFile));
            cluster.restart(SERVER_NAME);
            cluster.waitUntilWritable();
            runLoad(cluster, load);
            load.stop();
            // The JVM writes the cache when it exits in an orderly way.
            ProcessHandle server = ProcessHandle.of(
                            cluster.getNode(SERVER_NAME).findPid().orElseThrow())
                    .orElseThrow();
            server.destroy();
            server.onExit().join();
            if (!load.getViolations().isEmpty() || !Files.exists(trainedFile)) {
                throw new IOException("training failed " + load.getViolations() + "; the logs are in " + directory);
            }
        }
        // The rename is atomic, so that a starting server never maps a partial file.
        Files.move(Files.copy(trainedFile, cacheFile.resolveSibling("training.tmp"), REPLACE_EXISTING), cacheFile);
        PathUtils.deleteDirectory(directory);
        return cacheFile;
    }

    private static void runLoad(LocalCluster cluster, CheckedLoad load) throws IOException {
        try (FileSystem fileSystem = cluster.createFileSystem()) {
            var source = new org.apache.hadoop.fs.Path("/training/source");
            var target = new org.apache.hadoop.fs.Path("/training/target");
            var file = fileSystem.listFiles(DemoFile.DIRECTORY, false).next().getPath();
            for (int iteration = 0; iteration < NAMESPACE_ITERATIONS; iteration++) {
                fileSystem.mkdirs(source);
                fileSystem.setPermission(source, FsPermission.getFileDefault());
                fileSystem.setTimes(source, iteration, iteration);
                fileSystem.rename(source, target);
                fileSystem.listStatus(target.getParent());
                fileSystem.delete(target, true);
                for (int openCount = 0; openCount < 10; openCount++) {
                    fileSystem.open(file).close();
                }
                fileSystem.getFileStatus(file);
            }
        }
        load.waitForOperations(FILES_PER_CLIENT, LOAD_TIMEOUT);
    }
}
