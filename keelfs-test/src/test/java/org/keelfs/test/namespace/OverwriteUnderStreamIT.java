package org.keelfs.test.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;

/** With HDFS, a stream that is open while its file is overwritten continues in the new file after ten blocks. */
class OverwriteUnderStreamIT {
    private static final int BLOCK_BYTES = 4096;
    private static final int FILE_BYTES = 15 * BLOCK_BYTES;
    private static final byte OLD_BYTE = 1;
    private static final byte NEW_BYTE = 2;

    /** What happens between the overwrite and the rest of the read. */
    enum Interlude {
        NOTHING,
        SAME_CLIENT_OPENS_NEW_FILE,
        FAILOVER
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static java.nio.file.Path directory;

    @AutoClose
    static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.start(directory.resolve("cluster"), ClusterSpec.DEFAULT.withStorageNodes(3, 3));
    }

    @ParameterizedTest
    @EnumSource
    void streamNeverReturnsBytesOfTheNewFile(Interlude interlude) throws IOException {
        Configuration configuration = cluster.createClientConfiguration();
        configuration.setInt("dfs.blocksize", BLOCK_BYTES);
        configuration.setInt("dfs.client.retry.window.base", 10);
        Path path = new Path("/" + interlude);
        try (FileSystem fileSystem = FileSystem.newInstance(configuration)) {
            writeFile(fileSystem, path, OLD_BYTE);
            try (InputStream stream = fileSystem.open(path)) {
                // Stops at the end of the ten blocks that the client asked for.
                assertThat(stream.readNBytes(10 * BLOCK_BYTES)).containsOnly(OLD_BYTE);
                writeFile(fileSystem, path, NEW_BYTE);
                switch (interlude) {
                    case NOTHING -> {}
                    case SAME_CLIENT_OPENS_NEW_FILE -> fileSystem.open(path).close();
                    case FAILOVER -> cluster.restart(cluster.getActiveServerName());
                }
                ByteArrayOutputStream rest = new ByteArrayOutputStream();
                try {
                    assertThat(stream.transferTo(rest)).isEqualTo(FILE_BYTES - 10 * BLOCK_BYTES);
                } catch (IOException e) {
                    // The old replicas are deleted by now, and the client has noticed the different blocks.
                    assertThat(e).hasMessageContaining("has changed");
                }
                assertThat(rest.toByteArray()).doesNotContain(NEW_BYTE);
            }
        }
    }

    private static void writeFile(FileSystem fileSystem, Path path, byte value) throws IOException {
        byte[] contents = new byte[FILE_BYTES];
        Arrays.fill(contents, value);
        try (OutputStream output = fileSystem.create(path, true)) {
            output.write(contents);
        }
    }
}
