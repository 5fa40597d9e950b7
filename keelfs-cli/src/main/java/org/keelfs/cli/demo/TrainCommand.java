package org.keelfs.cli.demo;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.keelfs.cli.client.AdminException;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.cli.node.AotCache;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.Polling;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.proto.FailoverRequest;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.checkpoint.CheckpointSettings;
import org.keelfs.metadata.safemode.SafeModeSettings;
import org.keelfs.metadata.server.StartTimeline.Milestone;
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
    private static final String PEER_NAME = NodeKind.METADATA_SERVER.getNodeName(1);
    private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration SAFE_MODE_DURATION = Duration.ofSeconds(2);
    private static final int FILES_PER_CLIENT = 20;
    private static final int CLIENT_COUNT = 8;
    private static final int FAILOVER_COUNT = 4;
    private static final int ITERATIONS_PER_FAILOVER = 4;
    private static final int CHECKPOINT_COUNT = 3;
    private static final int ITERATIONS_PER_CHECKPOINT = 3;
    private static final int REPLAYED_ITERATION_COUNT = 40;

    /** Enough to compile the journal's part of a call. The server's warm-up provides the profiles of the rest. */
    private static final int ITERATIONS_PER_CLIENT = 150;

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
        // The JVM replaces %p with its pid. Without it, the child that assembles the cache would overwrite the log.
        String logPattern = directory.resolve("initialization-%p.log").toString();
        ClusterSpec clusterSpec = ClusterSpec.DEFAULT
                .withMetadataServers(2)
                .withStorageNodes(3, 3)
                .withSettings(Map.of(SafeModeSettings.GRACE_PERIOD.name(), "0s"));
        try (LocalCluster cluster = LocalCluster.start(directory, clusterSpec);
                CheckedLoad load = new CheckedLoad(cluster)) {
            createCheckpointedFiles(cluster);
            // The trained server then starts as a real one does: from a checkpoint with layers, a log and reports.
            for (int index = 0; index < CHECKPOINT_COUNT; index++) {
                runLoad(cluster, ITERATIONS_PER_CHECKPOINT);
                cluster.getAdminClient().call(AdminOperation.CHECKPOINT, Empty.getDefaultInstance(), "");
            }
            runLoad(cluster, REPLAYED_ITERATION_COUNT);
            cluster.setJvmOptions(
                    NodeKind.METADATA_SERVER,
                    List.of(
                            "-XX:AOTCacheOutput=" + trainedFile,
                            "-D" + AotCache.TRAINING_PROPERTY + "=true",
                            "-Xlog:class+init:file=" + logPattern + ":none:filecount=0"));
            cluster.setNodeSettings(
                    SERVER_NAME,
                    Map.of(
                            NodeSettings.WARM_UP_ROUNDS.name(),
                            "6000",
                            CheckpointSettings.INTERVAL_RECORDS.name(),
                            "200"));
            cluster.kill(PEER_NAME);
            cluster.restart(SERVER_NAME);
            cluster.waitUntilWritable();
            Polling.waitUntil(
                    LOAD_TIMEOUT,
                    Duration.ofMillis(100),
                    "the warm-up of " + SERVER_NAME,
                    () -> Milestone.WARMED_UP.isReachedIn(
                            cluster.getAdminClient().getActiveStatus()));
            load.start();
            runLoad(cluster, ITERATIONS_PER_CLIENT);
            runSafeMode(cluster);
            runFailovers(cluster);
            load.waitForOperations(FILES_PER_CLIENT, LOAD_TIMEOUT);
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
            AotCache.writeClassList(Path.of(logPattern.replace("%p", Long.toString(server.pid()))));
        }
        // The rename is atomic, so that a starting server never maps a partial file.
        Files.move(Files.copy(trainedFile, cacheFile.resolveSibling("training.tmp"), REPLACE_EXISTING), cacheFile);
        PathUtils.deleteDirectory(directory);
        return cacheFile;
    }

    /** Only the blocks of a checkpoint are reported in slot groups, and {@link #runLoad} deletes its own. */
    private static void createCheckpointedFiles(LocalCluster cluster) throws IOException {
        try (FileSystem fileSystem = cluster.createFileSystem()) {
            for (int index = 0; index < FILES_PER_CLIENT; index++) {
                try (OutputStream output = fileSystem.create(new org.apache.hadoop.fs.Path("/checkpointed/" + index))) {
                    output.write(index);
                }
            }
        }
    }

    /** Puts the classes and branches of a standby, a handover and a promotion into the cache. */
    private static void runFailovers(LocalCluster cluster) throws IOException {
        cluster.setJvmOptions(NodeKind.METADATA_SERVER, List.of());
        cluster.restart(PEER_NAME);
        for (int index = 0; index < FAILOVER_COUNT; index++) {
            String successor = index % 2 == 0 ? PEER_NAME : SERVER_NAME;
            Polling.waitUntil(LOAD_TIMEOUT, Duration.ofMillis(100), successor + " to be active", () -> {
                try {
                    if (cluster.getActiveServerName().equals(successor)) {
                        return true;
                    }
                    FailoverRequest request =
                            FailoverRequest.newBuilder().setSuccessor(successor).build();
                    cluster.getAdminClient().call(AdminOperation.FAILOVER, request, "training");
                } catch (AdminException _) {
                    // An election is in progress, or the successor is not ready yet.
                }
                return false;
            });
            runLoad(cluster, ITERATIONS_PER_FAILOVER);
        }
    }

    /** Has the running load's changes refused, as those of a restart's backlog are. */
    private static void runSafeMode(LocalCluster cluster) throws IOException {
        changeSafeMode(cluster, SafeModeRequest.Action.ENTER);
        LockSupport.parkNanos(SAFE_MODE_DURATION.toNanos());
        changeSafeMode(cluster, SafeModeRequest.Action.LEAVE);
    }

    private static void changeSafeMode(LocalCluster cluster, SafeModeRequest.Action action) throws IOException {
        cluster.getAdminClient()
                .call(
                        AdminOperation.SAFE_MODE,
                        SafeModeRequest.newBuilder().setAction(action).build(),
                        "training");
    }

    private static void runLoad(LocalCluster cluster, int iterationCount) {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            IntStream.range(0, CLIENT_COUNT)
                    .mapToObj(index ->
                            CompletableFuture.runAsync(() -> runClient(cluster, index, iterationCount), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private static void runClient(LocalCluster cluster, int clientIndex, int iterationCount) {
        var directory = new org.apache.hadoop.fs.Path("/training/" + clientIndex);
        var source = new org.apache.hadoop.fs.Path(directory, "source");
        var target = new org.apache.hadoop.fs.Path(directory, "target");
        try (FileSystem fileSystem = cluster.createFileSystem()) {
            for (int iteration = 0; iteration < iterationCount; iteration++) {
                var file = new org.apache.hadoop.fs.Path(source, "file-" + iteration);
                fileSystem.mkdirs(source);
                try (OutputStream output = fileSystem.create(file)) {
                    output.write(iteration);
                }
                for (int openCount = 0; openCount < 5; openCount++) {
                    fileSystem.open(file).close();
                }
                fileSystem.getFileStatus(file);
                fileSystem.setPermission(file, FsPermission.getFileDefault());
                fileSystem.setTimes(file, iteration, iteration);
                fileSystem.listStatus(source);
                if (iteration % 4 == 0) {
                    fileSystem.rename(source, target);
                    fileSystem.delete(target, true);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
