package org.keelfs.test.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivilegedExceptionAction;
import java.time.Duration;
import java.util.Map;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FsShell;
import org.apache.hadoop.fs.Trash;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.ToolRunner;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;

/** Trash, quotas, ACLs and groups, through Hadoop's own tools. */
class SharedClusterIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        // The shell uses the cached client of hdfs://keelfs, which can be that of an earlier test class.
        FileSystem.closeAll();
        Path groupFile = Files.writeString(directory.resolve("groups"), "supergroup:operator\nlab:alice\n");
        cluster = LocalCluster.start(
                directory.resolve("cluster"),
                ClusterSpec.DEFAULT
                        .withStorageNodes(3, 3)
                        .withSettings(Map.of(
                                "security.group-source",
                                groupFile.toString(),
                                "security.group-refresh-interval",
                                "500ms")));
    }

    @Test
    void aUserWithoutAHomeDirectoryRestoresARemovedTree() throws Exception {
        assertThat(runShell(
                        "operator",
                        "-mkdir /scratch",
                        "-chmod 777 /scratch",
                        "-touchz /scratch/first",
                        "-rm /scratch/first"))
                .isTrue();

        assertThat(runShell("bob", "-mkdir /scratch/run", "-touchz /scratch/run/reads", "-rm -r /scratch/run"))
                .isTrue();

        assertThat(runShell("bob", "-test -e /scratch/run")).isFalse();
        assertThat(runShell("alice", "-ls /user/bob/.Trash")).isFalse();
        assertThat(runShell("bob", "-mv /user/bob/.Trash/*/scratch/run /scratch", "-test -e /scratch/run/reads"))
                .isTrue();
    }

    @Test
    void removalFromAnotherFileSystemUsesNoTrash() throws IOException {
        var configuration = cluster.createClientConfiguration();
        var file = new org.apache.hadoop.fs.Path(
                Files.createFile(directory.resolve("local-file")).toUri());

        assertThat(new Trash(file.getFileSystem(configuration), configuration).isEnabled())
                .isFalse();
    }

    @Test
    void expungeKeepsACheckpointWithHadoopsDefaultInterval() throws IOException {
        var configuration = cluster.createClientConfiguration();

        try (FileSystem fileSystem = FileSystem.newInstance(configuration)) {
            var file = new org.apache.hadoop.fs.Path("/expunged");
            var pattern = new org.apache.hadoop.fs.Path(fileSystem.getHomeDirectory(), ".Trash/[0-9]*/expunged");
            Trash trash = new Trash(fileSystem, configuration);
            for (int count = 0; count < 3; count++) {
                fileSystem.create(file).close();
                assertThat(Trash.moveToAppropriateTrash(fileSystem, file, configuration))
                        .isTrue();
                trash.expunge();
                trash.checkpoint();
            }
            trash.expunge();
            assertThat(fileSystem.globStatus(pattern)).hasSize(3);

            trash.expungeImmediately();
            assertThat(fileSystem.globStatus(pattern)).isEmpty();
        }
    }

    @Test
    void aclsAndQuotasHoldAfterACheckpointAndARestartWithRefreshedGroups() throws Exception {
        assertThat(runShell(
                        "operator",
                        "-mkdir /lab",
                        "-chmod 700 /lab",
                        "-setfacl -m group:lab:rwx,default:group:lab:rwx /lab"))
                .isTrue();
        try (DistributedFileSystem fileSystem = (DistributedFileSystem) cluster.createFileSystem()) {
            fileSystem.setQuota(new org.apache.hadoop.fs.Path("/lab"), 3, 1 << 30);
            fileSystem.saveNamespace();
        }
        cluster.restart("metadata-0", "metadata-1");

        assertThat(runShell("alice", "-touchz /lab/a", "-count -q /lab", "-getfacl /lab/a"))
                .isTrue();
        assertThat(runShell("carol", "-cat /lab/a")).isFalse();

        Files.writeString(directory.resolve("groups"), "supergroup:operator\nlab:carol\n");
        await().atMost(Duration.ofMinutes(1))
                .until(() -> !runShell("alice", "-ls /lab") && runShell("carol", "-ls /lab"));
        assertThat(runShell("carol", "-cat /lab/a", "-touchz /lab/b")).isTrue();
        assertThat(runShell("carol", "-touchz /lab/c")).isFalse();
    }

    /** Returns whether all {@code commands} succeeded. */
    private static boolean runShell(String user, String... commands) throws Exception {
        PrivilegedExceptionAction<Boolean> action = () -> {
            for (String command : commands) {
                if (ToolRunner.run(cluster.createClientConfiguration(), new FsShell(), command.split(" ")) != 0) {
                    return false;
                }
            }
            return true;
        };
        return UserGroupInformation.createRemoteUser(user).doAs(action);
    }
}
