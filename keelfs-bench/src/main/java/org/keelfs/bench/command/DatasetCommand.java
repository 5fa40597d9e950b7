package org.keelfs.bench.command;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import org.keelfs.bench.deployment.BenchOptions;
import org.keelfs.cli.support.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "dataset", description = "Builds the dataset, which the other commands otherwise do on first use.")
public final class DatasetCommand implements Callable<Integer> {
    @Mixin
    private BenchOptions options;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        String directory = Deployments.prepareDataset(options).toString();
        command.commandLine().getOut().println(Output.formatJson(Map.of("directory", directory)));
        return 0;
    }
}
