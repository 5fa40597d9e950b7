package org.keelfs.test.ecosystem;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.reference.ChildProcess;
import org.keelfs.reference.MavenLibraries;

/** Runs ZooKeeper, an HBase master and a region server with the default write-ahead log, and injects faults during puts. */
@Tag("ecosystem")
class HBaseIT {
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);
    private static final String ROUND_PREFIX = "finished round ";
    private static final List<String> JVM_OPTIONS = List.of(
            "-Xmx768m",
            "--add-opens=java.base/java.lang=ALL-UNNAMED",
            "--add-opens=java.base/java.lang.reflect=ALL-UNNAMED",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AutoClose
    LocalCluster cluster;

    private final List<ChildProcess> processes = new ArrayList<>();

    @BeforeEach
    void startCluster() throws IOException {
        cluster = LocalCluster.start(directory.resolve("keelfs"), ClusterSpec.DEFAULT.withStorageNodes(4, 3));
        writeHBaseConfiguration();
    }

    @AfterEach
    void killProcesses() {
        processes.forEach(ChildProcess::close);
    }

    @Test
    void keepsEveryAcknowledgedRowThroughFaults() throws Exception {
        startProcess("zookeeper", "org.apache.hadoop.hbase.zookeeper.HQuorumPeer");
        startProcess("master", "org.apache.hadoop.hbase.master.HMaster");
        ChildProcess regionServer = startRegionServer();
        ChildProcess job = startProcess(
                "job",
                Path.of(getClass().getResource("HBaseTableJob.java").toURI()).toString());
        waitForPuts(job);
        assertThat(regionServer.readLog()).contains("AsyncFSWALProvider");

        regionServer.close();
        regionServer = startRegionServer();
        waitForPuts(job);

        cluster.restart(cluster.getActiveServerName());
        waitForPuts(job);

        cluster.restart(getNodeNames(NodeKind.METADATA_SERVER, NodeKind.ROUTER, NodeKind.JOURNAL_NODE));
        waitForPuts(job);

        for (String storageNode : getNodeNames(NodeKind.STORAGE_NODE)) {
            cluster.kill(storageNode);
            waitForPuts(job);
            cluster.startAll();
        }

        // No live process has the log open, so its recovery depends on the replica files alone.
        cluster.kill(getNodeNames(NodeKind.METADATA_SERVER, NodeKind.STORAGE_NODE));
        regionServer.close();
        cluster.startAll();
        startRegionServer();
        waitForPuts(job);

        job.getProcess().getOutputStream().close();
        job.awaitSuccess(STEP_TIMEOUT);
    }

    /** Waits for a round of puts that starts after this call. */
    private static void waitForPuts(ChildProcess job) throws Exception {
        long roundCount = job.readLog()
                .lines()
                .filter(line -> line.startsWith(ROUND_PREFIX))
                .count();
        job.awaitOutput(ROUND_PREFIX + (roundCount + 2), STEP_TIMEOUT);
    }

    private String[] getNodeNames(NodeKind... kinds) {
        return Stream.of(kinds)
                .flatMap(kind -> cluster.getNodeNames(kind).stream())
                .toArray(String[]::new);
    }

    private void writeHBaseConfiguration() throws IOException {
        Configuration configuration = new Configuration(false);
        configuration.set("hbase.rootdir", cluster.createClientConfiguration().get("fs.defaultFS") + "/hbase");
        configuration.setBoolean("hbase.cluster.distributed", true);
        configuration.set("hbase.tmp.dir", directory.resolve("hbase").toString());
        configuration.set("hbase.zookeeper.quorum", "127.0.0.1");
        configuration.set("hbase.zookeeper.property.clientPortAddress", "127.0.0.1");
        configuration.setBoolean("hbase.zookeeper.property.admin.enableServer", false);
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            configuration.setInt("hbase.zookeeper.property.clientPort", socket.getLocalPort());
        }
        // The master detects a killed region server after this time, by default 90 s.
        configuration.setInt("zookeeper.session.timeout", 10_000);
        for (String role : List.of("master", "regionserver")) {
            configuration.set("hbase." + role + ".ipc.address", "127.0.0.1");
            configuration.setInt("hbase." + role + ".port", 0);
            configuration.setInt("hbase." + role + ".info.port", -1);
        }
        configuration.set("hbase.master.hostname", "localhost");
        configuration.set("hbase.unsafe.regionserver.hostname", "localhost");
        try (OutputStream output =
                Files.newOutputStream(cluster.getDirectory().resolve("client-conf/hbase-site.xml"))) {
            configuration.writeXml(output);
        }
        Files.writeString(cluster.getDirectory().resolve("client-conf/log4j.properties"), """
                log4j.rootLogger=INFO,console
                log4j.appender.console=org.apache.log4j.ConsoleAppender
                log4j.appender.console.layout=org.apache.log4j.PatternLayout
                log4j.appender.console.layout.ConversionPattern=%d %p %c{1}: %m%n
                """);
    }

    private ChildProcess startRegionServer() throws Exception {
        return startProcess("region-server-" + processes.size(), "org.apache.hadoop.hbase.regionserver.HRegionServer");
    }

    private ChildProcess startProcess(String name, String main) throws Exception {
        Path libraryDirectory = MavenLibraries.resolveLibraries(getClass().getResource("hbase-pom.xml"));
        String classPath =
                cluster.getDirectory().resolve("client-conf") + File.pathSeparator + libraryDirectory.resolve("*");
        processes.add(ChildProcess.start(
                ChildProcess.buildJavaCommand(JVM_OPTIONS, classPath, main, List.of("start")),
                directory.resolve(name).resolve("process.log")));
        return processes.getLast();
    }
}
