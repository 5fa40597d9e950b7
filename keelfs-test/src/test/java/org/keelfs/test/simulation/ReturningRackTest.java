package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelfs.core.report.proto.NodeReportMessage;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.junit.ExpectedToFail;

/** The simulator charges no processor time, so this test shows the cause of the slow calls, and not their latency. */
class ReturningRackTest {
    private static final int SERVER_PROCESSOR_COUNT = 4;
    private static final int RACK_SIZE = 15;

    @Test
    void movesOnlyTheBlockThatWasWrittenDuringARacksAbsence() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, 9, Map.of());
        cluster.writeFile("/three-racks", 3);
        List.of(0, 3, 6).forEach(index -> cluster.getStorageNode(index).crash());
        cluster.runSeconds(12);
        long blockId = cluster.writeFile("/two-racks", 3);
        cluster.runSeconds(13);

        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(30);

        cluster.assertOrderCounts(1, 1);
        assertThat(cluster.countRacks(blockId)).isEqualTo(3);
    }

    @Test
    @ExpectedToFail(
            value = "A server that is serving clients does not pace the full reports of a returning rack",
            failure = "to be less than: 4")
    void finishesFewerFullReportsAtOnceThanItHasProcessors() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, 3 * RACK_SIZE, Map.of());
        for (int index = 0; index < RACK_SIZE; index++) {
            cluster.writeFile("/file-" + index, 3, 3 * index, 1, 2);
        }
        cluster.killAndDeclareLost(IntStream.range(0, RACK_SIZE)
                .mapToObj(index -> cluster.getStorageNode(3 * index))
                .toArray(SimulatedNode[]::new));
        cluster.runSeconds(10);
        SimulatedNode server = cluster.awaitActiveServer();
        Map<Long, Set<SimulatedNode>> nodesByInterval = new HashMap<>();
        long intervalNanos = Duration.ofMillis(50).toNanos();
        cluster.simulation.getNetwork().setMessageObserver((source, target, message) -> {
            if (target == server && message instanceof NodeReportMessage report && report.hasFullReportEnd()) {
                nodesByInterval
                        .computeIfAbsent(cluster.simulation.nowNanos() / intervalNanos, _ -> new HashSet<>())
                        .add(source);
            }
        });

        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(10);

        int maxNodeCount =
                nodesByInterval.values().stream().mapToInt(Set::size).max().orElseThrow();
        assertThat(maxNodeCount).isLessThan(SERVER_PROCESSOR_COUNT);
    }
}
