package org.keelfs.bench.stream;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import org.apache.hadoop.fs.Path;
import org.keelfs.bench.deployment.RunOptions.SystemKind;
import org.keelfs.bench.stream.DriverGroup.Throughput;

/**
 * Runs workloads on one cluster at one sync delay. Reads sync nothing, so they count only without a delay; with one, they only verify.
 *
 * @param localFile what the clients other than Hadoop's write; Hadoop's write as many bytes
 */
record MatrixRun(
        MatrixCluster target,
        SlowSyncs syncs,
        int delayMillis,
        java.nio.file.Path localFile,
        Duration phaseDuration,
        long seed,
        MatrixTable table) {
    private static final Path DIRECTORY = new Path("/stream-matrix");
    private static final int PARALLEL_CLIENT_COUNT = 4;
    private static final int REPLICATION = 3;

    enum Workload {
        JAVA,
        JAVA4,
        DEEP,
        PLUGIN,
        PLUGIN4,
        RCLONE,
        DELTALAKE,
        HTTP,
        SMALL,
        SMALL_PLUGIN,
        FLUSH,
        RANDOM
    }

    private interface Transfer {
        Duration run() throws IOException;
    }

    private interface Phase {
        Throughput run() throws IOException;
    }

    private interface JavaWorkload {
        void run(PhaseRunner runner) throws IOException;
    }

    void runWorkload(Workload workload) throws IOException {
        target.awaitDeletions();
        syncs.setDelay(Duration.ofMillis(delayMillis));
        DataCluster plain = target.cluster();
        FileTransfer file = new FileTransfer(target, localFile, new Path(DIRECTORY, "file"));
        switch (workload) {
            case JAVA -> runStreams("Java", plain, 1, true);
            case JAVA4 -> runStreams("Java x4", plain, PARALLEL_CLIENT_COUNT, true);
            case DEEP -> runStreams("Deep window", target.withDeepWindow(), 1, false);
            case PLUGIN -> runStreams("Plugin", target.withPlugin(), 1, false);
            case PLUGIN4 -> runStreams("Plugin x4", target.withPlugin(), PARALLEL_CLIENT_COUNT, false);
            case RCLONE -> runTransfers("rclone", file::writeWithRclone, file::readWithRclone);
            case DELTALAKE -> runTransfers("deltalake", file::writeWithDeltalake, file::readWithDeltalake);
            case HTTP -> runTransfers("HTTP", file::writeWithHttp, file::readWithHttp);
            case SMALL -> runOperations("Small files", plain, DataClient::writeSmallFile);
            case SMALL_PLUGIN -> runOperations("Plugin small files", target.withPlugin(), DataClient::writeSmallFile);
            // HDFS saves a record only with hsync.
            case FLUSH ->
                runOperations(
                        "Flushes",
                        plain,
                        target.system() == SystemKind.HDFS ? DataClient::syncRecord : DataClient::flushRecord);
            case RANDOM -> runPositionalReads();
        }
        syncs.setDelay(Duration.ZERO);
        target.deleteFiles(DIRECTORY);
    }

    private void runStreams(String client, DataCluster cluster, int clientCount, boolean measuresReads)
            throws IOException {
        long fileBytes = Files.size(localFile) / Math.min(2, clientCount);
        runClients(cluster, clientCount, runner -> {
            measurePhase(
                    client + " write",
                    fileBytes / 1e9,
                    () -> runner.runPhase(Duration.ZERO, writer -> writer.writeLargeFile(fileBytes))
                            .throughput());
            if (measuresReads && delayMillis == 0) {
                measurePhase(
                        client + " read",
                        fileBytes / 1e9,
                        () -> runner.runPhase(phaseDuration, DataClient::readLargeFile)
                                .throughput());
            } else {
                runner.runPhase(Duration.ZERO, DataClient::readLargeFile);
            }
        });
    }

    private void runTransfers(String client, Transfer write, Transfer read) throws IOException {
        double gigabytes = Files.size(localFile) / 1e9;
        measurePhase(
                client + " write",
                gigabytes,
                () -> new Throughput(1, write.run().toNanos()));
        if (delayMillis == 0) {
            measurePhase(
                    client + " read",
                    gigabytes,
                    () -> new Throughput(1, read.run().toNanos()));
        } else {
            read.run();
        }
    }

    private void runOperations(String measure, DataCluster cluster, PhaseRunner.Operation operation)
            throws IOException {
        runClients(cluster, PARALLEL_CLIENT_COUNT, runner -> {
            measurePhase(
                    measure,
                    1e-3,
                    () -> runner.runPhase(phaseDuration, operation).throughput());
            runner.runPhase(Duration.ZERO, DataClient::verifyRemainingFiles);
        });
    }

    private void runPositionalReads() throws IOException {
        if (delayMillis == 0) {
            long fileBytes = Files.size(localFile) / PARALLEL_CLIENT_COUNT;
            runClients(target.cluster(), PARALLEL_CLIENT_COUNT, runner -> {
                runner.runPhase(Duration.ZERO, writer -> writer.writeLargeFile(fileBytes));
                measurePhase(
                        "Positional reads",
                        1e-3,
                        () -> runner.runPhase(phaseDuration, DataClient::readRandomRange)
                                .throughput());
            });
        }
    }

    private void runClients(DataCluster cluster, int clientCount, JavaWorkload workload) throws IOException {
        try (DriverGroup drivers = new DriverGroup(cluster.clientConfiguration(), DIRECTORY, 1, 0);
                PhaseRunner runner = new PhaseRunner(cluster, drivers, clientCount, seed)) {
            workload.run(runner);
        }
    }

    private void measurePhase(String measure, double unitsPerOperation, Phase phase) throws IOException {
        double startCpuSeconds = target.cluster().getStorageCpuSeconds();
        long startSyncCount = syncs.getSyncCount();
        Throughput throughput = phase.run();
        double unitCount = throughput.operationCount() * unitsPerOperation;
        table.addSample(
                measure,
                delayMillis,
                target.system(),
                new MatrixTable.Sample(
                        throughput.getOperationsPerSecond() * unitsPerOperation * 1e3,
                        (target.cluster().getStorageCpuSeconds() - startCpuSeconds) / unitCount,
                        (syncs.getSyncCount() - startSyncCount) / (REPLICATION * unitCount)));
    }
}
