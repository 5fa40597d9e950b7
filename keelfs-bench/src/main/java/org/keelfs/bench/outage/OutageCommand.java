package org.keelfs.bench.outage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.security.UserGroupInformation;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.deployment.BenchCommand;
import org.keelfs.bench.deployment.ClientProfile;
import org.keelfs.bench.deployment.Fault;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.deployment.RunOptions;
import org.keelfs.cli.support.Polling;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.reference.client.ClientKind;
import org.keelfs.reference.client.ClientSettings;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "outage",
        description =
                "Measures the longest operation of each kind of client in each fault. Prints one JSON line for each"
                        + " fault, then the table, and then the worst cell.")
public final class OutageCommand extends BenchCommand {
    private static final List<ClientKind> SECURE_CLIENTS =
            List.of(ClientKind.GENERATED, ClientKind.PLUGIN, ClientKind.RUST_GENERATED);

    /** A cluster that runs elsewhere, and whose faults someone else injects. */
    static final class ExistingCluster {
        @Option(
                names = "--cluster-conf",
                paramLabel = "DIR",
                required = true,
                description =
                        "Runs only the clients, against the cluster of the core-site.xml and hdfs-site.xml in DIR.")
        private Path configurationDirectory;

        @Option(
                names = "--duration",
                required = true,
                description = "How long they run, such as 5m. Each --interval is one row, named by its Unix time.")
        private Duration duration;

        @Option(
                names = "--synthetic-storage",
                description = "Uses the short streams that the nodes of 'fleet' can store.")
        private boolean hasSyntheticStorage;

        @Option(
                names = "--directory",
                defaultValue = "/",
                description = "Where they create a directory for their files, which stay. Default: ${DEFAULT-VALUE}.")
        private String directory;

        @Option(
                names = "--ingest-writers",
                paramLabel = "N",
                defaultValue = "0",
                description =
                        "Adds Hadoop clients with that configuration, which write 128 MiB files back to back. Default: ${DEFAULT-VALUE}.")
        private int ingestWriterCount;
    }

    @Option(
            names = "--fault",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES}. Default: all that apply to the system.")
    private List<Fault> faults = List.of();

    @Option(names = "--client", split = ",", description = "Any of ${COMPLETION-CANDIDATES}. Default: all that apply.")
    private List<ClientKind> clients = List.of();

    @Option(
            names = "--count",
            paramLabel = "N",
            defaultValue = "1",
            description = "Rows for each fault. Default: ${DEFAULT-VALUE}.")
    private int repeatCount;

    @Option(
            names = "--timeout",
            defaultValue = "30s",
            description = "When an operation is reported as unfinished. Default: ${DEFAULT-VALUE}.")
    private Duration timeout;

    @Option(
            names = "--sessions",
            paramLabel = "N",
            description = "Writing clients, and reading clients, of each kind. Default: 4, or 9 on real storage nodes.")
    private @Nullable Integer sessionCount;

    @Option(
            names = "--period",
            description = "The time between the operations of each. Default: 50ms, or 500ms on real storage nodes.")
    private @Nullable Duration period;

    @Option(
            names = "--client-router",
            description =
                    "Gives all clients a router on their own machine. The targets of a dead or cut-off metadata machine then apply to all of them.")
    private boolean usesClientRouter;

    @CommandLine.ArgGroup(exclusive = false)
    private @Nullable ExistingCluster existingCluster;

