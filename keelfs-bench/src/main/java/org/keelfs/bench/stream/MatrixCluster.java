package org.keelfs.bench.stream;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.io.IOUtils;
import org.keelfs.bench.deployment.RunOptions.SystemKind;
import org.keelfs.bench.keelfs.OperatorActions;
import org.keelfs.cli.Keelfs;
import org.keelfs.cli.cluster.PortRange;
import org.keelfs.cli.support.Polling;
import org.keelfs.client.KeelFileSystem;
import org.keelfs.reference.ChildProcess;
import org.keelfs.reference.client.ClientSettings;

/**
 * Three storage nodes of either system, with the addresses that every kind of client needs.
 *
 * @param cluster its storage processes include KeelFS's gateway, whose work HDFS's DataNodes do
 */
record MatrixCluster(
        SystemKind system, Path directory, DataCluster cluster, List<String> nameNodeAddresses, URI webHdfsUri)
        implements Closeable {
    private static final int NODE_COUNT = 3;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Edit logs are smaller, and streamed replicas larger. */
    private static final long MIN_LARGE_REPLICA_BYTES = 8 << 20;

    static MatrixCluster startKeelfs(Path directory, Map<String, String> overrides) throws IOException {
        Map<String, String> settings = new HashMap<>(Map.of("storage.trash-retention", "0s"));
        settings.putAll(overrides);
        DataCluster nodes = DataCluster.startKeelfs(directory, NODE_COUNT, settings);
        try (PortRange port = PortRange.reserve(1)) {
            ChildProcess gateway = ChildProcess.start(
                    ChildProcess.buildJavaCommand(
                            List.of(
                                    "@" + OperatorActions.findShippedFile("conf/jvm/common.options"),
                                    "@" + OperatorActions.findShippedFile("conf/jvm/http-gateway.options")),
                            System.getProperty("java.class.path"),
                            Keelfs.class.getName(),
                            List.of("http-gateway", "--dir=" + directory, "--port=" + port.getFirstPort())),
                    directory.resolve("gateway/node.log"));
            Polling.waitUntil(TIMEOUT, POLL_INTERVAL, "the gateway's port", () -> isListening(port.getFirstPort()));
            List<ProcessHandle> processes = new ArrayList<>(nodes.storageProcesses());
            processes.add(gateway.getProcess().toHandle());
            return new MatrixCluster(
                    SystemKind.KEELFS,
                    directory,
                    new DataCluster(
                            nodes.clientConfiguration(), processes, () -> IOUtils.closeStreams(gateway::close, nodes)),
                    ClientSettings.getAddresses(ClientSettings.readSiteFiles(directory.resolve("client-conf"))),
                    createWebHdfsUri(port));
        } catch (IOException e) {
            nodes.close();
            throw e;
        }
    }

    static MatrixCluster startHdfs(Path directory) throws IOException {
        try (PortRange port = PortRange.reserve(1)) {
            DataCluster nodes = DataCluster.startHdfs(
                    directory,
                    NODE_COUNT,
                    Map.of(
                            "dfs.namenode.http-address", "127.0.0.1:" + port.getFirstPort(),
                            // Deleted replicas must leave the disk before the next measurement.
                            "dfs.heartbeat.interval", "1s",
                            "dfs.namenode.redundancy.interval.seconds", "1s"));
            URI uri = FileSystem.getDefaultUri(nodes.clientConfiguration());
            ClientSettings.writeFile(
                    Files.createDirectories(directory.resolve("client-conf")).resolve("core-site.xml"),
                    Map.of("fs.defaultFS", uri.toString()));
            return new MatrixCluster(
                    SystemKind.HDFS, directory, nodes, List.of(uri.getAuthority()), createWebHdfsUri(port));
        }
    }

    /** Returns the cluster as a client with the plugin sees it. HDFS's clients stay as they are. */
    DataCluster withPlugin() {
        return withKeelfsClientSetting("fs.hdfs.impl", KeelFileSystem.class.getName());
    }

    /** Returns the cluster as a client with {@code client.write-window = 7MiB} sees it. HDFS's clients stay as they are. */
    DataCluster withDeepWindow() {
        return withKeelfsClientSetting("dfs.client.write.max-packets-in-flight", "111");
    }

    private DataCluster withKeelfsClientSetting(String name, String value) {
        Configuration configuration = new Configuration(cluster.clientConfiguration());
        if (system == SystemKind.KEELFS) {
            configuration.set(name, value);
        }
        return new DataCluster(configuration, cluster.storageProcesses(), () -> {});
    }

    void deleteFiles(org.apache.hadoop.fs.Path path) throws IOException {
        try (FileSystem fileSystem = FileSystem.newInstance(cluster.clientConfiguration())) {
            fileSystem.delete(path, true);
        }
    }

    /** Waits until the large replicas of deleted files have left the disk. */
    void awaitDeletions() throws IOException {
        Polling.waitUntil(
                TIMEOUT,
                POLL_INTERVAL,
                "the deletion of the replicas in " + directory,
                () -> !hasLargeReplica(directory.toFile()));
    }

    @Override
    public void close() throws IOException {
        cluster.close();
    }

    private static boolean hasLargeReplica(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.getPath().matches(".*/(volume|datanode)-.*") && file.length() >= MIN_LARGE_REPLICA_BYTES
                : Arrays.stream(children).anyMatch(MatrixCluster::hasLargeReplica);
    }

    private static boolean isListening(int port) throws IOException {
        try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (ConnectException e) {
            return false;
        }
    }

    private static URI createWebHdfsUri(PortRange port) {
        return URI.create("http://127.0.0.1:" + port.getFirstPort() + "/webhdfs/v1");
    }
}
