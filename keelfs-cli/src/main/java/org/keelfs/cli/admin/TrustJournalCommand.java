package org.keelfs.cli.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.keelfs.cli.config.ClusterOptions;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.Output;
import org.keelfs.cli.support.Polling;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.netty.ProcessRuntime;
import org.keelfs.journal.client.WatermarkWaiver;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keelfs admin trust-journal}. It talks to the journal nodes, because no metadata server can be active. */
@Command(
        name = "trust-journal",
        description =
                "Lets a majority of the journal nodes elect a server while a metadata server is unreachable or has"
                        + " lost its directory. Each node logs the user and the reason.")
final class TrustJournalCommand implements Callable<Integer> {
    record Result(List<String> trustedNodes) {}

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Mixin
    private Confirmation confirmation;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "How long to wait for a majority of the journal nodes. Default: 60s.")
    private Duration timeout = Duration.ofSeconds(60);

    @Override
    public Integer call() throws IOException {
        Configuration configuration = cluster.loadConfiguration();
        String reason = confirmation.confirm("""
                The running journal nodes will count in a majority without the metadata servers' missing watermarks.
                If one of them was started on an old copy of its disk, or a copy of it has run elsewhere,
                acknowledged changes can be lost.
                """);
        try (ProcessRuntime runtime = new ProcessRuntime(configuration)) {
            CompletableFuture<List<Integer>> indexes =
                    WatermarkWaiver.send(runtime, configuration, System.getProperty("user.name"), reason);
            Polling.waitUntil(timeout, Duration.ofMillis(50), "a majority of the journal nodes", indexes::isDone);
            output.print(
                    new Result(indexes.join().stream()
                            .map(index -> "journal-" + index)
                            .toList()),
                    result -> "Trusting " + String.join(", ", result.trustedNodes()) + " until they restart");
        }
        return ExitCode.SUCCESS;
    }
}
