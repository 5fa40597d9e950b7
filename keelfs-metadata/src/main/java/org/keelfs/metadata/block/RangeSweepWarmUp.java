package org.keelfs.metadata.block;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.keelfs.core.BlockId;
import org.keelfs.core.report.SlotGroup;
import org.keelfs.metadata.table.TableMemory;

/** The part of {@link ReportWarmUp} that buffers generated slot groups, and sweeps them into a scratch table. */
final class RangeSweepWarmUp {
    private static final int RANGE_BITS = 9;
    private static final int BLOCK_COUNT = 2000;
    private static final int VOLUME_COUNT = 30;
    private static final int BUFFER_BYTES = 2 << 20;
    private static final int OVERFLOWING_INDEX = 3;

    private final TableMemory memory;
    private final BlockTable blocks;
    private final ReplicaUpdater updater;
    private final long[] blockIds;

    RangeSweepWarmUp(TableMemory memory) {
        this.memory = memory;
        blocks = new BlockTable(memory);
        updater = new ReplicaUpdater(blocks, new ReplicaLocations(blocks, volumeIndex -> volumeIndex));
        blockIds = LongStream.generate(() -> blocks.allocate(1, 3, BlockTable.NO_BLOCK, new int[0]))
                .limit(BLOCK_COUNT)
                .toArray();
        LongStream.of(blockIds).skip(1).forEach(blockId -> blocks.close(blockId, blocks.getStamp(blockId), 1));
    }

    void runRounds(int sweepCount, BooleanSupplier isCancelled) {
        List<ByteString> reports =
                IntStream.range(0, VOLUME_COUNT).mapToObj(this::encodeGroups).toList();
        // Its many ranges collide in a hash table, as those of a large cluster do.
        GroupBuffer filledBuffer = new GroupBuffer(memory, BUFFER_BYTES, /* rangeBits= */ 0);
        int chunkCount = 0;
        while (filledBuffer.tryAdd(reports.get(chunkCount % VOLUME_COUNT)) != null) {
            chunkCount++;
        }

        GroupBuffer buffer = new GroupBuffer(memory, BUFFER_BYTES, RANGE_BITS);
        // The first chunk stays unclaimed.
        buffer.tryAdd(reports.getFirst());
        for (int volumeIndex = 0; volumeIndex < VOLUME_COUNT; volumeIndex++) {
            Objects.requireNonNull(buffer.tryAdd(reports.get(volumeIndex)))
                    .claim(volumeIndex, volumeIndex == 1 ? LongSet.of(blockIds[BLOCK_COUNT / 2]) : LongSet.of());
        }
        RangeUpdater rangeUpdater = new RangeUpdater(updater, buffer, new ClaimedChunks(buffer));
        GroupBuffer sparseBuffer = new GroupBuffer(memory, BUFFER_BYTES, RANGE_BITS);
        Objects.requireNonNull(sparseBuffer.tryAdd(reports.getLast())).claim(VOLUME_COUNT - 1, LongSet.of());
        RangeUpdater sparseUpdater = new RangeUpdater(updater, sparseBuffer, new ClaimedChunks(sparseBuffer));
        for (int sweep = 0; sweep < sweepCount && !isCancelled.getAsBoolean(); sweep++) {
            sweepRanges(sparseUpdater, sparseBuffer.getRanges());
            sweepRanges(rangeUpdater, buffer.getRanges());
        }
    }

    /** The length of the open block changes between the two steps. The first words are kept, so their replicas repeat. */
    private void sweepRanges(RangeUpdater rangeUpdater, int[] ranges) {
        for (int range : ranges) {
            rangeUpdater.matchGroups(range);
            blocks.setOpenLength(blockIds[0], 1);
            rangeUpdater.attachReplicas();
            blocks.setOpenLength(blockIds[0], 0);
        }
        ReplicaMap map = blocks.getReplicaMap();
        for (int index = OVERFLOWING_INDEX; index < BLOCK_COUNT; index++) {
            int slot = BlockId.getSlot(blockIds[index]);
            if (index == OVERFLOWING_INDEX) {
                map.lock(slot);
                map.writeReplicasAndUnlock(slot, List.of(), false);
            } else {
                map.unlock(slot, 0);
            }
        }
    }

    /** The groups of volume 0 list a wrong length in one range. */
    private ByteString encodeGroups(int volumeIndex) {
        ByteBuffer encoded = SlotGroup.getEmptyBuffer();
        SlotGroup group = new SlotGroup();
        int range = 0;
        for (int index = 0; index < BLOCK_COUNT; index++) {
            long blockId = blockIds[index];
            if (Math.floorMod(volumeIndex - 7 * index, VOLUME_COUNT) < getReplicaCount(index)) {
                if (BlockId.getSlot(blockId) >>> RANGE_BITS != range) {
                    group.encode(encoded);
                    group.clear();
                    range++;
                }
                long lengthError = volumeIndex == 0 && range == 1 ? 1 : 0;
                group.add(blockId, blocks.getStamp(blockId), blocks.getLength(blockId) + lengthError);
            }
        }
        group.encode(encoded);
        return ByteString.copyFrom(encoded.flip());
    }

    private static int getReplicaCount(int blockIndex) {
        return blockIndex == OVERFLOWING_INDEX ? 5 : Math.min(3, (blockIndex + 1) % 20);
    }
}
