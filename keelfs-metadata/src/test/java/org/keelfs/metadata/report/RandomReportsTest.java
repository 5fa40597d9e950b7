package org.keelfs.metadata.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelfs.core.report.proto.ReplicaChange;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.membership.VolumeAccounting.ReportState;

/** Mixes edits, changes, full reports and restarts at random, and compares the replica map with the nodes' inventories. */
class RandomReportsTest {
    private static final int NODE_COUNT = 6;
    private static final int STEP_COUNT = 300;

    private final List<Long> blockIds = new ArrayList<>();
    private final Set<Long> declaredLostBlockIds = new HashSet<>();
    private BlockCluster cluster;
    private RandomGenerator random;

    static LongStream getSeeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void mapEqualsInventoriesAndCoverageEqualsRecount(long seed) {
        cluster = new BlockCluster(seed, NODE_COUNT, 2, Map.of());
        random = cluster.simulation.createRandom();
        BlockServer server = cluster.active;
        blockIds.add(server.writeBlock());
        for (int step = 0; step < STEP_COUNT; step++) {
            runRandomStep(random.nextInt(NODE_COUNT), random.nextInt(ScriptedNode.VOLUME_COUNT));
            cluster.simulation.runFor(Duration.ofNanos(random.nextLong(3_000_000)));
            server.verifyCoverage(declaredLostBlockIds);
        }
        cluster.deliverMessages();

        for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
            ScriptedNode node = cluster.nodes.get(nodeIndex);
            ScriptedStream stream = cluster.streams.get(nodeIndex);
            for (int volume = 0; volume < ScriptedNode.VOLUME_COUNT; volume++) {
                if (stream.requestedVolumeIds.removeAll(Set.of(node.getVolumeId(volume)))
                        && server.accounting.getReportState(server.roster
                                        .findNode(node.getName())
                                        .volumeIndexes()
                                        .getInt(volume))
                                != ReportState.STREAMING) {
                    stream.sendFullReport(volume);
                    cluster.deliverMessages();
                }
                assertThat(getMappedReplicas(server, node, volume))
                        .containsExactlyInAnyOrderElementsOf(node.getInventory(volume));
                stream.sendDigestCheck(volume);
            }
            cluster.deliverMessages();
            assertThat(stream.requestedVolumeIds).isEmpty();
        }
    }

    private void runRandomStep(int nodeIndex, int volume) {
        ScriptedNode node = cluster.nodes.get(nodeIndex);
        ScriptedStream stream = cluster.streams.get(nodeIndex);
        switch (random.nextInt(10)) {
            case 0 ->
                blockIds.add(cluster.active.writeBlock(
                        cluster.nodes.subList(0, nodeIndex + 1).toArray(ScriptedNode[]::new)));
            case 1, 2, 3 -> changeRandomBlock(nodeIndex);
            case 4 -> {
                node.loseReplicaSilently(volume, pickBlock());
                Collection<ReplicaChange> fullReport = node.getInventory(volume);
                stream.sendBegin(volume);
                changeRandomReplica(node, volume);
                stream.sendChunk(volume, fullReport);
                changeRandomReplica(node, volume);
                stream.sendEnd(volume, fullReport);
            }
            case 5 -> {
                node.restart();
                changeRandomReplica(node, volume);
                cluster.streams.set(nodeIndex, node.reportTo(cluster.active));
            }
            default -> changeRandomReplica(node, volume);
        }
    }

    private void changeRandomBlock(int nodeIndex) {
        long blockId = pickBlock();
        BlockTable blocks = cluster.active.blocks;
        if (!blocks.exists(blockId)) {
            return;
        }
        long stamp = blocks.getLastIssuedStamp(blockId);
        int[] members = IntStream.rangeClosed(0, nodeIndex).toArray();
        switch (random.nextInt(5) + (blocks.isOpen(blockId) ? 0 : 5)) {
            case 0, 5 -> blocks.delete(blockId);
            case 1 -> blocks.issueStamp(blockId);
            case 2 -> blocks.commitPipeline(blockId, stamp, pickLength(), members);
            case 3, 4 -> blocks.close(blockId, stamp, pickLength());
            case 6 -> {
                blocks.declareLost(blockId);
                declaredLostBlockIds.add(blockId);
            }
            default -> {
                blocks.reopen(blockId, members);
                declaredLostBlockIds.remove(blockId);
            }
        }
    }

    private void changeRandomReplica(ScriptedNode node, int volume) {
        long blockId = pickBlock();
        ReplicaStatus status = random.nextBoolean()
                ? ReplicaStatus.REPLICA_STATUS_FINALIZED
                : ReplicaStatus.forNumber(random.nextInt(4));
        node.changeReplica(volume, blockId, cluster.active.blocks.getLastIssuedStamp(blockId), pickLength(), status);
    }

    private long pickBlock() {
        return blockIds.get(random.nextInt(blockIds.size()));
    }

    private long pickLength() {
        return BlockServer.BLOCK_LENGTH + random.nextInt(2);
    }

    private List<ReplicaChange> getMappedReplicas(BlockServer server, ScriptedNode node, int volume) {
        int volumeIndex = server.roster.findNode(node.getName()).volumeIndexes().getInt(volume);
        return blockIds.stream()
                .flatMap(blockId -> server.locations.getReplicas(blockId).stream())
                .map(classified -> classified.replica())
                .filter(replica -> replica.volumeIndex() == volumeIndex)
                .map(replica -> ReplicaChange.newBuilder()
                        .setVolumeId(node.getVolumeId(volume))
                        .setBlockId(replica.blockId())
                        .setStamp(replica.stamp())
                        .setLength(replica.length())
                        .setStatus(replica.status())
                        .build())
                .toList();
    }
}
