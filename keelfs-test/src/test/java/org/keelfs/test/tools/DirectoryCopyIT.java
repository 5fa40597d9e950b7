package org.keelfs.test.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.Keelfs;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.hdfs.namenode.NameNodeSettings;
import org.keelfs.reference.ChildProcess;

/** Copies a directory tree in and out with Hadoop's shell and with rclone, whose HDFS client is written in Go. */
class DirectoryCopyIT {
    private static final int BLOCK_BYTES = 1 << 20;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    static Path source;

    @BeforeAll
    static void createTreeAndCluster() throws IOException {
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
        boolean installed = Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .anyMatch(entry -> Files.isExecutable(Path.of(entry, "rclone")));
        assumeTrue(installed || System.getenv("CI") != null, "rclone is not on PATH");
        Path rcloneCopy = directory.resolve("rclone-copy");
        Path shellCopy = directory.resolve("shell-copy-of-rclone");
        runRclone(source.toString(), ":hdfs:/rclone");
        runRclone(":hdfs:/rclone", rcloneCopy.toString());
        runShell("-get", "/rclone", shellCopy.toString());

        assertThat(readTree(rcloneCopy)).isEqualTo(readTree(source)).isEqualTo(readTree(shellCopy));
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
        String servers = cluster.getConfiguration().get(ClusterSettings.METADATA_SERVERS).stream()
                .map(NodeAddress::toString)
                .collect(Collectors.joining(","));
        List<String> command = List.of(
                "rclone",
                "copy",
                from,
                to,
                "--create-empty-src-dirs",
                "--config=/dev/null",
                "--retries=1",
                "--low-level-retries=1",
                "--hdfs-namenode=" + servers,
                "--hdfs-username=" + System.getProperty("user.name"));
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
