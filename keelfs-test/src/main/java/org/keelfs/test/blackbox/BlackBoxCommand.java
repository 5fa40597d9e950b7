package org.keelfs.test.blackbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.reference.client.ClientSettings;
import org.keelfs.test.blackbox.checker.ClusterParameters;
import org.keelfs.test.blackbox.checker.Findings;
import org.keelfs.test.blackbox.workload.LoadParameters;
import org.keelfs.test.blackbox.workload.Overload;
import org.keelfs.test.blackbox.workload.Workload;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/keelfs-blackbox}. */
@Command(
        name = "keelfs-blackbox",
        description =
                "Records Java, Go and Rust clients under faults and checks the promises. Exits with 1 on a violation.",
        scope = CommandLine.ScopeType.INHERIT,
        showDefaultValues = true)
public final class BlackBoxCommand {
    static final class LoadOptions {
        @Option(names = "--seed", defaultValue = "1", description = "Seeds the calls and the faults.")
        long seed;

        @Option(names = "--think-time", defaultValue = "20ms", description = "A client's longest pause between calls.")
        Duration maxThinkTime;

        @Option(
                names = "--replication",
                paramLabel = "N",
                split = ",",
                defaultValue = "3",
                description = "Of new files, for each Java writer in turn. Some files later get one more.")
        List<Short> replications;

        @Option(names = "--large-files", description = "Adds files with 128 MiB blocks, and with a thousand blocks.")
        boolean hasLargeFiles;

        LoadParameters toParameters() {
            return new LoadParameters(seed, maxThinkTime, replications, hasLargeFiles);
        }
    }

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Prints this help.")
    boolean isHelpRequested;

    @Option(
            names = "--dir",
            required = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "The directory for the evidence of the run.")
    Path directory;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new BlackBoxCommand())
                .registerConverter(Duration.class, ConfigKey::parseDuration)
                .execute(arguments));
    }

    @Command(name = "local", description = "Starts a cluster on this machine, injects faults under load, and checks.")
    int runLocally(
            @Mixin LoadOptions load,
            @Option(
                            names = "--rounds",
                            paramLabel = "N",
                            defaultValue = "5",
                            description = "A round has about 25 faults and takes about 90 s.")
                    int roundCount,
            @Option(names = "--s3", description = "Adds an S3 gateway and its clients.") boolean hasS3Clients,
            @Option(
                            names = "--refusal-times",
                            description =
                                    "Adds safe modes without other faults, in which a refusal may take 1 s. It needs idle processors.")
                    boolean checksRefusalTimes)
            throws IOException, InterruptedException {
        return printFindings(LocalRun.runAndCheck(
                new RunDirectory(directory), roundCount, load.toParameters(), hasS3Clients, checksRefusalTimes));
    }

    @Command(name = "record", description = "Records load on a running cluster, while something else injects faults.")
    void recordHistory(
            @Mixin LoadOptions load,
            @Option(
                            names = "--client-conf",
                            paramLabel = "DIR",
                            required = true,
                            description = "Holds core-site.xml and hdfs-site.xml.")
                    Path clientConfigurationDirectory,
            @Option(
                            names = "--duration",
                            paramLabel = "DURATION",
                            required = true,
                            description = "All faults must be undone by then.")
                    Duration duration,
            @Option(
                            names = "--local-router-conf",
                            paramLabel = "DIR",
                            description = "Adds clients with this configuration, which names a router on this machine.")
                    Optional<Path> localRouterConfigurationDirectory)
            throws IOException, InterruptedException {
        RunDirectory run = new RunDirectory(Files.createDirectories(directory));
        try (Workload workload = new Workload(
                readConfiguration(clientConfigurationDirectory),
                "/blackbox-" + load.seed,
                run.getHistoryFile(),
                load.seed)) {

            workload.startClients(load.maxThinkTime, load.replications);
            workload.startMixedClients(
                    load.toParameters(),
                    ClientSettings.readSiteFiles(clientConfigurationDirectory),
                    run.getDriverDirectory());
            if (localRouterConfigurationDirectory.isPresent()) {
                workload.startLocalRouterClients(
                        load.toParameters(),
                        ClientSettings.readSiteFiles(localRouterConfigurationDirectory.get()),
                        run.getDriverDirectory());
            }
            workload.startDuplicatingClients(load.maxThinkTime);
            Thread.sleep(duration);
            workload.finishRun();
        }
    }

    @Command(
            name = "overload",
            description = "Saturates a running cluster as one other user, and appends a summary to overload.log.")
    void overloadCluster(
            @Option(
                            names = "--client-conf",
                            paramLabel = "DIR",
                            required = true,
                            description = "Holds core-site.xml and hdfs-site.xml.")
                    Path clientConfigurationDirectory,
            @Option(names = "--duration", paramLabel = "DURATION", required = true, description = "Of the load.")
                    Duration duration)
            throws IOException, InterruptedException {
        String summary = new Overload().sendCalls(readConfiguration(clientConfigurationDirectory), duration);
        Files.write(
                Files.createDirectories(directory).resolve("overload.log"),
                List.of(summary),
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
    }

    @Command(name = "check", description = "Checks history.jsonl, faults.jsonl and cluster/storage-N/node.log.")
    int checkHistory(
            @Option(
                            names = "--racks",
                            paramLabel = "N",
                            defaultValue = "3",
                            description = "Node storage-I must be in rack I mod N.")
                    int rackCount,
            @Option(
                            names = "--absence-timeout",
                            paramLabel = "DURATION",
                            required = true,
                            description = "The value of all of the cluster's absence timeouts.")
                    Duration absenceTimeout,
            @Option(
                            names = "--repair-bandwidth",
                            paramLabel = "BYTES",
                            defaultValue = "100000000",
                            description = "Per node and second.")
                    long repairBytesPerSecond)
            throws IOException {
        return printFindings(new RunDirectory(directory)
                .checkRun(new ClusterParameters(rackCount, absenceTimeout, repairBytesPerSecond)));
    }

    private static Configuration readConfiguration(Path clientConfigurationDirectory) throws IOException {
        Configuration configuration = new Configuration();
        ClientSettings.readSiteFiles(clientConfigurationDirectory).forEach(configuration::set);
        return configuration;
    }

    private static int printFindings(Findings findings) {
        System.out.println(findings.formatReport());
        return findings.getViolations().isEmpty() ? 0 : 1;
    }
}
