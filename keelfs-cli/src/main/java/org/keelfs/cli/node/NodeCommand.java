package org.keelfs.cli.node;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.cli.config.Reloader;
import org.keelfs.cli.http.MonitoringServer;
import org.keelfs.cli.http.NodeMonitor;
import org.keelfs.cli.http.ReloadEndpoint;
import org.keelfs.cli.http.TlsMonitoringServer;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.SignalLogger;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.HeldDirectory;
import org.keelfs.core.disk.LocalDisk;
import org.keelfs.core.disk.LocalHeldDirectory;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.core.netty.ProcessRuntime;
import org.keelfs.core.tls.NodeTls;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Mixin;

/**
 * A command that runs one node in the foreground. It is safe to kill at any moment.
 */
abstract class NodeCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);

    @Mixin
    private NodeOptions node;

    /** For picocli. */
    NodeCommand() {}

    NodeCommand(NodeOptions node) {
        this.node = node;
    }

    abstract NodeKind getKind();

    /** Starts the node on the runtime's threads. */
    abstract NodeMonitor startNode(ProcessRuntime runtime, Configuration configuration, String name, Reloader reloader)
            throws IOException;

    /** Returns when this process may read its configuration and start the node. */
    void awaitStart(NodeOptions options) throws IOException {}

    /** Starts reading the files that the start will need. The node's directory is not locked yet, and may be missing. */
    void prefetchFiles(Configuration configuration, String name) {}

    /** Ends the child processes that would outlive a restart by {@link DirectoryWatcher}. Called on any thread. */
    void prepareRestart() {}

    @Override
    public final Integer call() throws IOException, InterruptedException {
        awaitStart(node);
        Configuration configuration = node.loadConfiguration();
        if (NodeKind.ofName(node.getName()) != getKind()) {
            throw new ConfigurationException(
                    "invalid --name '" + node.getName() + "' for " + getKind().getCommandName()
                            + "; expected a name such as " + getKind().getNodeName(0));
        }
        NodeAddress address = NodeSettings.getAddress(configuration, node.getName());
        prefetchFiles(configuration, node.getName());
        LibraryPreloader.awaitLogging();
        // An address that may not be served is refused before the node touches its disks or joins the cluster.
        StartupWaits.awaitLocalHost(address.host(), configuration);
        LOG.info(
                "Starting {} of cluster {} at {}, pid {}",
                node.getName(),
                configuration.get(ClusterSettings.CLUSTER_ID),
                address,
                ProcessHandle.current().pid());
        try (SignalLogger _ = new SignalLogger();
                Closeable _ = startMonitoredNode(configuration, address)) {
            new CountDownLatch(1).await();
        }
        return ExitCode.SUCCESS;
    }

    /** Starts the node, and returns the server of its HTTP port. */
    private Closeable startMonitoredNode(Configuration configuration, NodeAddress address) throws IOException {
        ProcessRuntime runtime = createRuntime(configuration);
        NodeTls tls = runtime.getTls();
        if (tls != null) {
            tls.requireCertificateForHost(address.host());
        }
        Reloader reloader = Reloader.start(configuration, node::loadConfiguration, address.host());
        NodeMonitor monitor = new ReloadEndpoint(
                startNode(runtime, configuration, node.getName(), reloader),
                ClusterSecret.load(configuration),
                reloader::reload);
        return tls == null
                ? new MonitoringServer(address.resolve(Port.HTTP), configuration, monitor)
                : new TlsMonitoringServer(address.resolve(Port.HTTP), configuration, tls, monitor);
    }

    /** Returns a path that names the held directory of a journal node or metadata server, whatever is mounted over it. */
    static Path getHeldDirectoryPath(ProcessRuntime runtime) {
        return ((LocalHeldDirectory) runtime.getDisk()).getDescriptorPath();
    }

    /** A storage node holds each volume by itself. Any other node's runtime reaches nothing but its held directory. */
    private ProcessRuntime createRuntime(Configuration configuration) throws IOException {
        if (getKind() == NodeKind.STORAGE_NODE) {
            return new ProcessRuntime(configuration);
        }
        // A start that is refused for its name or its secret creates no directory.
        getKind().parseIndex(node.getName(), configuration);
        ClusterSecret.load(configuration);
        Path path = NodeSettings.getDirectory(configuration, node.getName());
        Disk disk = new LocalDisk();
        disk.createDirectories(path);
        HeldDirectory directory = disk.holdDirectory(path);
        ProcessRuntime runtime = new ProcessRuntime(configuration, directory);
        DirectoryWatcher.startWatching(runtime, directory, path, this::prepareRestart);
        return runtime;
    }
}
