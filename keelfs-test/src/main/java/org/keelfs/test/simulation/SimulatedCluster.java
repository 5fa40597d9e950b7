package org.keelfs.test.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.MemberKind;
import org.keelfs.core.member.Members;
import org.keelfs.core.report.proto.DataPathStatus;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.hdfs.transfer.TransferSettings;
import org.keelfs.journal.JournalSettings;
import org.keelfs.journal.node.JournalNode;
import org.keelfs.metadata.checkpoint.CheckpointSettings;
import org.keelfs.metadata.membership.MembershipSettings;
import org.keelfs.metadata.namespace.CompactionSettings;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.feed.FeedSettings;
import org.keelfs.metadata.replication.RepairSettings;
import org.keelfs.metadata.report.ReportServerSettings;
import org.keelfs.metadata.safemode.SafeModeSettings;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.metadata.server.ServerContext;
import org.keelfs.metadata.upgrade.UpgradeSettings;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;
import org.keelfs.storage.node.StorageNode;
import org.keelfs.storage.node.StorageNodeSettings;
import org.keelfs.storage.replica.VolumeStatus;
import org.keelfs.storage.report.NodeIdentity;
import org.keelfs.storage.volume.DiskReplicaStore;
import org.keelfs.storage.volume.VolumeFormatter;
import org.keelfs.storage.volume.VolumeSettings;

/** The machines of one simulation and the production code that runs on them. */
final class SimulatedCluster {
    static final String SUPERUSER = "root";
    static final Path DATA_DIRECTORY = Path.of("/data");
    static final List<Path> VOLUMES = List.of(DATA_DIRECTORY.resolve("0"), DATA_DIRECTORY.resolve("1"));
    static final int RACK_COUNT = 3;
    static final ClusterSecret SECRET = new ClusterSecret("simulated cluster secret");
    private static final int SPARE_MACHINE_COUNT = 3;
    private static final List<Integer> SERVER_COUNTS = List.of(1, 2, 2, 2, 2, 2, 3, 3);

    /** One run of a storage node's program. */
    record StorageProcess(NodeRuntime runtime, DiskReplicaStore store, StorageNode node) {}

    final Simulation simulation;
    final SimulatedNode clientMachine;
    final RemoteCalls remoteCalls;
    final List<SimulatedNode> journalMachines;
    final List<SimulatedNode> serverMachines;
    final List<SimulatedNode> storageMachines;

    /** Every machine but the clients'. */
    final List<SimulatedNode> machines;

    /** The nodes that may halt on an I/O error or refuse a read, because their disk has been full, failing or corrupt. */
    final Set<SimulatedNode> nodesWithDiskErrors = new HashSet<>();

    final Set<SimulatedNode> nodesWithWrongClocks = new HashSet<>();

    /** The machines that {@link #startNode} leaves stopped. */
    final Set<SimulatedNode> disabledMachines = new HashSet<>();

    /** Has the first member lists. */
    final Configuration configuration;

    /** The size of each table of the servers that start from now on. */
    int maxTableBytes = SmallTableMemory.DEFAULT_TABLE_BYTES;

    private final Map<SimulatedNode, JournalNode> journalNodes = new HashMap<>();
    private final Map<SimulatedNode, MetadataServer> servers = new HashMap<>();
    private final Map<SimulatedNode, StorageProcess> storageProcesses = new HashMap<>();
    private final Map<SimulatedNode, Configuration> updatedConfigurations = new HashMap<>();
    private final Map<SimulatedNode, Configuration> startConfigurations = new HashMap<>();
    private final Map<SimulatedNode, String> rackOverrides = new HashMap<>();
    private final Map<Map.Entry<SimulatedNode, Path>, String> volumeIds = new HashMap<>();

    /** Formats the disks, and starts nothing but the clients' process. {@code settings} override the defaults. */
    SimulatedCluster(
            Simulation simulation,
            int journalNodeCount,
            int serverCount,
            int storageNodeCount,
            Configuration settings) {
        this(simulation, journalNodeCount, serverCount, storageNodeCount, 0, settings);
    }

