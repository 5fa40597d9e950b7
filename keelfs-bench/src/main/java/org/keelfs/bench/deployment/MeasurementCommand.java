package org.keelfs.bench.deployment;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A benchmark. It gets a run directory, prints its results, and exits with 1 if the run is invalid. */
public abstract class MeasurementCommand implements Callable<Integer> {
    @Mixin
    protected BenchOptions options;

    @Spec
    private CommandSpec command;

    /** Runs the benchmark, and stops every process that it started. */
    protected abstract void runBenchmark(Path runDirectory, Results results) throws IOException;

    protected final PrintWriter getOutput() {
        return command.commandLine().getOut();
    }

    @Override
    public final Integer call() throws IOException {
        Results results = new Results(command.name(), options);
        options.runInDirectory(results, runDirectory -> runBenchmark(runDirectory, results));
        return results.print(getOutput());
    }
}
