package org.keelfs.cli.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.core.config.Configuration;
import org.keelfs.hdfs.router.RouterSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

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

    @Option(
            names = "--router-port",
            paramLabel = "N",
            description =
                    "For a machine that runs 'keelfs client-router' on this port. Its clients try that router first.")
    private @Nullable Integer routerPort;

    @Option(
            names = "--other-cluster",
            paramLabel = "FILE",
            description = "The configuration file of a further cluster that the clients name, such as a second site.")
    private List<Path> otherClusterFiles = List.of();

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        Configuration configuration = cluster.loadConfiguration();
        ClientConfiguration.writeFiles(
                configuration,
                outputDirectory,
                routerPort == null ? null : RouterSpec.getLoopbackAddress(routerPort),
                otherClusterFiles.stream()
                        .map(file -> AllSettings.load(file, Map.of()))
                        .toList(),
                HostAliases::resolveHost);
        ClientConfiguration.findAdvice(configuration)
                .ifPresent(spec.commandLine().getOut()::println);
        return ExitCode.SUCCESS;
    }
}
