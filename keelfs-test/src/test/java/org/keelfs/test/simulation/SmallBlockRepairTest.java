package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.junit.ExpectedToFail;

/** The simulator charges no processor time, so a delay before each task stands for the wait of a thread without priority. */
class SmallBlockRepairTest {
    private static final int BLOCK_COUNT = 400;

    private final ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of());

    @Test
    void meetsTheDeadlineOfTheStatus() throws IOException {
        assertThat(countBlocksShortAtDeadline(Duration.ofMillis(1))).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "Repair of small blocks misses the stated time if the storage nodes' threads wait for a processor",
            failure = "expected: 0L but was")
    void meetsTheDeadlineOfTheStatusOnSaturatedProcessors() throws IOException {
        assertThat(countBlocksShortAtDeadline(Duration.ofMillis(300))).isZero();
    }

    @Test
    void startsRepairWhenThePurgeEndsAfterASlowScan() throws IOException {
        cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.runSeconds(5);
        SimulatedNode server = cluster.awaitActiveServer();
        server.stallWorkerPool("report-scan", Duration.ofSeconds(4));
        server.stallWorkerPool("replication-scan", Duration.ofSeconds(3));

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(4);

        cluster.assertOrderCounts(1, 0);
    }

    /** During the repair, each task of a storage node waits for up to {@code maxTaskDelay}. */
    private long countBlocksShortAtDeadline(Duration maxTaskDelay) throws IOException {
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < BLOCK_COUNT; index++) {
            blockIds.add(cluster.writeFile("/file-" + index, 3, 0, 1, 2));
        }
        for (SimulatedNode node : cluster.nodes.storageMachines) {
            node.setEventLoopDelay(Duration.ZERO, maxTaskDelay);
            node.setWorkerDelay(Duration.ZERO, maxTaskDelay);
        }
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(1);
        cluster.simulation.runFor(
                Duration.ofMillis(cluster.getStatus().getRepair().getDeadlineMillis()));
        return blockIds.stream()
                .filter(blockId -> cluster.findHolders(blockId).size() < 3)
                .count();
    }
}
