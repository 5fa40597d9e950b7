package org.keelfs.metadata.block;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.BlockId;
import org.keelfs.core.report.SlotGroup;
import org.keelfs.metadata.table.NativeTableMemory;

/** Sweeps ranges of several buckets, which the simulator's tables are too small for. */
class RangeUpdaterTest {
    private static final int RANGE_BITS = RangeGroups.MAX_BUCKET_BITS + 2;
    private static final int BLOCK_COUNT = (1 << RANGE_BITS) + 20_000;
    private static final int VOLUME_COUNT = 12;

    @AutoClose
    private final NativeTableMemory memory = new NativeTableMemory();

    private final BlockTable blocks = new BlockTable(memory);
    private final ReplicaLocations locations = new ReplicaLocations(blocks, volumeIndex -> volumeIndex);
    private final GroupBuffer buffer = new GroupBuffer(memory, 64 << 20, RANGE_BITS);
    private final long[] blockIds = LongStream.generate(() -> blocks.allocate(1, 3, BlockTable.NO_BLOCK, new int[0]))
            .limit(BLOCK_COUNT)
            .toArray();

    RangeUpdaterTest() {
        LongStream.of(blockIds).forEach(blockId -> blocks.close(blockId, blocks.getStamp(blockId), 1));
    }

    /** The shares give sparse buckets, and dense ones in which some slots have more than three replicas. */
    @ParameterizedTest
    @ValueSource(doubles = {0.002, 0.05, 0.25})
    void attachesExactlyTheListedReplicas(double listedShare) {
        Random random = new Random(1);
        List<int[]> volumesByBlock = new ArrayList<>();
        for (int index = 0; index < BLOCK_COUNT; index++) {
            volumesByBlock.add(IntStream.range(0, VOLUME_COUNT)
                    .filter(_ -> random.nextDouble() < listedShare)
                    .toArray());
        }
        for (int volumeIndex = 0; volumeIndex < VOLUME_COUNT; volumeIndex++) {
            int volume = volumeIndex;
            addChunk(
                    volume,
                    IntStream.range(0, BLOCK_COUNT)
                            .filter(index ->
                                    IntList.of(volumesByBlock.get(index)).contains(volume)),
                    SlotGroup.CAPACITY);
        }

        sweepRanges(() -> {});

        for (int index = 0; index < BLOCK_COUNT; index++) {
            assertThat(IntStream.of(locations.getCurrentNodes(blockIds[index]))
                            .sorted()
                            .toArray())
                    .isEqualTo(volumesByBlock.get(index));
        }
        assertThat(locations.getCoveredBlockCount())
                .isEqualTo(volumesByBlock.stream()
                        .filter(volumes -> volumes.length > 0)
                        .count());
    }

    @Test
    void refusesAGroupThatSpansBucketsIfOneOfItsRowsDiffers() {
        BufferedChunk staleChunk = addChunk(0, IntStream.of(1, 20_000, 40_000, 40_001), 3);
        blocks.delete(blockIds[40_000]);
        blocks.allocate(1, 3, BlockTable.NO_BLOCK, new int[0]);

        sweepRanges(() -> {});

        assertThat(staleChunk.getRefusedGroups().toIntArray()).containsExactly(0);
        assertThat(locations.getCurrentNodes(blockIds[1])).isEmpty();
        assertThat(locations.getCurrentNodes(blockIds[20_000])).isEmpty();
        assertThat(locations.getCurrentNodes(blockIds[40_001])).containsExactly(0);
    }

    @Test
    void refusesAGroupWhoseRowChangesBeforeItIsAttached() {
        BufferedChunk chunk = addChunk(0, IntStream.of(1, 20_000, 40_000), 2);

        sweepRanges(() -> {
            blocks.delete(blockIds[40_000]);
            blocks.allocate(1, 3, BlockTable.NO_BLOCK, new int[0]);
        });

        assertThat(chunk.getRefusedGroups().toIntArray()).containsExactly(1);
        assertThat(locations.getCoveredBlockCount()).isEqualTo(2);
    }

    /** The groups' ordinals then need more bits than a full bucket leaves. */
    @Test
    void attachesMoreGroupsThanARangeHasSlots() {
        int listedCount = 60 * SlotGroup.MAX_GROUP_COUNT;
        for (int volumeIndex = 0; volumeIndex < 5; volumeIndex++) {
            for (int start = 0; start < listedCount; start += SlotGroup.MAX_GROUP_COUNT) {
                addChunk(volumeIndex, IntStream.range(start, start + SlotGroup.MAX_GROUP_COUNT), 1);
            }
        }

        sweepRanges(() -> {});

        assertThat(LongStream.of(blockIds).limit(listedCount).map(blockId -> locations.getCurrentNodes(blockId).length))
                .containsOnly(5L);
        assertThat(locations.getCoveredBlockCount()).isEqualTo(listedCount);
    }

    private BufferedChunk addChunk(int volumeIndex, IntStream blockIndexes, int maxGroupSize) {
        ByteBuffer encoded = SlotGroup.getEmptyBuffer();
        SlotGroup group = new SlotGroup();
        for (long blockId : blockIndexes.mapToLong(index -> blockIds[index]).toArray()) {
            if (group.size() == maxGroupSize
                    || (group.size() > 0
                            && group.getSlots()[0] >>> RANGE_BITS != BlockId.getSlot(blockId) >>> RANGE_BITS)) {
                group.encode(encoded);
                group.clear();
            }
            group.add(blockId, blocks.getStamp(blockId), blocks.getLength(blockId));
        }
        group.encode(encoded);
        BufferedChunk chunk = Objects.requireNonNull(buffer.tryAdd(ByteString.copyFrom(encoded.flip())));
        chunk.claim(volumeIndex, LongSet.of());
        return chunk;
    }

    private void sweepRanges(Runnable betweenSteps) {
        RangeUpdater updater =
                new RangeUpdater(new ReplicaUpdater(blocks, locations), buffer, new ClaimedChunks(buffer));
        for (int range : buffer.getRanges()) {
            updater.matchGroups(range);
            betweenSteps.run();
            updater.attachReplicas();
        }
    }
}
