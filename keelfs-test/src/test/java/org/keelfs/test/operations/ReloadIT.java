package org.keelfs.test.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.keelfs.test.operations.CommandResult.run;
import static org.keelfs.test.operations.CommandResult.runSuccessfully;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.function.IOSupplier;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.cli.config.RackFile;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;

/** {@code admin reload} on real processes. */
@Timeout(600)
class ReloadIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static FileSystem fileSystem;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.start(
                directory, ClusterSpec.DEFAULT.withJournalNodes(1).withStorageNodes(4, 2));
        fileSystem = cluster.createFileSystem();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (var _ = cluster;
                var _ = fileSystem) {}
    }

    @Test
    void appliesEveryDocumentedKeyAndNamesTheOthers() throws IOException {
        Map<String, String> settings = Map.ofEntries(
                Map.entry("repair.bandwidth-per-node", "200MB"),
                Map.entry("storage.scrub-bandwidth", "30MB"),
                Map.entry("journal.checkpoint-bandwidth", "200MB"),
                Map.entry("checkpoint.cache-bandwidth", "200MB"),
                Map.entry("membership.silence-timeout", "11s"),
                Map.entry("membership.absence-timeout", "11m"),
                Map.entry("membership.correlated-absence-timeout", "61m"),
                Map.entry("lease.soft-limit", "61s"),
                Map.entry("lease.hard-limit", "21m"),
                Map.entry("namespace.complete-timeout", "31s"),
                Map.entry("transfer.pipeline-timeout", "6s"),
                Map.entry("transfer.idle-timeout", "9m"),
                Map.entry("access.trusted-networks", "127.0.0.0/8"),
                Map.entry("log.levels", "info, org.keelfs.metadata.report : debug"));
        cluster.updateSettings(settings);
        assertThat(reload()).contains(settings.keySet()).doesNotContain("restart");

        String output = applyTemporarily(Map.of("storage.scan-timeout", "11m"), ReloadIT::reload);
        assertThat(output)
                .hasLineCount(2)
                .startsWith("metadata-0, metadata-1, router-0, router-1, journal-0: no change")
                .containsPattern("(storage-\\d,? ?){4}: a restart is needed for storage.scan-timeout");
        assertThat(reload()).doesNotContain("restart", "applied");
    }

    @Test
    void hangUpSignalReloadsAndAnInvalidFileChangesNothing() throws Exception {
        assumeFalse(isHangUpIgnored(), "the nodes have inherited an ignored SIGHUP, as under nohup");
        Path log = cluster.getNode("journal-0").getLogFile();
        Path file = directory.resolve("keelfs.conf");
        String contents = Files.readString(file);
        try {
            Files.writeString(file, contents + "\nlease.hard-limt = 1h\n");
            long pid = cluster.getNode("journal-0").findPid().orElseThrow();
            new ProcessBuilder("sh", "-c", "kill -HUP " + pid).start().waitFor();
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(log).content().containsPattern("not reloaded: .*lease.hard-limt"));
        } finally {
            Files.writeString(file, contents);
        }
        assertThat(reload()).endsWith("no change\n");
    }

    @Test
    void reachesADecommissionedNode() throws IOException {
        assertThat(run(cluster, "admin", "decommission", "start", "storage-3").exitCode())
                .isZero();
        try {
            await().atMost(TIMEOUT)
                    .untilAsserted(() ->
                            assertThat(run(cluster, "admin", "nodes").output()).contains("DECOMMISSIONED"));

            assertThat(applyTemporarily(Map.of("storage.scrub-bandwidth", "31MB"), ReloadIT::reload))
                    .containsPattern("storage-3.*: applied storage.scrub-bandwidth");

            // Only this node refuses a rack file without its line.
            Path rackFile = RackFile.getFile(cluster.getConfiguration());
            String racks = Files.readString(rackFile);
            Files.writeString(rackFile, racks.replaceFirst("(?m)^storage-3 .*$", ""));
            CommandResult result = run(cluster, "admin", "reload");
            Files.writeString(rackFile, racks);
            assertThat(result.output()).contains("storage-3: not reloaded");
            assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
        } finally {
            run(cluster, "admin", "decommission", "cancel", "storage-3");
            reload();
        }
    }

    @Test
    void requestWithoutTheSecretIsRefused() throws IOException {
        NodeAddress node = NodeSettings.getAddress(cluster.getConfiguration(), "journal-0");
        HttpURLConnection connection =
                (HttpURLConnection) URI.create("http://" + node.host() + ":" + node.getPort(Port.HTTP) + "/reload/00")
                        .toURL()
                        .openConnection();
        connection.setRequestMethod("PUT");
        assertThat(connection.getResponseCode()).isEqualTo(HttpURLConnection.HTTP_BAD_METHOD);
    }

    @Test
    void newRackAndShorterTimeoutsCauseRepairs() throws IOException {
        try (var stream = fileSystem.create(new org.apache.hadoop.fs.Path("/file"), (short) 2)) {
            stream.write(new byte[1000]);
        }
        List<DatanodeInfo> holders = listHolders();
        Path rackFile = RackFile.getFile(cluster.getConfiguration());
        String racks = Files.readString(rackFile);
        for (DatanodeInfo holder : holders) {
            racks = racks.replaceFirst("(?m)^(" + holder.getDatanodeUuid() + " +\\S+ +)\\S+", "$1merged");
        }
        Files.writeString(rackFile, racks);
        assertThat(reload()).contains("applied its rack");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(listHolders())
                        .hasSize(2)
                        .filteredOn(holder -> holder.getNetworkLocation().equals("/merged"))
                        .hasSize(1));

        String victim = listHolders().getFirst().getDatanodeUuid();
        cluster.kill(victim);
        try {
            applyTemporarily(
                    Map.of("membership.absence-timeout", "1s", "membership.correlated-absence-timeout", "1s"), () -> {
                        CommandResult result = run(cluster, "admin", "reload");
                        assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
                        assertThat(result.output()).contains(victim + ": not reloaded: no answer");
                        await().atMost(TIMEOUT)
                                .untilAsserted(() -> assertThat(listHolders())
                                        .hasSize(2)
                                        .extracting(DatanodeInfo::getDatanodeUuid)
                                        .doesNotContain(victim));
                        return "";
                    });
        } finally {
            cluster.startAll();
            reload();
        }
    }

    private static boolean isHangUpIgnored() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .anyMatch(line -> line.matches("SigIgn:.*[13579bdf]"));
    }

    private static List<DatanodeInfo> listHolders() throws IOException {
        return Arrays.asList(((DistributedFileSystem) fileSystem)
                .getClient()
                .getLocatedBlocks("/file", 0)
                .get(0)
                .getLocations());
    }

    private static String applyTemporarily(Map<String, String> settings, IOSupplier<String> action) throws IOException {
        Path file = directory.resolve("keelfs.conf");
        String contents = Files.readString(file);
        cluster.updateSettings(settings);
        try {
            return action.get();
        } finally {
            Files.writeString(file, contents);
        }
    }

    private static String reload() {
        return runSuccessfully(cluster, "admin", "reload").output();
    }
}
