package org.keelfs.test.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.keelfs.cli.Keelfs;
import org.keelfs.cli.cluster.LocalCluster;

/** The outcome of a {@code keelfs} command that ran in this JVM. */
record CommandResult(int exitCode, String output, String errors) {
    /** Runs a command against {@code cluster}. */
    static CommandResult run(LocalCluster cluster, String... arguments) {
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        String[] commandLine = Stream.concat(
                        Arrays.stream(arguments),
                        Stream.of("--dir", cluster.getDirectory().toString()))
                .toArray(String[]::new);
        int exitCode = Keelfs.run(new PrintWriter(output), new PrintWriter(errors), commandLine);
        return new CommandResult(exitCode, output.toString(), errors.toString());
    }

    /** Runs a command that must succeed. */
    static CommandResult runSuccessfully(LocalCluster cluster, String... arguments) {
        CommandResult result = run(cluster, arguments);
        assertThat(result.exitCode()).as("%s: %s", List.of(arguments), result).isZero();
        return result;
    }

    com.google.gson.JsonObject parseJson() {
        return com.google.gson.JsonParser.parseString(output).getAsJsonObject();
    }
}
