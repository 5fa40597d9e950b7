package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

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
import org.keelfs.core.order.OrderSettings;
import org.keelfs.core.order.proto.Order;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.RepairProgress;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.replication.RepairManager;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.junit.ExpectedToFail;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** Where replicas go, in which order, and by when (P5). Times are virtual. */
class RepairSchedulerTest {
    private static final int BYTES_PER_SECOND = 100_000;
    private static final int LARGE_LENGTH = 1_000_000;
    private static final Map<String, String> SETTINGS =
            Map.of(OrderSettings.REPAIR_BANDWIDTH.name(), Integer.toString(BYTES_PER_SECOND));

    private final ScriptedCluster cluster = new ScriptedCluster(1, 9, SETTINGS);

    @Test
    void placesReplicasOnDistinctRacksWhileRacksLast() throws IOException {
        Set<SimulatedNode> usedNodes = new HashSet<>();
        for (int index = 0; index < 40; index++) {
            int replication = 1 + index % 5;
            long blockId = cluster.writeFile("/file-" + index, replication);
            assertThat(cluster.findHolders(blockId)).hasSize(replication);
            assertThat(cluster.countRacks(blockId)).isEqualTo(Math.min(3, replication));
            usedNodes.addAll(cluster.findHolders(blockId));
        }
        cluster.runSeconds(10);

        assertThat(usedNodes).hasSize(9);
        cluster.assertOrderCounts(0, 0);
    }

    @Test
    @ExpectedToFail(
            value = "A few slow copies can miss the stated time, because two share a node while others are idle",
            failure = "trials that missed the stated time")
    void repairsAFewSlowBlocksWithinTheStatedTime() throws IOException {
        int length = 2_000_000;
        int blockCount = 4;
        // No two blocks share a holder, and the third rack has one node for each block.
        int statedSeconds = 10 + length / BYTES_PER_SECOND * 5 / 4;
        List<Integer> lateSeeds = new ArrayList<>();
        for (int seed = 1; seed <= 8; seed++) {
            ScriptedCluster seeded = new ScriptedCluster(seed, 3 * blockCount, SETTINGS);
            List<Long> blockIds = new ArrayList<>();
            for (int index = 0; index < blockCount; index++) {
                OpenFile file = seeded.createFile("/file-" + index, 2, 3 * index, 3 * index + 1);
                blockIds.add(seeded.finishFile(file, file.members(), length));
            }
            for (int index = 0; index < blockCount; index++) {
                seeded.call(new ClientRequest.SetReplication("/file-" + index, 3));
            }
            seeded.runSeconds(statedSeconds);
            if (blockIds.stream()
                    .anyMatch(blockId -> seeded.findHolders(blockId).size() < 3)) {
                lateSeeds.add(seed);
            }
            seeded.runSeconds(60);
            blockIds.forEach(blockId -> assertThat(seeded.findHolders(blockId)).hasSize(3));
        }

        assertThat(lateSeeds).as("trials that missed the stated time").isEmpty();
    }

    @Test
    void raisesAndLowersAHighReplicationWithOneOrderPerReplica() throws IOException {
        ScriptedCluster large = new ScriptedCluster(1, 24, Map.of());
        long blockId = large.writeFile("/file", 3);

        for (int replication : List.of(20, 24, 3)) {
            large.simulation.awaitResult(large.submitCall(new ClientRequest.SetReplication("/file", replication)));
            large.runSeconds(10);
            assertThat(large.findHolders(blockId)).hasSize(replication);
        }

        assertThat(large.countRacks(blockId)).isEqualTo(3);
        large.assertOrderCounts(21, 21);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void repairsALostNodeWithinTheStatedTimeWithOneCopyPerReplica(long seed) throws IOException {
        ScriptedCluster seeded = new ScriptedCluster(seed, 9, SETTINGS);
        int length = 100_000;
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < 120; index++) {
            OpenFile file = seeded.createFile("/file-" + index, 3, 0, 1, 2, 4, 5, 7, 8);
            blockIds.add(seeded.finishFile(file, file.members(), length));
        }

        seeded.killAndDeclareLost(seeded.getStorageNode(0));
        // Only the two other nodes of the rack can take part as targets.
        Duration statedTime = RepairManager.computeRepairTime(120L * length, 2 * BYTES_PER_SECOND);

        seeded.runSeconds(1);
        // The deadline counts 256 KiB for each replica. The repair must also meet the time for their true length.
        long transferMillis = seeded.getStatus().getRepair().getDeadlineMillis() - 10_000;
        assertThat(10_000 + transferMillis * length / (256 << 10))
                .isBetween(statedTime.toMillis() - 2000, statedTime.toMillis());
        seeded.simulation.runFor(statedTime.minusSeconds(1));

        seeded.assertOrderCounts(120, 0);
        for (long blockId : blockIds) {
            seeded.assertReplicas(blockId, 3, length);
            assertThat(seeded.countRacks(blockId)).isEqualTo(3);
        }
        assertThat(seeded.getStatus().getUnderReplicatedBlocks()).isZero();
    }

