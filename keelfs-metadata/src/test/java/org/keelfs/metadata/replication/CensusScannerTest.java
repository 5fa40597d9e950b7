package org.keelfs.metadata.replication;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.report.BlockCluster;
import org.keelfs.metadata.report.BlockServer;
import org.keelfs.metadata.report.ScriptedNode;
import org.keelfs.metadata.table.HeapTableMemory;

class CensusScannerTest {
    private final BlockCluster cluster = new BlockCluster(4, 4);
    private final BlockServer server = cluster.active;

    /** The counts surround the 64 slots that the filter takes at a time. */
    @ParameterizedTest
    @ValueSource(ints = {1, 63, 64, 65, 500})
    void countsEachBlockOnceAndNominatesThoseThatNeedWork(int blockCount) {
        ScriptedNode[] holders = cluster.nodes.subList(0, 3).toArray(ScriptedNode[]::new);
        List<Long> underReplicatedIds = new ArrayList<>();
        List<Long> idsWithStaleReplica = new ArrayList<>();
        int healthyCount = 0;
        for (int index = 0; index < blockCount; index++) {
            switch (index % 7) {
                case 0 -> underReplicatedIds.add(server.writeBlock(holders[0]));
                case 1 -> server.allocateBlock();
                case 2 -> {
                    long blockId = server.writeBlock(holders);
                    cluster.nodes.getLast().finalizeReplica(0, blockId, server.blocks.getStamp(blockId), 1);
                    idsWithStaleReplica.add(blockId);
                }
                default -> {
                    server.writeBlock(holders);
                    healthyCount++;
                }
            }
        }
        cluster.simulation.runFor(ofSeconds(5));

        BlockCensus census = takeCensus();

        assertThat(census.getClosedBlockCount())
                .isEqualTo(healthyCount + underReplicatedIds.size() + idsWithStaleReplica.size());
        assertThat(List.copyOf(census.getCandidates(Urgency.ofReplicaCount(1))))
                .containsExactlyInAnyOrderElementsOf(underReplicatedIds);
        assertThat(List.copyOf(census.getCandidates(Urgency.CLEANUP)))
                .containsExactlyInAnyOrderElementsOf(idsWithStaleReplica);
    }

    private BlockCensus takeCensus() {
        ClusterView view = RepairEvidenceTest.createView(server);
        CompletableFuture<BlockCensus> census = new CompletableFuture<>();
        new CensusScanner(view, new RepairEvidence(view, new HeapTableMemory(1 << 16)))
                .takeCensus(new NodeCounts(0, 4, 4), new BitSet(), 0, census::complete);
        return cluster.simulation.awaitResult(census);
    }
}
