package org.keelfs.test.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileChecksum;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RetriableException;
import org.apache.hadoop.security.token.Token;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.config.ClientConfiguration;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.gateway.HttpGateway;
import org.keelfs.reference.client.ClientDriver;
import org.keelfs.reference.client.ClientKind;
import org.keelfs.reference.client.ClientSession;
import org.keelfs.sim.junit.ExpectedToFail;
import org.keelfs.test.clients.DeltaLake;
import org.keelfs.test.clients.Rclone;

/** With HDFS, a stream that is open while its file is overwritten continues in the new file after ten blocks. */
class OverwriteUnderStreamIT {
    private static final int BLOCK_BYTES = 4096;
    private static final int FILE_BYTES = 15 * BLOCK_BYTES;
    private static final byte OLD_BYTE = 1;
    private static final byte NEW_BYTE = 2;

    /** What happens between the overwrite and the rest of the read. */
    enum InterveningEvent {
        NOTHING,
        SAME_CLIENT_OPENS_NEW_FILE,
        FAILOVER,
        FAILOVER_AND_SAME_CLIENT_OPENS_NEW_FILE,
        TOKENS_EXPIRE
    }

    private record PartlyReportedFile(long unreportedOffset, long laterReportedOffset) {}

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static java.nio.file.Path directory;

