package org.keelfs.cli.node;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.netty.ProcessRuntime;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code keelfs format}. */
@Command(
        name = "format",
        description = {
            "Prepares the empty directories of a journal node or a storage node on this machine. It never overwrites data.",
            "Format a journal node only for a new cluster: a replacement starts empty, and catches up before it votes."
        })
public final class FormatCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private NodeOptions node;

    @Override
    public Integer call() throws IOException {
        Configuration configuration = node.loadConfiguration();
        try (ProcessRuntime runtime = new ProcessRuntime(configuration)) {
            spec.commandLine()
                    .getOut()
                    .println(node.getName() + ": " + NodeFormatter.format(runtime, configuration, node.getName()));
        }
        return ExitCode.SUCCESS;
    }
}
