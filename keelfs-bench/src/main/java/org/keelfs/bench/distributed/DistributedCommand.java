package org.keelfs.bench.distributed;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.deployment.BenchOptions;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.bench.keelfs.KeelfsDeployment;
import org.keelfs.bench.profile.Trace;
import org.keelfs.bench.profile.TraceFile;
import org.keelfs.cli.support.Output;
import org.keelfs.cli.support.Polling;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** One machine's part of a benchmark. It prints a JSON line for each interval until its duration ends or it gets SIGTERM. */
abstract class DistributedCommand implements Callable<Integer> {
    @Mixin
    private BenchOptions options;

    @Option(
            names = "--fleet-hosts",
            paramLabel = "HOST",
            split = ",",
            required = true,
            description =
                    "The machines that run 'fleet', in the same order in every command. Each entry gets at least one process, so 20 entries give each rack its own.")
    private List<String> hostNames;

    @Option(
            names = "--first-port",
            paramLabel = "PORT",
            defaultValue = "10000",
            description = "The first port of the first storage node. Default: ${DEFAULT-VALUE}.")
    private int firstPort;

    @Option(names = "--duration", description = "How long to measure, such as 30m. Default: until SIGTERM.")
    private Duration duration = Polling.NO_TIMEOUT;

    @Option(
            names = "--block-ids",
            paramLabel = "FILE",
            description =
                    "Receives, at the end, the ids of the written blocks that the fleet deleted, or that the load kept. An id in both is a needless order.")
    private @Nullable Path blockIdFile;

    @Option(names = "--trace", paramLabel = "FILE", description = "The file to append a trace to, for 'profile'.")
    private @Nullable Path traceFile;

    @Spec
    private CommandSpec command;

    private volatile boolean stopRequested;

    /** Runs this machine's part, and stops every process that it started. */
    abstract void runPart(Path runDirectory, Results results) throws IOException;

    @Override
    public final Integer call() throws IOException {
        CompletableFuture<Boolean> completion = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stopRequested = true;
            completion.join();
        }));
        try {
            Results results = new Results(command.name(), options);
            options.runInDirectory(results, runDirectory -> runPart(runDirectory, results));
            return results.print(command.commandLine().getOut());
        } finally {
            completion.complete(true);
        }
    }

    final FleetSpec createFleetSpec(Map<String, String> settings, @Nullable String stateDirectory) throws IOException {
        return new FleetSpec(
                options.getDatasetSpec(),
                KeelfsDeployment.prepareDataset(options).toString(),
                firstPort,
                Map.copyOf(settings),
                List.copyOf(hostNames),
                stateDirectory);
    }

    /** Prints a sample at each multiple of {@code interval} in Unix time, so that the lines of all machines align. */
    final void printSamples(Duration interval, Supplier<Record> sampler) {
        long intervalMillis = interval.toMillis();
        long startNanos = System.nanoTime();
        while (!stopRequested && System.nanoTime() - startNanos < duration.toNanos()) {
            LoadOptions.sleep(Duration.ofMillis(intervalMillis - Instant.now().toEpochMilli() % intervalMillis));
            Map<String, Object> line = new LinkedHashMap<>();
            line.put("endTime", Instant.now().getEpochSecond());
            line.put(command.name(), sampler.get());
            command.commandLine().getOut().println(Output.formatJson(line));
        }
    }

    final void appendTraces(List<Trace> traces) {
        try {
            if (traceFile != null) {
                TraceFile.appendTrace(traceFile, Trace.merge(traces));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    final void writeBlockIds(LongStream blockIds) throws IOException {
        if (blockIdFile != null) {
            Files.write(blockIdFile, blockIds.mapToObj(Long::toString).toList());
        }
    }
}
