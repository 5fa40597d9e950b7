package org.keelfs.metadata.block;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.keelfs.core.BlockId;
import org.keelfs.core.report.ReplicaBatch;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.SnapshotChunkCodec;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.core.report.proto.SnapshotChunk;
import org.keelfs.metadata.table.NativeTableMemory;

/**
 * Applies 285 million replicas in memory, three times, with atomic updates or with one owner for each slot range. The
 * arguments are {@code atomic} or {@code partitioned}, the thread count, and whether to touch the map first.
 */
final class ReportApplicationProbe {
    private static final int VOLUMES_PER_LAYER = 3_600;
    private static final int STRIPE_COUNT = 26_388;
    private static final int BLOCK_COUNT = VOLUMES_PER_LAYER * STRIPE_COUNT;
    private static final int PARTITION_COUNT = 128;
    private static final int SLOTS_PER_PARTITION = BLOCK_COUNT / PARTITION_COUNT + 1;
    private static final int CHUNKS_PER_ROUND = 900;
    private static final int PREFETCH_COUNT = 256;
    private static final long[] MULTIPLIERS = {497, 781, 923, 1207, 1349, 1633, 2059, 2201};
    private static final ThreadLocal<ReplicaBatch> BATCH = ThreadLocal.withInitial(ReplicaBatch::new);

    private record Chunk(int volumeIndex, SnapshotChunk message) {}

    private final BlockTable blocks = new BlockTable(new NativeTableMemory());
    private final BlockRows rows = blocks.getRows();
    private final ReplicaMap map = blocks.getReplicaMap();
    private final ReplicaUpdater updater = new ReplicaUpdater(blocks, new ReplicaLocations(blocks, volume -> volume));
    private final AtomicLong processorNanos = new AtomicLong();
    private final AtomicLong resultSum = new AtomicLong();
    private final List<Chunk> chunks;
    private final int threadCount;

    private ReportApplicationProbe(int threadCount) {
        this.threadCount = threadCount;
        for (int slot = 1; slot <= BLOCK_COUNT; slot++) {
            rows.setReuseCount(slot, getReuseCount(slot));
            rows.setVersion(slot, BlockRows.CLOSED, getStamp(slot), getLength(slot));
        }
        chunks = new ArrayList<>(IntStream.range(0, 3 * VOLUMES_PER_LAYER)
                .parallel()
                .boxed()
                .flatMap(ReportApplicationProbe::createChunks)
                .toList());
        Collections.shuffle(chunks, new Random(1));
    }

    public static void main(String[] arguments) {
        ReportApplicationProbe probe = new ReportApplicationProbe(Integer.parseInt(arguments[1]));
        for (int run = 0; run < 3; run++) {
            probe.measureRun(arguments[0].equals("partitioned"), Boolean.parseBoolean(arguments[2]), run > 0);
        }
        System.out.println();
    }

    private void measureRun(boolean partitioned, boolean touchesMap, boolean clearsMap) {
        if (clearsMap) {
            IntStream.rangeClosed(1, BLOCK_COUNT).parallel().forEach(slot -> map.unlock(slot, 0));
            map.addCoveredBlocks(-BLOCK_COUNT);
        }
        processorNanos.set(0);
        long startNanos = System.nanoTime();
        if (touchesMap) {
            runParallel(
                    PARTITION_COUNT,
                    index -> map.touchPages(index * SLOTS_PER_PARTITION, (index + 1) * SLOTS_PER_PARTITION));
        }
        if (partitioned) {
            applyPartitioned();
        } else {
            runParallel(chunks.size(), index -> {
                SnapshotChunkCodec.decode(chunks.get(index).message(), BATCH.get());
                updater.applyBatch(chunks.get(index).volumeIndex(), BATCH.get(), LongSet.of(), new ReplicaDigest());
            });
        }
        if (map.getCoveredBlockCount() != BLOCK_COUNT) {
            throw new AssertionError("covered block count is " + map.getCoveredBlockCount());
        }
        System.out.printf(
                "%.2f s, %.0f ns; ",
                (System.nanoTime() - startNanos) / 1e9, processorNanos.get() / (3.0 * BLOCK_COUNT));
    }

    /** Each round decodes one chunk for each node, and then lets every owner apply its range of all of them. */
    private void applyPartitioned() {
        List<ReplicaBatch> batches =
                Stream.generate(ReplicaBatch::new).limit(CHUNKS_PER_ROUND).toList();
        int[][] rangeStarts = new int[CHUNKS_PER_ROUND][PARTITION_COUNT + 1];
        for (int first = 0; first < chunks.size(); first += CHUNKS_PER_ROUND) {
            List<Chunk> round = chunks.subList(first, Math.min(chunks.size(), first + CHUNKS_PER_ROUND));
            runParallel(
                    round.size(), index -> decodeAndSplit(round.get(index), batches.get(index), rangeStarts[index]));
            runParallel(PARTITION_COUNT, partition -> {
                int[] slots = new int[PREFETCH_COUNT];
                long coveredCount = 0;
                for (int index = 0; index < round.size(); index++) {
                    coveredCount += applyRange(
                            round.get(index).volumeIndex(),
                            batches.get(index),
                            rangeStarts[index][partition],
                            rangeStarts[index][partition + 1],
                            slots);
                }
                map.addCoveredBlocks(coveredCount);
            });
        }
    }

