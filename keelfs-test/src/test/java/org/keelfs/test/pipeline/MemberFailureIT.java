package org.keelfs.test.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.keelfs.test.pipeline.PipelineCluster.BLOCK_BYTES;
import static org.keelfs.test.pipeline.PipelineCluster.awaitCluster;
import static org.keelfs.test.pipeline.PipelineCluster.createContents;
import static org.keelfs.test.pipeline.PipelineCluster.writeRange;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.client.HdfsDataOutputStream.SyncFlag;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LastBlockWithStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.cli.config.NodeKind;

/** Kills each pipeline member, and the active metadata server, at each stage of an unmodified client's write. */
@Timeout(300)
class MemberFailureIT {
    private static final int FLUSHED_LENGTH = 100_700;
    private static final int FINAL_LENGTH = BLOCK_BYTES + 300_001;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    @AutoClose
    static PipelineCluster cluster;

    private final String path = cluster.createPath();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new PipelineCluster(
                directory, Map.of("transfer.pipeline-timeout", "2s", "transfer.max-connections", "8"));
    }

    @AfterEach
    void resetFaults() throws IOException {
        cluster.resetFaults();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void survivesMemberKilledBeforeSetup(int memberIndex) throws IOException {
        cluster.runAfterNextCall("addBlock", block -> killMember(((LocatedBlock) block).getLocations(), memberIndex));
        cluster.writeFile(path, FINAL_LENGTH);

        assertWritten(FINAL_LENGTH);
    }

    /** HDFS-4660: the members before the failed one hold more than the unaligned acknowledged length. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void survivesMemberKilledWithPacketsInFlight(int memberIndex) throws IOException {
        DFSOutputStream output = createFlushedFile();
        String member = cluster.getNodeName(output.getPipeline()[memberIndex]);
        cluster.processes.pause(member);
        writeRange(output, FLUSHED_LENGTH, 900_000);
        cluster.processes.kill(member);

        finishFile(output, 900_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void survivesMemberKilledDuringClose(int memberIndex) throws Exception {
        DFSOutputStream output = createFlushedFile();
        List<String> members = cluster.getNodeNames(output.getPipeline());
        cluster.processes.pause(members.get(memberIndex));
        FutureTask<Void> close = startClose(output, members.subList(0, memberIndex));
        cluster.processes.kill(members.get(memberIndex));
        close.get();

        assertWritten(FLUSHED_LENGTH);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void survivesMemberKilledBeforeAppend(int memberIndex) throws IOException {
        cluster.writeFile(path, FLUSHED_LENGTH);
        cluster.runAfterNextCall(
                "append",
                result ->
                        killMember(((LastBlockWithStatus) result).getLastBlock().getLocations(), memberIndex));
        DFSOutputStream output = cluster.appendFile(path);
        writeRange(output, FLUSHED_LENGTH, FLUSHED_LENGTH + 10);
        output.hflush();

        finishFile(output, FLUSHED_LENGTH + 10);
    }

    /** Restoring the synced files stands for a power loss. The client must not replace members without end. */
    @Test
    void failsWriteWhenEveryMemberLostFlushedBytes() throws IOException {
        DFSOutputStream output = createFlushedFile();
        output.hsync();
        List<String> members = cluster.getNodeNames(output.getPipeline());
        long blockId = cluster.getBlocks(path).getFirst().getBlock().getBlockId();
        Map<Path, byte[]> syncedBytesByFile = new HashMap<>();
        for (String member : members) {
            for (Path file : cluster.findReplicaPaths(member, blockId)) {
                syncedBytesByFile.put(file, Files.readAllBytes(file));
            }
        }
        writeRange(output, FLUSHED_LENGTH, 2 * FLUSHED_LENGTH);
        output.hflush();
        cluster.runAfterNextCall("getAdditionalDatanode", _ -> {
            cluster.processes.kill(members.toArray(String[]::new));
            for (Map.Entry<Path, byte[]> entry : syncedBytesByFile.entrySet()) {
                Files.write(entry.getKey(), entry.getValue());
            }
            cluster.processes.startAll();
        });
        cluster.processes.kill(members.getLast());

        assertThatIOException().isThrownBy(output::close);

        cluster.recoverLease(path);
        cluster.assertReplicasIdentical(path, FLUSHED_LENGTH);
    }

    /** The second failure hits the transfer's source, or the recovered pipeline before or after it is committed. */
    @ParameterizedTest
    @ValueSource(strings = {"getAdditionalDatanode", "updateBlockForPipeline", "updatePipeline"})
    void survivesSecondMemberKilledDuringRecovery(String methodName) throws IOException {
        DFSOutputStream output = createFlushedFile();
        DatanodeInfo[] members = output.getPipeline();
        cluster.runAfterNextCall(methodName, _ -> killMember(members, 0));
        killMember(members, 2);

        finishFile(output, FLUSHED_LENGTH);
    }

    @ParameterizedTest
    @ValueSource(strings = {"addBlock", "getAdditionalDatanode", "updateBlockForPipeline", "updatePipeline"})
    void survivesActiveKilledDuringRecovery(String methodName) throws IOException {
        String active = cluster.processes.getActiveServerName();
        cluster.runAfterNextCall(methodName, _ -> cluster.processes.kill(active));
        DFSOutputStream output = createFlushedFile();
        killMember(output.getPipeline(), 1);

        finishFile(output, FLUSHED_LENGTH);
    }

    /**
     * The client itself times out the first member; the member before it times out any other. The sync
     * waits for far more bytes than the client's send buffer holds.
     */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void dropsPausedMemberAndNoOther(int memberIndex) throws IOException {
        int syncedLength = FLUSHED_LENGTH + 5_000_000;
        DFSOutputStream output = cluster.createFile(path, 4 * BLOCK_BYTES, Map.of("client.data-timeout", "2s"));
        writeRange(output, 0, FLUSHED_LENGTH);
        output.hflush();
        List<String> otherMembers = new ArrayList<>(cluster.getNodeNames(output.getPipeline()));
        String pausedMember = otherMembers.remove(memberIndex);
        cluster.processes.pause(pausedMember);
        try {
            writeRange(output, FLUSHED_LENGTH, syncedLength);
            output.hsync();
        } finally {
            cluster.processes.resume(pausedMember);
        }

        assertThat(cluster.getNodeNames(output.getPipeline()))
                .containsAll(otherMembers)
                .doesNotContain(pausedMember);
        output.close();
        assertWritten(syncedLength);
    }

    /** The nodes have 24 pipelines each on average, which is three times their limit of reads. */
    @Test
    void idleWritersBlockNoRead() throws IOException {
        cluster.writeFile(path, FLUSHED_LENGTH);
        DFSClient client = cluster.createClient(true);
        for (int index = 0; index < 40; index++) {
            DFSOutputStream idle = (DFSOutputStream) client.create(cluster.createPath(), false);
            idle.write(1);
            idle.hflush();
        }

        assertWritten(FLUSHED_LENGTH);
    }

    @Test
    void opensFileWhoseNewBlockHasADeadMember() throws IOException {
        AtomicLong visibleLength = new AtomicLong(-1);
        cluster.runAfterNextCall("addBlock", block -> {
            killMember(((LocatedBlock) block).getLocations(), 0);
            visibleLength.set(cluster.readFile(path).length);
        });

        cluster.writeFile(path, FLUSHED_LENGTH);

        assertThat(visibleLength).hasValue(0);
    }

    @Test
    void deadNodeDetectionReadmitsRestartedNodes() throws IOException {
        cluster.writeFile(path, FLUSHED_LENGTH);
        awaitCluster().until(() -> cluster.getBlocks(path).getFirst().getLocations().length == 3);
        org.apache.hadoop.conf.Configuration configuration = cluster.processes.createClientConfiguration();
        configuration.setBoolean("dfs.client.deadnode.detection.enabled", true);
        configuration.setInt("dfs.client.deadnode.detection.probe.deadnode.interval.ms", 100);
        configuration.setInt("dfs.client.deadnode.detection.idle.sleep.ms", 100);
        configuration.setInt("dfs.client.max.block.acquire.failures", 1);
        configuration.setInt("ipc.client.connect.max.retries", 0);
        configuration.set("dfs.client.context", "dead-node-detection");
        try (DFSClient client =
                        new DFSClient(org.apache.hadoop.fs.FileSystem.getDefaultUri(configuration), configuration);
                DFSInputStream input = client.open(path)) {
            cluster.processes.kill(
                    cluster.getNodeNames(cluster.getBlocks(path).getFirst().getLocations())
                            .toArray(String[]::new));
            assertThatIOException().isThrownBy(input::read);
            awaitCluster()
                    .until(() -> client.getDeadNodeDetector()
                                    .clearAndGetDetectedDeadNodes()
                                    .size()
                            == 3);

            cluster.processes.startAll();

            awaitCluster().until(() -> client.getDeadNodes(input).isEmpty());
            assertThat(input.readAllBytes()).isEqualTo(createContents(FLUSHED_LENGTH));
        }
    }

    /** HDFS-13840. */
    @Test
    void neverServesOutdatedReplicaOfOpenFile() throws IOException {
        DFSOutputStream output = createFlushedFile();
        DatanodeInfo outdatedMember = output.getPipeline()[1];
        killMember(output.getPipeline(), 1);
        writeRange(output, FLUSHED_LENGTH, 200_000);
        output.hsync(EnumSet.of(SyncFlag.UPDATE_LENGTH));
        cluster.processes.startAll();

        LocatedBlock block = cluster.getBlocks(path).getFirst();
        assertThat(cluster.getNodeNames(block.getLocations()))
                .hasSize(3)
                .doesNotContain(cluster.getNodeName(outdatedMember));
        assertThatIOException().isThrownBy(() -> cluster.readReplica(block, outdatedMember));
        assertThat(cluster.readFile(path)).isEqualTo(createContents(200_000));
        finishFile(output, 200_000);
    }

    /** HDFS-5438: a member reports its finalized replica, and is then dropped by the close recovery. */
    @Test
    void countsOnlyReplicasWithFinalStamp() throws Exception {
        DFSOutputStream output = createFlushedFile();
        List<String> members = cluster.getNodeNames(output.getPipeline());
        cluster.processes.pause(members.getLast());
        FutureTask<Void> close = startClose(output, members.subList(0, 2));
        cluster.processes.kill(members.getFirst(), members.getLast());
        close.get();

        assertWritten(FLUSHED_LENGTH);
        LocatedBlock block = cluster.getBlocks(path).getFirst();
        for (String node : cluster.getNodeNames(block.getLocations())) {
            assertThat(cluster.findReplicaFiles(node, block.getBlock().getBlockId()))
                    .contains("%d_%d_%d.finalized"
                            .formatted(
                                    block.getBlock().getBlockId(),
                                    block.getBlock().getGenerationStamp(),
                                    FLUSHED_LENGTH));
        }
    }

    /** HDFS-16146: with no spare node, two failures leave one replica. */
    @Test
    void failsCloseBelowMinimumReplicaCountAndKeepsSavedBytes() throws Exception {
        DFSOutputStream output = createFlushedFile();
        output.hsync();
        List<String> members = cluster.getNodeNames(output.getPipeline());
        cluster.processes.kill(cluster.processes.getNodeNames(NodeKind.STORAGE_NODE).stream()
                .filter(node -> !node.equals(members.getFirst()))
                .toArray(String[]::new));

        assertThatIOException().isThrownBy(output::close);
        cluster.processes.startAll();
        cluster.recoverLease(path);
        cluster.assertReplicasIdentical(path, FLUSHED_LENGTH);
    }

    private DFSOutputStream createFlushedFile() throws IOException {
        DFSOutputStream output = cluster.createFile(path);
        writeRange(output, 0, FLUSHED_LENGTH);
        output.hflush();
        return output;
    }

    /** Closes in another thread, and returns once it waits for the last ack and {@code members} have finalized. */
    private FutureTask<Void> startClose(DFSOutputStream output, List<String> members) throws IOException {
        long blockId = cluster.getBlocks(path).getFirst().getBlock().getBlockId();
        FutureTask<Void> close = new FutureTask<>(() -> {
            output.close();
            return null;
        });
        Thread thread = Thread.ofPlatform().start(close);
        awaitCluster().until(() -> thread.getState() == Thread.State.TIMED_WAITING || close.isDone());
        for (String member : members) {
            awaitCluster()
                    .until(() ->
                            cluster.findReplicaFiles(member, blockId).toString().contains(".finalized"));
        }
        return close;
    }

    private void finishFile(DFSOutputStream output, int writtenLength) throws IOException {
        writeRange(output, writtenLength, FINAL_LENGTH);
        output.close();
        assertWritten(FINAL_LENGTH);
    }

    private void assertWritten(int length) throws IOException {
        assertThat(cluster.hasPendingHooks()).as("a fault is still pending").isFalse();
        assertThat(cluster.getBlocks(path))
                .allSatisfy(block -> assertThat(block.getLocations()).hasSizeGreaterThanOrEqualTo(2));
        cluster.assertReplicasIdentical(path, length);
    }

    private static void killMember(DatanodeInfo[] pipeline, int memberIndex) throws IOException {
        cluster.processes.kill(cluster.getNodeName(pipeline[memberIndex]));
    }
}