    @Test
    void repairsManySmallBlocksIntoOneNodeWithinTheStatedTime() throws IOException {
        ScriptedCluster smallCluster = new ScriptedCluster(1, 4, Map.of());
        List<Long> blockIds = new ArrayList<>();
        for (int index = 0; index < 400; index++) {
            blockIds.add(smallCluster.writeFile("/file-" + index, 3, 0, 1, 2));
        }
        smallCluster.simulation.getNetwork().setDelay(Duration.ofMillis(30), Duration.ofMillis(31));

        smallCluster.killAndDeclareLost(smallCluster.getStorageNode(0));
        smallCluster.simulation.runFor(RepairManager.computeRepairTime(400L * BLOCK_LENGTH, 100_000_000));

        smallCluster.assertOrderCounts(400, 0);
        for (long blockId : blockIds) {
            smallCluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
        }
    }

    @Test
    void deadlineCountsTheHeldBytes() throws IOException {
        for (int index = 0; index < 20; index++) {
            cluster.writeFile("/file-" + index, 3, 0, 1, 2);
        }
        cluster.getStorageNode(0).crash();
        cluster.runSeconds(15);

        RepairProgress progress = cluster.getStatus().getRepair();
        assertThat(progress.getHeldBytes()).isEqualTo(20 * BLOCK_LENGTH);
        // 10 s + 1.25 x 256 KiB for each small replica / (bandwidth x 2 nodes)
        assertThat(progress.getDeadlineMillis() - progress.getHeldForMillis())
                .isEqualTo(10_000 + 1250L * 20 * (256 << 10) / (2 * BYTES_PER_SECOND));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void fsckDoesNotCallABlockHealthyWhileALostVolumeIsBeingRemoved(long seed) throws IOException {
        ScriptedCluster seeded = new ScriptedCluster(seed, 4, SETTINGS);
        seeded.writeFile("/file", 3, 0, 1, 2);
        // The only target cannot copy, so the block cannot be repaired before the delayed scan runs.
        seeded.simulation
                .getNetwork()
                .partition(List.of(seeded.getStorageNode(3)), seeded.nodes.storageMachines.subList(1, 3));
        seeded.awaitActiveServer().setWorkerDelay(Duration.ofMillis(1), Duration.ofMillis(200));

        seeded.killAndDeclareLost(seeded.getStorageNode(0));
        FsckReport report = seeded.callAdmin(RepairOperations.FSCK, FsckRequest.getDefaultInstance());

        assertThat(report.getHeldBlocks() + report.getUnderReplicatedBlocks()).isEqualTo(1);
    }

    @Test
    void copiesTheBlocksWithTheFewestReplicasFirst() throws IOException {
        List<Long> endangeredBlockIds = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            cluster.writeFile("/two-left-" + index, 3, 0, 4, 2);
            endangeredBlockIds.add(cluster.writeFile("/one-left-" + index, 3, 0, 1, 2));
        }
        cluster.killAndDeclareLost(cluster.getStorageNode(0), cluster.getStorageNode(1));
        cluster.runSeconds(10);

        assertThat(cluster.getOrders(Order.KindCase.COPY))
                .filteredOn(order -> order.getSequenceNumber() <= 4)
                .hasSize(4)
                .allMatch(order ->
                        endangeredBlockIds.contains(order.getCopy().getReplica().getBlockId()));
        cluster.assertOrderCounts(30, 0);
    }

    @Test
    void cancelsACopyWhenTheLostNodeReturns() throws IOException {
        long blockId = startSlowCopy();

        cluster.nodes.startNode(cluster.getStorageNode(0));
        cluster.runSeconds(20);

        assertThat(cluster.getOrders(Order.KindCase.CANCEL_COPY)).hasSize(1);
        cluster.assertOrderCounts(1, 0);
        cluster.assertReplicas(blockId, 3, LARGE_LENGTH);
    }

    @Test
    void repeatsACopyWhoseSourceDies() throws IOException {
        long blockId = startSlowCopy();

        cluster.simulation
                .getNode(cluster.getOrders(Order.KindCase.COPY)
                        .getFirst()
                        .getCopy()
                        .getSourceName())
                .losePower();
        cluster.runSeconds(30);

        cluster.assertOrderCounts(2, 0);
        cluster.assertReplicas(blockId, 2, LARGE_LENGTH);
    }

