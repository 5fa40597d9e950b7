package org.keelfs.test.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.keelfs.test.operations.CommandResult.runSuccessfully;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.NodeProcess;
import org.keelfs.cli.cluster.PortRange;
import org.keelfs.cli.config.ClusterOptions;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.test.journal.StoredContents;

/** The previous release runs a cluster that was never finalized at version 4. */
@Timeout(1200)
class UnfinalizedClusterIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String OLD_VERSION_SETTING = "upgrade.initial-feature-version";

    @Test
    void isJoinedByNoNewNodeAndMigratesAfterAStop(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path parent)
            throws IOException {
        PreviousRelease previous = PreviousRelease.prepare();
        Path directory = parent.resolve("cluster");
        try (PortRange ports = PortRange.reserve(PreviousRelease.PORT_COUNT)) {
            previous.runCommand(
                    directory,
                    "cluster",
                    "start",
                    "--base-port=" + ports.getFirstPort(),
                    "--storage-nodes=3",
                    "--set=" + OLD_VERSION_SETTING + "=3");
            Path file = ClusterOptions.getConfigurationFile(directory);
            Files.write(
                    file,
                    Files.readAllLines(file).stream()
                            .filter(line -> !line.startsWith(OLD_VERSION_SETTING))
                            .toList());
            try (LocalCluster cluster = LocalCluster.open(directory)) {
                try (var fileSystem = cluster.createFileSystem()) {
                    StoredContents contents = new StoredContents(fileSystem, new org.apache.hadoop.fs.Path("/old"));

                    String standbyName =
                            cluster.getActiveServerName().equals("metadata-0") ? "metadata-1" : "metadata-0";
                    for (String name : List.of("journal-0", standbyName, "storage-0")) {
                        cluster.restart(name);
                        NodeProcess node = cluster.getNode(name);
                        await().atMost(TIMEOUT).until(() -> node.getState() == NodeProcess.State.STOPPED);
                        assertThat(node.getLogFile())
                                .content()
                                .contains(FeatureVersion.describeRefusedCluster(FeatureVersion.V3));
                        previous.runCommand(directory, "cluster", "restart", name);
                        previous.runCommand(directory, "admin", "wait-healthy", "--timeout=2m");
                    }

                    contents.write();

                    cluster.stop();
                    cluster.startAll();

                    contents.verify();
                    assertThat(runSuccessfully(cluster, "admin", "upgrade", "status")
                                    .output())
                            .contains("4; not finalized");
                } finally {
                    cluster.stop();
                }
            }
        }
    }
}
