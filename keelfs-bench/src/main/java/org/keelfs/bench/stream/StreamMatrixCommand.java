package org.keelfs.bench.stream;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.deployment.RunOptions;
import org.keelfs.bench.stream.MatrixRun.Workload;
import org.keelfs.core.config.ConfigurationException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code keelfs-bench stream-matrix}. */
@Command(
        name = "stream-matrix",
        description = "Measures the data path of KeelFS and HDFS alternately, for every kind of client and with a delay"
                + " added to each sync of the storage nodes. It needs cc, rclone, and python3 with deltalake and"
                + " pyarrow. --set applies to KeelFS, and --system is refused.")
public final class StreamMatrixCommand implements Callable<Integer> {
    private static final int MIN_FILE_MEBIBYTES = 32;

    @Mixin
    private RunOptions options;

    @Option(
            names = "--workloads",
            paramLabel = "NAME",
            split = ",",
            description =
                    "Some of java, java4, deep, plugin, plugin4, rclone, deltalake, http, small, small_plugin, flush and"
                            + " random. Default: all.")
    private Set<Workload> workloads = EnumSet.allOf(Workload.class);

    @Option(
            names = "--sync-delays",
            paramLabel = "MS",
            split = ",",
            defaultValue = "0,10,25",
            description = "The milliseconds added to each sync. Default: ${DEFAULT-VALUE}.")
    private List<Integer> delaysMillis;

    @Option(
            names = "--rounds",
            paramLabel = "N",
            description = "The timed runs of each system, after an untimed one. Default: ${DEFAULT-VALUE}.")
    private int roundCount = 3;

    @Option(
            names = "--file-mib",
            paramLabel = "N",
            description = "The size of a streamed file in MiB; four clients write half as much each. Default:"
                    + " ${DEFAULT-VALUE}.")
    private int fileMebibytes = 512;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "The length of each phase that repeats an operation. Default: ${DEFAULT-VALUE}.")
    private double phaseSeconds = 2;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        validateOptions();
        if (!SlowSyncs.isPreloaded()) {
            return SlowSyncs.runPreloaded(
                    command.root().userObject().getClass(),
                    command.root().commandLine().getParseResult().originalArgs());
        }
        Results results = new Results(command.name(), options);
        PrintWriter output = command.commandLine().getOut();
        options.runInDirectory(results, directory -> {
            MatrixTable table = measureClusters(directory);
            table.putResults(results);
            output.print(table.formatTable());
            output.println(measureLimits(directory));
        });
        return results.print(output);
    }

    private void validateOptions() {
        if (command.commandLine().getParseResult().hasMatchedOption("--system")) {
            throw new ConfigurationException("stream-matrix measures both systems, so it takes no --system");
        }
        if (roundCount < 1
                || fileMebibytes < MIN_FILE_MEBIBYTES
                || !(phaseSeconds > 0)
                || delaysMillis.stream().anyMatch(delay -> delay < 0 || delay > 999)) {
            throw new ConfigurationException("expected positive --rounds and --duration, --file-mib >= "
                    + MIN_FILE_MEBIBYTES + " and --sync-delays from 0 to 999, got " + roundCount + ", " + phaseSeconds
                    + ", " + fileMebibytes + " and " + delaysMillis);
        }
    }

    private MatrixTable measureClusters(Path directory) throws IOException {
        Path localFile = directory.resolve("local-file");
        try (FileChannel file = FileChannel.open(localFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            HardwareLimits.writeBytes(file, getFileBytes());
            file.force(false);
        }
        MatrixTable table = new MatrixTable();
        try (MatrixCluster keelfs = MatrixCluster.startKeelfs(directory.resolve("keelfs"), options.getSettings());
                MatrixCluster hdfs = MatrixCluster.startHdfs(directory.resolve("hdfs"))) {
            runRound(List.of(keelfs, hdfs), List.of(0), localFile, new MatrixTable());
            for (int round = 1; round <= roundCount; round++) {
                Progress.print("round " + round + " of " + roundCount);
                runRound(
                        round % 2 == 0 ? List.of(hdfs, keelfs) : List.of(keelfs, hdfs), delaysMillis, localFile, table);
            }
        }
        return table;
    }

    private void runRound(List<MatrixCluster> clusters, List<Integer> delays, Path localFile, MatrixTable table)
            throws IOException {
        SlowSyncs syncs = new SlowSyncs();
        Duration phaseDuration = Duration.ofNanos((long) (phaseSeconds * 1e9));
        for (Workload workload : workloads) {
            for (int delayMillis : delays) {
                for (MatrixCluster cluster : clusters) {
                    new MatrixRun(cluster, syncs, delayMillis, localFile, phaseDuration, options.getSeed(), table)
                            .runWorkload(workload);
                }
            }
        }
    }

    private String measureLimits(Path directory) throws IOException {
        double[] diskRates = new double[roundCount];
        double[] loopbackRates = new double[roundCount];
        for (int round = 0; round < roundCount; round++) {
            diskRates[round] = HardwareLimits.measureDiskWrite(directory, getFileBytes());
            loopbackRates[round] = HardwareLimits.measureLoopback(getFileBytes());
        }
        return "One thread, MB/s: disk " + MatrixTable.formatRange(diskRates) + ", loopback "
                + MatrixTable.formatRange(loopbackRates);
    }

    private long getFileBytes() {
        return (long) fileMebibytes << 20;
    }
}