    @Override
    protected void runBenchmark(Path runDirectory, Results results) throws IOException {
        ProbeSpec defaultSpec = existingCluster != null && existingCluster.hasSyntheticStorage
                ? ProbeSpec.SYNTHETIC_STORAGE
                : ProbeSpec.REAL_STORAGE;
        ProbeSpec spec = defaultSpec.withOverrides(sessionCount, period);
        if (repeatCount < 1
                || spec.sessionCount() < 1
                || !spec.period().isPositive()
                || !timeout.isPositive()
                || !loadOptions.getInterval().isPositive()) {
            throw new ConfigurationException(
                    "--count, --sessions, --period, --timeout and --interval must be positive, got "
                            + List.of(
                                    repeatCount,
                                    spec.sessionCount(),
                                    spec.period(),
                                    timeout,
                                    loadOptions.getInterval()));
        }
        if (existingCluster != null && existingCluster.ingestWriterCount < 0) {
            throw new ConfigurationException("--ingest-writers must be >= 0, got " + existingCluster.ingestWriterCount);
        }
        if (usesClientRouter && (existingCluster != null || options.getSystem() == RunOptions.SystemKind.HDFS)) {
            throw new ConfigurationException("--client-router cannot be combined with --cluster-conf or --system hdfs");
        }
        boolean hasGateway = existingCluster == null && options.getSystem() == RunOptions.SystemKind.KEELFS;
        if (!hasGateway && clients.contains(ClientKind.S3)) {
            throw new ConfigurationException("--client s3 cannot be combined with --cluster-conf or --system hdfs");
        }
        clients = clients.isEmpty()
                ? Stream.of(ClientKind.values())
                        .filter(kind -> hasGateway || kind != ClientKind.S3)
                        .toList()
                : clients.stream().distinct().toList();
        if ("secure".equals(options.getSettings().get("security.mode"))
                && !(SECURE_CLIENTS.containsAll(clients)
                        && selectFaults().stream().allMatch(fault -> fault.getSetup() == Fault.Setup.DATASET))) {
            throw new ConfigurationException("security.mode=secure needs a --client among " + SECURE_CLIENTS
                    + ", and a --fault without relays or real storage nodes");
        }
        OutageMatrix matrix = new OutageMatrix(clients, usesClientRouter, results, getOutput());
        if (existingCluster != null) {
            observeCluster(existingCluster, spec, runDirectory, matrix, results);
        } else {
            Queue<Fault> remainingFaults = selectFaults();
            for (int index = 0; !remainingFaults.isEmpty(); index++) {
                runCluster(
                        remainingFaults,
                        Files.createDirectory(runDirectory.resolve("setup-" + index)),
                        matrix,
                        results);
            }
        }
        matrix.printSummary();
    }

