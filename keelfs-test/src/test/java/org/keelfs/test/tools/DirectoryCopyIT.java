package org.keelfs.test.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.cli.Keelfs;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.config.ClientConfiguration;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.hdfs.namenode.NameNodeSettings;
import org.keelfs.reference.ChildProcess;
import org.keelfs.reference.client.ClientDriver;
import org.keelfs.reference.client.ClientKind;
import org.keelfs.reference.client.ClientSession;
import org.keelfs.test.clients.DeltaLake;
import org.keelfs.test.clients.Rclone;

/** Copies data in and out with Hadoop's shell, with rclone's Go client and with deltalake's Rust client. */
class DirectoryCopyIT {
    private static final int BLOCK_BYTES = 1 << 20;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    static Path source;

    @BeforeAll
    static void createTreeAndCluster() throws IOException {
        // The shell uses the cached client of hdfs://keelfs, which can be that of an earlier test class.
        FileSystem.closeAll();
        source = directory.resolve("source");
        Files.createDirectories(source.resolve("empty directory"));
        for (int length : List.of(0, 1, 511, 512, 513, 65_536, BLOCK_BYTES, BLOCK_BYTES + 1, 3 * BLOCK_BYTES + 777)) {
            byte[] bytes = new byte[length];
            new Random(length).nextBytes(bytes);
            Path lane = Files.createDirectories(source.resolve("run 1", "lane-" + length % 3));
            Files.write(lane.resolve("reads & index " + length), bytes);
        }
        cluster = LocalCluster.start(
                directory.resolve("cluster"),
                ClusterSpec.DEFAULT
                        .withStorageNodes(3, 3)
                        .withSettings(Map.of(NameNodeSettings.BLOCK_SIZE.name(), "1MiB")));
    }

    @Test
    void shellCopiesTreeInAndOut() throws IOException {
        Path copy = directory.resolve("shell-copy");
        runShell("-put", source.toString(), "/shell");
        runShell("-get", "/shell", copy.toString());

        assertThat(readTree(copy)).isEqualTo(readTree(source));
    }

    @Test
    void rcloneCopiesTreeInAndOutAndShellReadsIt() throws Exception {
        assumeTrue(Rclone.isAvailable(), "rclone is not on PATH");
        Path rcloneCopy = directory.resolve("rclone-copy");
        Path shellCopy = directory.resolve("shell-copy-of-rclone");
        runRclone(source.toString(), ":hdfs:/rclone");
        runRclone(":hdfs:/rclone", rcloneCopy.toString());
        runShell("-get", "/rclone", shellCopy.toString());

        assertThat(readTree(rcloneCopy)).isEqualTo(readTree(source)).isEqualTo(readTree(shellCopy));
    }

    /** These clients mishandle a chunk whose checksum is wrong, so a node must not send it. */
    @ParameterizedTest
    @CsvSource({"GO, 614400", "RUST, 615424"})
    void readsOnlyTheIntactReplicaOfEachBlock(ClientKind kind, int blockBytes) throws Exception {
        assumeTrue(kind == ClientKind.GO ? Rclone.isAvailable() : DeltaLake.isAvailable(), kind + " is not installed");
        String name = "/corrupt-" + kind;
        byte[] bytes = new byte[12 * blockBytes];
        new Random(1).nextBytes(bytes);
        try (FileSystem fileSystem = cluster.createFileSystem();
                OutputStream output =
                        fileSystem.create(new org.apache.hadoop.fs.Path(name), false, 4096, (short) 3, blockBytes)) {
            output.write(bytes);
        }
        for (String node : List.of("storage-0", "storage-1")) {
            try (Stream<Path> paths = Files.walk(cluster.getDirectory().resolve(node))) {
                List<Path> replicas = paths.filter(path -> path.toString().endsWith("_" + blockBytes + ".finalized"))
                        .toList();
                assertThat(replicas).hasSize(12);
                for (Path replica : replicas) {
                    try (FileChannel file = FileChannel.open(replica, StandardOpenOption.WRITE)) {
                        file.write(ByteBuffer.allocate(64), node.equals("storage-0") ? 20_000 : 400_000);
                    }
                }
            }
        }

        try (ClientDriver driver = kind.startDriver(
                        ClientConfiguration.createProperties(cluster.getConfiguration()),
                        System.getProperty("user.name"),
                        directory.resolve(kind.name()));
                ClientSession session = driver.openSession(Duration.ofMinutes(1))) {
            assertThat(Arrays.mismatch(session.readFile(name), bytes)).isEqualTo(-1);
        }
    }

    /** With three nodes, a pipeline that loses its last ack twice cannot recover. */
    @Test
    void deltaLakeAppendsWithoutPipelineFailure() throws Exception {
        assumeTrue(DeltaLake.isAvailable(), "Python has no deltalake package");
        List<String> command = DeltaLake.buildAppendCommand(
                cluster.getDirectory().resolve("client-conf"), "hdfs://keelfs/delta", 10, BLOCK_BYTES + 200_000);

        ChildProcess.start(command, directory.resolve("deltalake.log")).awaitSuccess(Duration.ofMinutes(2));

        for (String name : cluster.getNodeNames(NodeKind.STORAGE_NODE)) {
            assertThat(cluster.getNode(name).getLogFile()).content().doesNotContain("The pipeline of block");
        }
    }

    @Test
    void shellPrintsAnAvroFile() throws IOException {
        Path file = directory.resolve("numbers.avro");
        try (DataFileWriter<Integer> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
            writer.create(Schema.create(Schema.Type.INT), file.toFile()).append(1);
        }
        runShell("-put", file.toString(), "/numbers.avro");

        runShell("-text", "/numbers.avro");
    }

    private static void runShell(String... arguments) {
        List<String> command =
                new ArrayList<>(List.of("fs", "--dir", cluster.getDirectory().toString()));
        command.addAll(List.of(arguments));
        PrintWriter output = new PrintWriter(System.err, true, UTF_8);
        assertThat(Keelfs.run(output, output, command.toArray(String[]::new)))
                .as(command.toString())
                .isZero();
    }

    private static void runRclone(String from, String to) throws Exception {
        List<String> command = Rclone.buildCommand(
                cluster.getConfiguration().get(ClusterSettings.METADATA_SERVERS),
                "copy",
                from,
                to,
                "--create-empty-src-dirs");
        ChildProcess.start(command, directory.resolve("rclone.log")).awaitSuccess(Duration.ofMinutes(2));
    }

    /** Returns the contents by relative path; a directory's path ends with a slash. */
    private static Map<String, ByteBuffer> readTree(Path root) throws IOException {
        Map<String, ByteBuffer> entries = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                boolean isDirectory = Files.isDirectory(path);
                entries.put(
                        root.relativize(path) + (isDirectory ? "/" : ""),
                        ByteBuffer.wrap(isDirectory ? new byte[0] : Files.readAllBytes(path)));
            }
        }
        return entries;
    }
}
