package org.keelfs.bench.hdfs;

import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.ha.HAServiceProtocol.RequestSource;
import org.apache.hadoop.ha.HAServiceProtocol.StateChangeRequestInfo;
import org.apache.hadoop.ha.protocolPB.HAServiceProtocolClientSideTranslatorPB;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.deployment.BenchOptions;
import org.keelfs.bench.deployment.Deployment;
import org.keelfs.bench.deployment.Fault;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.bench.fleet.StorageFleet;
import org.keelfs.bench.process.ChildJvm;
import org.keelfs.bench.process.CorePartition;
import org.keelfs.bench.process.Machine;
import org.keelfs.bench.process.Signals;
import org.keelfs.cli.cluster.PortRange;
import org.keelfs.cli.config.ClientConfiguration;
import org.keelfs.cli.support.Polling;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.ConfigurationException;

/**
 * HDFS on the dataset. The driver promotes a NameNode itself, the moment that it can, so the figures leave out the time
 * that ZooKeeper would need to detect a failure and to fence.
 */
public final class HdfsDeployment implements Deployment {
    private static final Duration TIMEOUT = Duration.ofMinutes(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** One round of the redundancy monitor and one heartbeat. */
    private static final Duration ORDER_DELIVERY_TIME = Duration.ofSeconds(6);

    private static final long BACKLOG_RECORD_COUNT = 100_000;
    private static final StateChangeRequestInfo REQUEST = new StateChangeRequestInfo(RequestSource.REQUEST_BY_USER);

    private final Path runDirectory;
    private final PortRange ports;
    private final HdfsSettings settings;
    private final HdfsDaemons daemons;
    private final StorageFleet<HdfsStorageHost> fleet;
    private final Configuration clientConfiguration = new Configuration();
    private final CorePartition cores;
    private int activeIndex;
    private long promotionCount;
    private boolean fencingPending;
    private Instant promotionTime = Instant.MIN;

    /** Builds the dataset if necessary, and returns with an active NameNode and a ready standby. */
    public HdfsDeployment(BenchOptions options, Path runDirectory) throws IOException {
        this.runDirectory = runDirectory;
        DatasetSpec dataset = options.getDatasetSpec();
        Path datasetDirectory = prepareDataset(options);
        ports = PortRange.reserve(HdfsSettings.PORT_COUNT + dataset.nodeCount() * FleetSpec.PORTS_PER_NODE);
        settings = new HdfsSettings(ports.getFirstPort());
        clientConfiguration.setInt("ipc.client.connect.max.retries", 0);
        Progress.print("starting the cluster in " + runDirectory);
        cores = options.partitionCores();
        daemons = new HdfsDaemons(settings, options, cores, runDirectory);
        daemons.initialize(datasetDirectory.resolve(ImageWriter.NAME_DIRECTORY));
        long startNanos = System.nanoTime();
        daemons.startNameNode(0, false);
        daemons.startNameNode(1, false);
        fleet = new StorageFleet<>(
                HdfsStorageHost.class,
                "org.keelfs.bench.hdfs.DataNodeHost",
                new FleetSpec(
                        dataset,
                        datasetDirectory.toString(),
                        ports.getFirstPort() + HdfsSettings.PORT_COUNT,
                        Map.of(
                                HdfsStorageHost.SERVICE_PORTS_KEY,
                                settings.getServicePort(0) + "," + settings.getServicePort(1))),
                getClassPathOptions(),
                runDirectory);
        fleet.startNodes(_ -> true);
        waitForReports(0, startNanos);
        waitForReports(1, startNanos);
        promote(0);
    }

    /** Builds the dataset unless an earlier run has, and returns its directory. */
    public static Path prepareDataset(BenchOptions options) throws IOException {
        return options.prepareDataset(directory -> {
            List<String> jvmOptions = new ArrayList<>(HdfsDaemons.getNameNodeJvmOptions(options.getDatasetSpec()));
            jvmOptions.addAll(getClassPathOptions());
            try (ChildJvm<ImageWriter> writer = new ChildJvm<>(
                    ImageWriter.class,
                    "org.keelfs.bench.hdfs.FsImageWriter",
                    jvmOptions,
                    directory.resolve("writer.log"))) {
                writer.getRemote().writeDataset(directory.toString(), options.getDatasetSpec());
            }
        });
    }

    @Override
    public StorageFleet<HdfsStorageHost> getFleet() {
        return fleet;
    }

    /**
     * KeelFS's client settings, except where they harm HDFS: its RPC timeout must outlast a NameNode's lock waits and
     * collections, retries every 10 to 50 ms would slow its block reports, and it needs the locations of only ten blocks.
     */
    @Override
    public Map<String, String> getClientSettings() {
        Map<String, String> properties =
                new HashMap<>(ClientConfiguration.createProperties(org.keelfs.core.config.Configuration.of(Map.of(
                        ClusterSettings.CLUSTER_ID.name(),
                        HdfsSettings.NAME_SERVICE,
                        ClusterSettings.METADATA_SERVERS.name(),
                        HdfsSettings.formatAddress(settings.getClientPort(0)) + ","
                                + HdfsSettings.formatAddress(settings.getClientPort(1))))));
        properties.put("ipc.client.rpc-timeout.ms", "60000");
        properties.put("ipc.client.connect.timeout", "20000");
        properties.put("dfs.client.failover.sleep.base.millis", "100");
        properties.put("dfs.client.failover.sleep.max.millis", "2000");
        properties.remove("ipc.ping.interval");
        properties.remove("dfs.client.read.prefetch.size");
        return properties;
    }

    @Override
    public long getEpoch() {
        return promotionCount;
    }

    /** HDFS gets as many records as KeelFS, a tenth of what its default checkpoint policy allows. */
    @Override
    public long getMissingBacklogRecordCount() throws IOException {
        long backlogRecordCount =
                Math.min(BACKLOG_RECORD_COUNT, fleet.getSpec().dataset().blockCount() / 10);
        try (DFSClient client = connectClient()) {
            return Math.max(0, backlogRecordCount - client.getNamenode().getCurrentEditLogTxid());
        }
    }

    @Override
    public Map<String, Double> restartCold() throws IOException {
        Machine.dropPageCache(runDirectory);
        daemons.killNameNode(0);
        daemons.killNameNode(1);
        Machine.evictFiles(runDirectory.resolve("jdk"));
        long startNanos = System.nanoTime();
        Instant start = Instant.now();
        Path log = daemons.startNameNode(0, true);
        promote(0);
        Map<String, Double> secondsByMilestone = new LinkedHashMap<>();
        secondsByMilestone.put("elected", getSecondsSince(start, Instant.now()));
        secondsByMilestone.put(
                COVERAGE_MILESTONE, getSecondsSince(start, waitForLogLine(log, "Safe mode extension entered")));
        waitForReports(0, startNanos);
        secondsByMilestone.put("last report", getSecondsSince(start, Instant.now()));
        secondsByMilestone.put("safe mode ended", getSecondsSince(start, waitForLogLine(log, "Safe mode is OFF")));
        return secondsByMilestone;
    }

    /** The driver stands in for the failover controller, so the fault includes the promotion. */
    @Override
    public void injectFault(Fault fault) throws IOException {
        failOver(fault);
    }

    @Override
    public void failOver(Fault fault) throws IOException {
        switch (fault) {
            case KILL -> daemons.killNameNode(activeIndex);
            case PAUSE -> Signals.stopProcess(daemons.getNameNodeProcess(activeIndex));
            case PLANNED -> {
                try (HAServiceProtocolClientSideTranslatorPB nameNode = connect(activeIndex)) {
                    nameNode.transitionToStandby(REQUEST);
                }
            }
            default ->
                throw new ConfigurationException("without ZooKeeper, HDFS cannot be measured with the fault " + fault);
        }
        fencingPending = fault == Fault.PAUSE;
        promote(1 - activeIndex);
    }

    @Override
    public void restoreStandby() throws IOException {
        // A deposed NameNode exits when it resumes.
        if (fencingPending) {
            daemons.killNameNode(1 - activeIndex);
            fencingPending = false;
        }
        if (!daemons.isNameNodeAlive(1 - activeIndex)) {
            long startNanos = System.nanoTime();
            daemons.startNameNode(1 - activeIndex, false);
            waitForReports(1 - activeIndex, startNanos);
        }
    }

    @Override
    public void waitForReplicationScan() throws IOException {
        waitFor(activeIndex, "finish a replication scan", POLL_INTERVAL, () -> {
            try (Stream<String> lines = Files.lines(daemons.getNameNodeLog(activeIndex))) {
                return lines.anyMatch(line -> line.contains("Total number of blocks")
                        && !parseTime(line).isBefore(promotionTime));
            }
        });
        LoadOptions.sleep(ORDER_DELIVERY_TIME);
    }

    @Override
    public List<ProcessHandle> isolateActive() {
        cores.moveToLoadCores(daemons.getNameNodeProcess(1 - activeIndex).pid());
        return List.of(daemons.getNameNodeProcess(activeIndex));
    }

    @Override
    public long getResidentBytes() throws IOException {
        return Machine.getPeakResidentBytes(
                        daemons.getNameNodeProcess(activeIndex).pid())
                - (HdfsDaemons.getYoungMegabytes(fleet.getSpec().dataset()) << 20);
    }

    @Override
    public int countLostNodes() throws IOException {
        try (DFSClient client = connectClient()) {
            return client.datanodeReport(DatanodeReportType.DEAD).length;
        }
    }

    @Override
    public void close() throws IOException {
        fleet.close();
        daemons.close();
        ports.close();
        cores.close();
    }

    /** Returns the options that add HDFS's server jars to a child JVM. */
    private static List<String> getClassPathOptions() throws IOException {
        try (Stream<Path> jars = Files.list(HdfsDaemons.locateHdfs().libraryDirectory())) {
            // Netty refuses to start if two versions of its native library are present.
            return List.of(
                    "-cp",
                    jars.map(Path::toString)
                            .filter(jar -> !jar.contains(File.separator + "netty-"))
                            .sorted()
                            .collect(Collectors.joining(
                                    File.pathSeparator,
                                    System.getProperty("java.class.path") + File.pathSeparator,
                                    "")));
        }
    }

    private void promote(int nameNodeIndex) throws IOException {
        promotionTime = Instant.now();
        waitFor(nameNodeIndex, "become active", Duration.ofMillis(20), () -> {
            try (HAServiceProtocolClientSideTranslatorPB nameNode = connect(nameNodeIndex)) {
                nameNode.transitionToActive(REQUEST);
                return true;
            } catch (IOException _) {
                return false;
            }
        });
        activeIndex = nameNodeIndex;
        promotionCount++;
    }

    private void waitForReports(int nameNodeIndex, long startNanos) throws IOException {
        int hostCount = StorageFleet.getHostCount(fleet.getSpec().dataset().nodeCount());
        waitFor(
                nameNodeIndex,
                "have every report",
                POLL_INTERVAL,
                () -> IntStream.range(0, hostCount)
                        .allMatch(host -> fleet.getHost(host).haveAllReported(nameNodeIndex, startNanos)));
    }

    /** Returns the time of the first line that contains {@code text}. */
    private Instant waitForLogLine(Path log, String text) throws IOException {
        waitFor(
                activeIndex,
                "log '" + text + "'",
                POLL_INTERVAL,
                () -> findLogLine(log, text).isPresent());
        return parseTime(findLogLine(log, text).orElseThrow());
    }

    private static Instant parseTime(String line) {
        return Instant.parse(line.substring(0, line.indexOf(' ')));
    }

    private static Optional<String> findLogLine(Path log, String text) throws IOException {
        try (Stream<String> lines = Files.lines(log)) {
            return lines.filter(line -> line.contains(text)).findFirst();
        }
    }

    private void waitFor(int nameNodeIndex, String goal, Duration interval, Polling.Condition condition)
            throws IOException {
        Polling.waitUntil(TIMEOUT, interval, "NameNode " + nameNodeIndex + " to " + goal, () -> {
            if (!daemons.isNameNodeAlive(nameNodeIndex)) {
                throw new IOException("NameNode " + nameNodeIndex + " exited; see its log in " + runDirectory);
            }
            return condition.isMet();
        });
    }

    private DFSClient connectClient() throws IOException {
        return new DFSClient(
                new InetSocketAddress(FleetSpec.HOST, settings.getClientPort(activeIndex)), clientConfiguration);
    }

    private HAServiceProtocolClientSideTranslatorPB connect(int nameNodeIndex) throws IOException {
        return new HAServiceProtocolClientSideTranslatorPB(
                new InetSocketAddress(FleetSpec.HOST, settings.getServicePort(nameNodeIndex)), clientConfiguration);
    }

    private static double getSecondsSince(Instant start, Instant end) {
        return Duration.between(start, end).toMillis() / 1e3;
    }
}
