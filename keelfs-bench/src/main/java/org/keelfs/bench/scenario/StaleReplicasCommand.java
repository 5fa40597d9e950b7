package org.keelfs.bench.scenario;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.dataset.Dataset;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.dataset.GeneratedContents;
import org.keelfs.bench.deployment.MeasurementCommand;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.bench.fleet.OrderCounts;
import org.keelfs.bench.keelfs.KeelfsDeployment;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.BlockReport.ReportedReplica;
import org.keelfs.metadata.admin.proto.BlockReportRequest;
import org.keelfs.metadata.admin.proto.ServerStatus.Role;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.safemode.SafeModeSettings;
import picocli.CommandLine.Command;

/** S3: stale replicas. */
@Command(
        name = "stale-replicas",
        defaultValueProvider = SmallBlockDefaults.class,
        description =
                "Appends to, truncates, overwrites and deletes a stopped node's files, restarts everything, and lets"
                        + " that node report first. Its old replicas may not be read, counted or copied.")
public final class StaleReplicasCommand extends MeasurementCommand {
    private static final int AWAY_NODE = 0;
    private static final int MAX_FILE_COUNT = 125;
    private static final int CHANGED_BYTES = 100;

    private enum Change {
        APPEND,
        TRUNCATE_TO_ZERO,
        /** Seals the block, so the old copy stays current for its prefix. */
        TRUNCATE_INSIDE_BLOCK,
        OVERWRITE,
        DELETE
    }

    /** A file of one block, of which the away node has an old copy. {@code contents} is null once it is deleted. */
    private record ChangedFile(Path path, long oldBlockId, byte @Nullable [] contents) {}

    @Override
    protected void runBenchmark(java.nio.file.Path runDirectory, Results results) throws IOException {
        Dataset dataset = new Dataset(options.getDatasetSpec());
        int[] selectedFiles = selectFiles(dataset);
        // In a small cluster, the three nodes that stay down at first hold more than 0.1% of the blocks alone.
        Map<String, String> settings = Map.of(SafeModeSettings.THRESHOLD.name(), "0.95");
        try (KeelfsDeployment deployment = new KeelfsDeployment(options, runDirectory, settings);
                ScenarioClient client = new ScenarioClient(deployment, dataset)) {
            Scenario scenario = new Scenario(deployment, results);
            deployment.startAll();
            deployment.getFleet().stopNodes(node -> node == AWAY_NODE);
            List<ChangedFile> files = new ArrayList<>();
            List<ChangedFile> sealedFiles = new ArrayList<>();
            for (int file : selectedFiles) {
                Change change = Change.values()[(files.size() + sealedFiles.size()) % Change.values().length];
                (change == Change.TRUNCATE_INSIDE_BLOCK ? sealedFiles : files)
                        .add(changeFile(
                                client, new Path(dataset.getFilePath(file)), client.getOriginalContents(file), change));
            }
            scenario.waitForQuietPeriod();
            scenario.waitForRepair(0);
            OrderCounts ordersBefore = scenario.getOrders();
            ChangedFile isolatedFile = files.getFirst();
            Set<String> holders = Arrays.stream(
                            client.locateFirstBlock(isolatedFile.path()).getLocations())
                    .map(DatanodeInfo::getDatanodeUuid)
                    .filter(name -> !name.equals(FleetSpec.getNodeName(AWAY_NODE)))
                    .collect(Collectors.toSet());

            reportAwayNodeFirst(scenario, client, files);
            for (ChangedFile file : sealedFiles) {
                scenario.check(
                        client.hasContents(file.path(), requireNonNull(file.contents())),
                        "the old copy of " + file.path() + " serves exactly the surviving bytes");
            }
            deployment.getFleet().startNodes(node -> !holders.contains(FleetSpec.getNodeName(node)));
            scenario.waitForStatus(
                    "all nodes but one block's holders",
                    status -> !status.getSafeMode() && status.getAwaitedNodesCount() == holders.size());
            scenario.waitUntil(
                    "the first deletes", () -> scenario.getOrders().deleteCount() > ordersBefore.deleteCount());
            scenario.waitForQuietPeriod();
            scenario.check(findOldCopy(scenario, isolatedFile).isPresent(), "the only reachable copy is kept");
            scenario.check(client.isReadRetryable(isolatedFile.path()), "the only reachable copy is not read");

            deployment.getFleet().startNodes(_ -> true);
            scenario.waitForStatus("every node", status -> status.getAwaitedNodesCount() == 0);
            verifyOutcome(scenario, client, files, ordersBefore);
        }
    }