    @Test
    void successorFinishesTheRepair() throws IOException {
        long blockId = startSlowCopy();

        cluster.failOver();
        cluster.runSeconds(20);

        cluster.assertReplicas(blockId, 3, LARGE_LENGTH);
    }

    @Test
    void movesAReplicaOutOfASharedRack() throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 3, 1);

        cluster.runSeconds(10);

        cluster.assertOrderCounts(1, 1);
        cluster.assertReplicas(blockId, 3, BLOCK_LENGTH);
        assertThat(cluster.countRacks(blockId)).isEqualTo(3);

        cluster.killAndDeclareLost(cluster.getStorageNode(1));
        cluster.runSeconds(10);
        assertThat(cluster.getStatus().getCopyOrderCount()).isEqualTo(2);
        assertThat(cluster.getStatus().getRackMoveCount()).isEqualTo(1);
    }

    @Test
    void decommissionsANodeOnlyWhenNoBlockDependsOnIt() throws IOException {
        SimulatedNode node = cluster.getStorageNode(0);
        long singleBlockId = cluster.writeFile("/single", 1, 0);
        OpenFile openFile = cluster.createFile("/open", 3, 0, 1, 2);

        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, node);
        cluster.runSeconds(20);
        assertThat(cluster.getNodeState(node)).isEqualTo(StorageNodeStatus.State.DRAINING);

        long lateBlockId = cluster.finishFile(openFile, openFile.members(), BLOCK_LENGTH);
        cluster.runSeconds(10);
        assertThat(cluster.getNodeState(node)).isEqualTo(StorageNodeStatus.State.DECOMMISSIONED);

        node.crash();
        cluster.runSeconds(30);
        cluster.assertOrderCounts(2, 0);
        cluster.assertReplicas(singleBlockId, 1, BLOCK_LENGTH);
        cluster.assertReplicas(lateBlockId, 3, BLOCK_LENGTH);
    }

    @Test
    void doesNotDecommissionALostNodeThatMayHoldTheOnlyReplica() throws IOException {
        SimulatedNode node = cluster.getStorageNode(0);
        long blockId = cluster.writeFile("/single", 1, 0);
        cluster.killAndDeclareLost(node);

        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, node);
        cluster.runSeconds(20);
        assertThat(cluster.getNodeState(node)).isEqualTo(StorageNodeStatus.State.LOST);

        cluster.nodes.startNode(node);
        cluster.runSeconds(20);
        assertThat(cluster.getNodeState(node)).isEqualTo(StorageNodeStatus.State.DECOMMISSIONED);
        node.crash();
        cluster.assertReplicas(blockId, 1, BLOCK_LENGTH);
    }

    @Test
    void decommissionsALostNodeOnceItsBlocksAreDeclaredLost() throws IOException {
        SimulatedNode node = cluster.getStorageNode(0);
        cluster.writeFile("/single", 1, 0);
        cluster.killAndDeclareLost(node);
        cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, node);
        cluster.runSeconds(5);

        cluster.declareBlocksLost();
        cluster.runSeconds(5);

        assertThat(cluster.getNodeState(node)).isEqualTo(StorageNodeStatus.State.DECOMMISSIONED);
    }

    /** {@code admin wait-healthy} would return on any status that this test rejects. */
    @Test
    void statusNeverClaimsFullReplicationDuringARepair() throws IOException {
        OpenFile file = cluster.createFile("/file", 3, 0, 1, 2);
        cluster.finishFile(file, file.members(), LARGE_LENGTH);

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        assertRepairIsShownForOneSecond();
        cluster.failOver();
        assertRepairIsShownForOneSecond();

        cluster.runSeconds(30);
        assertThat(isRepairShown()).isFalse();
    }

    private void assertRepairIsShownForOneSecond() {
        for (int index = 0; index < 100; index++) {
            assertThat(isRepairShown()).isTrue();
            cluster.simulation.runFor(Duration.ofMillis(10));
        }
    }

    private boolean isRepairShown() {
        ServerStatus status = cluster.getStatus();
        return status.getUnderReplicatedBlocks() + status.getRepair().getHeldBlocks() > 0
                || status.getRepair().getCensusOutdated();
    }

    private long startSlowCopy() throws IOException {
        OpenFile file = cluster.createFile("/file", 3, 0, 1, 2);
        long blockId = cluster.finishFile(file, file.members(), LARGE_LENGTH);
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(2);
        assertThat(cluster.explainBlock(blockId)).contains("being copied");
        return blockId;
    }
}
