package org.keelfs.metadata.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.membership.VolumeAccounting.ReportState;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.RosterEdit;
import org.keelfs.metadata.proto.VolumeSet;

/** A simulated server has four processors, so a chunk of 50 ms occupies the whole share for that time. */
class ReturnPacerTest {
    private static final Duration CHUNK_TIME = Duration.ofMillis(50);
    private static final int NODE_COUNT = 6;

    private final BlockCluster cluster = new BlockCluster(1, NODE_COUNT, 1, Map.of("report.chunk-window", "1"));
    private final BlockServer server = cluster.active;
    private final NodeRuntime runtime = server.machine.getRuntime();
    private final ReturnPacer pacer = new ReturnPacer(runtime.getClock(), runtime.getEventLoop("timer"), 4);

    @BeforeEach
    void writeBlocks() {
        cluster.nodes.forEach(server::writeBlock);
        cluster.simulation.runFor(Duration.ofSeconds(1));
    }

    @Test
    void holdsNoNodeWhileChunksFitIntoTheShare() {
        chargeChunks(1);

        assertThat(pacer.tryHoldNode(() -> {})).isFalse();
    }

    @Test
    void releasesNodesInOrderWhenTheEarlierChunksArePaidFor() {
        List<String> releasedNames = new ArrayList<>();
        chargeChunks(5);
        assertThat(pacer.tryHoldNode(() -> releasedNames.add("first"))).isTrue();
        assertThat(pacer.tryHoldNode(() -> releasedNames.add("second"))).isTrue();

        cluster.simulation.runFor(Duration.ofMillis(190));
        assertThat(releasedNames).isEmpty();
        cluster.simulation.runUntil(() -> !releasedNames.isEmpty());
        chargeChunks(5);
        cluster.simulation.runFor(Duration.ofMillis(190));
        assertThat(releasedNames).containsExactly("first");
        cluster.simulation.runFor(Duration.ofMillis(100));
        assertThat(releasedNames).containsExactly("first", "second");
    }

    @Test
    void releasesEveryNodeBeforeItsStreamTimesOut() {
        List<Integer> releasedIndexes = new ArrayList<>();
        chargeChunks(1_000);
        for (int index = 0; index < 3_000; index++) {
            int nodeIndex = index;
            assertThat(pacer.tryHoldNode(() -> releasedIndexes.add(nodeIndex))).isTrue();
        }

        cluster.simulation.runFor(Duration.ofSeconds(10));
        chargeChunks(1_000);
        cluster.simulation.runFor(Duration.ofSeconds(11));

        assertThat(releasedIndexes).hasSize(3_000);
    }

    @Test
    void acknowledgesRestartedNodesAtOnce() {
        assertThat(sendFirstChunks()).allMatch(stream -> stream.appliedChunkCount == 1);
    }

    @Test
    void letsLostNodesReturnInTurn() {
        declareNodesLost();

        List<ScriptedStream> streams = sendFirstChunks();

        assertThat(streams).anyMatch(stream -> stream.appliedChunkCount == 0);
        cluster.simulation.runUntil(() -> streams.stream().allMatch(stream -> stream.appliedChunkCount == 1));
        for (int index = 0; index < NODE_COUNT; index++) {
            streams.get(index).sendEnd(0, cluster.nodes.get(index).getInventory(0));
        }
        cluster.deliverMessages();
        assertThat(server.roster.getNodes())
                .extracting(node ->
                        server.accounting.getReportState(node.volumeIndexes().getInt(0)))
                .containsOnly(ReportState.STREAMING);
    }

    /** Such a node can get new replicas. */
    @Test
    void releasesANodeWhoseVolumeIsComplete() {
        declareNodesLost();
        List<ScriptedStream> streams = sendFirstChunks();

        for (int index = 0; index < NODE_COUNT; index++) {
            streams.get(index).sendEnd(0, cluster.nodes.get(index).getInventory(0));
        }
        cluster.simulation.runFor(Duration.ofMillis(20));

        assertThat(streams).allMatch(stream -> stream.appliedChunkCount == 1);
    }

    private void chargeChunks(int chunkCount) {
        for (int index = 0; index < chunkCount; index++) {
            pacer.chargeChunk(pacer.beginChunk() - CHUNK_TIME.toNanos());
        }
    }

    private void declareNodesLost() {
        VolumeSet.Builder volumes = VolumeSet.newBuilder();
        server.roster.getNodes().forEach(node -> volumes.addAllVolumeIndexes(node.volumeIndexes()));
        server.append(EditRecord.newBuilder().setRoster(RosterEdit.newBuilder().setLost(volumes)));
        cluster.deliverMessages();
    }

    /** Restarts every node, and returns its new stream shortly after the first chunk has been applied. */
    private List<ScriptedStream> sendFirstChunks() {
        List<ScriptedStream> streams = new ArrayList<>();
        for (ScriptedNode node : cluster.nodes) {
            node.restart();
            node.startHeartbeats(server);
            streams.add(node.openStream(server));
        }
        cluster.deliverMessages();
        server.chunkTime = CHUNK_TIME;
        for (int index = 0; index < NODE_COUNT; index++) {
            streams.get(index).sendBegin(0);
            streams.get(index).sendChunk(0, cluster.nodes.get(index).getInventory(0));
        }
        cluster.simulation.runFor(Duration.ofMillis(20));
        return streams;
    }
}
