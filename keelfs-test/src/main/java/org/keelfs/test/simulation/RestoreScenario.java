package org.keelfs.test.simulation;

import static java.util.Objects.requireNonNull;
import static org.keelfs.test.simulation.Violations.check;

import com.google.protobuf.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.NodeSelection;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StatusRequest;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.membership.MembershipSettings;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.upgrade.UpgradeSettings;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;
import org.keelfs.storage.node.StorageNodeSettings;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.VolumeStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed of restores: backups are taken and restored in random order, between changes and node failures. After {@code
 * override-rollback} alone, every file must equal its backup. At the end, {@code discard-history} must free every other replica.
 */
public final class RestoreScenario implements SeededScenario {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreScenario.class);
    private static final int STEP_COUNT = 90;
    private static final int SPARE_MACHINE_COUNT = 4;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_POLL_COUNT = 720;

    private record Backup(SimulatedBackup log, Map<String, RestoreWorkload.FileContent> contents) {}

    private interface Condition {
        boolean isMet() throws ClientException;
    }

    private final Simulation simulation;
    private final RandomGenerator random;
    private final SimulatedCluster cluster;
    private final SequentialClient client;
    private final RestoreWorkload workload;
    private final boolean takesSnapshots;
    private final @Nullable SequentialMemberChanges memberChanges;
    private final List<Backup> backups = new ArrayList<>();
    private final Map<String, Long> counts = new TreeMap<>();

    RestoreScenario(long seed, Set<Extension> extensions) {
        takesSnapshots = extensions.contains(Extension.SNAPSHOTS);
        boolean changesMembers = extensions.contains(Extension.MEMBERS);
        simulation = new Simulation(seed);
        random = simulation.createRandom();
        Configuration settings = Configuration.of(Map.of())
                .with(NamespaceSettings.RETRY_CACHE_CAPACITY, 500)
                .with(MembershipSettings.SILENCE_TIMEOUT, "700ms")
                .with(StorageNodeSettings.HEARTBEAT_INTERVAL, "300ms")
                .with(
                        UpgradeSettings.INITIAL_FEATURE_VERSION,
                        random.nextInt(4) == 0 && !takesSnapshots
                                ? FeatureVersion.OLDEST_RUNNING
                                : FeatureVersion.NEWEST);
        cluster = new SimulatedCluster(
                simulation, 3, 2, random.nextInt(4, 7), changesMembers ? SPARE_MACHINE_COUNT : 0, settings);
        client = new SequentialClient(cluster);
        workload = new RestoreWorkload(cluster, client);
        memberChanges = changesMembers ? new SequentialMemberChanges(cluster, client) : null;
        simulation.getNetwork().setMessageObserver((source, _, message) -> {
            if (message instanceof Order order) {
                LOG.debug("From {}: {}", source, order);
                countEvent("order " + order.getKindCase());
            }
        });
    }

    @Override
    public Simulation getSimulation() {
        return simulation;
    }

    @Override
    public Result run() {
        try {
            startStoppedNodes();
            for (int step = 0; step < STEP_COUNT; step++) {
                runStep();
            }
            if (!backups.isEmpty()) {
                restoreBackup();
                discardHistory();
            }
        } catch (ClientException e) {
            throw new AssertionError("a call failed: " + e.getMessage(), e);
        }
        return new Result(simulation.getTraceHash(), counts);
    }

    private void runStep() throws ClientException {
        if (takesSnapshots && random.nextInt(5) == 0) {
            workload.changeSnapshots();
        }
        if (memberChanges != null && random.nextInt(6) == 0 && memberChanges.changeMembers()) {
            countEvent("member change");
        }
        switch (random.nextInt(30)) {
            case 0, 1, 2, 3 -> {
                LOG.info("Taking backup {}", backups.size());
                // A new member has no log before its first checkpoint.
                SimulatedBackup backup = memberChanges == null
                        ? SimulatedBackup.createBackup(cluster)
                        : SimulatedBackup.createBackupFromCheckpoint(cluster);
                backups.add(new Backup(backup, workload.getContents()));
            }
            case 4 -> restoreBackup();
            case 5, 6 -> stopNode();
            case 7 -> startStoppedNodes();
            case 8 -> simulation.runFor(Duration.ofSeconds(random.nextInt(8)));
            default -> workload.changeFile();
        }
    }

    /** Stops a storage node unless one is stopped. If it is declared lost, its replicas move. */
    private void stopNode() throws ClientException {
        if (!cluster.storageMachines.stream().allMatch(SimulatedNode::isRunning)) {
            return;
        }
        SimulatedNode node = cluster.storageMachines.get(random.nextInt(cluster.storageMachines.size()));
        LOG.info("Stopping {}", node);
        workload.dropWriters(node);
        if (random.nextBoolean()) {
            node.crash();
        } else {
            node.losePower();
        }
        if (random.nextBoolean()) {
            declareStoppedNodesLost();
        }
    }

    private void declareStoppedNodesLost() throws ClientException {
        for (SimulatedNode node : cluster.storageMachines) {
            if (!node.isRunning()) {
                simulation.runFor(Duration.ofSeconds(1));
                LOG.info("Declaring {} lost", node);
                client.callAdmin(
                        RepairOperations.NODE_ACTION,
                        NodeActionRequest.newBuilder()
                                .setAction(NodeActionRequest.Action.DECLARE_LOST)
                                .setNodes(NodeSelection.newBuilder().addNodeNames(node.getName()))
                                .build());
            }
        }
    }

    private void startStoppedNodes() throws ClientException {
        cluster.startStoppedNodes();
        simulation.runFor(Duration.ofSeconds(3));
        awaitStatus("safe mode to end", status -> !status.getSafeMode() && status.getAwaitedNodesCount() == 0);
    }

    private void restoreBackup() throws ClientException {
        if (backups.isEmpty()) {
            return;
        }
        int backupIndex = random.nextInt(backups.size());
        LOG.info("Restoring backup {}", backupIndex);
        countEvent("restore");
        workload.resetContents(backups.get(backupIndex).contents());
        if (memberChanges != null) {
            memberChanges.prepareRestore();
        }
        backups.get(backupIndex).log().restoreJournal(cluster);
        simulation.runFor(Duration.ofSeconds(3));
        if (random.nextBoolean()) {
            stopNode();
        }
        if (random.nextBoolean()) {
            cluster.startStoppedNodes();
        }
        simulation.runFor(Duration.ofSeconds(3));
        client.callAdmin(
                AdminOperation.SAFE_MODE,
                SafeModeRequest.newBuilder()
                        .setAction(SafeModeRequest.Action.OVERRIDE_ROLLBACK)
                        .build());
        if (random.nextBoolean()) {
            disturbRestore();
        } else {
            injectStorageFaults();
        }
        startStoppedNodes();
        workload.checkFiles(true);
    }

    /** Injects short faults, which can overlap, into the storage nodes while they list their trash and seal their replicas. */
    private void injectStorageFaults() {
        List<SimulatedNode> faultyNodes = new ArrayList<>();
        for (int faultCount = random.nextInt(8); faultCount > 0; faultCount--) {
            simulation.runFor(Duration.ofMillis(random.nextInt(200)));
            SimulatedNode node = cluster.storageMachines.get(random.nextInt(cluster.storageMachines.size()));
            if (!node.isRunning()) {
                continue;
            }
            LOG.info("Injecting a fault into {}", node);
            switch (random.nextInt(5)) {
                case 0 -> simulation.getNetwork().isolate(node);
                case 1 -> simulation.getNetwork().resetConnections(node);
                case 2 -> node.losePowerAfterDiskOperations(1 + random.nextInt(10));
                case 3 -> node.getDisk().failOperations(SimulatedCluster.DATA_DIRECTORY);
                default -> node.crash();
            }
            faultyNodes.add(node);
        }
        simulation.runFor(Duration.ofSeconds(random.nextInt(15)));
        simulation.getNetwork().heal();
        for (SimulatedNode node : faultyNodes) {
            if (node.isRunning()) {
                node.crash();
            }
            node.getDisk().clearFaults();
        }
    }

    private void disturbRestore() throws ClientException {
        simulation.runFor(Duration.ofMillis(random.nextInt(500)));
        switch (random.nextInt(6)) {
            case 0 -> client.awaitActiveServer().crash();
            case 1 -> stopNode();
            case 2 -> declareStoppedNodesLost();
            case 3 -> {
                client.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
                cluster.serverMachines.forEach(SimulatedNode::crash);
            }
            default -> {}
        }
        simulation.runFor(Duration.ofSeconds(random.nextInt(5)));
    }

    private void discardHistory() throws ClientException {
        client.callAdmin(RepairOperations.DISCARD_HISTORY, Empty.getDefaultInstance());
        awaitCondition("exactly the replicas that the files need", () -> {
            FsckReport report = client.callAdmin(RepairOperations.FSCK, FsckRequest.getDefaultInstance());
            return report.getUnderReplicatedBlocks() == 0 && countStoredReplicas() == countRequiredReplicas();
        });
        workload.checkFiles(true);
    }

    private long countStoredReplicas() {
        return cluster.storageMachines.stream()
                .<ReplicaStore>map(machine ->
                        requireNonNull(cluster.findStorageProcess(machine)).store())
                .flatMap(store -> store.getVolumes().stream())
                .mapToLong(VolumeStatus::replicaCount)
                .sum();
    }

    private long countRequiredReplicas() {
        BlockTable blocks = requireNonNull(cluster.findServer(client.awaitActiveServer()))
                .getInstance()
                .getState()
                .blocks();
        long replicaCount = 0;
        for (int slot = 1; slot < blocks.getSlotCount(); slot++) {
            long blockId = blocks.getBlockIdAt(slot);
            replicaCount += blockId == BlockTable.NO_BLOCK ? 0 : blocks.getReplication(blockId);
        }
        return replicaCount;
    }

    private void awaitStatus(String goal, Predicate<ServerStatus> condition) throws ClientException {
        awaitCondition(
                goal,
                () -> condition.test(client.callAdmin(AdminOperation.STATUS, StatusRequest.getDefaultInstance())));
    }

    private void awaitCondition(String goal, Condition condition) throws ClientException {
        for (int pollCount = 0; !condition.isMet(); pollCount++) {
            check(pollCount < MAX_POLL_COUNT, "progress: waited in vain for %s", goal);
            simulation.runFor(POLL_INTERVAL);
        }
    }

    private void countEvent(String event) {
        counts.merge(event, 1L, Long::sum);
    }
}
