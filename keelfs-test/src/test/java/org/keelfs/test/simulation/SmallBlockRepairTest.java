package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.copy.proto.CopyPiece;
import org.keelfs.storage.copy.proto.CopyRequest;

/** The simulator charges no processor time, so a delay before each task stands for the wait of a thread without priority. */
class SmallBlockRepairTest {
    private static final int BLOCK_COUNT = 400;

    private final ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of());

    @Test
    void meetsTheDeadlineOfTheStatus() throws IOException {
        assertThat(countBlocksShortAtDeadline(Duration.ofMillis(1))).isZero();
    }

    @Test
    void meetsTheDeadlineOfTheStatusOnSaturatedProcessors() throws IOException {
        assertThat(countBlocksShortAtDeadline(Duration.ofMillis(300))).isZero();
    }

    /** A full window would wait in the sources' queues for longer than a copy's timeout. */
    @Test
    void ordersEachCopyOnceIfTheSourcesAreSaturated() throws IOException {
        List<Long> blockIds = writeBlocks();
        for (SimulatedNode source : cluster.nodes.storageMachines.subList(1, 3)) {
            source.setWorkerDelay(Duration.ofSeconds(10), Duration.ofSeconds(10));
        }

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(300);

        cluster.assertOrderCounts(BLOCK_COUNT, 0);
        assertThat(countShortBlocks(blockIds)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureVersion.V4, FeatureVersion.V5})
    void sendsBatchesOnlyIfTheTargetUnderstandsThem(int wireVersion) throws IOException {
        SimulatedNode target = cluster.getStorageNode(3);
        target.crash();
        cluster.simulation.getNetwork().setMaxWireVersion(target, wireVersion);
        cluster.nodes.startNode(target);
        Set<Class<?>> batchTypes = new HashSet<>();
        cluster.simulation.getNetwork().setSendObserver((_, _, message) -> {
            if ((message instanceof Order order && order.getBatchCount() > 0)
                    || (message instanceof CopyRequest request && request.getBatchCount() > 0)
                    || (message instanceof CopyPiece piece && piece.getBatchCount() > 0)) {
                batchTypes.add(message.getClass());
            }
        });

        assertThat(countBlocksShortAtDeadline(Duration.ofMillis(30))).isZero();

        assertThat(batchTypes).hasSize(wireVersion >= FeatureVersion.MESSAGE_BATCHES ? 3 : 0);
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
        List<Long> blockIds = writeBlocks();
        for (SimulatedNode node : cluster.nodes.storageMachines) {
            node.setEventLoopDelay(Duration.ZERO, maxTaskDelay);
            node.setWorkerDelay(Duration.ZERO, maxTaskDelay);
        }
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(1);
        cluster.simulation.runFor(
                Duration.ofMillis(cluster.getStatus().getRepair().getDeadlineMillis()));
        return countShortBlocks(blockIds);
    }

    private List<Long> writeBlocks() throws IOException {
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < BLOCK_COUNT; index++) {
            blockIds.add(cluster.writeFile("/file-" + index, 3, 0, 1, 2));
        }
        return blockIds;
    }

    private long countShortBlocks(List<Long> blockIds) {
        return blockIds.stream()
                .filter(blockId -> cluster.findHolders(blockId).size() < 3)
                .count();
    }
}