    private static int[] selectFiles(Dataset dataset) {
        int[] files = IntStream.range(0, dataset.getSpec().getFileCount())
                .filter(file -> dataset.getReplication(file) == DatasetSpec.MAX_REPLICATION
                        && dataset.getFileLength(file) > CHANGED_BYTES
                        && dataset.getFileLength(file) < dataset.getSpec().blockSize() - CHANGED_BYTES
                        && IntStream.range(0, DatasetSpec.MAX_REPLICATION)
                                .anyMatch(
                                        replica -> dataset.getPlacement().getNode(dataset.getFirstBlock(file), replica)
                                                == AWAY_NODE))
                .limit(MAX_FILE_COUNT)
                .toArray();
        if (files.length < Change.values().length) {
            throw new ConfigurationException("stale-replicas needs " + Change.values().length
                    + " one-block files on a node, got " + files.length + "; raise --blocks");
        }
        return files;
    }

    private static ChangedFile changeFile(ScenarioClient client, Path path, byte[] original, Change change)
            throws IOException {
        long oldBlockId = client.locateFirstBlock(path).getBlock().getBlockId();
        byte[] newBytes = new GeneratedContents(oldBlockId).getBytes(0, CHANGED_BYTES);
        byte[] contents = switch (change) {
            case APPEND -> {
                try (OutputStream output = client.getFileSystem().append(path)) {
                    output.write(newBytes);
                }
                yield ByteBuffer.allocate(original.length + CHANGED_BYTES)
                        .put(original)
                        .put(newBytes)
                        .array();
            }
            case TRUNCATE_TO_ZERO -> {
                client.getFileSystem().truncate(path, 0);
                try (OutputStream output = client.getFileSystem().append(path)) {
                    output.write(newBytes);
                }
                yield newBytes;
            }
            case TRUNCATE_INSIDE_BLOCK -> {
                client.getFileSystem().truncate(path, CHANGED_BYTES);
                yield Arrays.copyOf(original, CHANGED_BYTES);
            }
            case OVERWRITE -> {
                client.writeFile(path, newBytes);
                yield newBytes;
            }
            case DELETE -> {
                client.getFileSystem().delete(path, false);
                yield null;
            }
        };
        return new ChangedFile(path, oldBlockId, contents);
    }

    private void reportAwayNodeFirst(Scenario scenario, ScenarioClient client, List<ChangedFile> files)
            throws IOException {
        scenario.killServers();
        scenario.deployment().getFleet().stopNodes(_ -> true);
        scenario.deployment().getFleet().startNodes(node -> node == AWAY_NODE);
        scenario.startServer(0, Role.ACTIVE, options.getDatasetSpec().nodeCount() - 1);
        for (ChangedFile file : files) {
            scenario.check(
                    findOldCopy(scenario, file)
                            .filter(copy -> !copy.getVerdict().equals(Verdict.CURRENT.name()))
                            .isPresent(),
                    "the old copy of " + file.path() + " is known and not counted");
            scenario.check(
                    file.contents() == null || client.isReadRetryable(file.path()),
                    "the old copy of " + file.path() + " is not offered to readers");
        }
    }

    /** If every old copy is gone and there were no more deletes than old copies, nothing else was deleted. */
    private static void verifyOutcome(
            Scenario scenario, ScenarioClient client, List<ChangedFile> files, OrderCounts ordersBefore)
            throws IOException {
        scenario.waitUntil(
                "a delete for each old copy",
                () -> scenario.getOrders().deleteCount() - ordersBefore.deleteCount() >= files.size());
        OrderCounts orders = scenario.waitForQuietPeriod();
        for (ChangedFile file : files) {
            scenario.check(findOldCopy(scenario, file).isEmpty(), "the old copy of " + file.path() + " is deleted");
            byte[] contents = file.contents();
            scenario.check(
                    contents == null
                            ? !client.getFileSystem().exists(file.path())
                            : client.hasContents(file.path(), contents)
                                    && client.locateFirstBlock(file.path()).getLocations().length
                                            == DatasetSpec.MAX_REPLICATION,
                    file.path() + " has its new contents on all its replicas");
        }
        long copyCount = orders.copyCount() - ordersBefore.copyCount();
        long deleteCount = orders.deleteCount() - ordersBefore.deleteCount();
        scenario.results().put("oldCopies", files.size());
        scenario.results().put("copyOrderCount", copyCount);
        scenario.results().put("deleteOrderCount", deleteCount);
        scenario.results().addNeedlessOrders(copyCount + deleteCount - files.size());
    }

    private static Optional<ReportedReplica> findOldCopy(Scenario scenario, ChangedFile file) throws IOException {
        return scenario
                .getCluster()
                .getAdminClient()
                .call(
                        RepairOperations.EXPLAIN_BLOCK,
                        BlockReportRequest.newBuilder()
                                .setBlockId(file.oldBlockId())
                                .build(),
                        "")
                .getReplicasList()
                .stream()
                .filter(replica -> replica.getNode().equals(FleetSpec.getNodeName(AWAY_NODE)))
                .findAny();
    }
}
