package org.keelfs.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.security.UserGroupInformation;
import org.jspecify.annotations.Nullable;
import org.keelfs.cli.audit.AuditQueueFile;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.client.AdminException;
import org.keelfs.cli.config.AllSettings;
import org.keelfs.cli.config.ClusterOptions;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.cli.config.RackFile;
import org.keelfs.cli.node.NodeFormatter;
import org.keelfs.cli.support.Polling;
import org.keelfs.cli.support.StatusText;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.config.SecuritySettings;
import org.keelfs.core.member.MemberKind;
import org.keelfs.core.member.MemberList;
import org.keelfs.core.member.Members;
import org.keelfs.core.net.Port;
import org.keelfs.core.netty.ProcessRuntime;
import org.keelfs.hdfs.sasl.KerberosSettings;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.Blockers;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.metadata.supervision.StorageSupervisor;

/**
 * A cluster of processes on loopback, named {@code metadata-0}, {@code journal-0}, {@code storage-0} and so on. Its
 * state is in its directory, so several JVMs can control it. Methods may be called from several threads, for different
 * nodes. Clusters in concurrent JVMs get different ports.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final int LOG_TAIL_LINES = 15;

    private final Path directory;
    private final @Nullable PortRange ports;
    private final List<PortRange> addedPorts = new CopyOnWriteArrayList<>();
    private final Map<String, NodeProcess> nodesByName = Collections.synchronizedMap(new LinkedHashMap<>());
    private final Map<NodeKind, List<String>> jvmOptionsByKind = new ConcurrentHashMap<>();
    private final Map<String, Map<String, String>> settingsByNodeName = new ConcurrentHashMap<>();
    private final AdminClient adminClient;
    private @Nullable PortRange s3Ports;
    private final LocalKdc kdc;
    private boolean loggedIn;
    /** Present if the processes end with this object or this JVM; otherwise they outlive both. */
    private final @Nullable Thread shutdownHook;

    private LocalCluster(Path directory, @Nullable PortRange ports, boolean ownsProcesses) {
        this.directory = directory.toAbsolutePath().normalize();
        this.ports = ports;
        Configuration configuration = getConfiguration();
        for (NodeKind kind : List.of(NodeKind.JOURNAL_NODE, NodeKind.METADATA_SERVER, NodeKind.ROUTER)) {
            addNodes(kind, Members.ofConfiguration(configuration).getList(kind.getMemberKind()));
        }
        RackFile.read(RackFile.getFile(configuration)).forEach(entry -> addNode(NodeKind.STORAGE_NODE, entry.name()));
        kdc = new LocalKdc(this.directory);
        if (kdc.exists()) {
            addNode(NodeKind.KDC, LocalKdc.NODE_NAME);
        }
        if (getS3Gateway().exists()) {
            addNode(NodeKind.S3_GATEWAY, LocalS3Gateway.NODE_NAME);
        }
        adminClient = new AdminClient(configuration);
        shutdownHook = ownsProcesses ? new Thread(this::stopAtExit, "local-cluster-shutdown") : null;
        if (shutdownHook != null) {
            Runtime.getRuntime().addShutdownHook(shutdownHook);
        }
    }

    /** Formats a new cluster, starts it, and returns when it is writable. {@link #close} kills its processes. */
    public static LocalCluster start(Path directory, ClusterSpec spec) throws IOException {
        LocalCluster cluster = create(directory, spec);
        try {
            cluster.startAll();
            return cluster;
        } catch (IOException | RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Formats a new cluster and starts nothing. {@link #close} kills the processes that are started later. */
    public static LocalCluster create(Path directory, ClusterSpec spec) throws IOException {
        return format(directory, spec, true);
    }

    /** Controls an existing cluster. Its processes outlive {@link #close} and this JVM. */
    public static LocalCluster open(Path directory) {
        return new LocalCluster(directory, null, false);
    }

    static LocalCluster format(Path directory, ClusterSpec spec, boolean ownsProcesses) throws IOException {
        PortRange ports = spec.basePort() == 0
                ? PortRange.reserve(spec.getPortCount())
                : PortRange.of(spec.basePort(), spec.getPortCount());
        try {
            ClusterDirectory.format(directory, spec, ports.getFirstPort());
            return new LocalCluster(directory, ports, ownsProcesses);
        } catch (IOException | RuntimeException e) {
            ports.close();
            throw e;
        }
    }

    public Path getDirectory() {
        return directory;
    }

    /** Reads the configuration file. */
    public Configuration getConfiguration() {
        return AllSettings.load(ClusterOptions.getConfigurationFile(directory), Map.of());
    }

    /** Changes the configuration file, which each node reads when it next starts. */
    public void updateSettings(Map<String, String> settings) throws IOException {
        ClusterDirectory.updateSettings(directory, settings);
    }

    /** Adds JVM options, such as {@code -Xmx4g}, for nodes that this object starts from now on. */
    public void setJvmOptions(NodeKind kind, List<String> options) {
        jvmOptionsByKind.put(kind, List.copyOf(options));
    }

    /** Overrides settings on one node, whenever this object starts it from now on. */
    public void setNodeSettings(String name, Map<String, String> settings) {
        settingsByNodeName.put(getNode(name).getName(), Map.copyOf(settings));
    }

    /** Returns a new Hadoop configuration with the entries of {@code client-conf/}. */
    public org.apache.hadoop.conf.Configuration createClientConfiguration() {
        var configuration = new org.apache.hadoop.conf.Configuration();
        for (String name : List.of("core-site.xml", "hdfs-site.xml")) {
            configuration.addResource(new org.apache.hadoop.fs.Path(
                    directory.resolve("client-conf", name).toUri()));
        }
        return configuration;
    }

    /** Returns a new Hadoop client, which the caller closes. Its user is a superuser: the one who runs this JVM, or that of {@link #logIn}. */
    public FileSystem createFileSystem() throws IOException {
        logIn();
        return FileSystem.newInstance(createClientConfiguration());
    }

    /** In a secure cluster, makes the KDC's superuser the user of all Hadoop clients in this JVM, until {@link #close}. */
    public synchronized void logIn() throws IOException {
        if (!loggedIn && kdc.exists() && SecuritySettings.isSecure(getConfiguration())) {
            KerberosSettings.selectConfigFile(getConfiguration());
            UserGroupInformation.setConfiguration(createClientConfiguration());
            UserGroupInformation.loginUserFromKeytab(
                    LocalKdc.ADMIN_USER + "@" + LocalKdc.REALM,
                    kdc.getKeytab(LocalKdc.ADMIN_USER).toString());
            loggedIn = true;
        }
    }

    /** Returns the KDC, which exists only if the cluster is secure and names no principal of its own. */
    public LocalKdc getKdc() {
        return kdc;
    }

    public LocalS3Gateway getS3Gateway() {
        return new LocalS3Gateway(directory);
    }

    /** Gives a writable cluster an S3 gateway on {@code port}, or for 0 on a free one, unless it has one. Returns when it listens. */
    public void addS3Gateway(int port) throws IOException {
        if (!getS3Gateway().exists()) {
            s3Ports = port == 0 ? PortRange.reserve(1) : PortRange.of(port, 1);
            getS3Gateway().createEnvironment(this, s3Ports.getFirstPort());
            addNode(NodeKind.S3_GATEWAY, LocalS3Gateway.NODE_NAME);
            startAll();
        }
    }

    public AdminClient getAdminClient() {
        return adminClient;
    }

    public List<NodeProcess> getNodes() {
        return List.copyOf(nodesByName.values());
    }

    /** Leaves out the removed members. */
    public List<String> getNodeNames(NodeKind kind) {
        return getConfiguredNodes().stream()
                .filter(node -> node.getKind() == kind)
                .map(NodeProcess::getName)
                .toList();
    }

    public NodeProcess getNode(String name) {
        NodeProcess node = nodesByName.get(name.toLowerCase(Locale.ROOT));
        if (node == null) {
            throw new ConfigurationException(
                    directory + " has no node '" + name + "'; expected one of " + nodesByName.keySet());
        }
        return node;
    }

    /** Returns the name of the active metadata server, waiting up to 15 s for there to be one. */
    public String getActiveServerName() throws IOException {
        return adminClient.getActiveStatus().getServer();
    }

    /** Starts one more journal node, metadata server with its router, or storage node. Returns its name once the cluster has admitted it. */
    public String addNode(NodeKind kind) throws IOException {
        return new NodeAdder(this).addNode(kind);
    }

    /** Starts every node that is stopped, and waits as {@link #waitUntilWritable} does. It fails if a node exits, or if safe mode waits for an operator. */
    public void startAll() throws IOException {
        List<NodeProcess> nodes = getConfiguredNodes();
        for (NodeProcess node : nodes) {
            if (node.getState() == NodeProcess.State.STOPPED) {
                startNode(node);
            }
        }
        Polling.waitUntil(START_TIMEOUT, POLL_INTERVAL, "the cluster in " + directory + " to become writable", () -> {
            for (NodeProcess node : nodes) {
                requireAlive(node);
            }
            requireNoOperatorHold();
            return isWritable();
        });
    }

    /**
     * Waits until a server is active, and every running metadata server is out of safe mode and has the report of
     * every running storage node.
     */
    public void waitUntilWritable() throws IOException {
        Polling.waitUntil(
                START_TIMEOUT, POLL_INTERVAL, "the cluster in " + directory + " to become writable", this::isWritable);
    }

    /** Sends SIGKILL to all of the nodes, and returns when they have exited. */
    public void kill(String... names) throws IOException {
        killNodes(getNodes(names));
    }

    /** Sends SIGSTOP, and returns when the processes have stopped. */
    public void pause(String... names) throws IOException {
        for (NodeProcess node : getNodes(names)) {
            node.sendSignal("STOP");
            node.waitForState(NodeProcess.State.PAUSED);
            node.markPaused(true);
        }
    }

    /** Sends SIGCONT. A storage node that has been killed because it hung is started again. */
    public void resume(String... names) throws IOException {
        for (NodeProcess node : getNodes(names)) {
            if (node.getKind() == NodeKind.STORAGE_NODE && node.isMarkedPaused()) {
                resumeOrReplace(node);
            } else {
                node.sendSignal("CONT");
            }
            node.markPaused(false);
        }
    }

    /**
     * Kills those of the nodes that are alive, and starts them all. It does not wait for them to be ready. A metadata
     * server's router starts with it, unless that router has been killed.
     */
    public void restart(String... names) throws IOException {
        List<NodeProcess> nodes = getNodes(names);
        killNodes(nodes);
        for (NodeProcess node : nodes) {
            startNode(node);
        }

        for (NodeProcess node : nodes) {
            if (node.getKind() == NodeKind.METADATA_SERVER) {
                NodeProcess router = getNode(NodeKind.ROUTER.getNodeName(
                        NodeKind.METADATA_SERVER.parseIndex(node.getName(), Integer.MAX_VALUE)));
                if (!router.hasPidFile()) {
                    startNode(router);
                }
            }
        }
    }

    /** Like {@link #restart}, but running routers and storage nodes get SIGTERM, on which they hand over their clients. */
    public void restartGracefully(String... names) throws IOException {
        List<NodeProcess> stoppingNodes = new ArrayList<>();
        for (NodeProcess node : getNodes(names)) {
            boolean handsOver = node.getKind() == NodeKind.ROUTER || node.getKind() == NodeKind.STORAGE_NODE;
            if (handsOver && node.getState() == NodeProcess.State.RUNNING) {
                node.sendTerminate();
                stoppingNodes.add(node);
            }
        }
        for (NodeProcess node : stoppingNodes) {
            node.waitForState(NodeProcess.State.STOPPED);
        }
        restart(names);
    }

    /** Kills a node and leaves it as a replacement machine would be set up: without data, and ready to start. */
    public void replaceDisk(String name) throws IOException {
        kill(name);
        NodeProcess node = getNode(name);
        if (Files.exists(node.getDataDirectory())) {
            org.apache.commons.io.file.PathUtils.deleteDirectory(node.getDataDirectory());
        }
        // A journal node starts unformatted, so that it catches up before it votes.
        if (node.getKind() == NodeKind.STORAGE_NODE) {
            Configuration configuration = getConfiguration();
            try (ProcessRuntime runtime = new ProcessRuntime(configuration)) {
                NodeFormatter.format(runtime, configuration, node.getName());
            }
        }
    }

    /** Kills every node. KeelFS has no clean shutdown: every acknowledged write is already durable. */
    public void stop() throws IOException {
        killNodes(getNodes());
        for (NodeProcess node : getNodes()) {
            node.deletePidFile();
            if (node.getKind() == NodeKind.METADATA_SERVER) {
                new AuditQueueFile(node.getDataDirectory()).deleteIfEmpty();
            }
        }
    }

    @Override
    public void close() throws IOException {
        try (PortRange _ = s3Ports;
                adminClient;
                ports) {
            logOut();
            if (shutdownHook != null) {
                stop();
                Runtime.getRuntime().removeShutdownHook(shutdownHook);
            }
            for (PortRange range : addedPorts) {
                range.close();
            }
        }
    }

    private synchronized void logOut() {
        if (loggedIn) {
            loggedIn = false;
            UserGroupInformation.setConfiguration(new org.apache.hadoop.conf.Configuration());
            UserGroupInformation.setLoginUser(null);
        }
    }

    /** Gives an added member its own copy of its list, as it has on a real machine. It can then start from an outdated shared file. */
    void saveOwnList(String name, MemberKind kind, MemberList members) throws IOException {
        Files.createDirectories(directory.resolve(name));
        Files.writeString(getOwnListFile(name), kind.getKey().name() + " = " + members.formatSetting() + "\n");
    }

    private Path getOwnListFile(String name) {
        return directory.resolve(name, "members.conf");
    }

    /** Returns the node's own list if the configuration file is older than the node, and otherwise nothing. */
    private Map<String, String> readOwnList(NodeProcess node) {
        Path file = getOwnListFile(node.getName());
        boolean isOutdated = Files.exists(file)
                && node.getKind().parseIndex(node.getName(), Integer.MAX_VALUE)
                        >= getConfiguration()
                                .get(node.getKind().getMemberKind().getKey())
                                .size();
        return isOutdated ? Configuration.load(file).getEntries() : Map.of();
    }

    /** Starts a node that the configuration has gained since this object was created, unless it runs. */
    NodeProcess startNewNode(NodeKind kind, String name) throws IOException {
        if (!nodesByName.containsKey(name)) {
            addNode(kind, name);
        }
        NodeProcess node = getNode(name);
        if (node.getState() == NodeProcess.State.STOPPED) {
            startNode(node);
        }
        return node;
    }

    /** Returns the first of {@code portCount} free ports. Only a cluster that ends with this object can lock them. */
    int reservePorts(int minPort, int portCount) throws IOException {
        PortRange range = shutdownHook == null ? PortRange.findFrom(minPort, portCount) : PortRange.reserve(portCount);
        addedPorts.add(range);
        return range.getFirstPort();
    }

    /** A removed member is kept until it has been stopped. */
    private void addNodes(NodeKind kind, MemberList members) {
        for (int index = 0;
                index < members.slotCount() || Files.exists(getOwnListFile(kind.getNodeName(index)));
                index++) {
            String name = kind.getNodeName(index);
            addNode(kind, name);
            if (members.isRemoved(index) && !getNode(name).hasPidFile()) {
                nodesByName.remove(name);
            }
        }
    }

    private List<NodeProcess> getConfiguredNodes() {
        Members members = Members.ofConfiguration(getConfiguration());
        return getNodes().stream()
                .filter(node -> !List.of(NodeKind.JOURNAL_NODE, NodeKind.METADATA_SERVER, NodeKind.ROUTER)
                                .contains(node.getKind())
                        || !members.getList(node.getKind().getMemberKind())
                                .isRemoved(node.getKind().parseIndex(node.getName(), Integer.MAX_VALUE)))
                .toList();
    }

    private void addNode(NodeKind kind, String name) {
        nodesByName.put(name, new NodeProcess(kind, name, directory.resolve(name)));
    }

    private List<NodeProcess> getNodes(String[] names) {
        return Arrays.stream(names).map(this::getNode).distinct().toList();
    }

    private void startNode(NodeProcess node) throws IOException {
        List<String> command = new ArrayList<>();
        if (shutdownHook == null) {
            // In its own session, the node survives the terminal and the signals sent to its process group.
            command.add("setsid");
        }
        if (node.getKind() == NodeKind.KDC) {
            command.addAll(kdc.createCommand());
            node.start(command);
            return;
        }
        command.addAll(JvmCommand.create(
                node.getKind(),
                jvmOptionsByKind.getOrDefault(node.getKind(), List.of()),
                node.getKind() == NodeKind.S3_GATEWAY
                        ? List.of(
                                "--dir",
                                directory.toString(),
                                "--port",
                                Integer.toString(getS3Gateway().readEndpoint().getPort()))
                        : List.of("--dir", directory.toString(), "--name", node.getName())));
        if (node.getKind() == NodeKind.METADATA_SERVER) {
            command.add("--behind-router");
        }
        if (node.getKind() == NodeKind.STORAGE_NODE
                && !getConfiguration().getEntries().containsKey(NodeSettings.KILL_IF_HUNG.name())) {
            command.add("--set=" + NodeSettings.KILL_IF_HUNG.name() + "=true");
        }
        readOwnList(node).forEach((key, value) -> command.add("--set=" + key + "=" + value));
        settingsByNodeName
                .getOrDefault(node.getName(), Map.of())
                .forEach((key, value) -> command.add("--set=" + key + "=" + value));
        // The node inherits the caller's umask, and its log names users' paths.
        Files.setPosixFilePermissions(
                Files.createDirectories(node.getDirectory()), PosixFilePermissions.fromString("rwx------"));
        node.start(command);
    }

    private void resumeOrReplace(NodeProcess node) throws IOException {
        try {
            node.sendSignal("CONT");
        } catch (IOException e) {
            if (node.getState() != NodeProcess.State.STOPPED) {
                throw e;
            }
        }
        // A probe that has just failed leads to a kill at the supervisor's next check.
        LockSupport.parkNanos(StorageSupervisor.CHECK_INTERVAL.multipliedBy(3).toNanos());
        if (node.getState() == NodeProcess.State.STOPPED) {
            startNode(node);
        }
    }

    private static void killNodes(List<NodeProcess> nodes) throws IOException {
        for (NodeProcess node : nodes) {
            node.sendKill();
        }
        for (NodeProcess node : nodes) {
            node.killAndWait();
        }
    }

    private void stopAtExit() {
        try {
            stop();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void requireAlive(NodeProcess node) throws IOException {
        if (node.getState() == NodeProcess.State.STOPPED) {
            List<String> lines = Files.readAllLines(node.getLogFile());
            throw new IOException(node.describeExit() + "; the end of " + node.getLogFile() + ":\n"
                    + String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size())));
        }
    }

    private void requireNoOperatorHold() throws IOException {
        ServerStatus status;
        try {
            status = adminClient.getStatus(false);
        } catch (AdminException _) {
            return;
        }
        if (status.getRole() == ServerStatus.Role.ACTIVE && isAwaitingUnconfiguredStorageNode(status)) {
            adminClient.call(
                    AdminOperation.SAFE_MODE,
                    SafeModeRequest.newBuilder()
                            .setAction(SafeModeRequest.Action.LEAVE)
                            .build(),
                    "the local cluster has no storage nodes");
        }
        boolean held = status.getRole() == ServerStatus.Role.ACTIVE
                && (status.getManualSafeMode() || !status.getRollbackEvidence().isEmpty());
        if (held || !status.getBlockersList().stream().allMatch(Blockers::canEndByItself)) {
            throw new IOException("the cluster is running, but not writable. " + StatusText.formatProgress(status));
        }
    }

    /** A new namespace waits for its first storage node, which a cluster without any never gets. */
    private boolean isAwaitingUnconfiguredStorageNode(ServerStatus status) {
        return getNodeNames(NodeKind.STORAGE_NODE).isEmpty()
                && status.getStorageNodeCount() == 0
                && status.getInodeCount() <= 1
                && status.getSafeMode()
                && !status.getManualSafeMode()
                && status.getRollbackEvidence().isEmpty()
                && status.getBlockersCount() == 0;
    }

    private boolean isWritable() throws IOException {
        List<String> runningNames = new ArrayList<>();
        for (NodeProcess node : getConfiguredNodes()) {
            if (node.getState() == NodeProcess.State.RUNNING) {
                if (((node.getKind() == NodeKind.ROUTER || node.getKind() == NodeKind.S3_GATEWAY) && !isListening(node))
                        || (node.getKind() == NodeKind.KDC && !kdc.isListening())) {
                    return false;
                }
                runningNames.add(node.getName());
            }
        }
        List<String> storageNames = getNodeNames(NodeKind.STORAGE_NODE).stream()
                .filter(runningNames::contains)
                .toList();
        boolean activeFound = false;
        for (int index : adminClient.getServerIndexes()) {
            if (!runningNames.contains(NodeKind.METADATA_SERVER.getNodeName(index))) {
                continue;
            }
            ServerStatus status;
            try {
                status = adminClient.getServerStatus(index, true);
            } catch (AdminException e) {
                return false;
            }
            if (!isReady(status, storageNames)) {
                return false;
            }
            activeFound |= status.getRole() == ServerStatus.Role.ACTIVE;
        }
        return activeFound;
    }

    private boolean isListening(NodeProcess node) throws IOException {
        try (Socket socket = new Socket()) {
            socket.connect(
                    node.getKind() == NodeKind.S3_GATEWAY
                            ? new InetSocketAddress(
                                    InetAddress.getLoopbackAddress(),
                                    getS3Gateway().readEndpoint().getPort())
                            : NodeSettings.getAddress(getConfiguration().with(readOwnList(node)), node.getName())
                                    .resolve(Port.MAIN));
            return true;
        } catch (ConnectException _) {
            return false;
        }
    }

    private static boolean isReady(ServerStatus status, List<String> storageNames) {
        Set<String> reportedNames = status.getNodesList().stream()
                .filter(node -> node.getLive() && node.getState() != StorageNodeStatus.State.REPORTING)
                .map(StorageNodeStatus::getName)
                .collect(Collectors.toSet());
        return (status.getRole() == ServerStatus.Role.ACTIVE || status.getRole() == ServerStatus.Role.STANDBY)
                && !status.getSafeMode()
                && reportedNames.containsAll(storageNames);
    }
}
