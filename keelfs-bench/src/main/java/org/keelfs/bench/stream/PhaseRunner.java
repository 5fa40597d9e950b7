package org.keelfs.bench.stream;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.hadoop.fs.Path;
import org.keelfs.bench.stream.DriverGroup.Throughput;

/** Runs one operation on all clients at once, each in a closed loop on its own thread. */
final class PhaseRunner implements Closeable {
    interface Operation {
        void run(DataClient client) throws IOException;
    }

    /**
     * @param throughput that of all drivers together
     * @param latencies the time of each of this driver's operations, in nanoseconds
     */
    record Measurement(Throughput throughput, double storageCpuSeconds, Histogram latencies) {}

    private final DataCluster cluster;
    private final DriverGroup drivers;
    private final List<DataClient> clients = new ArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();

    PhaseRunner(DataCluster cluster, DriverGroup drivers, int clientCount, long seed) throws IOException {
        this.cluster = cluster;
        this.drivers = drivers;
        SplittableRandom random = new SplittableRandom(seed);
        for (int index = 0; index < clientCount; index++) {
            clients.add(new DataClient(
                    cluster.clientConfiguration(),
                    new Path(drivers.getDriverDirectory(), "client-" + index),
                    random.split()));
        }
    }

    /** Every client runs {@code operation} once, and again until {@code duration} has passed. */
    Measurement runPhase(Duration duration, Operation operation) throws IOException {
        Histogram latencies = new ConcurrentHistogram(Duration.ofHours(1).toNanos(), 2);
        double startCpuSeconds = cluster.getStorageCpuSeconds();
        long startNanos = System.nanoTime();
        List<Callable<Void>> tasks = new ArrayList<>();
        for (DataClient client : clients) {
            tasks.add(() -> {
                do {
                    long operationStartNanos = System.nanoTime();
                    operation.run(client);
                    latencies.recordValue(System.nanoTime() - operationStartNanos);
                } while (System.nanoTime() - startNanos < duration.toNanos());
                return null;
            });
        }
        try {
            for (Future<Void> result : threads.invokeAll(tasks)) {
                result.get();
            }
        } catch (ExecutionException e) {
            throw new IOException("a client failed: " + e.getCause(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while clients were running");
        }
        Throughput throughput = new Throughput(latencies.getTotalCount(), System.nanoTime() - startNanos);
        double cpuSeconds = cluster.getStorageCpuSeconds() - startCpuSeconds;
        return new Measurement(drivers.combineResults(throughput), cpuSeconds, latencies);
    }

    @Override
    public void close() throws IOException {
        threads.close();
        for (DataClient client : clients) {
            client.close();
        }
    }
}
