package org.keelfs.test.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.keelfs.test.pipeline.PipelineCluster.awaitCluster;
import static org.keelfs.test.pipeline.PipelineCluster.createContents;

import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.Syncable;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.client.HdfsDataOutputStream;
import org.apache.hadoop.hdfs.client.HdfsDataOutputStream.SyncFlag;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.OpenFileEntry;
import org.apache.hadoop.hdfs.protocol.OpenFilesIterator.OpenFilesType;
import org.apache.hadoop.io.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.cli.config.ClientConfiguration;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.client.KeelFileSystem;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.gateway.HttpGateway;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.reference.ChildProcess;
import org.keelfs.test.clients.Rclone;

/** Real writers with early acks or a deep window, against killed members and the loss of every unsynced byte. */
@Timeout(300)
class EarlyAckIT {
    /** An {@code hflush} at a multiple of this sends no packet. */
    private static final int PACKET_BYTES = 64_512;

    private static final int BLOCK_BYTES = 32 << 20;
    private static final int STREAMED_BYTES = 12 << 20;

    /** The layout of a replica's file; see docs/internals/storage.md. */
    private static final int PAGE_BYTES = 4096;

    private static final int SEGMENT_DATA_BYTES = 512 << 10;
    private static final int HEADER_SLOT_BYTES = 512;
    private static final int HEADER_LENGTH_OFFSET = 30;

    private static final byte[] CONTENTS = createContents(2 * STREAMED_BYTES);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static java.nio.file.Path directory;

    @AutoClose
    static PipelineCluster cluster;

