package org.keelfs.reference;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One NameNode and some DataNodes of Apache HDFS on loopback, each in its own process. */
public final class HdfsCluster implements AutoCloseable {
    private static final String ANY_PORT = "127.0.0.1:0";
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final List<String> SMALL_JVM_OPTIONS =
            List.of("-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

    private final List<ChildProcess> daemons = new ArrayList<>();
    private final URI uri;

    private HdfsCluster(URI uri) {
        this.uri = uri;
    }

    /** Starts a cluster with small JVMs, for functional tests. */
    public static HdfsCluster start(Path directory, int dataNodeCount, Map<String, String> overrides)
            throws IOException, InterruptedException {
        return start(directory, dataNodeCount, overrides, SMALL_JVM_OPTIONS);
    }

    /**
     * Formats a new cluster under {@code directory}, and returns once every DataNode has registered.
     *
     * @param overrides Hadoop settings for every daemon
     * @param jvmOptions JVM options for every daemon
     */
    public static HdfsCluster start(
            Path directory, int dataNodeCount, Map<String, String> overrides, List<String> jvmOptions)
            throws IOException, InterruptedException {
        HdfsCluster cluster = new HdfsCluster(URI.create("hdfs://127.0.0.1:" + findFreePort()));
        try {
            cluster.startDaemons(directory.toAbsolutePath(), dataNodeCount, overrides, jvmOptions);
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException error) {
            cluster.close();
            throw error;
        }
    }

    /** Returns the value of {@code fs.defaultFS}; a client needs no other setting. */
    public URI getUri() {
        return uri;
    }

    /** Returns the NameNode, followed by the DataNodes. */
    public List<ChildProcess> getDaemons() {
        return List.copyOf(daemons);
    }

    @Override
    public void close() {
        daemons.forEach(ChildProcess::close);
    }

    private void startDaemons(Path directory, int dataNodeCount, Map<String, String> overrides, List<String> jvmOptions)
            throws IOException, InterruptedException {
        HdfsInstallation hdfs = HdfsInstallation.locate();
        Map<String, String> settings = createSettings(dataNodeCount);
        settings.putAll(overrides);
        Path nameNode = directory.resolve("namenode");
        settings.put("hadoop.tmp.dir", nameNode.toString());
        hdfs.startDaemon(
                        nameNode,
                        settings,
                        jvmOptions,
                        List.of(),
                        HdfsInstallation.NAME_NODE,
                        "-format",
                        "-nonInteractive")
                .awaitSuccess(START_TIMEOUT);
        daemons.add(hdfs.startDaemon(nameNode, settings, jvmOptions, List.of(), HdfsInstallation.NAME_NODE));
        for (int index = 0; index < dataNodeCount; index++) {
            Path dataNode = directory.resolve("datanode-" + index);
            settings.put("hadoop.tmp.dir", dataNode.toString());
            daemons.add(hdfs.startDaemon(dataNode, settings, jvmOptions, List.of(), HdfsInstallation.DATA_NODE));
        }
        // "dfsadmin -safemode wait" polls every 5 s, so the NameNode's log is the quicker signal.
        daemons.getFirst().awaitOutput("Safe mode is OFF", START_TIMEOUT);
    }

    private Map<String, String> createSettings(int dataNodeCount) {
        Map<String, String> settings = new HashMap<>();
        settings.put("fs.defaultFS", uri.toString());
        settings.put("dfs.namenode.http-address", ANY_PORT);
        settings.put("dfs.datanode.address", ANY_PORT);
        settings.put("dfs.datanode.ipc.address", ANY_PORT);
        settings.put("dfs.datanode.http.address", ANY_PORT);
        settings.put("dfs.datanode.hostname", "localhost");
        settings.put("dfs.namenode.safemode.min.datanodes", Integer.toString(dataNodeCount));
        settings.put("dfs.namenode.safemode.extension", "0");
        return settings;
    }

    private static int findFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }
}
