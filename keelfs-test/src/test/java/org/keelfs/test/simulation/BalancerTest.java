package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.core.order.proto.Order;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.BalancerOperations;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.admin.proto.StartBalancerRequest;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.proto.BalancerStatus;
import org.keelfs.storage.volume.VolumeSettings;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** The balancer on six nodes in three racks, of which only the first three hold data at the start. Times are virtual. */
class BalancerTest {
    private static final int LENGTH = 20_000;
    private static final int BLOCK_COUNT = 60;
    private static final long CAPACITY_BYTES = 200_000_000;

    /** The share that two blocks take of the smallest volume. */
    private static final double THRESHOLD_PERCENT = 200.0 * LENGTH / CAPACITY_BYTES;

    private final ScriptedCluster cluster =
            new ScriptedCluster(1, 6, Map.of(VolumeSettings.RESERVED_BYTES.name(), "0"));
    private final List<Long> blockIds = new ArrayList<>();

    @BeforeEach
    void writeBlocks() throws IOException {
        for (int index = 0; index < BLOCK_COUNT; index++) {
            OpenFile file = cluster.createFile("/file-" + index, 3, 0, 1, 2);
            blockIds.add(cluster.finishFile(file, file.members(), LENGTH));
        }
        for (int nodeIndex = 0; nodeIndex < 6; nodeIndex++) {
            setCapacities(nodeIndex, 1, 1);
        }
    }

    @Test
    void fillsAddedNodesAndMovesNoReplicaTwice() throws IOException {
        startBalancer(20_000_000);
        cluster.runSeconds(60);

        assertBalancedWithinEachRack();
        int moveCount = cluster.getOrders(Order.KindCase.COPY).size();
        assertThat(moveCount).isLessThanOrEqualTo(3 * BLOCK_COUNT / 2);
        cluster.assertOrderCounts(moveCount, moveCount);
        assertThat(getStatus().getMovedBytes()).isEqualTo((long) moveCount * LENGTH);
    }

    @Test
    void movesRestoredBlocksWithLongerReplicasOnlyAfterTheHistoryIsDiscarded() {
        SimulatedBackup.createBackup(cluster.nodes).restoreJournal(cluster.nodes);
        cluster.runSeconds(5);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);
        cluster.runSeconds(10);
        for (int index = 0; index < BLOCK_COUNT; index++) {
            cluster.call(new ClientRequest.Truncate("/file-" + index, LENGTH - 1, ScriptedCluster.WRITER));
        }
        startBalancer(20_000_000);
        cluster.runSeconds(60);
        cluster.assertOrderCounts(0, 0);

        cluster.callAdmin(RepairOperations.DISCARD_HISTORY, Empty.getDefaultInstance());
        startBalancer(20_000_000);
        cluster.runSeconds(60);

