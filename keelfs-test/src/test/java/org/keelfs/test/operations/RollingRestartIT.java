package org.keelfs.test.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.operations.CommandResult.runSuccessfully;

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
import org.keelfs.test.blackbox.history.JsonLines;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request.Kind;
import org.keelfs.test.blackbox.workload.Workload;

/** Follows the rolling upgrade runbook under load, which includes reads of files that are being changed. */
@Timeout(900)
class RollingRestartIT {
    private static final int OPERATIONS_BETWEEN_RESTARTS = 5;

    @Test
    void restartsEveryNodeWithoutFailingAnOperation(@TempDir Path directory) throws Exception {
        Path historyFile = directory.resolve("history.jsonl");
        ClusterSpec spec = ClusterSpec.DEFAULT
                .withStorageNodes(4, 2)
                .withSettings(Map.of("client.block-size", "1MiB", "safemode.grace-period", "0s"));
        try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), spec);
                Workload workload = new Workload(cluster.createClientConfiguration(), "/changing", historyFile, 1);
                CheckedLoad load = new CheckedLoad(cluster)) {
            load.start();
            workload.startClients(Duration.ofMillis(50));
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
            workload.finishRun();
        }
        // Pinned clients never fail over, and a fenced writer must fail.
        assertThat(JsonLines.readAll(historyFile, Operation.class))
                .filteredOn(
                        operation -> !operation.client().startsWith("pinned") && operation.kind() != Kind.FENCED_WRITE)
                .isNotEmpty()
                .filteredOn(operation -> operation.outcome() == Outcome.UNKNOWN)
                .isEmpty();
    }
}
