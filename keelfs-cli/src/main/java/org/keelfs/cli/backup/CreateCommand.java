package org.keelfs.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.keelfs.cli.config.ClusterOptions;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.Output;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.netty.ProcessRuntime;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keelfs backup create}. */
@Command(
        name = "create",
        description =
                "Copies the newest checkpoint and the committed log from the journal nodes. Clients keep working.")
final class CreateCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "How long to wait for each answer from the journal nodes. Default: 60s.")
    private Duration timeout = Duration.ofSeconds(60);

    @Option(
            names = "--committed-only",
            description = "Leave out the last transactions if no running node can prove them committed. Default: fail.")
    private boolean committedOnly;

    @Parameters(paramLabel = "BACKUP", description = "A missing or empty directory.")
    private Path backupPath;

    @Override
    public Integer call() throws IOException {
        Configuration configuration = cluster.loadConfiguration();
        try (ProcessRuntime runtime = new ProcessRuntime(configuration);
                BackupWriter writer = new BackupWriter(runtime, configuration, timeout, committedOnly)) {
            output.print(
                    BackupSummary.of(writer.write(backupPath)),
                    summary -> "Wrote " + backupPath + ": the " + summary.describe());
        }
        return ExitCode.SUCCESS;
    }
}
