package org.keelfs.bench.repair;

import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;

/** An open loop of checked reads of the stored files, and of small writes that are read back. */
final class ClientTraffic implements AutoCloseable {
    private static final int CLIENT_COUNT = 8;
    private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final int OPERATION_BYTES = 64 * 1024;
    private static final int READS_PER_WRITE = 3;

    private final StoredFiles files;
    private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(CLIENT_COUNT);
    private final AtomicInteger nextFileIndex;
    private final LongAdder operationCount = new LongAdder();
    private final LongAdder failureCount = new LongAdder();
    private final LongAccumulator longestNanos = new LongAccumulator(Math::max, 0);

    ClientTraffic(StoredFiles files) {
        this.files = files;
        nextFileIndex = new AtomicInteger(files.dataset().blockCount());
        SplittableRandom seeds = new SplittableRandom(files.dataset().seed());
        for (int clientIndex = 0; clientIndex < CLIENT_COUNT; clientIndex++) {
            RandomGenerator random = seeds.split();
            AtomicLong dueNanos = new AtomicLong(System.nanoTime());
            executor.scheduleAtFixedRate(
                    () -> runOperation(random, dueNanos.getAndAdd(INTERVAL_NANOS)),
                    0,
                    INTERVAL_NANOS,
                    TimeUnit.NANOSECONDS);
        }
    }

    void stopAndReport(Results results) {
        close();
        results.put("clientOperationCount", operationCount.sum());
        results.put("longestClientOperationSeconds", (double) longestNanos.get() / 1e9);
        results.addViolations(failureCount.sum(), "client operations failed or read wrong bytes");
    }

    @Override
    public void close() {
        executor.close();
    }

    private void runOperation(RandomGenerator random, long dueNanos) {
        int blockSize = files.dataset().blockSize();
        try {
            if (random.nextInt(READS_PER_WRITE + 1) == 0) {
                int fileIndex = nextFileIndex.getAndIncrement();
                files.writeFile(fileIndex, OPERATION_BYTES);
                files.verifyRange(fileIndex, 0, OPERATION_BYTES);
            } else {
                long offset = random.nextInt(blockSize);
                files.verifyRange(
                        random.nextInt(files.dataset().blockCount()),
                        offset,
                        Math.min(blockSize, offset + OPERATION_BYTES));
            }
        } catch (IOException | RuntimeException e) {
            Progress.print(e.toString());
            failureCount.increment();
        }
        operationCount.increment();
        longestNanos.accumulate(System.nanoTime() - dueNanos);
    }
}
