package org.keelfs.metadata.replication;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.report.BlockCluster;
import org.keelfs.metadata.report.BlockServer;
import org.keelfs.metadata.report.ScriptedNode;
import org.keelfs.metadata.table.HeapTableMemory;

class ReplicationScannerTest {
    private final BlockCluster cluster = new BlockCluster(4, 4);
    private final BlockServer server = cluster.active;
    private final QueuedSlots queue = new QueuedSlots(new HeapTableMemory(1 << 16));

    /** The counts surround the 64 slots that the filter takes at a time. */
    @ParameterizedTest
    @ValueSource(ints = {1, 63, 64, 65, 500})
    void countsEachBlockOnceAndEnqueuesThoseThatNeedWork(int blockCount) {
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

        IntStream.rangeClosed(1, blockCount).forEach(queue.getSlots(RepairPriority.CLEANUP)::add);
        ReplicationScan scan = scanBlocks();

        assertThat(scan.getClosedBlockCount())
                .isEqualTo(healthyCount + underReplicatedIds.size() + idsWithStaleReplica.size());
        assertThat(pollBlocks(RepairPriority.ofReplicaCount(1)))
                .containsExactlyInAnyOrderElementsOf(underReplicatedIds);
        assertThat(pollBlocks(RepairPriority.CLEANUP)).containsExactlyInAnyOrderElementsOf(idsWithStaleReplica);
    }

    private List<Long> pollBlocks(RepairPriority priority) {
        return IntStream.generate(() -> queue.getSlots(priority).poll(server.blocks.getSlotCount()))
                .takeWhile(slot -> slot >= 0)
                .mapToObj(server.blocks::getBlockIdAt)
                .toList();
    }

    private ReplicationScan scanBlocks() {
        ClusterView view = RepairEvidenceTest.createView(server);
        CompletableFuture<ReplicationScan> scan = new CompletableFuture<>();
        new ReplicationScanner(view, new RepairEvidence(view, new HeapTableMemory(1 << 16)))
                .scanBlocks(
                        new NodeCounts(
                                0,
                                PossibleHolders.NONE,
                                4,
                                IntSet.of(0, 1, 2, 3),
                                List.of(),
                                false,
                                new BitSet(),
                                true),
                        new BitSet(),
                        0,
                        queue,
                        scan::complete);
        return cluster.simulation.awaitResult(scan);
    }
}
