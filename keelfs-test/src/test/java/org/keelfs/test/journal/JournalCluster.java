package org.keelfs.test.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.keelfs.cli.Keelfs;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;

/** A small cluster of real processes, and the files that it has acknowledged. */
final class JournalCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    static final ClusterSpec SPEC = ClusterSpec.DEFAULT
            .withStorageNodes(3, 3)
            .withSettings(Map.of("journal.segment-size", "4KiB", "safemode.grace-period", "100ms"));

    record CommandResult(int exitCode, String output) {}

    final LocalCluster nodes;
    final FileSystem fileSystem;
    final List<Path> closedFiles = new ArrayList<>();
    private int fileCount;

    JournalCluster(java.nio.file.Path directory) throws IOException {
        nodes = LocalCluster.start(directory, SPEC);
        fileSystem = nodes.createFileSystem();
    }

    /** Writes and closes {@code count} new files, and returns the last. */
    Path writeFiles(int count) throws IOException {
        for (int index = 0; index < count; index++) {
            Path file = new Path("/file-" + fileCount++);
            try (var output = fileSystem.create(file, false)) {
                output.write(createContents(file));
            }
            closedFiles.add(file);
        }
        return closedFiles.getLast();
    }

    void verifyClosedFiles() throws IOException {
        for (Path file : closedFiles) {
            try (var input = fileSystem.open(file)) {
                assertThat(input.readAllBytes()).as("%s", file).isEqualTo(createContents(file));
            }
        }
    }

    /** Runs {@code keelfs} on this cluster. */
    CommandResult runCommand(String... arguments) {
        return runCommand(nodes, arguments);
    }

    static CommandResult runCommand(LocalCluster nodes, String... arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output);
        String[] commandLine = Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--dir", nodes.getDirectory().toString()))
                .toArray(String[]::new);
        return new CommandResult(Keelfs.run(writer, writer, commandLine), output.toString());
    }

    void runSuccessfully(String... arguments) {
        CommandResult result = runCommand(arguments);
        assertThat(result.exitCode()).as(result.output()).isZero();
    }

    void waitUntilJournalNodesVote() {
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> nodes.getAdminClient().getActiveStatus().getJournalNodesList().stream()
                        .allMatch(node -> node.getState().equalsIgnoreCase("voting")));
    }

    @Override
    public void close() throws IOException {
        try (nodes) {
            fileSystem.close();
        }
    }

    static byte[] createContents(Path file) {
        byte[] contents = new byte[3000];
        new Random(file.getName().hashCode()).nextBytes(contents);
        return contents;
    }
}
