package org.keelfs.test.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.keelfs.test.operations.CommandResult.runSuccessfully;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.SafeModeAction;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.OpenFilesIterator.OpenFilesType;
import org.apache.hadoop.security.AccessControlException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.Keelfs;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.reference.ChildProcess;

/** Revocations and denials on a cluster whose cached groups never expire by themselves. */
class AccessControlIT {
    private static final Path LAB_DIRECTORY = new Path("/lab");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static java.nio.file.Path directory;

    @AutoClose
    static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        String groupFile =
                Files.writeString(directory.resolve("groups"), "lab:bob\n").toString();
        cluster = LocalCluster.start(
                directory.resolve("cluster"),
                ClusterSpec.DEFAULT
                        .withStorageNodes(1, 1)
                        .withSettings(
                                Map.of("security.group-source", groupFile, "security.group-refresh-interval", "1d")));
        try (FileSystem fileSystem = cluster.createFileSystem()) {
            fileSystem.mkdirs(LAB_DIRECTORY, new FsPermission("750"));
            fileSystem.setOwner(LAB_DIRECTORY, null, "lab");
        }
    }

    @Test
    void serverForgetsTheGroupsThatItCachedInAnEarlierEpoch() throws Exception {
        try (DistributedFileSystem fileSystem = openFileSystem("bob")) {
            assertThat(fileSystem.listStatus(LAB_DIRECTORY)).isEmpty();
            failOver();
            Files.writeString(directory.resolve("groups"), "lab:alice\n");
            failOver();

            assertThatThrownBy(() -> fileSystem.listStatus(LAB_DIRECTORY)).isInstanceOf(AccessControlException.class);
        }
    }

    @Test
    void auditsEveryDeniedCall() throws Exception {
        try (DistributedFileSystem fileSystem = openFileSystem("carol")) {
            assertThatIOException().isThrownBy(() -> fileSystem.setSafeMode(SafeModeAction.LEAVE));
            assertThatIOException().isThrownBy(fileSystem::saveNamespace);
            assertThatIOException().isThrownBy(fileSystem::getDataNodeStats);
            assertThatIOException().isThrownBy(() -> fileSystem.isFileClosed(new Path("/lab/file")));
            assertThatIOException()
                    .isThrownBy(() -> fileSystem
                            .listOpenFiles(EnumSet.of(OpenFilesType.ALL_OPEN_FILES), "/")
                            .hasNext());
        }

        java.nio.file.Path log =
                cluster.getDirectory().resolve(cluster.getActiveServerName(), "data", "audit", "hdfs-audit.log");
        await().atMost(Duration.ofSeconds(30))
                .untilAsserted(() -> assertThat(log)
                        .content()
                        .containsPattern("allowed=false\tugi=carol.*cmd=safemode_leave")
                        .contains("cmd=saveNamespace", "cmd=datanodeReport", "cmd=isFileClosed", "cmd=listOpenFiles"));
    }

    @Test
    void auditsEveryAcknowledgedChangeOfAKilledServerWhoseAuditDiskWasFull() throws Exception {
        runSuccessfully(cluster, "admin", "wait-healthy", "--timeout", "2m");
        String server = cluster.getActiveServerName();
        java.nio.file.Path log = cluster.getNode(server).getDataDirectory().resolve("audit", "hdfs-audit.log");
        Files.createDirectories(log.getParent());
        Files.move(
                Files.createSymbolicLink(log.resolveSibling("link"), java.nio.file.Path.of("/dev/full")),
                log,
                StandardCopyOption.ATOMIC_MOVE);
        List<String> paths =
                IntStream.range(0, 100).mapToObj(index -> "/audited/" + index).toList();
        try (FileSystem fileSystem = cluster.createFileSystem()) {
            for (String path : paths) {
                fileSystem.mkdirs(new Path(path));
            }
        }

        cluster.kill(server);
        Files.delete(log);
        cluster.restart(server);

        await().atMost(Duration.ofSeconds(30))
                .untilAsserted(() -> assertThat(log)
                        .content()
                        .containsSubsequence(paths.stream()
                                .map(path -> "cmd=mkdirs\tsrc=" + path + "\t")
                                .toList()));
    }

    @Test
    void operatorWithADomainAccountWaitsUntilHealthy() throws Exception {
        List<String> command = List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx256m",
                "-Duser.name=alice@example.org",
                "-cp",
                System.getProperty("java.class.path"),
                Keelfs.class.getName(),
                "admin",
                "wait-healthy",
                "--dir",
                cluster.getDirectory().toString());
        try (ChildProcess process = ChildProcess.start(command, directory.resolve("operator.log"))) {
            process.awaitSuccess(Duration.ofMinutes(2));
            assertThat(process.readLog()).doesNotContain("NullPointerException");
        }
    }

    private static void failOver() {
        runSuccessfully(cluster, "admin", "wait-healthy", "--timeout", "2m");
        runSuccessfully(cluster, "admin", "failover", "--reason", "test");
    }

    private static DistributedFileSystem openFileSystem(String user) throws IOException, InterruptedException {
        Configuration configuration = cluster.createClientConfiguration();
        return (DistributedFileSystem)
                FileSystem.newInstance(FileSystem.getDefaultUri(configuration), configuration, user);
    }
}
