package org.keelfs.metadata.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.keelfs.core.report.proto.ReplicaStatus.REPLICA_STATUS_FINALIZED;
import static org.keelfs.metadata.block.BlockTable.NO_BLOCK;

import it.unimi.dsi.fastutil.longs.LongSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.core.report.ReplicaBatch;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.table.HeapTableMemory;

class SealedBlocksTest {
    private static final long LENGTH = 1000;

    private final FeatureVersion version = new FeatureVersion();
    private final BlockTable blocks = new BlockTable(new HeapTableMemory(2 << 20), version);
    private final ReplicaLocations locations = new ReplicaLocations(blocks, volumeIndex -> volumeIndex);
    private final ReplicaUpdater updater = new ReplicaUpdater(blocks, locations);

    @ParameterizedTest
    @CsvSource({
        "0, 300, REPLICA_STATUS_FINALIZED, CURRENT",
        "0, 1000, REPLICA_STATUS_FINALIZED, CURRENT",
        "0, 1000, REPLICA_STATUS_UNFINALIZED, CURRENT",
        "9, 300, REPLICA_STATUS_FINALIZED, CURRENT",
        "0, 299, REPLICA_STATUS_FINALIZED, STALE",
        "-1, 1000, REPLICA_STATUS_FINALIZED, STALE",
        "0, 1000, REPLICA_STATUS_CORRUPT, CORRUPT"
    })
    void classifiesAndCountsAReplicaByItsPrefix(long stampOffset, long length, ReplicaStatus status, Verdict verdict) {
        version.raiseTo(FeatureVersion.V4);
        blocks.delete(addClosedBlock());
        long blockId = addClosedBlock();
        blocks.sealPrefix(blockId, 300);

        report(1, blockId, blocks.getStamp(blockId) + stampOffset, length, status);

        int currentCount = verdict == Verdict.CURRENT ? 1 : 0;
        assertThat(locations.getReplicas(blockId))
                .extracting(ClassifiedReplica::verdict)
                .containsExactly(verdict);
        assertThat(locations.getCurrentNodes(blockId)).hasSize(currentCount);
        assertThat(locations.getCoveredBlockCount()).isEqualTo(currentCount);
    }

    @Test
    void keepsReportedReplicasCurrentUntilTheBlockIsDeleted() {
        version.raiseTo(FeatureVersion.V4);
        long blockId = addClosedBlock();
        report(1, blockId, blocks.getStamp(blockId), LENGTH, REPLICA_STATUS_FINALIZED);

        blocks.sealPrefix(blockId, 300);
        report(2, blockId, blocks.getStamp(blockId), 300, REPLICA_STATUS_FINALIZED);

        assertThat(locations.getCurrentNodes(blockId)).containsExactlyInAnyOrder(1, 2);
        assertThat(locations.getCoveredBlockCount()).isEqualTo(1);
        assertThat(locations.findIrregularSlot(0, blocks.getSlotCount())).isEqualTo(-1);

        assertThatIllegalStateException().isThrownBy(() -> blocks.reopen(blockId, new int[] {1}));

        blocks.delete(blockId);

        assertThat(locations.getCoveredBlockCount()).isZero();
        assertThat(locations.getReplicas(blockId))
                .extracting(ClassifiedReplica::verdict)
                .containsOnly(Verdict.OBSOLETE);
        assertThat(locations.findIrregularSlot(0, blocks.getSlotCount())).isPositive();
        assertThat(blocks.isSealed(addClosedBlock())).isFalse();
    }

    @Test
    void newIncarnationSealsOldBlocksAndCountsTheirLongerReplicas() {
        version.raiseTo(FeatureVersion.V4);
        long closedBlockId = addClosedBlock();
        long openBlockId = blocks.allocate(1, 3, NO_BLOCK, new int[0]);
        report(1, closedBlockId, blocks.getStamp(closedBlockId) + 100, 2 * LENGTH, REPLICA_STATUS_FINALIZED);
        assertThat(locations.getCoveredBlockCount()).isZero();

        blocks.startIncarnation(1);

        assertThat(locations.getCoveredBlockCount()).isEqualTo(1);
        assertThat(blocks.isSealed(closedBlockId)).isTrue();
        assertThat(blocks.isSealed(openBlockId)).isFalse();
        blocks.close(openBlockId, blocks.getStamp(openBlockId), LENGTH);
        assertThat(blocks.isSealed(openBlockId)).isTrue();
        assertThat(blocks.isSealed(addClosedBlock())).isFalse();
    }

    @Test
    void acceptsNoReplicaOfASkippedIncarnation() {
        version.raiseTo(FeatureVersion.V4);
        long blockId = addClosedBlock();
        blocks.startIncarnation(2);

        report(1, blockId, (1L << 48) + 1, LENGTH, REPLICA_STATUS_FINALIZED);

        assertThat(locations.getCurrentNodes(blockId)).isEmpty();
        assertThat(locations.getCoveredBlockCount()).isZero();
    }

    @Test
    void sealTakesEffectAtFinalization() {
        version.raiseTo(FeatureVersion.V3);
        long blockId = blocks.allocate(1, 3, NO_BLOCK, new int[0]);
        blocks.sealAtClose(blockId);
        blocks.close(blockId, blocks.getStamp(blockId), LENGTH);
        report(1, blockId, blocks.getStamp(blockId), 2 * LENGTH, REPLICA_STATUS_FINALIZED);
        assertThat(locations.getCurrentNodes(blockId)).isEmpty();

        version.raiseTo(FeatureVersion.V4);

        assertThat(locations.getCurrentNodes(blockId)).containsExactly(1);
        assertThat(locations.getCoveredBlockCount()).isEqualTo(1);
    }

    private long addClosedBlock() {
        long blockId = blocks.allocate(1, 3, NO_BLOCK, new int[0]);
        blocks.close(blockId, blocks.getStamp(blockId), LENGTH);
        return blockId;
    }

    private void report(int volumeIndex, long blockId, long stamp, long length, ReplicaStatus status) {
        ReplicaBatch batch = new ReplicaBatch();
        batch.add(blockId, stamp, length, status);
        updater.applyBatch(volumeIndex, batch, LongSet.of(), new ReplicaDigest());
    }
}
