package org.keelfs.metadata.block;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.keelfs.core.BlockId;
import org.keelfs.core.report.FullReportChunkCodec;
import org.keelfs.core.report.ReplicaBatch;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.SlotGroup;
import org.keelfs.core.report.proto.FullReportChunk;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.metadata.table.TableMemory;

/**
 * Applies generated full reports to a scratch table, so that the JIT compiler has compiled that code before the first real
 * one. Until it has, all report threads write to the same profiling counters, and together are slower than one
 * (journal/0033). The full reports take every branch, because a branch that was never taken is compiled as a deoptimization.
 */
public final class ReportWarmUp {
    private static final int BLOCK_COUNT = 300;
    private static final int ROUND_COUNT = 400;

    /** Calls the sweep's loops over rows more than 2,048 times, after which the JVM optimizes them. */
    private static final int SWEEP_COUNT = 100;

    private static final int OVERFLOW_INTERVAL = 50;

    /** Creates an overflow record, repeats one of its entries, and outgrows it. */
    private static final int[] OVERFLOWING_VOLUMES = {0, 1, 2, 3, 3, 4};

    /** One thread for the range sweep, and two for reports by volume, so that a lock is sometimes contended. */
    public static final int THREAD_COUNT = 3;

    private final BlockTable blocks;
    private final ReplicaUpdater updater;
    private final long[] blockIds;

    private ReportWarmUp(TableMemory memory) {
        blocks = new BlockTable(memory);
        updater = new ReplicaUpdater(blocks, new ReplicaLocations(blocks, volumeIndex -> volumeIndex));
        blockIds = LongStream.generate(() -> blocks.allocate(1, 3, BlockTable.NO_BLOCK, new int[0]))
                .limit(BLOCK_COUNT)
                .toArray();
        LongStream.of(blockIds).skip(1).forEach(blockId -> blocks.close(blockId, blocks.getStamp(blockId), blockId));
    }

    /** Runs on {@code pool}, with memory from {@code memoryFactory} that it closes at the end. */
    public static void start(Executor pool, Supplier<TableMemory> memoryFactory) {
        pool.execute(() -> {
            TableMemory memory = memoryFactory.get();
            ReportWarmUp warmUp = new ReportWarmUp(memory);
            AtomicInteger runningCount = new AtomicInteger(THREAD_COUNT);
            for (int thread = 0; thread < THREAD_COUNT; thread++) {
                Runnable rounds = thread == 0 ? () -> runSweeps(memory, SWEEP_COUNT, () -> false) : warmUp::runRounds;
                pool.execute(() -> {
                    rounds.run();
                    if (runningCount.decrementAndGet() == 0) {
                        memory.close();
                    }
                });
            }
        });
    }

    /** Runs only range sweeps, on the calling thread, until {@code sweepCount} have ended or {@code isCancelled} holds. */
    public static void runSweeps(TableMemory memory, int sweepCount, BooleanSupplier isCancelled) {
        new RangeSweepWarmUp(memory).runRounds(sweepCount, isCancelled);
    }

    private void runRounds() {
        FullReportChunk entryChunk = createChunk();
        FullReportChunk groupChunk = createGroupChunk();
        ReplicaBatch batch = new ReplicaBatch();
        LongSet noBlockIds = new LongOpenHashSet();
        LongSet skippedBlockIds = LongOpenHashSet.of(blockIds[BLOCK_COUNT - 1]);
        for (int round = 0; round < ROUND_COUNT; round++) {
            // Three volumes fill the words, each then reports again, and now and then a fourth overflows them.
            for (int index = 0; index < OVERFLOWING_VOLUMES.length; index++) {
                int volumeIndex =
                        round % OVERFLOW_INTERVAL == 0 ? OVERFLOWING_VOLUMES[index] : index % ReplicaMap.INLINE_COUNT;
                LongSet skipped = index == 0 ? skippedBlockIds : noBlockIds;
                FullReportChunk chunk = round % 4 == 0 ? entryChunk : groupChunk;
                FullReportChunkCodec.decode(chunk, batch);
                updater.applyBatch(volumeIndex, batch, skipped, new ReplicaDigest());
                SlotGroup.decodeGroups(
                        chunk.getSlotGroups(),
                        group -> updater.applyGroup(volumeIndex, group, batch, skipped, new ReplicaDigest()));
            }
            clearReplicas();
        }
    }

    /** One block is open, and one entry each has another status, stamp, length and id than its row. */
    private FullReportChunk createChunk() {
        ReplicaBatch batch = new ReplicaBatch();
        for (int index = 0; index < BLOCK_COUNT; index++) {
            long blockId = blockIds[index];
            batch.add(
                    index == 4 ? BlockId.of(BlockId.getSlot(blockId), 1) : blockId,
                    blocks.getStamp(blockId) + (index == 2 ? BLOCK_COUNT : 0),
                    blocks.getLength(blockId) + (index == 3 ? 1 : 0),
                    index == 1 ? ReplicaStatus.REPLICA_STATUS_UNFINALIZED : ReplicaStatus.REPLICA_STATUS_FINALIZED);
        }
        return FullReportChunkCodec.encode("", batch);
    }

    /** The last group does not match. */
    private FullReportChunk createGroupChunk() {
        ByteBuffer buffer = SlotGroup.getEmptyBuffer();
        SlotGroup group = new SlotGroup();
        for (long blockId : blockIds) {
            group.add(blockId, blocks.getStamp(blockId), blocks.getLength(blockId));
            if (group.size() == BLOCK_COUNT / 6) {
                group.encode(buffer);
                group.clear();
            }
        }
        group.add(blockIds[1], 0, 0);
        group.encode(buffer);
        return FullReportChunkCodec.encode("", new ReplicaBatch()).toBuilder()
                .setSlotGroups(ByteString.copyFrom(buffer.flip()))
                .build();
    }

    private void clearReplicas() {
        for (long blockId : blockIds) {
            blocks.getReplicaMap().lock(BlockId.getSlot(blockId));
            blocks.getReplicaMap().writeReplicasAndUnlock(BlockId.getSlot(blockId), List.of(), false);
        }
    }
}