    private void decodeAndSplit(Chunk chunk, ReplicaBatch batch, int[] rangeStarts) {
        SnapshotChunkCodec.decode(chunk.message(), batch);
        ReplicaDigest digest = new ReplicaDigest();
        batch.addTo(digest);
        resultSum.addAndGet(digest.toMessage("").getHashSum());
        int index = 0;
        for (int partition = 0; partition <= PARTITION_COUNT; partition++) {
            while (index < batch.size() && BlockId.getSlot(batch.getBlockId(index)) < partition * SLOTS_PER_PARTITION) {
                index++;
            }
            rangeStarts[partition] = index;
        }
    }

    private int applyRange(int volumeIndex, ReplicaBatch batch, int fromIndex, int toIndex, int[] slots) {
        int coveredCount = 0;
        for (int start = fromIndex; start < toIndex; start += PREFETCH_COUNT) {
            int count = Math.min(PREFETCH_COUNT, toIndex - start);
            for (int offset = 0; offset < count; offset++) {
                slots[offset] = BlockId.getSlot(batch.getBlockId(start + offset));
            }
            if (map.prefetchSlots(slots, count) == Long.MIN_VALUE) {
                resultSum.incrementAndGet();
            }
            for (int index = start; index < start + count; index++) {
                int slot = slots[index - start];
                long word = map.getWord(slot);
                if (rows.isExpected(slot)
                        && rows.matches(slot, batch.getBlockId(index), batch.getStamp(index), batch.getLength(index))
                        && !ReplicaMap.hasInlineVolume(word, volumeIndex)) {
                    map.unlock(slot, word << ReplicaMap.VOLUME_BITS | (volumeIndex + 1));
                    coveredCount += word == 0 ? 1 : 0;
                }
            }
        }
        return coveredCount;
    }

    private void runParallel(int taskCount, IntConsumer task) {
        AtomicInteger nextIndex = new AtomicInteger();
        List<Thread> threads = Stream.generate(() -> Thread.ofPlatform().start(() -> {
                    for (int index = nextIndex.getAndIncrement();
                            index < taskCount;
                            index = nextIndex.getAndIncrement()) {
                        task.accept(index);
                    }
                    processorNanos.addAndGet(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
                }))
                .limit(threadCount)
                .toList();
        for (Thread thread : threads) {
            try {
                thread.join();
            } catch (InterruptedException e) {
                throw new AssertionError(e);
            }
        }
    }

    /** Each of three layers of volumes holds every block once: one pseudo-random slot of each stripe for each volume. */
    private static Stream<Chunk> createChunks(int volumeIndex) {
        Stream.Builder<Chunk> volumeChunks = Stream.builder();
        ReplicaBatch batch = BATCH.get();
        batch.clear();
        for (int stripe = 0; stripe < STRIPE_COUNT; stripe++) {
            long hash = computeHash(-(stripe * 3 + volumeIndex / VOLUMES_PER_LAYER));
            int slot = 1
                    + stripe * VOLUMES_PER_LAYER
                    + (int) ((volumeIndex * MULTIPLIERS[(int) (hash & 7)] + (hash >>> 4)) % VOLUMES_PER_LAYER);
            batch.add(
                    BlockId.of(slot, getReuseCount(slot)),
                    getStamp(slot),
                    getLength(slot),
                    ReplicaStatus.REPLICA_STATUS_FINALIZED);
            if (batch.isFull() || stripe == STRIPE_COUNT - 1) {
                volumeChunks.add(new Chunk(volumeIndex, SnapshotChunkCodec.encode("", batch)));
                batch.clear();
            }
        }
        return volumeChunks.build();
    }

    private static int getReuseCount(int slot) {
        return (int) (computeHash(slot) % 3);
    }

    private static long getStamp(int slot) {
        return slot + (computeHash(slot) >>> 8) % 100_000_000;
    }

    private static long getLength(int slot) {
        long hash = computeHash(slot) >>> 4;
        return hash % 3 == 0 ? 1 + (hash >>> 8) % (128 << 20) : 128 << 20;
    }

    private static long computeHash(long value) {
        return HashCommon.murmurHash3(value + 77) >>> 1;
    }
}
