package org.keelfs.test.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.operations.CommandResult.runSuccessfully;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.NodeProcess;
import org.keelfs.cli.demo.CheckedLoad;

/** Follows the rolling upgrade runbook under load. */
@Timeout(900)
class RollingRestartIT {
    private static final int OPERATIONS_BETWEEN_RESTARTS = 5;

    @Test
    void restartsEveryNodeWithoutFailingAnOperation(@TempDir Path directory) throws IOException {
        ClusterSpec spec = ClusterSpec.DEFAULT
                .withStorageNodes(4, 2)
                .withSettings(Map.of("client.block-size", "1MiB", "safemode.grace-period", "0s"));
        try (LocalCluster cluster = LocalCluster.start(directory, spec);
                CheckedLoad load = new CheckedLoad(cluster)) {
            load.start();
            for (NodeProcess node : cluster.getNodes()) {
                if (node.getName().equals(cluster.getActiveServerName())) {
                    runSuccessfully(cluster, "admin", "failover", "--reason", "upgrade");
                    assertThat(cluster.getActiveServerName()).isNotEqualTo(node.getName());
                }
                runSuccessfully(cluster, "cluster", "restart", node.getName());
                runSuccessfully(cluster, "admin", "wait-healthy", "--timeout", "2m");
                load.waitForOperations(OPERATIONS_BETWEEN_RESTARTS, Duration.ofMinutes(2));
                assertThat(load.getViolations())
                        .as("after restarting %s", node.getName())
                        .isEmpty();
            }
            load.stop();
            load.verifyAllFiles();

            assertThat(load.getViolations()).isEmpty();
        }
    }
}
