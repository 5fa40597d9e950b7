package org.keelfs.test.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.keelfs.test.pipeline.PipelineCluster.awaitCluster;
import static org.keelfs.test.pipeline.PipelineCluster.createContents;
import static org.keelfs.test.pipeline.PipelineCluster.writeRange;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.io.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.Keelfs;
import org.keelfs.cli.cluster.PortRange;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.reference.ChildProcess;
import org.keelfs.sim.junit.ExpectedToFail;
import org.keelfs.test.clients.DeltaLake;
import org.keelfs.test.clients.Rclone;

/** Faults in the middle of a transfer, from which a client or the HTTP gateway does not recover. */
@Timeout(300)
class InterruptedTransferIT {
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(15);
    private static final int STARTED_TRANSFER_BYTES = 1 << 20;
    private static final int READ_BYTES = 64 << 20;
    private static final int MAX_READ_ATTEMPTS = 20;

    private static final String READ_SCRIPT = """
            import sys
            from deltalake._internal import DeltaFileSystemHandler
            DeltaFileSystemHandler(sys.argv[1]).open_input_file(sys.argv[2]).read()
            """;

    private static final String WRITE_SCRIPT = """
            import sys
            from deltalake._internal import DeltaFileSystemHandler
            output = DeltaFileSystemHandler(sys.argv[1] + sys.argv[2], {"max_buffer_size": "6451200"}).open_output_stream("data")
            output.write(bytes(6451200))
            sys.stdin.read()
            output.close()
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    @AutoClose
    static PipelineCluster cluster;

    private final String path = cluster.createPath();
    private final List<AutoCloseable> resources = new ArrayList<>();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new PipelineCluster(directory.resolve("cluster"), Map.of());
    }

    @AfterEach
    void resetFaults() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
        cluster.resetFaults();
        // No repair of this file may run during the next test.
        cluster.observer.delete(path, true);
    }

    @Test
    @ExpectedToFail(
            value = "A Go write fails when a member of its pipeline is killed",
            failure = "expected: .exit code 0")
    void goWriteSurvivesKilledMember() throws Exception {
        assumeTrue(Rclone.isAvailable(), "rclone is not on PATH");
        ChildProcess writer = startProcess(Rclone.buildCommand(
                cluster.processes.getConfiguration().get(ClusterSettings.METADATA_SERVERS), "rcat", ":hdfs:" + path));
        OutputStream standardInput = writer.getProcess().getOutputStream();
        standardInput.write(createContents(8 * STARTED_TRANSFER_BYTES + 700));
        standardInput.flush();
        LocatedBlock block = awaitCluster()
                .ignoreExceptions()
                .until(() -> cluster.observer.getLocatedBlocks(path, 0).getLastLocatedBlock(), Objects::nonNull);
        String member = cluster.getNodeName(block.getLocations()[0]);
        awaitCluster()
                .ignoreExceptions()
                .until(() -> Files.size(cluster.findReplicaPaths(
                                        member, block.getBlock().getBlockId())
                                .getFirst())
                        > STARTED_TRANSFER_BYTES);

        cluster.processes.kill(member);
        standardInput.close();

        assertSucceeds(writer);
    }

    @Test
    @ExpectedToFail(
            value = "A Rust write fails if a second member is down during its pipeline recovery",
            failure = "expected: .exit code 0")
    void rustWriteSurvivesTwoKilledMembers() throws Exception {
        assumeTrue(DeltaLake.isAvailable(), "deltalake is not installed");
        ChildProcess writer = startRustClient(WRITE_SCRIPT);
        String file = awaitCluster()
                .ignoreExceptions()
                .until(
                        () -> cluster.observer
                                .listPaths(path, new byte[0])
                                .getPartialListing()[0]
                                .getFullName(path),
                        Objects::nonNull);
        awaitCluster().ignoreExceptions().until(() -> cluster.readFile(file).length > STARTED_TRANSFER_BYTES);
        List<String> members = cluster.getNodeNames(
                cluster.observer.getLocatedBlocks(file, 0).getLastLocatedBlock().getLocations());

        cluster.processes.kill(members.get(0), members.get(1));
        writer.getProcess().getOutputStream().close();

        assertSucceeds(writer);
    }

    @Test
    @ExpectedToFail(value = "A Rust read fails when its storage node is killed", failure = "expected: .exit code 0")
    void rustReadSurvivesKilledNode() throws Exception {
        PausedRead read = startPausedRustRead();

        cluster.processes.kill(read.nodeName());

        assertSucceeds(read.reader());
    }

    @Test
    @ExpectedToFail(
            value = "A Rust read waits for a silent machine although other replicas are available",
            failure = "but was: .running")
    void rustReadLeavesSilentNode() throws Exception {
        assertSucceeds(startPausedRustRead().reader());
    }

    @Test
    @ExpectedToFail(
            value = "A gateway that is killed during an upload leaves its ._COPYING_ file",
            failure = "not expected: .*_COPYING_")
    void killedGatewayLeavesNoTemporaryFile() throws Exception {
        int port = closeLater(PortRange.reserve(1)).getFirstPort();
        FileSystem webHdfs =
                closeLater(FileSystem.newInstance(URI.create("webhdfs://127.0.0.1:" + port), new Configuration()));
        var target = new org.apache.hadoop.fs.Path(path, "target");
        ChildProcess gateway = startGateway(port, webHdfs);
        OutputStream upload = webHdfs.create(target);
        upload.write(createContents(STARTED_TRANSFER_BYTES));
        awaitCluster().ignoreExceptions().until(() -> webHdfs.listStatus(target.getParent()).length == 1);
        String temporaryName =
                webHdfs.listStatus(target.getParent())[0].getPath().getName();

        gateway.close();
        IOUtils.closeStream(upload);
        cluster.recoverLease(path + "/" + temporaryName);
        startGateway(port, webHdfs);
        webHdfs.create(target).close();

        assertThat(webHdfs.listStatus(target.getParent()))
                .extracting(status -> status.getPath().getName())
                .containsExactly(target.getName());
    }

    private ChildProcess startGateway(int port, FileSystem webHdfs) throws IOException {
        ChildProcess gateway = startProcess(ChildProcess.buildJavaCommand(
                List.of("-Xmx256m"),
                System.getProperty("java.class.path"),
                Keelfs.class.getName(),
                List.of("http-gateway", "--dir=" + cluster.processes.getDirectory(), "--port=" + port)));
        awaitCluster().ignoreExceptions().until(() -> webHdfs.exists(new org.apache.hadoop.fs.Path("/")));
        return gateway;
    }

    private record PausedRead(ChildProcess reader, String nodeName) {}

    /** Returns a read whose node is paused after it has sent only a part of the block. */
    private PausedRead startPausedRustRead() throws Exception {
        assumeTrue(DeltaLake.isAvailable(), "deltalake is not installed");
        try (DFSOutputStream output = cluster.createFile(path, 3, READ_BYTES)) {
            writeRange(output, 0, READ_BYTES);
        }
        // With three replicas, no repair adds to the bytes that a node sends.
        awaitCluster().until(() -> cluster.getBlocks(path).getFirst().getLocations().length == 3);
        for (int attempt = 0; attempt < MAX_READ_ATTEMPTS; attempt++) {
            Optional<PausedRead> read = tryPauseRustRead();
            if (read.isPresent()) {
                return read.get();
            }
        }
        return abort("Each of " + MAX_READ_ATTEMPTS + " reads ended before its node was paused");
    }

    private Optional<PausedRead> tryPauseRustRead() throws Exception {
        Map<String, Long> initialBytesByNode = new HashMap<>();
        for (String nodeName :
                cluster.getNodeNames(cluster.getBlocks(path).getFirst().getLocations())) {
            initialBytesByNode.put(nodeName, readWrittenBytes(nodeName));
        }
        ChildProcess reader = startRustClient(READ_SCRIPT);
        while (!reader.getProcess().waitFor(Duration.ofMillis(1))) {
            for (Map.Entry<String, Long> entry : initialBytesByNode.entrySet()) {
                String nodeName = entry.getKey();
                if (readWrittenBytes(nodeName) - entry.getValue() > STARTED_TRANSFER_BYTES) {
                    cluster.processes.pause(nodeName);
                    if (readWrittenBytes(nodeName) - entry.getValue() < READ_BYTES / 4 * 3) {
                        resources.add(() -> cluster.processes.kill(nodeName));
                        return Optional.of(new PausedRead(reader, nodeName));
                    }
                    cluster.processes.resume(nodeName);
                    reader.close();
                    return Optional.empty();
                }
            }
        }
        return Optional.empty();
    }

    /** Returns the bytes that the node's process has written to files and sockets. */
    private static long readWrittenBytes(String nodeName) throws IOException {
        Path counters =
                Path.of("/proc/" + cluster.processes.getNode(nodeName).findPid().orElseThrow() + "/io");
        assumeTrue(Files.isReadable(counters), counters + " is not readable");
        return Files.readAllLines(counters).stream()
                .filter(line -> line.startsWith("wchar: "))
                .mapToLong(line -> Long.parseLong(line.substring("wchar: ".length())))
                .sum();
    }

    private static void assertSucceeds(ChildProcess client) throws Exception {
        boolean hasExited = client.getProcess().waitFor(EXIT_TIMEOUT);
        assertThat(hasExited ? "exit code " + client.getProcess().exitValue() : "running")
                .as("client with output: %s", client.readLog())
                .isEqualTo("exit code 0");
    }

    private ChildProcess startRustClient(String script) throws IOException {
        return startProcess(List.of(
                "env",
                "HADOOP_CONF_DIR=" + cluster.processes.getDirectory().resolve("client-conf"),
                "python3",
                "-c",
                script,
                FileSystem.getDefaultUri(cluster.processes.createClientConfiguration()) + "/",
                path.substring(1)));
    }

    private ChildProcess startProcess(List<String> command) throws IOException {
        return closeLater(ChildProcess.start(command, Files.createTempFile(directory, "process-", ".log")));
    }

    private <T extends AutoCloseable> T closeLater(T resource) {
        resources.add(resource);
        return resource;
    }
}