        assertThat(getStatus().getRunning()).isFalse();
        assertBalanced(IntStream.of(0, 3));
    }

    @Test
    void evensOutUnequalVolumesInRacksThatCannotReachTheMean() throws IOException {
        setCapacities(3, 4, 8);
        setCapacities(1, 1, 3);

        startBalancer(20_000_000);
        cluster.runSeconds(90);

        assertBalancedWithinEachRack();
    }

    @Test
    void movesTheSecondReplicaOfARackToARackWithOne() throws IOException {
        for (int index = 0; index < BLOCK_COUNT; index++) {
            cluster.call(new ClientRequest.Delete("/file-" + index, false));
            OpenFile file = cluster.createFile("/wide-" + index, 4, 0, 3, 1, 2);
            blockIds.set(index, cluster.finishFile(file, file.members(), LENGTH));
        }

        startBalancer(20_000_000);
        cluster.runSeconds(90);

        assertThat(getStatus().getRunning()).isFalse();
        assertBalanced(IntStream.range(0, 6));
        for (long blockId : blockIds) {
            cluster.assertReplicas(blockId, 4, LENGTH);
            assertThat(cluster.countRacks(blockId)).isEqualTo(3);
        }
    }

    @Test
    void keepsToItsBandwidthAndContinuesAfterAFailoverAndARestart() throws IOException {
        startBalancer(256 << 10);
        cluster.runSeconds(10);
        // Three sources start one move each second, after a burst of two.
        assertThat(cluster.getOrders(Order.KindCase.COPY)).hasSizeBetween(3 * 8, 3 * 12);

        cluster.failOver();
        cluster.runSeconds(5);
        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        cluster.restartServers();
        cluster.runSeconds(90);

        assertBalancedWithinEachRack();
    }

    @Test
    void pausesWhileANodeIsAbsentAndLetsRepairGoFirst() {
        cluster.getStorageNode(0).crash();
        startBalancer(20_000_000);
        cluster.runSeconds(20);
        assertThat(getStatus().getPauseReason()).contains("storage-0");
        cluster.assertOrderCounts(0, 0);

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(60);

        List<Order> copies = cluster.getOrders(Order.KindCase.COPY);
        assertThat(copies).hasSizeGreaterThan(BLOCK_COUNT);
        assertThat(copies.subList(0, BLOCK_COUNT))
                .allMatch(order -> order.getCopy().getTargetVolumeId().isEmpty());
        assertThat(getStatus().getRunning()).isFalse();
    }

    @Test
    void keepsItsCountOfMovedBytesAcrossAFailover() {
        startBalancer(256 << 10);
        cluster.runSeconds(10);
        long movedBytes = getStatus().getMovedBytes();

        cluster.failOver();

        assertThat(getStatus().getMovedBytes()).isPositive().isEqualTo(movedBytes);
    }

    @Test
    void countsTheMovesThatWereActiveAtAFailover() {
        startBalancer(256 << 10);
        cluster.runSeconds(10);
        cluster.failOver();
        cluster.runSeconds(90);

        assertThat(getStatus().getMovedBytes())
                .isEqualTo(
                        (long) LENGTH * cluster.getOrders(Order.KindCase.COPY).size());
    }

    @Test
    void startsNoMoveAfterAStop() {
        startBalancer(256 << 10);
        cluster.runSeconds(5);
        cluster.callAdmin(BalancerOperations.STOP, Empty.getDefaultInstance());
        cluster.runSeconds(1);
        int moveCount = cluster.getOrders(Order.KindCase.COPY).size();

        cluster.runSeconds(30);

        assertThat(moveCount).isPositive();
        cluster.assertOrderCounts(moveCount, moveCount);
    }

    private void assertBalancedWithinEachRack() throws IOException {
        assertThat(getStatus().getRunning()).isFalse();
        for (int rackIndex = 0; rackIndex < 3; rackIndex++) {
            assertBalanced(IntStream.of(rackIndex, rackIndex + 3));
        }
        for (long blockId : blockIds) {
            cluster.assertReplicas(blockId, 3, LENGTH);
            assertThat(cluster.countRacks(blockId)).isEqualTo(3);
        }
    }

    private void assertBalanced(IntStream nodeIndexes) {
        DoubleSummaryStatistics percentages = nodeIndexes
                .mapToObj(cluster::getStorageNode)
                .flatMap(node -> cluster.getStore(node).getVolumes().stream())
                .mapToDouble(volume -> 100.0 * volume.usedBytes() / volume.capacityBytes())
                .summaryStatistics();
        assertThat(percentages.getMax() - percentages.getMin()).isLessThan(1.001 * THRESHOLD_PERCENT);
    }

    private void setCapacities(int nodeIndex, int... factors) {
        for (int volumeIndex = 0; volumeIndex < factors.length; volumeIndex++) {
            cluster.getStorageNode(nodeIndex)
                    .getDisk()
                    .setCapacity(SimulatedCluster.VOLUMES.get(volumeIndex), factors[volumeIndex] * CAPACITY_BYTES);
        }
    }

    /** Starts the balancer once the heartbeats have the current capacities. */
    private void startBalancer(long bytesPerSecond) {
        cluster.runSeconds(12);
        cluster.callAdmin(
                BalancerOperations.START,
                StartBalancerRequest.newBuilder()
                        .setThresholdPercent(THRESHOLD_PERCENT)
                        .setBytesPerSecond(bytesPerSecond)
                        .build());
    }

    private BalancerStatus getStatus() {
        return cluster.callAdmin(BalancerOperations.STATUS, Empty.getDefaultInstance());
    }
}