    private final String path = cluster.createPath();
    private KeelFileSystem plugin;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new PipelineCluster(directory.resolve("cluster"), Map.of("client.recovery-timeout", "60s"));
    }

    @BeforeEach
    void openPlugin() throws IOException {
        Configuration configuration = cluster.processes.createClientConfiguration();
        configuration.set("fs.hdfs.impl", "org.keelfs.client.KeelFileSystem");
        plugin = (KeelFileSystem) FileSystem.newInstance(configuration);
    }

    @AfterEach
    void resetFaults() throws IOException {
        IOUtils.closeStream(plugin);
        cluster.resetFaults();
    }

    @Test
    void onlyStreamsThatMarkFlushesDeclareIt() throws IOException {
        plugin.setWorkingDirectory(new Path(path));
        try (FSDataOutputStream marking = plugin.create(new Path("marking"));
                OutputStream _ = plugin.getClient().create(path + "/direct", false)) {
            assertThat(ClientProfile.marksFlushes(getWriterName(path + "/marking")))
                    .isTrue();
            assertThat(ClientProfile.marksFlushes(getWriterName(path + "/direct")))
                    .isFalse();
            assertThat(marking.getWrappedStream()).isNotInstanceOf(DFSOutputStream.class);
            assertThat(marking.hasCapability("hsync")).isTrue();

            marking.write(CONTENTS, 0, 700);
            ((HdfsDataOutputStream) marking).hsync(EnumSet.of(SyncFlag.UPDATE_LENGTH));
            assertThat(plugin.getFileStatus(new Path("marking")).getLen()).isEqualTo(700);
        }
    }

    @Test
    void everyFlushOfSharedStreamAtPacketBoundaryIsSyncedAndVisible() throws Exception {
        try (FSDataOutputStream output = createFile();
                ExecutorService threads = Executors.newCachedThreadPool()) {
            writeNextPacket(output);
            ((Syncable) output.getWrappedStream()).hflush();
            LocatedBlock block = cluster.getBlocks(path).getFirst();
            assertSynced(block, PACKET_BYTES);
            Callable<Void> flusher = () -> {
                for (int flushCount = 0; flushCount < 25; flushCount++) {
                    long length = writeNextPacket(output);
                    output.hflush();
                    assertSynced(block, length);
                    assertThat(getVisibleLength()).isGreaterThanOrEqualTo(length);
                }
                return null;
            };
            for (Future<Void> result : threads.invokeAll(Collections.nCopies(4, flusher))) {
                result.get();
            }
        }
        cluster.assertReplicasIdentical(path, 101 * PACKET_BYTES);
    }

    @Test
    void powerLossKeepsFlushedAndVisibleBytesOfPlugin() throws IOException {
        FSDataOutputStream output = createFile();
        output.write(CONTENTS, 0, 20 * PACKET_BYTES);
        output.hflush();
        output.write(CONTENTS, 20 * PACKET_BYTES, STREAMED_BYTES);

        assertPowerLossKeeps(Math.max(20 * PACKET_BYTES, getVisibleLength()), () -> {});
    }

    /** rclone never flushes, so only the first member's sync points show its bytes. */
    @Test
    void powerLossKeepsVisibleBytesOfRclone() throws Exception {
        assumeTrue(Rclone.isAvailable(), "rclone is not on the PATH");
        try (ChildProcess rclone = ChildProcess.start(
                Rclone.buildCommand(
                        cluster.processes.getConfiguration().get(ClusterSettings.METADATA_SERVERS),
                        "rcat",
                        "--buffer-size=0",
                        ":hdfs:" + path),
                directory.resolve("rclone.log"))) {
            OutputStream input = rclone.getProcess().getOutputStream();
            input.write(CONTENTS, 0, STREAMED_BYTES);
            input.flush();
            awaitCluster().ignoreExceptions().until(() -> getVisibleLength() == STREAMED_BYTES);
            input.write(CONTENTS, STREAMED_BYTES, STREAMED_BYTES);

            assertPowerLossKeeps(getVisibleLength(), rclone::close);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void pluginSurvivesMemberThatLosesAcknowledgedBytes(int memberIndex) throws IOException {
        try (FSDataOutputStream output = createFile()) {
            output.write(CONTENTS, 0, STREAMED_BYTES);
            LocatedBlock block = cluster.getBlocks(path).getFirst();
            cutPower(List.of(cluster.getNodeName(block.getLocations()[memberIndex])), block);
            output.write(CONTENTS, STREAMED_BYTES, STREAMED_BYTES);
        }
        cluster.assertReplicasIdentical(path, CONTENTS.length);
    }

    /** The writer blocks in its send, and Hadoop's own timeouts outlast the test, so only probes can end the wait. */
    @Test
    void pluginLeavesSilentMembers() throws Exception {
        Configuration configuration = createConfigurationWithLongTimeouts();
        configuration.set("fs.hdfs.impl", KeelFileSystem.class.getName());
        try (FileSystem fileSystem = FileSystem.newInstance(configuration)) {
            writePastSilentMembers(fileSystem.create(new Path(path + "/file")));
        }
        cluster.assertReplicasIdentical(path + "/file", CONTENTS.length);
    }

    @Test
    void gatewayLeavesSilentMembers() throws Exception {
        try (HttpGateway gateway = new HttpGateway(
                cluster.processes.getConfiguration(),
                createConfigurationWithLongTimeouts(),
                new InetSocketAddress("127.0.0.1", 0),
                List.of())) {
            HttpURLConnection redirect = openPut("http://127.0.0.1:" + gateway.getPort() + "/webhdfs/v1" + path
                    + "/file?op=CREATE&user.name=" + System.getProperty("user.name"));
            HttpURLConnection upload = openPut(redirect.getHeaderField("Location"));
            upload.setDoOutput(true);
            upload.setFixedLengthStreamingMode(CONTENTS.length);

            writePastSilentMembers(upload.getOutputStream());

            assertThat(upload.getResponseCode()).isEqualTo(HttpURLConnection.HTTP_CREATED);
        }
        cluster.assertReplicasIdentical(path + "/file", CONTENTS.length);
    }

    private static Configuration createConfigurationWithLongTimeouts() {
        return ClientConfiguration.createHadoopConfiguration(
                cluster.processes.getConfiguration().with(Map.of("client.data-timeout", "60m")));
    }

    private static HttpURLConnection openPut(String url) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) URI.create(url).toURL().openConnection();
        connection.setRequestMethod("PUT");
        connection.setInstanceFollowRedirects(false);
        return connection;
    }

    /**
     * Writes the contents to {@code output}, and pauses each original member in turn, for more bytes than a window. It
     * withholds the last byte meanwhile, because a gateway closes the file as soon as it has the whole body.
     */
    private void writePastSilentMembers(OutputStream output) throws IOException {
        int stepBytes = 7 << 20;
        int offset = CONTENTS.length - 3 * stepBytes - 1;
        try (output) {
            output.write(CONTENTS, 0, offset);
            for (String member : awaitCluster()
                    .ignoreExceptions()
                    .until(this::listMembersOfOpenFile, members -> members.size() == 3)) {
                cluster.processes.pause(member);
                try {
                    output.write(CONTENTS, offset, stepBytes);
                    offset += stepBytes;
                    awaitCluster().until(() -> !listMembersOfOpenFile().contains(member));
                } finally {
                    cluster.processes.kill(member);
                }
            }
            output.write(CONTENTS, offset, 1);
        }
    }

    /** The gateway writes under a temporary name. */
    private List<String> listMembersOfOpenFile() throws IOException {
        String file = cluster.observer
                .listOpenFiles(EnumSet.of(OpenFilesType.ALL_OPEN_FILES), path)
                .next()
                .getFilePath();
        return cluster.getNodeNames(cluster.getBlocks(file).getFirst().getLocations());
    }

    private FSDataOutputStream createFile() throws IOException {
        return plugin.create(new Path(path), false, 4096, (short) 3, BLOCK_BYTES);
    }

    private static synchronized long writeNextPacket(FSDataOutputStream output) throws IOException {
        output.write(CONTENTS, (int) output.getPos(), PACKET_BYTES);
        return output.getPos();
    }

    private long getVisibleLength() throws IOException {
        try (DFSInputStream input = cluster.observer.open(path)) {
            return input.getFileLength();
        }
    }

    private static String getWriterName(String file) throws IOException {
        RemoteIterator<OpenFileEntry> entries =
                cluster.observer.listOpenFiles(EnumSet.of(OpenFilesType.ALL_OPEN_FILES), file);
        assertThat(entries.hasNext()).isTrue();
        return entries.next().getClientName();
    }

    /** The whole cluster's storage loses power, and the writer cannot continue. */
    private void assertPowerLossKeeps(long length, Runnable writerStop) throws IOException {
        LocatedBlock block = cluster.getBlocks(path).getFirst();
        cutPower(cluster.processes.getNodeNames(NodeKind.STORAGE_NODE), block);
        writerStop.run();
        IOUtils.closeStream(plugin);
        cluster.processes.startAll();
        cluster.recoverLease(path);

        int recoveredLength = (int) cluster.observer.getFileInfo(path).getLen();
        assertThat(recoveredLength).isGreaterThanOrEqualTo((int) length);
        cluster.assertReplicasIdentical(path, recoveredLength);
    }

    /** Kills the nodes, and removes every byte of their replicas that no completed sync covers. */
    private static void cutPower(List<String> nodeNames, LocatedBlock block) throws IOException {
        cluster.processes.kill(nodeNames.toArray(String[]::new));
        for (java.nio.file.Path replica : findReplicas(nodeNames, block)) {
            long length = readSyncedLength(replica);
            try (FileChannel file = FileChannel.open(replica, StandardOpenOption.WRITE)) {
                file.truncate(length + PAGE_BYTES * (length / SEGMENT_DATA_BYTES + 2));
            }
        }
    }

    private static void assertSynced(LocatedBlock block, long length) throws IOException {
        List<java.nio.file.Path> replicas = findReplicas(cluster.getNodeNames(block.getLocations()), block);
        assertThat(replicas).hasSize(3);
        for (java.nio.file.Path replica : replicas) {
            assertThat(readSyncedLength(replica))
                    .as("synced length of %s", replica)
                    .isGreaterThanOrEqualTo(length);
        }
    }

    private static List<java.nio.file.Path> findReplicas(List<String> nodeNames, LocatedBlock block)
            throws IOException {
        List<java.nio.file.Path> replicas = new ArrayList<>();
        for (String nodeName : nodeNames) {
            replicas.addAll(cluster.findReplicaPaths(nodeName, block.getBlock().getBlockId()));
        }
        return replicas;
    }

    /** A sync writes one header slot before it starts, and the other once it has completed. */
    private static long readSyncedLength(java.nio.file.Path replica) throws IOException {
        ByteBuffer slots = ByteBuffer.allocate(2 * HEADER_SLOT_BYTES);
        try (FileChannel file = FileChannel.open(replica)) {
            file.read(slots, 0);
        }
        return Math.min(slots.getLong(HEADER_LENGTH_OFFSET), slots.getLong(HEADER_SLOT_BYTES + HEADER_LENGTH_OFFSET));
    }
}
