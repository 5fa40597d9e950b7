package org.keelfs.metadata.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.core.report.proto.ReplicaStatus.REPLICA_STATUS_FINALIZED;
import static org.keelfs.core.report.proto.ReplicaStatus.REPLICA_STATUS_REMOVED;

import com.sun.management.ThreadMXBean;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.keelfs.core.BlockId;
import org.keelfs.core.report.ReplicaBatch;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.metadata.table.NativeTableMemory;

class ReplicaMapTest {
    private static final long LENGTH = 512;

    private final NativeTableMemory memory = new NativeTableMemory();
    private final BlockTable blocks = new BlockTable(memory);
    private volatile IntUnaryOperator nodeIndexByVolume = IntUnaryOperator.identity();
    private final ReplicaLocations locations =
            new ReplicaLocations(blocks, volumeIndex -> nodeIndexByVolume.applyAsInt(volumeIndex));
    private final ReplicaUpdater updater = new ReplicaUpdater(blocks, locations);

    @AfterEach
    void releaseMemory() {
        memory.close();
    }

    @Test
    void storesTenReplicasOfEachBlockWithoutUsingTheHeap() {
        ReplicaBatch batch = new ReplicaBatch();
        long[] blockIds = LongStream.generate(() -> addClosedBlock(10))
                .limit(ReplicaBatch.CAPACITY)
                .toArray();
        LongStream.of(blockIds)
                .forEach(blockId -> batch.add(blockId, blocks.getStamp(blockId), LENGTH, REPLICA_STATUS_FINALIZED));
        IntConsumer reportVolume =
                volumeIndex -> updater.applyBatch(volumeIndex, batch, LongSet.of(), new ReplicaDigest());
        IntStream.range(0, 4).forEach(reportVolume);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        IntStream.range(4, 10).forEach(reportVolume);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                .isLessThan(6L * blockIds.length * Integer.BYTES);
        for (long blockId : blockIds) {
            assertThat(locations.getCurrentNodes(blockId))
                    .containsExactlyInAnyOrder(IntStream.range(0, 10).toArray());
        }
    }

    @Test
    void matchesAModelUnderRandomReportsAndRowChangesAndReusesItsMemory() {
        SplittableRandom random = new SplittableRandom(1);
        long[] blockIds = LongStream.generate(() -> addClosedBlock(3)).limit(8).toArray();
        Map<Long, Map<Integer, Replica>> model = new HashMap<>();
        for (int step = 0; step < 30_000; step++) {
            long blockId = blockIds[random.nextInt(blockIds.length)];
            Map<Integer, Replica> expected = model.computeIfAbsent(blockId, _ -> new HashMap<>());
            int volumeIndex = random.nextInt(2 * BlockId.getSlot(blockId) + 1);
            if (random.nextInt(100) == 0) {
                blocks.reopen(blockId, new int[0]);
                blocks.close(blockId, blocks.issueStamp(blockId), LENGTH);
            } else if (random.nextInt(3) == 0) {
                reportChange(volumeIndex, blockId, LENGTH, REPLICA_STATUS_REMOVED);
                expected.remove(volumeIndex);
            } else {
                ReplicaStatus status =
                        random.nextInt(20) == 0 ? ReplicaStatus.REPLICA_STATUS_CORRUPT : REPLICA_STATUS_FINALIZED;
                ReplicaBatch batch = new ReplicaBatch();
                batch.add(blockId, blocks.getStamp(blockId), LENGTH, status);
                updater.applyBatch(volumeIndex, batch, LongSet.of(), new ReplicaDigest());
                expected.put(volumeIndex, new Replica(volumeIndex, blockId, blocks.getStamp(blockId), LENGTH, status));
            }
            assertThat(locations.getReplicas(blockId))
                    .extracting(ClassifiedReplica::replica)
                    .containsExactlyInAnyOrderElementsOf(expected.values());
            assertThat(locations.getCoveredBlockCount())
                    .isEqualTo(model.values().stream()
                            .filter(replicas -> replicas.values().stream()
                                    .anyMatch(replica -> replica.isFinalized()
                                            && replica.stamp() == blocks.getStamp(replica.blockId())))
                            .count());
        }
        assertThat(blocks.getReplicaMap().getOverflowBytes()).isLessThan(64 << 10);
    }

    /** The two slots share a free list, so each write of one reuses the record that a reader of the other may be in. */
    @Test
    void readerNeverSeesTheReplicasOfAnotherBlock() {
        long[] blockIds = LongStream.generate(() -> addClosedBlock(3))
                .limit(257)
                .filter(blockId -> BlockId.getSlot(blockId) % 256 == 1)
                .toArray();
        for (int volumeIndex = 0; volumeIndex < 6; volumeIndex++) {
            reportChange(volumeIndex, blockIds[volumeIndex % 2], LENGTH, REPLICA_STATUS_FINALIZED);
        }
        try (ExecutorService pool = Executors.newSingleThreadExecutor()) {
            CompletableFuture<Void> writer = CompletableFuture.runAsync(
                    () -> {
                        for (int step = 0; step < 300_000; step++) {
                            reportChange(
                                    6 + step % 2, blockIds[step % 2], LENGTH + step / 2 % 2, REPLICA_STATUS_FINALIZED);
                            reportChange(6 + step % 2, blockIds[step % 2], LENGTH, REPLICA_STATUS_REMOVED);
                        }
                    },
                    pool);
            while (!writer.isDone()) {
                assertThat(locations.getCurrentNodes(blockIds[0]))
                        .contains(0, 2, 4)
                        .doesNotContain(1, 3, 5, 7);
                assertThat(locations.getReplicas(blockIds[0]))
                        .extracting(ClassifiedReplica::nodeIndex)
                        .contains(0, 2, 4)
                        .isSubsetOf(0, 2, 4, 6);
            }
            writer.join();
        }
    }

    @Test
    void rowChangeDoesNotWaitForAReaderThatIsDescheduled() {
        long blockId = addClosedBlock(3);
        reportChange(0, blockId, LENGTH, REPLICA_STATUS_FINALIZED);
        nodeIndexByVolume = volumeIndex -> {
            nodeIndexByVolume = IntUnaryOperator.identity();
            CompletableFuture.runAsync(() -> blocks.delete(blockId))
                    .orTimeout(20, TimeUnit.SECONDS)
                    .join();
            return volumeIndex;
        };

        assertThat(locations.getReplicas(blockId))
                .extracting(ClassifiedReplica::verdict)
                .containsExactly(Verdict.OBSOLETE);
    }

    private long addClosedBlock(int replication) {
        long blockId = blocks.allocate(1, replication, BlockTable.NO_BLOCK, new int[0]);
        blocks.close(blockId, blocks.getStamp(blockId), LENGTH);
        return blockId;
    }

    private void reportChange(int volumeIndex, long blockId, long length, ReplicaStatus status) {
        updater.applyChange(
                new Replica(volumeIndex, blockId, blocks.getStamp(blockId), length, status), new ReplicaDigest());
    }
}
