package org.keelfs.test.clients;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/** Builds commands for Python's deltalake package, whose HDFS client is hdfs-native, written in Rust. */
public final class DeltaLake {
    private static final String PYTHON = "python3";

    private DeltaLake() {}

    /** Returns whether tests are to run it: the interpreter has it, or this is CI, where its absence must fail them. */
    public static boolean isAvailable() throws InterruptedException {
        return Programs.isAvailable(PYTHON, "-c", "import deltalake");
    }

    /**
     * Returns a command that appends {@code batchCount} batches to a new table, printing {@code appended INDEX SECONDS} after
     * each, and then reads the table. It exits with 0 only if every write succeeded and every byte is right.
     */
    public static List<String> buildAppendCommand(
            Path clientConfigurationDirectory, String tableUri, int batchCount, int batchBytes) throws IOException {
        try (InputStream script = requireNonNull(DeltaLake.class.getResourceAsStream("append_delta_table.py"))) {
            return List.of(
                    "env",
                    "HADOOP_CONF_DIR=" + clientConfigurationDirectory.toAbsolutePath(),
                    PYTHON,
                    "-c",
                    new String(script.readAllBytes(), StandardCharsets.UTF_8),
                    tableUri,
                    Integer.toString(batchCount),
                    Integer.toString(batchBytes));
        }
    }
}
