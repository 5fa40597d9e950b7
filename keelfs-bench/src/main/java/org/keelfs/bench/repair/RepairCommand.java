package org.keelfs.bench.repair;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.hadoop.fs.FileSystem;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.deployment.BenchOptions;
import org.keelfs.bench.deployment.MeasurementCommand;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.support.Polling;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.order.OrderSettings;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.metadata.membership.MembershipSettings;
import org.keelfs.metadata.replication.RepairManager;
import picocli.CommandLine.Command;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** {@code keelfs-bench repair}. */
@Command(
        name = "repair",
        description = {
            "Writes real blocks, kills a storage node, and measures the repair while clients read and write.",
            "Every node is in a rack of its own, so all can take part. It needs 3 x blocks x block size of disk space."
        },
        defaultValueProvider = RepairCommand.Defaults.class)
public final class RepairCommand extends MeasurementCommand {
    private static final int MIN_NODE_COUNT = 5;
    private static final int MAX_NODE_COUNT = 64;
    private static final String LOST_NODE = "storage-0";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration OVERRUN_TIMEOUT = Duration.ofMinutes(5);

    /** The dataset of the other benchmarks would need petabytes. */
    static final class Defaults implements IDefaultValueProvider {
        private static final Map<String, String> VALUES_BY_OPTION =
                Map.of("--nodes", "8", "--blocks", "1000", "--block-size", Integer.toString(4 << 20));

        @Override
        public @Nullable String defaultValue(ArgSpec argument) {
            return argument instanceof OptionSpec option ? VALUES_BY_OPTION.get(option.longestName()) : null;
        }
    }

    @Option(
            names = "--bandwidth",
            paramLabel = "BYTES",
            defaultValue = "25MB",
            description =
                    "The repair bandwidth per node and second. All nodes share this machine's disk. Default: ${DEFAULT-VALUE}.")
    private String bandwidth;

    @Override
    protected void runBenchmark(Path runDirectory, Results results) throws IOException {
        DatasetSpec dataset = options.getDatasetSpec();
        if (options.getSystem() != BenchOptions.SystemKind.KEELFS) {
            throw new ConfigurationException(
                    "repair measures KeelFS against its stated time, so --system must be keelfs");
        }
        if (dataset.nodeCount() < MIN_NODE_COUNT || dataset.nodeCount() > MAX_NODE_COUNT) {
            throw new ConfigurationException("--nodes must be from " + MIN_NODE_COUNT + " to " + MAX_NODE_COUNT
                    + ", got " + dataset.nodeCount());
        }
        ClusterSpec spec = ClusterSpec.DEFAULT
                .withStorageNodes(dataset.nodeCount(), dataset.nodeCount())
                .withSettings(Map.of(
                        OrderSettings.REPAIR_BANDWIDTH.name(),
                        bandwidth,
                        MembershipSettings.ABSENCE_TIMEOUT.name(),
                        "15s"))
                .withSettings(options.getSettings());
        try (LocalCluster cluster = LocalCluster.start(runDirectory.resolve("cluster"), spec);
                FileSystem fileSystem = cluster.createFileSystem()) {
            StoredFiles files = new StoredFiles(fileSystem, dataset);
            Progress.print("writing " + dataset.blockCount() + " blocks");
            files.writeAll();
            long lostReplicaCount = files.countReplicasAt(findLostNode(cluster));
            results.put("lostReplicas", lostReplicaCount);
            measureRepair(cluster, files, lostReplicaCount, results);

            OrderTotals orders = OrderTotals.readLogs(cluster);
            results.put("copyOrderCount", orders.copyCount());
            results.addNeedlessOrders(Math.max(0, orders.copyCount() - lostReplicaCount) + orders.deleteCount());
            Progress.print("killing two more nodes, and reading every block");
            cluster.kill("storage-1", "storage-2");
            results.addViolations(files.countUnreadableFiles(), "files are unreadable or wrong after the repair");
        }
    }

    private static void measureRepair(LocalCluster cluster, StoredFiles files, long lostReplicaCount, Results results)
            throws IOException {
        Configuration configuration = cluster.getConfiguration();
        int remainingNodeCount = cluster.getNodeNames(NodeKind.STORAGE_NODE).size() - 1;
        long bytesPerSecond = configuration.get(OrderSettings.REPAIR_BANDWIDTH) * remainingNodeCount;
        long blockSize = files.dataset().blockSize();
        long missingBytes = lostReplicaCount * blockSize;
        Duration statedTime = configuration
                .get(MembershipSettings.ABSENCE_TIMEOUT)
                .plus(RepairManager.computeRepairTime(
                        lostReplicaCount * RepairManager.getChargedBytes(blockSize), bytesPerSecond));
        Duration timeout = statedTime.plus(OVERRUN_TIMEOUT);

        Progress.print("killing " + LOST_NODE);
        long killNanos = System.nanoTime();
        cluster.kill(LOST_NODE);
        try (ClientTraffic traffic = new ClientTraffic(files)) {
            Polling.waitUntil(
                    timeout,
                    POLL_INTERVAL,
                    "the loss of " + LOST_NODE,
                    () -> findLostNode(cluster).getState() == StorageNodeStatus.State.LOST);
            long lossNanos = System.nanoTime();
            Progress.print("repairing " + missingBytes + " bytes");
            Polling.waitUntil(timeout, POLL_INTERVAL, "the repair", () -> isRepaired(cluster));
            long endNanos = System.nanoTime();

            double repairSeconds = (double) (endNanos - lossNanos) / 1e9;
            results.put("missingBytes", missingBytes);
            results.put("configuredBytesPerSecond", bytesPerSecond);
            results.put("repairSeconds", repairSeconds);
            results.put("bandwidthFraction", (double) missingBytes / repairSeconds / (double) bytesPerSecond);
            results.put("copiesPerSecond", Math.round((double) lostReplicaCount / repairSeconds));
            results.put("killToRepairedSeconds", (double) (endNanos - killNanos) / 1e9);
            results.put("statedSeconds", (double) statedTime.toMillis() / 1e3);
            results.addViolations(
                    endNanos - killNanos > statedTime.toNanos() ? 1 : 0, "repair exceeded the stated time");
            traffic.stopAndReport(results);
        }
    }

    private static StorageNodeStatus findLostNode(LocalCluster cluster) throws IOException {
        return cluster.getAdminClient().getStatus(true).getNodesList().stream()
                .filter(node -> node.getName().equals(LOST_NODE))
                .findAny()
                .orElseThrow();
    }

    private static boolean isRepaired(LocalCluster cluster) throws IOException {
        FsckReport report = cluster.getAdminClient().call(RepairOperations.FSCK, FsckRequest.getDefaultInstance(), "");
        return report.getUnderReplicatedBlocks() + report.getHeldBlocks() + report.getLostBlocks() == 0;
    }
}
