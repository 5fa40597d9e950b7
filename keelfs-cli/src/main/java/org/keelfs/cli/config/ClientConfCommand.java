package org.keelfs.cli.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.keelfs.cli.support.ExitCode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keelfs client-conf}. */
@Command(name = "client-conf", description = "Writes core-site.xml and hdfs-site.xml for any Hadoop client.")
public final class ClientConfCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--output",
            paramLabel = "DIRECTORY",
            required = true,
            description = "Where to write the two files.")
    private Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        ClientConfiguration.writeFiles(cluster.loadConfiguration(), outputDirectory);
        return ExitCode.SUCCESS;
    }
}
