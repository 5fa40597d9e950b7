package org.keelfs.bench.stream;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.deployment.RunOptions;
import org.keelfs.bench.stream.PhaseRunner.Measurement;
import org.keelfs.core.config.ConfigurationException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code keelfs-bench stream}. */
@Command(
        name = "stream",
        description = "Measures the data path at replication 3, with a sync at close: streaming writes and reads,"
                + " random 64 KiB reads, 4 KiB files and hflush. Each phase runs once untimed first.")
public final class StreamCommand implements Callable<Integer> {
    enum Phase {
        STREAM,
        RANDOM,
        SMALL,
        FLUSH
    }

    @Mixin
    private RunOptions options;

    @Option(
            names = "--client-conf",
            paramLabel = "DIR",
            description = "Uses the running cluster that the Hadoop configuration in DIR names, and leaves its files"
                    + " under /stream/seed-N there. CPU and memory are then not reported.")
    private @Nullable Path clientConfDirectory;

    @Option(
            names = "--drivers",
            paramLabel = "N",
            description = "The number of machines that run this command together, with --client-conf and the same seed."
                    + " Each reports the throughput of all. Default: ${DEFAULT-VALUE}.")
    private int driverCount = 1;

    @Option(
            names = "--driver-index",
            paramLabel = "N",
            description = "This machine's index among the --drivers, from 0.")
    private int driverIndex;

    @Option(names = "--nodes", paramLabel = "N", description = "The storage node count. Default: ${DEFAULT-VALUE}.")
    private int nodeCount = 3;

    @Option(names = "--clients", paramLabel = "N", description = "The client count. Default: ${DEFAULT-VALUE}.")
    private int clientCount = 4;

    @Option(
            names = "--file-mib",
            paramLabel = "N",
            description = "The size of each client's streamed file, in MiB. Default: ${DEFAULT-VALUE}.")
    private int fileMebibytes = 512;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "The length of each phase other than the streaming write. Default: ${DEFAULT-VALUE}.")
    private double phaseSeconds = 5;

    @Option(
            names = "--phases",
            paramLabel = "PHASE",
            split = ",",
            description = "Some of stream, random, small and flush. Default: all.")
    private Set<Phase> phases = EnumSet.allOf(Phase.class);

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        if (nodeCount < 3 || clientCount < 1 || fileMebibytes < 1 || !(phaseSeconds > 0)) {
            throw new ConfigurationException(
                    "expected --nodes >= 3 and positive --clients, --file-mib and --duration, got " + nodeCount + ", "
                            + clientCount + ", " + fileMebibytes + " and " + phaseSeconds);
        }
        if (driverIndex < 0 || driverIndex >= driverCount || (driverCount > 1 && clientConfDirectory == null)) {
            throw new ConfigurationException(
                    "expected 0 <= --driver-index < --drivers, and --client-conf for more than one" + " driver, got "
                            + driverIndex + " and " + driverCount);
        }
        Results results = new Results(command.name(), options);

        results.put("clients", clientCount * driverCount);
        options.runInDirectory(results, runDirectory -> {
            try (DataCluster cluster = startCluster(runDirectory.resolve("cluster"));
                    DriverGroup drivers = new DriverGroup(
                            cluster.clientConfiguration(),
                            new org.apache.hadoop.fs.Path("/stream/seed-" + options.getSeed()),
                            driverCount,
                            driverIndex);
                    PhaseRunner runner = new PhaseRunner(
                            cluster, drivers, clientCount, options.getSeed() * driverCount + driverIndex)) {
                runPhases(runner, results);
                if (clientConfDirectory == null) {
                    results.put("nodes", nodeCount);
                    results.put("residentBytes", cluster.getPeakResidentBytes());
                }
            }
        });
        return results.print(command.commandLine().getOut());
    }

    private DataCluster startCluster(Path directory) throws IOException {
        if (clientConfDirectory != null) {
            return DataCluster.connect(clientConfDirectory);
        }
        return switch (options.getSystem()) {
            case KEELFS -> DataCluster.startKeelfs(directory, nodeCount, options.getSettings());
            case HDFS -> DataCluster.startHdfs(directory, nodeCount, options.getSettings());
        };
    }

    private void runPhases(PhaseRunner runner, Results results) throws IOException {
        long fileBytes = (long) fileMebibytes << 20;
        Duration duration = Duration.ofNanos((long) (phaseSeconds * 1e9));
        if (phases.contains(Phase.STREAM)) {
            putStream(
                    results,
                    "write",
                    fileBytes,
                    measurePhase(runner, Duration.ZERO, client -> client.writeLargeFile(fileBytes)));
            putStream(results, "read", fileBytes, measurePhase(runner, duration, DataClient::readLargeFile));
        } else if (phases.contains(Phase.RANDOM)) {
            runner.runPhase(Duration.ZERO, client -> client.writeLargeFile(fileBytes));
        }
        if (phases.contains(Phase.RANDOM)) {
            putOperations(results, "randomRead", measurePhase(runner, duration, DataClient::readRandomRange));
        }
        if (phases.contains(Phase.SMALL)) {
            putOperations(results, "smallFile", measurePhase(runner, duration, DataClient::writeSmallFile));
        }
        if (phases.contains(Phase.FLUSH)) {
            putOperations(results, "flush", measurePhase(runner, duration, DataClient::flushRecord));
        }
        runner.runPhase(Duration.ZERO, DataClient::verifyRemainingFiles);
    }

    private static Measurement measurePhase(PhaseRunner runner, Duration duration, PhaseRunner.Operation operation)
            throws IOException {
        runner.runPhase(duration, operation);
        return runner.runPhase(duration, operation);
    }

    private void putStream(Results results, String name, long fileBytes, Measurement measurement) {
        double gigabytes = measurement.throughput().operationCount() * fileBytes / 1e9;
        results.put(name + "MegabytesPerSecond", measurement.throughput().getOperationsPerSecond() * fileBytes / 1e6);
        if (clientConfDirectory == null) {
            results.put(name + "CpuSecondsPerGigabyte", measurement.storageCpuSeconds() / gigabytes);
        }
        Progress.print("finished " + name);
    }

    private void putOperations(Results results, String name, Measurement measurement) {
        long operationCount = measurement.throughput().operationCount();
        results.put(name + "PerSecond", measurement.throughput().getOperationsPerSecond());
        results.put(name + "P99Millis", measurement.latencies().getValueAtPercentile(99) / 1e6);
        if (clientConfDirectory == null) {
            results.put(name + "CpuMicros", measurement.storageCpuSeconds() * 1e6 / operationCount);
        }
        Progress.print("finished " + name);
    }
}