    private Queue<Fault> selectFaults() {
        Predicate<Fault> applies =
                fault -> options.getSystem() == RunOptions.SystemKind.KEELFS || fault.appliesToHdfs();
        List<Fault> applicableFaults = Stream.of(Fault.values()).filter(applies).toList();
        if (!applicableFaults.containsAll(faults)) {
            throw new ConfigurationException("--fault must be among " + applicableFaults + " for HDFS, got " + faults);
        }
        return applicableFaults.stream()
                .filter(fault -> faults.isEmpty() || faults.contains(fault))
                .flatMap(fault -> Collections.nCopies(repeatCount, fault).stream())
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    /**
     * Runs and removes the first of {@code remainingFaults}, and the following ones that can share its cluster. A row
     * from which the cluster does not recover is the last. So is a storage fault, since nodes stay suspect afterwards.
     */
    private void runCluster(Queue<Fault> remainingFaults, Path directory, OutageMatrix matrix, Results results)
            throws IOException {
        Fault.Setup setup = remainingFaults.element().getSetup();
        List<Fault> rows = setup == Fault.Setup.REAL_STORAGE
                ? List.of(remainingFaults.element())
                : remainingFaults.stream()
                        .filter(fault -> fault.getSetup() == setup)
                        .toList();
        try (Testbed testbed = setup == Fault.Setup.REAL_STORAGE
                        ? new StorageTestbed(options, loadOptions, rows.getFirst(), directory)
                        : new DatasetTestbed(
                                options, loadOptions, rows, usesClientRouter, directory, timeout, results);
                ProbeClients probeClients = new ProbeClients(
                        clients,
                        testbed.findKeelfsCluster(),
                        testbed.getClientSettings(),
                        testbed.getUserName(),
                        testbed.getWritableDirectory(),
                        directory)) {
            ProbeSpec spec = testbed.getProbeSpec().withOverrides(sessionCount, period);
            Fault fault = rows.getFirst();
            try {
                for (int index = 0; index < rows.size(); index++) {
                    fault = remainingFaults.remove();
                    if (index == 0) {
                        warmUpClients(probeClients, spec, results);
                    }
                    if (testbed.prepareFault(fault)) {
                        runRow(fault, testbed, probeClients.startProbes(spec, timeout), matrix, results);
                    } else {
                        Progress.print(fault + " does not apply to this cluster");
                    }
                }
                testbed.verifyRun();
                probeClients.verifyOutputs(results);
            } catch (IOException | UncheckedIOException | IllegalStateException | CompletionException e) {
                matrix.addError(fault, e);
            }
        }
        options.deleteNodeData(directory);
    }

    private void runRow(Fault fault, Testbed testbed, ProbeGroup probes, OutageMatrix matrix, Results results)
            throws IOException {
        Map<String, Object> details = new LinkedHashMap<>();
        Map<ClientKind, Observation> observations = new EnumMap<>(ClientKind.class);
        try {
            probes.startMeasuring(Polling.NO_TIMEOUT);
            try {
                testbed.injectFault(fault, details);
                LoadOptions.sleep(loadOptions.getInterval());
                probes.requestStop();
                Observation load = testbed.observeLoad(details);
                ClientKind loadKind = loadOptions.getClientProfile() == ClientProfile.GENERATED
                        ? ClientKind.GENERATED
                        : ClientKind.JAVA;
                if (clients.contains(loadKind)) {
                    observations.put(loadKind, load);
                } else {
                    results.addViolations(load.getProblemCount(), fault + ", background load: " + load.problem());
                }
            } finally {
                probes.finishMeasuring()
                        .values()
                        .forEach(window ->
                                window.forEach((kind, each) -> observations.merge(kind, each, Observation::add)));
            }
            testbed.restoreCluster(fault, details);
        } finally {
            matrix.addRow(fault, observations, details);
        }
    }

    /** Runs the probes once unmeasured, because a new JVM takes seconds for its first operations. */
    private void warmUpClients(ProbeClients probeClients, ProbeSpec spec, Results results) throws IOException {
        results.addViolations(
                probeClients.startProbes(spec, timeout).finishMeasuring().size(),
                "a wrong answer during the clients' warm-up");
    }

    private void observeCluster(
            ExistingCluster cluster, ProbeSpec spec, Path runDirectory, OutageMatrix matrix, Results results)
            throws IOException {
        Map<String, String> settings =
                loadOptions.overrideClientSettings(ClientSettings.readSiteFiles(cluster.configurationDirectory));
        try (ProbeClients probeClients = new ProbeClients(
                clients,
                null,
                settings,
                UserGroupInformation.getCurrentUser().getShortUserName(),
                cluster.directory,
                runDirectory)) {
            warmUpClients(probeClients, spec, results);
            try (BulkIngest ingest = new BulkIngest(settings, cluster.directory, cluster.ingestWriterCount)) {
                measureWindows(cluster, probeClients.startProbes(spec, timeout), ingest, matrix, results);
                probeClients.verifyOutputs(results);
                ingest.verifyOutputs(results);
            }
        }
    }

    private void measureWindows(
            ExistingCluster cluster, ProbeGroup probes, BulkIngest ingest, OutageMatrix matrix, Results results) {
        Duration interval = loadOptions.getInterval();
        probes.startMeasuring(interval);
        ingest.startMeasuring(interval);
        Instant start = Instant.now();
        Progress.print("measuring from Unix time " + start.getEpochSecond());
        LoadOptions.sleep(cluster.duration);
        ingest.requestStop();
        Map<Long, Map<ClientKind, Observation>> probeWindows = probes.finishMeasuring();
        Map<Long, BulkIngest.Window> ingestWindows = ingest.finishMeasuring(timeout);
        ingestWindows
                .values()
                .forEach(window -> results.addViolations(window.failureCount(), "ingest: " + window.problem()));
        Stream.concat(probeWindows.keySet().stream(), ingestWindows.keySet().stream())
                .filter(index -> index >= 0)
                .distinct()
                .sorted()
                .forEach(index -> matrix.addWindow(
                        start.plus(interval.multipliedBy(index)),
                        probeWindows.getOrDefault(index, Map.of()),
                        cluster.ingestWriterCount == 0
                                ? Map.of()
                                : Map.of("ingest", ingestWindows.getOrDefault(index, BulkIngest.Window.EMPTY))));
    }
}
