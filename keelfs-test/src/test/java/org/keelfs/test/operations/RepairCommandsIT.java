package org.keelfs.test.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.keelfs.test.operations.CommandResult.run;
import static org.keelfs.test.operations.CommandResult.runSuccessfully;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;

/** The operator commands about storage nodes and blocks, on real processes with real data. */
@Timeout(600)
class RepairCommandsIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int FILE_LENGTH = 700_000;

    @TempDir
    static java.nio.file.Path directory;

    private static LocalCluster cluster;
    private static FileSystem fileSystem;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.start(
                directory.resolve("cluster"),
                ClusterSpec.DEFAULT
                        .withMetadataServers(1)
                        .withStorageNodes(4, 4)
                        .withSettings(Map.of("safemode.grace-period", "0s")));
        fileSystem = cluster.createFileSystem();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        fileSystem.close();
        cluster.close();
    }

    @BeforeEach
    void restoreEmptyHealthyCluster() throws IOException {
        runSuccessfully(cluster, "admin", "safemode", "leave", "--reason", "next test", "--yes");
        cluster.startAll();
        fileSystem.delete(new Path("/data"), true);
        await().atMost(TIMEOUT)
                .until(() -> cluster.getAdminClient().getStatus(true).getNodesList().stream()
                        .allMatch(node ->
                                node.getState() == StorageNodeStatus.State.IN_SERVICE && node.getReplicaCount() == 0));
    }

    @Test
    void fsckTellsWaitingFromLost() throws IOException {
        LocatedBlock single = writeFile("/data/single\nline", 1);
        writeFile("/data/everywhere", 4);
        String holder = single.getLocations()[0].getDatanodeUuid();
        assertThat(run(cluster, "admin", "declare-lost", holder, "--reason", "mistake", "--yes")
                        .errors())
                .contains("is heartbeating");

        killAndAwaitSilence(holder);
        CommandResult waiting = run(cluster, "admin", "fsck");
        assertThat(waiting.exitCode()).isEqualTo(ExitCode.FAILURE);
        assertThat(waiting.output())
                .containsPattern("Awaited nodes +" + holder)
                .containsPattern("waiting +/data/single.x0aline");

        CommandResult declaration = runSuccessfully(
                cluster, "admin", "declare-lost", holder.toUpperCase(Locale.ROOT), "--reason", "burnt", "--yes");
        assertThat(declaration.errors()).contains("2 blocks fall below their target", "1 blocks have no other replica");
        await().atMost(TIMEOUT).until(() -> getFsckCount("lostBlocks") == 1);
        assertThat(runSuccessfully(
                                cluster,
                                "admin",
                                "fsck",
                                "--block",
                                single.getBlock().getLocalBlock().toString())
                        .output())
                .contains("No replica is reported", "the block is lost");
        assertThat(runSuccessfully(cluster, "admin", "audit").output())
                .containsPattern("declare-lost " + holder + " +burnt");

        cluster.restart(holder);
        await().atMost(TIMEOUT).until(() -> run(cluster, "admin", "fsck").exitCode() == ExitCode.SUCCESS);
        assertContents("/data/single\nline");
    }

    @Test
    void declaringBlocksLostEndsSafeModeOnlyWhenNoNodeIsAwaited() throws IOException {
        String holder = writeFile("/data/single", 1).getLocations()[0].getDatanodeUuid();
        cluster.kill(holder);
        cluster.restart("metadata-0");
        await().atMost(TIMEOUT)
                .until(() -> cluster.getAdminClient()
                        .findActiveStatus()
                        .filter(status -> status.getAwaitedNodesCount() == 1)
                        .isPresent());

        assertThat(run(cluster, "admin", "declare-lost", "--blocks", "--reason", "gone", "--yes")
                        .errors())
                .contains("may be on " + holder);
        runSuccessfully(cluster, "admin", "declare-lost", holder, "--reason", "gone", "--yes");
        assertThat(cluster.getAdminClient().getActiveStatus().getSafeMode()).isTrue();

        assertThat(runSuccessfully(cluster, "admin", "declare-lost", "--blocks", "--reason", "gone", "--yes")
                        .output())
                .contains("Declared 1 blocks lost");
        runSuccessfully(cluster, "admin", "safemode", "wait", "--timeout", "2m");
    }

    @Test
    void repairsAReplacedMachineAfterARestartWithoutAnotherNode() throws IOException {
        LocatedBlock pair = writeFile("/data/pair", 2);
        LocatedBlock everywhere = writeFile("/data/everywhere", 4);
        List<String> holders = listHolders(pair);
        String absentNode = listHolders(everywhere).stream()
                .filter(name -> !holders.contains(name))
                .findFirst()
                .orElseThrow();
        runSuccessfully(cluster, "admin", "safemode", "enter", "--reason", "defer the repair");
        cluster.kill(absentNode);
        cluster.replaceDisk(holders.getFirst());
        cluster.restart(holders.getFirst());
        await().atMost(TIMEOUT)
                .until(() -> explainBlock(pair).contains("1 of 2 replicas count")
                        && explainBlock(everywhere).contains("3 of 4 replicas count"));

        cluster.restart("metadata-0");
        await().atMost(TIMEOUT)
                .until(() -> cluster.getAdminClient()
                        .findActiveStatus()
                        .filter(status -> status.getAwaitedNodesCount() == 1)
                        .isPresent());
        runSuccessfully(cluster, "admin", "safemode", "leave", "--reason", "repair", "--yes");

        await().atMost(TIMEOUT)
                .until(() -> explainBlock(pair).contains("2 of 2 replicas count")
                        && explainBlock(everywhere)
                                .contains("3 of 4 replicas count. Waiting for the report of " + absentNode));
        assertThat(cluster.getAdminClient().getActiveStatus().getCopyOrderCount())
                .isEqualTo(2);
        assertContents("/data/pair");
    }

    @Test
    void decommissionedNodeCanBeStoppedWithoutLosingItsOnlyReplica() throws IOException {
        String holder = writeFile("/data/single", 1).getLocations()[0].getDatanodeUuid();

        runSuccessfully(cluster, "admin", "decommission", "start", holder);
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(
                                runSuccessfully(cluster, "admin", "nodes").output())
                        .containsPattern(holder + " .* DECOMMISSIONED"));
        cluster.kill(holder);

        assertContents("/data/single");
        runSuccessfully(cluster, "admin", "decommission", "cancel", holder);
    }

    @Test
    void refusedMaintenanceRequestChangesNoNode() {
        CommandResult unknown =
                run(cluster, "admin", "maintenance", "start", "storage-0", "storage-9", "--window", "1h");
        assertThat(unknown.exitCode()).isNotZero();
        assertThat(unknown.errors()).contains("'storage-9'");
        assertThat(run(cluster, "admin", "maintenance", "start", "storage-0", "--window", "0s")
                        .errors())
                .contains("window must be");
        assertThat(run(cluster, "admin", "maintenance", "start", "--window", "1h")
                        .errors())
                .contains("at least one");
        assertThat(run(cluster, "admin", "fsck", "--block", "first").exitCode()).isEqualTo(ExitCode.USAGE);
        assertThat(runSuccessfully(cluster, "admin", "nodes").output()).doesNotContain("MAINTENANCE");

        runSuccessfully(cluster, "admin", "maintenance", "start", "--rack", "/rack-1", "--window", "1h");
        assertThat(runSuccessfully(cluster, "admin", "nodes").output()).containsPattern("storage-1 .* MAINTENANCE");
        assertThat(run(cluster, "admin", "decommission", "cancel", "storage-1").errors())
                .contains("maintenance end");
        runSuccessfully(cluster, "admin", "maintenance", "end", "storage-1");
    }

    private static void killAndAwaitSilence(String name) throws IOException {
        cluster.kill(name);
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(
                                runSuccessfully(cluster, "admin", "nodes").output())
                        .containsPattern(name + " .* SILENT"));
    }

    private static List<String> listHolders(LocatedBlock block) {
        return Arrays.stream(block.getLocations())
                .map(DatanodeInfo::getDatanodeUuid)
                .toList();
    }

    private static String explainBlock(LocatedBlock block) {
        return run(
                        cluster,
                        "admin",
                        "fsck",
                        "--block",
                        block.getBlock().getLocalBlock().toString())
                .output();
    }

    private static long getFsckCount(String key) {
        return run(cluster, "admin", "fsck", "--json").parseJson().get(key).getAsLong();
    }

    /** Returns the file's only block, once all its replicas are reported. */
    private static LocatedBlock writeFile(String path, int replication) throws IOException {
        try (FSDataOutputStream output = fileSystem.create(new Path(path), (short) replication)) {
            output.write(createContents(path));
        }
        return await().atMost(TIMEOUT)
                .until(
                        () -> ((DistributedFileSystem) fileSystem)
                                .getClient()
                                .getLocatedBlocks(path, 0)
                                .get(0),
                        block -> block.getLocations().length == replication);
    }

    private static void assertContents(String path) throws IOException {
        try (InputStream input = fileSystem.open(new Path(path))) {
            assertThat(input.readAllBytes()).isEqualTo(createContents(path));
        }
    }

    private static byte[] createContents(String path) {
        byte[] contents = new byte[FILE_LENGTH];
        new SplittableRandom(path.hashCode()).nextBytes(contents);
        return contents;
    }
}
