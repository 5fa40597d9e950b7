package org.keelfs.bench.stream;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.keelfs.cli.support.Polling;

/**
 * The benchmark processes that load one cluster from different machines. They exchange their results through the file
 * system under test, which also makes them start each phase together.
 */
final class DriverGroup implements Closeable {
    private static final Duration PHASE_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    record Throughput(long operationCount, long elapsedNanos) {
        double getOperationsPerSecond() {
            return operationCount * 1e9 / elapsedNanos;
        }
    }

    private final FileSystem fileSystem;
    private final Path directory;
    private final int driverCount;
    private final int driverIndex;
    private int phaseCount;

    DriverGroup(Configuration configuration, Path directory, int driverCount, int driverIndex) throws IOException {
        this.fileSystem = FileSystem.newInstance(configuration);
        this.directory = directory;
        this.driverCount = driverCount;
        this.driverIndex = driverIndex;
    }

    /** Returns the directory for this driver's files. */
    Path getDriverDirectory() {
        return new Path(directory, "driver-" + driverIndex);
    }

    /** Waits until every driver has finished the phase, and returns all their operations over the longest time. */
    Throughput combineResults(Throughput own) throws IOException {
        Path phaseDirectory = new Path(directory, "phase-" + phaseCount++);
        fileSystem.mkdirs(
                new Path(phaseDirectory, driverIndex + "_" + own.operationCount() + "_" + own.elapsedNanos()));
        Polling.waitUntil(
                PHASE_TIMEOUT,
                POLL_INTERVAL,
                "exactly " + driverCount + " results in " + phaseDirectory,
                () -> fileSystem.listStatus(phaseDirectory).length == driverCount);
        long operationCount = 0;
        long elapsedNanos = 0;
        for (FileStatus result : fileSystem.listStatus(phaseDirectory)) {
            String[] fields = result.getPath().getName().split("_", -1);
            operationCount += Long.parseLong(fields[1]);
            elapsedNanos = Math.max(elapsedNanos, Long.parseLong(fields[2]));
        }
        return new Throughput(operationCount, elapsedNanos);
    }

    @Override
    public void close() throws IOException {
        fileSystem.close();
    }
}