    /** Like the other constructor, with {@code spareCount} further machines for journal nodes, and as many for servers. */
    SimulatedCluster(
            Simulation simulation,
            int journalNodeCount,
            int serverCount,
            int storageNodeCount,
            int spareCount,
            Configuration settings) {
        this.simulation = simulation;
        journalMachines = createMachines("journal-", journalNodeCount + spareCount);
        serverMachines = createMachines("metadata-", serverCount + spareCount);
        storageMachines = createMachines("storage-", storageNodeCount);
        machines = simulation.getNodes();
        clientMachine = simulation.getNode("clients");
        remoteCalls = new RemoteCalls(clientMachine.start());
        configuration = settings.with(ClusterSettings.CLUSTER_ID, "simulation")
                .with(ClusterSettings.JOURNAL_NODES, formatAddresses(journalMachines.subList(0, journalNodeCount)))
                .with(ClusterSettings.METADATA_SERVERS, formatAddresses(serverMachines.subList(0, serverCount)))
                .with(NamespaceSettings.SUPERUSER, SUPERUSER);
        try {
            for (SimulatedNode machine : journalMachines.subList(0, journalNodeCount)) {
                JournalNode.format(machine.start(), configuration, journalMachines.indexOf(machine), DATA_DIRECTORY);
                machine.crash();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        storageMachines.forEach(this::formatVolumes);
    }

    /** Returns a cluster whose sizes and settings vary with the seed. */
    static SimulatedCluster createRandom(Simulation simulation, boolean syncOnFlush, Set<Extension> extensions) {
        // A retry cache has as many eviction marks as outcomes, and needs one for each client that makes changes.
        int minRetryCacheCapacity = extensions.contains(Extension.COMPACTIONS) ? 8 : 4;
        RandomGenerator random = simulation.createRandom();
        return new SimulatedCluster(
                simulation,
                random.nextInt(5) == 0 ? 5 : 3,
                SERVER_COUNTS.get(random.nextInt(SERVER_COUNTS.size())),
                random.nextInt(4, 7),
                extensions.contains(Extension.MEMBERS) ? SPARE_MACHINE_COUNT : 0,
                drawSettings(random, minRetryCacheCapacity).with(TransferSettings.SYNC_ON_FLUSH, syncOnFlush));
    }

    /** Formats the empty volumes of a stopped storage node, as an operator does after replacing a disk. */
    void formatVolumes(SimulatedNode machine) {
        try {
            VolumeFormatter.format(machine.start(), configuration, VOLUMES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        machine.crash();
    }

    /** Starts the machine's program, unless it is running. As in production, a failure to start is a halt. */
    void startNode(SimulatedNode machine) {
        if (machine.isRunning() || disabledMachines.contains(machine)) {
            return;
        }
        NodeRuntime runtime = machine.start();
        journalNodes.remove(machine);
        servers.remove(machine);
        storageProcesses.remove(machine);
        runtime.getEventLoop("apply").execute(() -> {
            try {
                startProgram(machine, runtime);
            } catch (IOException e) {
                throw runtime.halt("cannot start: " + e, e);
            }
        });
    }

    /** Stops the machine until it is removed from {@link #disabledMachines}. */
    void disableNode(SimulatedNode machine) {
        disabledMachines.add(machine);
        machine.crash();
    }

    void startStoppedNodes() {
        machines.forEach(this::startNode);
    }

    @Nullable
    JournalNode findJournalNode(SimulatedNode machine) {
        return machine.isRunning() ? journalNodes.get(machine) : null;
    }

    @Nullable
    MetadataServer findServer(SimulatedNode machine) {
        return machine.isRunning() ? servers.get(machine) : null;
    }

    @Nullable
    StorageProcess findStorageProcess(SimulatedNode machine) {
        return machine.isRunning() ? storageProcesses.get(machine) : null;
    }

    /** Returns a machine whose server considers itself active, or else the first. */
    SimulatedNode guessActiveServer() {
        for (SimulatedNode machine : serverMachines) {
            MetadataServer server = findServer(machine);
            if (server != null && !machine.isPaused() && server.getInstance().isActive()) {
                return machine;
            }
        }
        return serverMachines.getFirst();
    }

    /** Returns the id in the roster of the volume that holds {@code file}, as of the node's last start. */
    String getVolumeId(SimulatedNode storageMachine, Path file) {
        return volumeIds.getOrDefault(
                Map.entry(
                        storageMachine,
                        VOLUMES.stream().filter(file::startsWith).findFirst().orElseThrow()),
                "");
    }

    String getRack(SimulatedNode storageMachine) {
        return rackOverrides.getOrDefault(
                storageMachine, "/rack-" + storageMachines.indexOf(storageMachine) % RACK_COUNT);
    }

    /** Takes effect at the node's next start. */
    void setRack(SimulatedNode storageMachine, String rack) {
        rackOverrides.put(storageMachine, rack);
    }

    boolean hasSpareMachines() {
        return journalMachines.size()
                > configuration.get(ClusterSettings.JOURNAL_NODES).size();
    }

    boolean hasWrongServerClock() {
        return serverMachines.stream().anyMatch(nodesWithWrongClocks::contains);
    }

    List<SimulatedNode> getMachines(MemberKind kind) {
        return kind == MemberKind.SERVER ? serverMachines : journalMachines;
    }

    /** Returns whether {@code members} has the machine. A storage node is in no list. */
    boolean isListed(SimulatedNode machine, Members members) {
        return members.journalNodes().contains(journalMachines.indexOf(machine))
                || members.servers().contains(serverMachines.indexOf(machine));
    }

    /** Writes the lists of {@code members} to the machine's configuration file. It takes effect at the next start. */
    void updateConfiguration(SimulatedNode machine, Members members) {
        updatedConfigurations.put(
                machine,
                configuration
                        .with(
                                ClusterSettings.JOURNAL_NODES,
                                members.journalNodes().formatSetting())
                        .with(
                                ClusterSettings.METADATA_SERVERS,
                                members.servers().formatSetting()));
    }

    /** Returns the machine's configuration file. At first only the spare machines' files list them. */
    Configuration getConfiguration(SimulatedNode machine) {
        Configuration updated = updatedConfigurations.get(machine);
        if (updated != null) {
            return updated;
        }
        boolean isSpare = (journalMachines.contains(machine) || serverMachines.contains(machine))
                && !isListed(machine, Members.ofConfiguration(configuration));
        return isSpare
                ? configuration
                        .with(ClusterSettings.JOURNAL_NODES, formatAddresses(journalMachines))
                        .with(ClusterSettings.METADATA_SERVERS, formatAddresses(serverMachines))
                : configuration;
    }

    /** Returns the file that the machine's last process has read. */
    Configuration getStartConfiguration(SimulatedNode machine) {
        return startConfigurations.getOrDefault(machine, getConfiguration(machine));
    }

    private void startProgram(SimulatedNode machine, NodeRuntime runtime) throws IOException {
        startConfigurations.put(machine, getConfiguration(machine));
        if (journalMachines.contains(machine)) {
            journalNodes.put(
                    machine,
                    JournalNode.start(
                            runtime, getConfiguration(machine), journalMachines.indexOf(machine), DATA_DIRECTORY));
        } else if (serverMachines.contains(machine)) {
            BlockTokens tokens = new BlockTokens(SECRET, runtime.getClock(), configuration);
            ServerContext context = new ServerContext(
                    runtime, getConfiguration(machine), serverMachines.indexOf(machine), DATA_DIRECTORY, tokens);
            servers.put(
                    machine,
                    MetadataServer.start(
                            context,
                            () -> new SmallTableMemory(maxTableBytes),
                            remoteCalls.listen(machine),
                            Duration.ZERO));
        } else {
            DiskReplicaStore store = DiskReplicaStore.open(runtime, configuration, VOLUMES);
            for (VolumeStatus volume : store.getVolumes()) {
                if (volume.volumeId() != 0) {
                    volumeIds.put(
                            Map.entry(machine, VOLUMES.get(volume.volumeIndex())), Long.toHexString(volume.volumeId()));
                }
            }
            NodeIdentity identity = new NodeIdentity(machine.getName(), getRack(machine), machine.getAddress());
            StorageNode node = StorageNode.start(
                    runtime, getConfiguration(machine), identity, store, () -> 0, runtime.getEventLoop("control"));
            DataPathStatus dataPath = DataPathStatus.newBuilder()
                    .setHeartbeatIntervalMillis(configuration
                            .get(StorageNodeSettings.HEARTBEAT_INTERVAL)
                            .toMillis())
                    .build();
            node.setDataPathSource(() -> dataPath);
            storageProcesses.put(machine, new StorageProcess(runtime, store, node));
            remoteCalls.listen(machine);
        }
    }

    /** Shortens every timeout of minutes to seconds, so that faults outlast them. Safety must not notice (I2). */
    private static Configuration drawSettings(RandomGenerator random, int minRetryCacheCapacity) {
        int absenceMillis = 1000 << random.nextInt(3);
        return Configuration.of(Map.of())
                .with(JournalSettings.SEGMENT_SIZE, "2KiB")
                .with(CheckpointSettings.INTERVAL_RECORDS, 20 << random.nextInt(4))
                .with(SafeModeSettings.THRESHOLD, random.nextInt(3) == 0 ? "0.0" : "0.999")
                .with(ReportServerSettings.SWEEP_RANGE_BITS, random.nextInt(1, 5))
                .with(ReportServerSettings.SWEEP_MEMORY, random.nextInt(8) == 0 ? "4KiB" : "4GiB")
                .with(RepairSettings.COPIES_PER_NODE, random.nextInt(1, 5))
                .with(SafeModeSettings.GRACE_PERIOD, 100 * random.nextInt(3) + "ms")
                .with(MembershipSettings.SILENCE_TIMEOUT, "700ms")
                .with(MembershipSettings.ABSENCE_TIMEOUT, absenceMillis + "ms")
                .with(MembershipSettings.CORRELATED_ABSENCE_TIMEOUT, 2 * absenceMillis + "ms")
                .with(NamespaceSettings.PARTIAL_OPEN_CAPACITY, random.nextInt(4) == 0 ? 3 : 500)
                .with(NamespaceSettings.RETRY_CACHE_CAPACITY, random.nextInt(5) == 0 ? minRetryCacheCapacity : 500)
                .with(FeedSettings.BUFFER_SIZE, "4KiB")
                .with(CompactionSettings.DELAY, "0s")
                .with(CompactionSettings.READER_TIMEOUT, CompactionChecker.READER_TIMEOUT.toMillis() + "ms")
                .with(NamespaceSettings.COMPLETE_TIMEOUT, "2s")
                .with(NamespaceSettings.TRASH_RETENTION, SharingWorkload.TRASH_RETENTION.toMillis() + "ms")
                .with(NamespaceSettings.LEASE_SOFT_LIMIT, "500ms")
                .with(NamespaceSettings.LEASE_HARD_LIMIT, "2s")
                .with(StorageNodeSettings.HEARTBEAT_INTERVAL, "300ms")
                .with(StorageNodeSettings.DIGEST_INTERVAL, "3s")
                .with(StorageNodeSettings.SCRUB_INTERVAL, "8s")
                .with(
                        UpgradeSettings.INITIAL_FEATURE_VERSION,
                        random.nextInt(4) == 0 ? FeatureVersion.OLDEST_RUNNING : FeatureVersion.NEWEST)
                .with(VolumeSettings.RESERVED_BYTES, "0")
                .with(VolumeSettings.TRASH_RETENTION, "2s");
    }

    private List<SimulatedNode> createMachines(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> simulation.getNode(prefix + index))
                .toList();
    }

    private static String formatAddresses(List<SimulatedNode> machines) {
        return machines.stream().map(machine -> machine.getAddress().toString()).collect(Collectors.joining(","));
    }
}
