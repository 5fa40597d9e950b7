package org.keelfs.cli.admin;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.config.ClusterOptions;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.Output;
import org.keelfs.cli.support.Text;
import org.keelfs.metadata.admin.proto.ActionResult;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The base of an operator command: it names the cluster, connects, and prints as text or JSON. */
abstract class AdminSubcommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ClusterOptions cluster;

    @Mixin
    Output output;

    /** Runs the command and returns its {@link ExitCode}. An exception's message is printed without a stack trace. */
    abstract int run(AdminClient client) throws IOException;

    @Override
    public final Integer call() throws IOException {
        try (AdminClient client = new AdminClient(cluster.loadConfiguration())) {
            return run(client);
        }
    }

    /** Prints the result of an action and returns {@link ExitCode#SUCCESS}. */
    final int printResult(ActionResult result) {
        output.print(result, value -> Text.escape(value.getSummary()));
        return ExitCode.SUCCESS;
    }
}