    @AutoClose
    static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.start(
                directory.resolve("cluster"),
                ClusterSpec.DEFAULT
                        .withStorageNodes(3, 3)
                        .withSettings(Map.of("safemode.threshold", "0", "safemode.grace-period", "0s")));
    }

    @ParameterizedTest
    @EnumSource
    void streamNeverReturnsBytesOfTheNewFile(InterveningEvent event) throws IOException {
        overwriteUnderStream(createFileSystem(3), new Path("/" + event), event);
    }

    @ParameterizedTest
    @EnumSource
    void streamWithShortPrefetchNeverReturnsBytesOfTheNewFile(InterveningEvent event) throws IOException {
        Path path = new Path("/short-prefetch-" + event);
        overwriteUnderStream(createShortPrefetchFileSystem(), path, event);
    }

    @Test
    void streamThatOverridesTheGeneratedPrefetchSizeReadsOneFile() throws IOException {
        overwriteUnderStream(
                createShortPrefetchFileSystem(createConfiguration(3)),
                new Path("/overridden-prefetch"),
                InterveningEvent.SAME_CLIENT_OPENS_NEW_FILE);
    }

    @Test
    void generatedConfigurationGetsExactRangesOfDefaultPrefetchLength() throws IOException {
        Path path = new Path("/exact");
        try (FileSystem fileSystem = createFileSystem(3);
                FileSystem sharedPortFileSystem = createShortPrefetchFileSystem()) {
            fileSystem.create(path).close();

            assertThat(fileSystem.getFileBlockLocations(path, 0, 640 << 20)).isEmpty();
            assertThat(sharedPortFileSystem.getFileBlockLocations(path, 0, 640 << 20))
                    .as("the sentinel of a stream's open")
                    .hasSize(1);
            for (byte content : new byte[] {OLD_BYTE, NEW_BYTE}) {
                writeFile(fileSystem, path, content);
                assertThat(fileSystem.getFileBlockLocations(path, 0, 10 * BLOCK_BYTES))
                        .hasSize(10);
            }
        }
    }

    @Test
    void streamWithShortPrefetchReadsReplacementInOnePositionalRead() throws IOException {
        Path path = new Path("/short-prefetch-positional");
        Configuration configuration;
        try (FileSystem template = createShortPrefetchFileSystem()) {
            configuration = new Configuration(template.getConf());
        }
        configuration.setLong("dfs.client.read.prefetch.size", 10 * 512);
        configuration.setInt("dfs.client.max.block.acquire.failures", 3);
        configuration.setInt("dfs.client.retry.window.base", 1);
        try (FileSystem fileSystem = FileSystem.newInstance(configuration)) {
            writeFile(fileSystem, path, OLD_BYTE);
            fileSystem.open(path).close();
            writeFile(fileSystem, path, NEW_BYTE);
            try (FSDataInputStream stream = fileSystem.open(path)) {
                assertThatNoException().isThrownBy(() -> stream.readFully(0, new byte[FILE_BYTES]));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void streamWithShortPrefetchNeverReturnsBytesThatWereAppendedAfterATruncate(boolean opensAgain) throws IOException {
        Path path = new Path("/short-prefetch-truncated-" + opensAgain);
        try (FileSystem fileSystem = createShortPrefetchFileSystem()) {
            writeFile(fileSystem, path, OLD_BYTE);
            try (FSDataInputStream stream = fileSystem.open(path)) {
                assertThat(stream.readNBytes(10 * BLOCK_BYTES)).containsOnly(OLD_BYTE);
                fileSystem.truncate(path, 0);
                appendFileBytes(fileSystem, path);
                if (opensAgain) {
                    fileSystem.open(path).close();
                }

                assertFinishesOnOldBytesOrFails(stream);
            }
            try (FSDataInputStream stream = fileSystem.open(path)) {
                stream.seek(FILE_BYTES - 1);
                assertThat(stream.readAllBytes()).containsExactly(NEW_BYTE);
            }
        }
    }

    @Test
    void streamWithShortPrefetchThatHasReadTheLastBlockNoticesATruncate() throws IOException {
        Path path = new Path("/short-prefetch-footer");
        try (FileSystem fileSystem = createShortPrefetchFileSystem()) {
            writeFile(fileSystem, path, OLD_BYTE);
            try (FSDataInputStream stream = fileSystem.open(path)) {
                stream.readFully(FILE_BYTES - 1, new byte[1]);
                fileSystem.truncate(path, 12 * BLOCK_BYTES + 1);
                appendFileBytes(fileSystem, path);

                assertFinishesOnOldBytesOrFails(stream);
            }
            try (FSDataInputStream stream = fileSystem.open(path)) {
                assertThat(stream.readAllBytes()).hasSize(12 * BLOCK_BYTES + 1 + FILE_BYTES);
            }
            assertThat(fileSystem.getFileBlockLocations(path, BLOCK_BYTES, 3 * BLOCK_BYTES))
                    .hasSize(3);
        }
    }

    @Test
    void streamWithShortPrefetchNoticesATruncateOfItsOpenLastBlock() throws Exception {
        Path path = new Path("/short-prefetch-open-then-closed");
        try (FileSystem fileSystem = createShortPrefetchFileSystem();
                FSDataOutputStream output = fileSystem.create(path)) {
            output.write(new byte[FILE_BYTES - 100]);
            output.hflush();
            try (FSDataInputStream stream = fileSystem.open(path)) {
                stream.readFully(FILE_BYTES - 101, new byte[1]);
                output.close();
                fileSystem.truncate(path, FILE_BYTES - 101);
                appendFileBytes(fileSystem, path);

                assertRereadsZeroOrFails(stream, FILE_BYTES - 101);
            }
        }
    }

    @Test
    void streamWithShortPrefetchNoticesATruncateWhileTheNewLastBlockIsOpen() throws Exception {
        Path path = new Path("/short-prefetch-closed-then-open");
        int lastOffset = 11 * BLOCK_BYTES - 100;
        try (FileSystem fileSystem = createShortPrefetchFileSystem()) {
            try (OutputStream output = fileSystem.create(path)) {
                output.write(new byte[lastOffset + 1]);
            }
            try (FSDataInputStream stream = fileSystem.open(path)) {
                stream.readFully(lastOffset, new byte[1]);
                fileSystem.truncate(path, lastOffset);
                try (FSDataOutputStream output = fileSystem.append(path)) {
                    output.write(NEW_BYTE);
                    output.hflush();

                    assertRereadsZeroOrFails(stream, lastOffset);
                }
            }
        }
    }

    /** Invalidates the cached tokens first. {@link #invalidateTokens} would also fetch the blocks that are not cached. */
    private static void assertRereadsZeroOrFails(FSDataInputStream stream, long offset) throws Exception {
        Field field = DFSInputStream.class.getDeclaredField("locatedBlocks");
        field.setAccessible(true);
        LocatedBlocks cachedBlocks = (LocatedBlocks) field.get(stream.getWrappedStream());
        cachedBlocks.getLocatedBlocks().forEach(block -> block.setBlockToken(new Token<>()));
        cachedBlocks.getLastLocatedBlock().setBlockToken(new Token<>());
        stream.seek(offset);
        try {
            assertThat(stream.read()).as("byte at offset %d", offset).isZero();
        } catch (IOException e) {
            assertThat(e).hasMessageContaining("has changed");
        }
    }

    @Test
    void streamWithShortPrefetchSeeksInAFileThatHasGrown() throws IOException {
        Path path = new Path("/short-prefetch-grown");
        try (FileSystem fileSystem = createShortPrefetchFileSystem()) {
            writeFile(fileSystem, path, OLD_BYTE);
            try (FSDataInputStream stream = fileSystem.open(path)) {
                appendFileBytes(fileSystem, path);
                fileSystem.open(path).close();
                appendFileBytes(fileSystem, path);

                stream.seek(FILE_BYTES - 1);
                assertThat(stream.read()).isEqualTo(OLD_BYTE);
            }
        }
    }

    private static void appendFileBytes(FileSystem fileSystem, Path path) throws IOException {
        byte[] contents = new byte[FILE_BYTES];
        Arrays.fill(contents, NEW_BYTE);
        try (OutputStream output = fileSystem.append(path)) {
            output.write(contents);
        }
    }

    @Test
    void streamWithDefaultPrefetchSeeksInAReplacement() throws IOException {
        Path path = new Path("/short-prefetch-seek");
        try (FileSystem fileSystem = createShortPrefetchFileSystem()) {
            writeFile(fileSystem, path, OLD_BYTE);
            fileSystem.open(path).close();
            writeFile(fileSystem, path, NEW_BYTE);
            try (FSDataInputStream stream = fileSystem.open(path)) {
                stream.seek(FILE_BYTES - 1);
                assertThat(stream.readAllBytes()).containsExactly(NEW_BYTE);
                byte[] contents = new byte[FILE_BYTES];
                stream.readFully(0, contents);
                assertThat(contents).containsOnly(NEW_BYTE);
            }
        }
    }

    @Test
    void streamWithShortPrefetchSeeksAfterFailover() throws IOException {
        Path path = new Path("/short-prefetch-seek-unchanged");
        try (FileSystem fileSystem = createShortPrefetchFileSystem()) {
            writeFile(fileSystem, path, OLD_BYTE);
            try (FSDataInputStream stream = fileSystem.open(path)) {
                cluster.restart(cluster.getActiveServerName());
                stream.seek(FILE_BYTES - 1);
                assertThatNoException().isThrownBy(stream::readAllBytes);
            }
        }
    }

    @Test
    void streamWithShortPrefetchReadsUnchangedFileAcrossFailover() throws IOException {
        Path path = new Path("/short-prefetch-unchanged");
        try (FileSystem fileSystem = createShortPrefetchFileSystem()) {
            writeFile(fileSystem, path, OLD_BYTE);
            try (FSDataInputStream stream = fileSystem.open(path);
                    FSDataInputStream positionalStream = fileSystem.open(path)) {
                cluster.restart(cluster.getActiveServerName());
                byte[] contents = new byte[FILE_BYTES];
                positionalStream.readFully(0, contents);
                assertThat(contents).containsOnly(OLD_BYTE);

                cluster.restart(cluster.getActiveServerName());
                assertThat(stream.readAllBytes()).isEqualTo(contents);
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"RUST", "GO"})
    void nativeClientReadsEveryFlushedByte(ClientKind kind) throws Exception {
        String path = "/flushed-" + kind;
        try (ClientDriver driver = startDriver(kind);
                ClientSession session = driver.openSession(Duration.ofMinutes(1));
                FileSystem fileSystem = createFileSystem(3);
                FSDataOutputStream output = fileSystem.create(new Path(path))) {
            for (int flushCount = 1; flushCount <= 7; flushCount++) {
                output.write(new byte[1000]);
                output.hflush();

                assertThat(session.readFile(path)).hasSize(1000 * flushCount);
            }
        }
    }

    /** Closes {@code fileSystem}. */
    private static void overwriteUnderStream(FileSystem fileSystem, Path path, InterveningEvent event)
            throws IOException {
        try (fileSystem) {
            writeFile(fileSystem, path, OLD_BYTE);
            try (FSDataInputStream stream = fileSystem.open(path)) {
                // Stops at the end of the ten blocks that the client asked for.
                assertThat(stream.readNBytes(10 * BLOCK_BYTES)).containsOnly(OLD_BYTE);
                writeFile(fileSystem, path, NEW_BYTE);
                switch (event) {
                    case NOTHING -> {}
                    case SAME_CLIENT_OPENS_NEW_FILE -> fileSystem.open(path).close();
                    case FAILOVER -> cluster.restart(cluster.getActiveServerName());
                    case FAILOVER_AND_SAME_CLIENT_OPENS_NEW_FILE -> {
                        cluster.restart(cluster.getActiveServerName());
                        fileSystem.open(path).close();
                    }
                    case TOKENS_EXPIRE -> invalidateTokens(stream);
                }
                assertFinishesOnOldBytesOrFails(stream);
            }
            try (FSDataInputStream stream = fileSystem.open(path)) {
                assertThat(stream.readAllBytes()).hasSize(FILE_BYTES).containsOnly(NEW_BYTE);
            }
        }
    }

    @Test
    void streamDoesNotTakeAnEmptyReplacementForItsEnd() throws IOException {
        Path path = new Path("/emptied");
        try (FileSystem fileSystem = createFileSystem(3)) {
            writeFile(fileSystem, path, OLD_BYTE);
            try (FSDataInputStream stream = fileSystem.open(path)) {
                invalidateTokens(stream);
                fileSystem.create(path).close();

                assertThatIOException().isThrownBy(() -> stream.read(0, new byte[1], 0, 1));
                assertThatIOException().isThrownBy(stream::read).withMessageContaining("has changed");
            }
            try (FSDataInputStream stream = fileSystem.open(path)) {
                assertThat(stream.readAllBytes()).isEmpty();
            }
            assertThat(fileSystem.getFileBlockLocations(path, 0, Long.MAX_VALUE))
                    .isEmpty();
        }
    }

    @Test
    void streamWithShortPrefetchDoesNotTakeAnEmptyReplacementForItsEnd() throws IOException {
        Path path = new Path("/short-prefetch-emptied");
        try (FileSystem fileSystem = createShortPrefetchFileSystem()) {
            writeFile(fileSystem, path, OLD_BYTE);
            try (FSDataInputStream stream = fileSystem.open(path)) {
                invalidateTokens(stream);
                fileSystem.create(path).close();

                assertThatIOException().isThrownBy(() -> stream.read(0, new byte[1], 0, 1));
                assertThatIOException().as("the second read").isThrownBy(stream::read);
            }
        }
    }

    @Test
    void streamDoesNotEndAtABlockBoundaryToWhichItsFileWasTruncated() throws IOException {
        Path path = new Path("/truncated");
        try (FileSystem fileSystem = createFileSystem(3)) {
            writeFile(fileSystem, path, OLD_BYTE);
            try (FSDataInputStream stream = fileSystem.open(path)) {
                invalidateTokens(stream);
                fileSystem.truncate(path, 2 * BLOCK_BYTES);

                assertThatIOException().isThrownBy(stream::readAllBytes).withMessageContaining("has changed");
            }
            try (FSDataInputStream stream = fileSystem.open(path)) {
                assertThat(stream.readAllBytes()).hasSize(2 * BLOCK_BYTES).containsOnly(OLD_BYTE);
            }
        }
    }

    @Test
    void streamOfUnchangedFileRenewsItsTokens() throws IOException {
        Path path = new Path("/unchanged");
        try (FileSystem fileSystem = createFileSystem(3)) {
            writeFile(fileSystem, path, OLD_BYTE);
            try (FSDataInputStream stream = fileSystem.open(path)) {
                invalidateTokens(stream);
                assertThat(stream.readAllBytes()).hasSize(FILE_BYTES).containsOnly(OLD_BYTE);
            }
        }
    }

    @Test
    @ExpectedToFail(
            value = "After its stream's tokens have expired, a positional read of more than 12 blocks fails once",
            failure = "BlockMissingException")
    void positionalReadOfManyBlocksRenewsItsTokens() throws IOException {
        Path path = new Path("/unchanged-positional");
        try (FileSystem fileSystem = createFileSystem(3)) {
            writeFile(fileSystem, path, OLD_BYTE);
            try (FSDataInputStream stream = fileSystem.open(path)) {
                invalidateTokens(stream);
                assertThatNoException().isThrownBy(() -> stream.readFully(0, new byte[FILE_BYTES]));
            }
        }
    }

    @Test
    void streamOpenedWhileABlockIsUnreportedNeverReturnsBytesOfTheNewFile() throws IOException {
        Path path = new Path("/unreported");
        try (FileSystem fileSystem = createFileSystem(1)) {
            long unreportedOffset =
                    writeFileWithUnreportedBlock(fileSystem, path).unreportedOffset();
            try (FSDataInputStream stream = fileSystem.open(path);
                    FSDataInputStream positionalStream = fileSystem.open(path)) {
                assertThat(stream.readNBytes((int) unreportedOffset)).containsOnly(OLD_BYTE);
                writeFile(fileSystem, path, NEW_BYTE);
                cluster.restart(cluster.getActiveServerName());
                assertFinishesOnOldBytesOrFails(stream);
                assertThatIOException()
                        .isThrownBy(() -> positionalStream.readFully(unreportedOffset, new byte[BLOCK_BYTES]))
                        .withMessageContaining("has changed");
            }
        } finally {
            cluster.startAll();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"NOTHING", "FAILOVER"})
    void streamOpenedWhileABlockIsUnreportedNoticesATruncateAfterThatBlock(InterveningEvent event) throws IOException {
        Path path = new Path("/unreported-truncated-" + event);
        try (FileSystem fileSystem = createFileSystem(1)) {
            long unreportedOffset =
                    writeFileWithUnreportedBlock(fileSystem, path).unreportedOffset();
            try (FSDataInputStream stream = fileSystem.open(path)) {
                cluster.startAll();
                fileSystem.truncate(path, FILE_BYTES - 1);
                try (OutputStream output = fileSystem.append(path)) {
                    output.write(NEW_BYTE);
                }
                if (event == InterveningEvent.FAILOVER) {
                    cluster.restart(cluster.getActiveServerName());
                }
                stream.seek(unreportedOffset);

                assertThatIOException().isThrownBy(stream::readAllBytes).withMessageContaining("has changed");
            }
        } finally {
            cluster.startAll();
        }
    }

    @Test
    void streamNoticesATruncateInItsUnreportedBlockAfterAFailover() throws IOException {
        Path path = new Path("/unreported-truncated-inside");
        try (FileSystem fileSystem = createFileSystem(1)) {
            long unreportedOffset =
                    writeFileWithUnreportedBlock(fileSystem, path).unreportedOffset();
            try (FSDataInputStream stream = fileSystem.open(path)) {
                cluster.startAll();
                fileSystem.truncate(path, unreportedOffset + 1);
                try (OutputStream output = fileSystem.append(path)) {
                    output.write(NEW_BYTE);
                }
                cluster.restart(cluster.getActiveServerName());
                stream.seek(unreportedOffset);

                assertThatIOException().isThrownBy(stream::readAllBytes).withMessageContaining("has changed");
            }
        } finally {
            cluster.startAll();
        }
    }

    @Test
    void streamOpenedAfterAPlaceholderAndATruncateRenewsItsTokens() throws IOException {
        Path path = new Path("/unreported-truncated-reopened");
        try (FileSystem fileSystem = createFileSystem(1)) {
            writeFileWithUnreportedBlock(fileSystem, path);
            fileSystem.open(path).close();
            cluster.startAll();
            fileSystem.truncate(path, FILE_BYTES - 1);
            try (FSDataInputStream stream = fileSystem.open(path)) {
                invalidateTokens(stream);
                stream.seek(BLOCK_BYTES);

                assertThat(stream.readAllBytes())
                        .hasSize(FILE_BYTES - 1 - BLOCK_BYTES)
                        .containsOnly(OLD_BYTE);
            }
        } finally {
            cluster.startAll();
        }
    }

    @Test
    void streamOpenedAfterATruncateRenewsItsTokensAfterAnAppendAndAFailover() throws IOException {
        Path path = new Path("/truncated-unchanged");
        try (FileSystem fileSystem = createFileSystem(3)) {
            writeFile(fileSystem, path, OLD_BYTE);
            fileSystem.truncate(path, 2 * BLOCK_BYTES);
            try (FSDataInputStream stream = fileSystem.open(path)) {
                invalidateTokens(stream);
                appendFileBytes(fileSystem, path);
                cluster.restart(cluster.getActiveServerName());

                assertThat(stream.readNBytes(2 * BLOCK_BYTES))
                        .hasSize(2 * BLOCK_BYTES)
                        .containsOnly(OLD_BYTE);
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"RUST", "GO"})
    void nativeClientReadsATruncatedFile(ClientKind kind) throws Exception {
        String path = "/truncated-" + kind;
        try (ClientDriver driver = startDriver(kind);
                ClientSession session = driver.openSession(Duration.ofMinutes(1));
                FileSystem fileSystem = createFileSystem(3)) {
            writeFile(fileSystem, new Path(path), OLD_BYTE);
            fileSystem.truncate(new Path(path), BLOCK_BYTES + 1);

            assertThat(session.readFile(path)).hasSize(BLOCK_BYTES + 1).containsOnly(OLD_BYTE);

            try (FSDataOutputStream output = fileSystem.append(new Path(path))) {
                output.write(NEW_BYTE);
            }
            assertThat(session.readFile(path)).hasSize(BLOCK_BYTES + 2).endsWith(OLD_BYTE, NEW_BYTE);
        }
    }

    @Test
    void streamReadsReportedBlocksAndRetriesUnreportedOnes() throws Exception {
        Path path = new Path("/retried");
        try (FileSystem fileSystem = createFileSystem(1)) {
            PartlyReportedFile file = writeFileWithUnreportedBlock(fileSystem, path);
            Configuration configuration = new Configuration(fileSystem.getConf());
            configuration.setInt("dfs.client.retry.max.attempts", 2);
            try (FileSystem singleRetryFileSystem = FileSystem.newInstance(configuration);
                    FSDataInputStream failingStream = singleRetryFileSystem.open(path);
                    FSDataInputStream stream = fileSystem.open(path);
                    FSDataInputStream positionalStream = fileSystem.open(path);
                    FileSystem defaultFileSystem = FileSystem.newInstance(
                            URI.create("hdfs://"
                                    + cluster.getConfiguration()
                                            .get(ClusterSettings.METADATA_SERVERS)
                                            .getFirst()),
                            new Configuration());
                    FSDataInputStream defaultStream = defaultFileSystem.open(path)) {
                FutureTask<byte[]> defaultRead = new FutureTask<>(defaultStream::readAllBytes);
                Thread.ofPlatform().daemon().start(defaultRead);
                stream.seek(file.laterReportedOffset());
                assertThat(stream.readNBytes(BLOCK_BYTES)).containsOnly(OLD_BYTE);
                assertThatExceptionOfType(RemoteException.class)
                        .isThrownBy(failingStream::readAllBytes)
                        .extracting(RemoteException::getClassName)
                        .isEqualTo(RetriableException.class.getName());
                // A router passes other refusals on after 5 s, and this client retries none. Its stream makes two
                // requests.
                assertThatExceptionOfType(TimeoutException.class)
                        .isThrownBy(() -> defaultRead.get(12, TimeUnit.SECONDS));

                cluster.startAll();

                assertThat(defaultRead.get()).hasSize(FILE_BYTES).containsOnly(OLD_BYTE);
                stream.seek(0);
                assertThat(stream.readAllBytes()).hasSize(FILE_BYTES).containsOnly(OLD_BYTE);
                byte[] contents = new byte[FILE_BYTES];
                positionalStream.readFully(0, contents);
                assertThat(contents).containsOnly(OLD_BYTE);
            }
        } finally {
            cluster.startAll();
        }
    }

    @Test
    void gatewayReadsReportedBlockAndWaitsForAnUnreportedFirstBlock() throws Exception {
        Path path = new Path("/gateway-first-unreported");
        try (FileSystem fileSystem = createFileSystem(1);
                HttpGateway gateway = new HttpGateway(
                        cluster.getConfiguration(),
                        createConfiguration(1),
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        List.of());
                HttpClient http = HttpClient.newHttpClient()) {
            writeFileWithUnreportedFirstBlock(fileSystem, path);
            HttpRequest.Builder request = HttpRequest.newBuilder(
                            URI.create("http://127.0.0.1:" + gateway.getPort() + "/files" + path))
                    .timeout(Duration.ofMinutes(2));
            var wholeFile = http.sendAsync(request.build(), BodyHandlers.ofByteArray());
            request.header("Range", "bytes=-" + BLOCK_BYTES);
            try {
                for (int index = 0; index < 2; index++) {
                    assertThat(http.send(request.build(), BodyHandlers.ofByteArray())
                                    .body())
                            .hasSize(BLOCK_BYTES)
                            .containsOnly(OLD_BYTE);
                }
                // This outlasts the 12 attempts of the gateway's stream.
                await().during(Duration.ofSeconds(3)).until(() -> !wholeFile.isDone());
            } finally {
                cluster.startAll();
            }

            assertThat(wholeFile.get().body()).hasSize(FILE_BYTES).containsOnly(OLD_BYTE);
        }
    }

    @Test
    void gatewayServesTheReplacementOfAFileForWhoseFirstBlockItWaits() throws Exception {
        Path path = new Path("/gateway-replaced");
        try (FileSystem fileSystem = createFileSystem(1);
                HttpGateway gateway = new HttpGateway(
                        cluster.getConfiguration(),
                        createConfiguration(1),
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        List.of());
                HttpClient http = HttpClient.newHttpClient()) {
            writeFileWithUnreportedFirstBlock(fileSystem, path);
            try {
                var download = http.sendAsync(
                        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + gateway.getPort() + "/files" + path))
                                .timeout(Duration.ofMinutes(2))
                                .build(),
                        BodyHandlers.ofByteArray());
                await().during(Duration.ofSeconds(2)).until(() -> !download.isDone());
                // A download could also return the start of a replacement that is written in place.
                writeFile(fileSystem, path.suffix(".new"), NEW_BYTE);
                ((DistributedFileSystem) fileSystem).rename(path.suffix(".new"), path, Options.Rename.OVERWRITE);

                assertThat(download.get().body()).hasSize(FILE_BYTES).containsOnly(NEW_BYTE);
            } finally {
                cluster.startAll();
            }
        }
    }

    private static void writeFileWithUnreportedFirstBlock(FileSystem fileSystem, Path path) throws IOException {
        List<LocatedBlock> blocks;
        do {
            writeFile(fileSystem, path, OLD_BYTE);
            try (HdfsDataInputStream stream = (HdfsDataInputStream) fileSystem.open(path)) {
                blocks = stream.getAllBlocks();
            }
        } while (getHolder(blocks.getFirst()).equals(getHolder(blocks.getLast())));
        cluster.kill(getHolder(blocks.getFirst()));
        cluster.restart("metadata-0", "metadata-1");
        cluster.waitUntilWritable();
    }

    @Test
    void streamReadsReportedBlockAndWaitsForAnUnreportedFirstBlock() throws Exception {
        Path path = new Path("/first-unreported");
        try (FileSystem fileSystem = createFileSystem(1)) {
            writeFileWithUnreportedFirstBlock(fileSystem, path);
            Configuration configuration = new Configuration(fileSystem.getConf());
            // A router holds each attempt for at least 0.5 s, which outlasts the wait for late reports.
            configuration.setInt("dfs.client.retry.max.attempts", 20);
            try (FileSystem limitedFileSystem = FileSystem.newInstance(configuration);
                    FSDataInputStream stream = limitedFileSystem.open(path)) {
                stream.seek(FILE_BYTES - BLOCK_BYTES);
                assertThat(stream.readAllBytes()).hasSize(BLOCK_BYTES).containsOnly(OLD_BYTE);
                stream.seek(0);
                assertThatExceptionOfType(RemoteException.class)
                        .isThrownBy(stream::read)
                        .extracting(RemoteException::getClassName)
                        .isEqualTo(RetriableException.class.getName());

                cluster.startAll();

                try (FSDataInputStream laterStream = fileSystem.open(path)) {
                    assertThat(laterStream.readAllBytes()).hasSize(FILE_BYTES).containsOnly(OLD_BYTE);
                }
            }
        } finally {
            cluster.startAll();
        }
    }

    @Test
    void answersCompletelyOrFailsWhileABlockIsUnreported() throws IOException {
        Path path = new Path("/partial");
        try (FileSystem fileSystem = createFileSystem(1)) {
            long unreportedOffset =
                    writeFileWithUnreportedBlock(fileSystem, path).unreportedOffset();

            BlockLocation[] locations = fileSystem.getFileBlockLocations(path, 0, Long.MAX_VALUE);

            assertThat(locations).hasSize(FILE_BYTES / BLOCK_BYTES);
            assertThat(locations[(int) (unreportedOffset / BLOCK_BYTES)].getHosts())
                    .isEmpty();
            assertThatIOException().isThrownBy(() -> fileSystem.getFileChecksum(path));
            assertThatIOException().isThrownBy(() -> fileSystem.getFileChecksum(path, 10 * (128L << 20)));
        } finally {
            cluster.startAll();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"RUST", "GO"})
    void nativeClientFailsInsteadOfEndingAtAnUnreportedBlock(ClientKind kind) throws Exception {
        String path = "/" + kind;
        try (FileSystem fileSystem = createFileSystem(1);
                ClientDriver driver = startDriver(kind)) {
            writeFileWithUnreportedBlock(fileSystem, new Path(path));
            try (ClientSession session = driver.openSession(Duration.ofMinutes(1))) {
                assertThat(session.getFileLength(path)).isEqualTo(FILE_BYTES);
                assertThatIOException()
                        .isThrownBy(() -> session.readFile(path))
                        .isNotInstanceOfAny(SocketTimeoutException.class, FileNotFoundException.class);

                cluster.startAll();

                assertThat(session.readFile(path)).hasSize(FILE_BYTES).containsOnly(OLD_BYTE);
            }
        } finally {
            cluster.startAll();
        }
    }

    @Test
    void checksumOfTenBlocksEqualsThatOfAFileOfThatLength() throws IOException {
        Path path = new Path("/checksummed");
        try (FileSystem fileSystem = createFileSystem(3)) {
            writeFile(fileSystem, path, OLD_BYTE);
            FileChecksum prefixChecksum = fileSystem.getFileChecksum(path, 10 * BLOCK_BYTES);
            fileSystem.truncate(path, 10 * BLOCK_BYTES);

            assertThat(prefixChecksum).isEqualTo(fileSystem.getFileChecksum(path));
        }
    }

    /** Stops the only holder of a block other than the first and the last, and restarts the metadata servers. */
    private static PartlyReportedFile writeFileWithUnreportedBlock(FileSystem fileSystem, Path path)
            throws IOException {
        List<LocatedBlock> blocks;
        Optional<LocatedBlock> unreportedBlock;
        do {
            writeFile(fileSystem, path, OLD_BYTE);
            try (HdfsDataInputStream stream = (HdfsDataInputStream) fileSystem.open(path)) {
                blocks = stream.getAllBlocks();
            }
            List<String> reportingHolders = List.of(getHolder(blocks.getFirst()), getHolder(blocks.getLast()));
            unreportedBlock = blocks.stream()
                    .filter(block -> !reportingHolders.contains(getHolder(block)))
                    .findFirst();
        } while (unreportedBlock.isEmpty());
        cluster.kill(getHolder(unreportedBlock.get()));
        cluster.restart("metadata-0", "metadata-1");
        cluster.waitUntilWritable();
        return new PartlyReportedFile(
                unreportedBlock.get().getStartOffset(), blocks.getLast().getStartOffset());
    }

    private static ClientDriver startDriver(ClientKind kind) throws Exception {
        assumeTrue(kind == ClientKind.GO ? Rclone.isAvailable() : DeltaLake.isAvailable(), kind + " is not installed");
        Map<String, String> settings = ClientConfiguration.createProperties(cluster.getConfiguration());
        return kind.startDriver(settings, System.getProperty("user.name"), Files.createTempDirectory(directory, ""));
    }

    private static FileSystem createShortPrefetchFileSystem() throws IOException {
        Configuration configuration = createConfiguration(3);
        // A client with Hadoop's default prefetch size has no generated configuration, and so uses the shared port.
        ClientConfiguration.createProperties(cluster.getConfiguration()).forEach((key, value) -> {
            if (key.startsWith("dfs.namenode.rpc-address.")) {
                configuration.set(key, value);
            }
        });
        return createShortPrefetchFileSystem(configuration);
    }

    private static FileSystem createShortPrefetchFileSystem(Configuration configuration) throws IOException {
        configuration.unset("dfs.client.read.prefetch.size");
        configuration.unset("dfs.client.max.block.acquire.failures");
        return FileSystem.newInstance(configuration);
    }

    private static FileSystem createFileSystem(int replication) throws IOException {
        return FileSystem.newInstance(createConfiguration(replication));
    }

    private static Configuration createConfiguration(int replication) {
        Configuration configuration = cluster.createClientConfiguration();
        configuration.setInt("dfs.blocksize", BLOCK_BYTES);
        configuration.setInt("dfs.replication", replication);
        configuration.setInt("dfs.client.retry.window.base", 10);
        return configuration;
    }

    private static String getHolder(LocatedBlock block) {
        return block.getLocations()[0].getDatanodeUuid();
    }

    /** A storage node refuses a missing token as it does an expired one. */
    private static void invalidateTokens(FSDataInputStream stream) throws IOException {
        ((HdfsDataInputStream) stream).getAllBlocks().forEach(block -> block.setBlockToken(new Token<>()));
    }

    private static void assertFinishesOnOldBytesOrFails(FSDataInputStream stream) throws IOException {
        long remainingBytes = FILE_BYTES - stream.getPos();
        ByteArrayOutputStream rest = new ByteArrayOutputStream();
        try {
            assertThat(stream.transferTo(rest)).isEqualTo(remainingBytes);
        } catch (IOException e) {
            // The client could not read an old block, and has noticed the different blocks.
            assertThat(e).hasMessageContaining("has changed");
        }
        assertThat(rest.toByteArray()).doesNotContain(NEW_BYTE);
    }

    private static void writeFile(FileSystem fileSystem, Path path, byte value) throws IOException {
        byte[] contents = new byte[FILE_BYTES];
        Arrays.fill(contents, value);
        try (OutputStream output = fileSystem.create(path, true)) {
            output.write(contents);
        }
    }
}
