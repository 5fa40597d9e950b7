package org.keelfs.test.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.keelfs.test.pipeline.PipelineCluster.awaitCluster;
import static org.keelfs.test.pipeline.PipelineCluster.createContents;
import static org.keelfs.test.pipeline.PipelineCluster.writeRange;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.reference.ChildProcess;

/** Kills or deposes the writer, alone and together with other processes, and takes volumes away. */
@Timeout(300)
class WriterFailureIT {
    /** What is killed right after the writer. */
    enum OtherFault {
        NOTHING,
        ONE_MEMBER,
        ACTIVE_DURING_RECOVERY,
        EVERY_PROCESS
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    @AutoClose
    static PipelineCluster cluster;

    private final String path = cluster.createPath();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new PipelineCluster(directory.resolve("cluster"), Map.of());
    }

    @AfterEach
    void resetFaults() throws IOException {
        cluster.resetFaults();
    }

    @ParameterizedTest
    @EnumSource
    void recoversEveryVisibleByteOfKilledWriter(OtherFault otherFault) throws Exception {
        int visibleLength = runAndKillWriter();
        assertThat(visibleLength).isGreaterThanOrEqualTo(EndlessWriter.SAVED_LENGTH);
        switch (otherFault) {
            case NOTHING -> {}
            case ONE_MEMBER ->
                cluster.processes.kill(
                        cluster.getNodeName(cluster.getBlocks(path).getLast().getLocations()[0]));
            case ACTIVE_DURING_RECOVERY -> {
                cluster.requestLeaseRecovery(path);
                cluster.processes.kill(cluster.processes.getActiveServerName());
            }
            case EVERY_PROCESS -> {
                cluster.processes.stop();
                cluster.processes.startAll();
                assertThat(cluster.readFile(path)).startsWith(createContents(visibleLength));
            }
        }
        cluster.recoverLease(path);

        int length = (int) cluster.observer.getFileInfo(path).getLen();
        assertThat(length).isGreaterThanOrEqualTo(visibleLength);
        cluster.assertReplicasIdentical(path, length);
        try (DFSOutputStream output = cluster.appendFile(path)) {
            writeRange(output, length, length + 1000);
        }
        cluster.assertReplicasIdentical(path, length + 1000);
    }

    /** HDFS-10240. */
    @Test
    void fencesLiveWriterAndKeepsItsFlushedBytes() throws IOException {
        DFSOutputStream output = cluster.createFile(path);
        writeRange(output, 0, 700);
        output.hflush();
        cluster.recoverLease(path);

        assertThatIOException().isThrownBy(() -> {
            writeRange(output, 700, 2000);
            output.hsync();
        });
        cluster.assertReplicasIdentical(path, 700);
    }

    @Test
    void fencesAppenderThatHoldsUnusedStamp() throws IOException {
        cluster.writeFile(path, 700);
        cluster.runAfterNextCall("updateBlockForPipeline", _ -> cluster.recoverLease(path));
        DFSOutputStream output = cluster.appendFile(path);

        assertThatIOException().isThrownBy(() -> {
            writeRange(output, 700, 2000);
            output.hsync();
        });
        cluster.assertReplicasIdentical(path, 700);
    }

    @Test
    void keepsServingOtherVolumeAndNeverReformatsEmptiedOne() throws IOException {
        List<String> paths = List.of(path, cluster.createPath(), cluster.createPath(), cluster.createPath());
        for (String file : paths) {
            cluster.writeFile(file, 5000);
        }
        LocatedBlock block = cluster.getBlocks(path).getFirst();
        String node = cluster.getNodeName(block.getLocations()[0]);
        List<Path> volumes = NodeSettings.getVolumes(cluster.processes.getConfiguration(), node);
        int lostIndex = holdsBlock(volumes.getFirst(), block) ? 0 : 1;
        Path volume = volumes.get(lostIndex);
        Path detachedVolume = Files.move(volume, directory.resolve("detached"));
        Files.createDirectory(volume);
        awaitCluster()
                .until(() ->
                        !cluster.getNodeNames(cluster.getBlocks(path).getFirst().getLocations())
                                        .contains(node)
                                || holdsBlock(volumes.get(1 - lostIndex), block));
        cluster.processes.restart(node);
        String newFile = cluster.createPath();
        awaitCluster().until(() -> {
            cluster.observer.delete(newFile, false);
            cluster.writeFile(newFile, 5000);
            return cluster.getNodeNames(cluster.getBlocks(newFile).getFirst().getLocations())
                    .contains(node);
        });

        assertThat(volume).isEmptyDirectory();
        for (String file : paths) {
            assertThat(cluster.readFile(file)).isEqualTo(createContents(5000));
        }
        cluster.processes.kill(node);
        Files.delete(volume);
        Files.move(detachedVolume, volume);
        cluster.assertReplicasIdentical(newFile, 5000);
    }

    private static boolean holdsBlock(Path volume, LocatedBlock block) throws IOException {
        try (var files = Files.walk(volume.resolve("blocks"))) {
            return files.anyMatch(file ->
                    file.getFileName().toString().startsWith(block.getBlock().getBlockId() + "_"));
        }
    }

    /** Returns the length that a reader saw while the writer was running. */
    private int runAndKillWriter() throws Exception {
        List<String> command = ChildProcess.buildJavaCommand(
                List.of("-Xmx128m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
                System.getProperty("java.class.path"),
                EndlessWriter.class.getName(),
                List.of(cluster.processes.getDirectory().toString(), path));
        try (ChildProcess writer = ChildProcess.start(command, directory.resolve(path.substring(1) + ".log"))) {
            writer.awaitOutput(EndlessWriter.SAVED_MESSAGE, Duration.ofMinutes(2));
            byte[] visibleBytes = cluster.readFile(path);
            assertThat(visibleBytes).isEqualTo(createContents(visibleBytes.length));
            return visibleBytes.length;
        }
    }
}
