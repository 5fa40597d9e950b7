package org.keelfs.metadata.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.core.report.proto.ReplicaStatus.REPLICA_STATUS_FINALIZED;
import static org.keelfs.metadata.block.BlockTable.NO_BLOCK;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.BlockId;
import org.keelfs.core.report.ReplicaBatch;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.metadata.table.HeapTableMemory;

class BlockTableTest {
    private static final long LENGTH = 512;

    /** In the worst interleaving of the concurrent reports, live and freed overflow records take 1.1 MiB. */
    private final BlockTable blocks = new BlockTable(new HeapTableMemory(2 << 20));

    private final ReplicaLocations locations = new ReplicaLocations(blocks, volumeIndex -> volumeIndex);
    private final ReplicaUpdater updater = new ReplicaUpdater(blocks, locations);

    @Test
    void reusesSlotUnderNewIdAndKeepsOldReplicaObsolete() {
        long oldBlockId = addClosedBlock();
        reportReplica(7, oldBlockId, blocks.getStamp(oldBlockId));
        blocks.delete(oldBlockId);
        assertThat(locations.findIrregularSlot(0, blocks.getSlotCount())).isEqualTo(BlockId.getSlot(oldBlockId));

        long newBlockId = addClosedBlock();

        assertThat(BlockId.getSlot(newBlockId)).isEqualTo(BlockId.getSlot(oldBlockId));
        assertThat(blocks.exists(oldBlockId)).isFalse();
        assertThat(locations.getCurrentNodes(newBlockId)).isEmpty();
        assertThat(locations.getReplicas(oldBlockId))
                .extracting(ClassifiedReplica::verdict)
                .containsExactly(Verdict.OBSOLETE);
    }

    @Test
    void retiresSlotBeforeItsReuseCountOverflows() {
        long blockId = addClosedBlock();
        int slot = BlockId.getSlot(blockId);
        blocks.getRows().setReuseCount(slot, (1 << 24) - 1);

        blocks.delete(blocks.getBlockIdAt(slot));

        assertThat(BlockId.getSlot(addClosedBlock())).isNotEqualTo(slot);
    }

    @Test
    void linksBlocksOfFileInOrder() {
        long first = blocks.allocate(5, 3, NO_BLOCK, new int[0]);
        long second = blocks.allocate(5, 3, first, new int[0]);

        assertThat(List.of(blocks.getNext(first), blocks.getNext(second))).containsExactly(second, NO_BLOCK);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -1, Long.MIN_VALUE + 1, Integer.MAX_VALUE, 2, (1L << 32) + 1})
    void classifiesReplicaWithUnissuedIdUnknown(long blockId) {
        long stamp = blocks.getStamp(addClosedBlock());

        reportReplica(1, blockId, stamp);

        assertThat(blocks.exists(blockId)).isFalse();
        assertThat(locations.getReplicas(blockId))
                .extracting(ClassifiedReplica::verdict)
                .containsExactly(Verdict.UNKNOWN);
    }

    @Test
    void concurrentReportsNeverAttachReplicaToChangedRow() {
        int volumeCount = 5;
        long[] blockIds = LongStream.generate(this::addClosedBlock)
                .limit(ReplicaBatch.CAPACITY)
                .toArray();
        ReplicaBatch batch = new ReplicaBatch();
        LongStream.of(blockIds)
                .forEach(blockId -> batch.add(blockId, blocks.getStamp(blockId), LENGTH, REPLICA_STATUS_FINALIZED));

        try (ExecutorService pool = Executors.newFixedThreadPool(volumeCount)) {
            List<CompletableFuture<Long>> replicaCounts = IntStream.range(0, volumeCount)
                    .mapToObj(volumeIndex ->
                            CompletableFuture.supplyAsync(() -> applyRepeatedly(volumeIndex, batch), pool))
                    .toList();
            for (int index = 0; index < blockIds.length; index += 2) {
                blocks.reopen(blockIds[index], new int[0]);
                blocks.close(blockIds[index], blocks.issueStamp(blockIds[index]), LENGTH);
            }
            assertThat(replicaCounts)
                    .allSatisfy(count -> assertThat(count.join()).isEqualTo(blockIds.length));
        }

        for (int index = 0; index < blockIds.length; index++) {
            assertThat(locations.getCurrentNodes(blockIds[index])).hasSize(index % 2 * volumeCount);
            assertThat(locations.getReplicas(blockIds[index])).hasSize(volumeCount);
        }
        assertThat(locations.getCoveredBlockCount()).isEqualTo(blockIds.length / 2);
    }

    private long applyRepeatedly(int volumeIndex, ReplicaBatch batch) {
        ReplicaDigest digest = new ReplicaDigest();
        for (int round = 0; round < 20; round++) {
            updater.applyBatch(volumeIndex, batch, LongSet.of(), digest);
        }
        return digest.getReplicaCount();
    }

    private long addClosedBlock() {
        long blockId = blocks.allocate(1, 3, NO_BLOCK, new int[0]);
        blocks.close(blockId, blocks.getStamp(blockId), LENGTH);
        return blockId;
    }

    private void reportReplica(int volumeIndex, long blockId, long stamp) {
        updater.applyChange(
                new Replica(volumeIndex, blockId, stamp, LENGTH, REPLICA_STATUS_FINALIZED), new ReplicaDigest());
    }
}
