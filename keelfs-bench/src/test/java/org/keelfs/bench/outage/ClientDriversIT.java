package org.keelfs.bench.outage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.bench.dataset.GeneratedContents;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.config.ClientConfiguration;
import org.keelfs.cli.support.Polling;
import org.keelfs.reference.client.ClientDriver;
import org.keelfs.reference.client.ClientKind;
import org.keelfs.reference.client.ClientSession;

/** Runs every operation of each client driver against a small cluster. */
class ClientDriversIT {
    @TempDir
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.start(
                directory.resolve("cluster"),
                ClusterSpec.DEFAULT.withMetadataServers(1).withJournalNodes(1).withStorageNodes(3, 3));
    }

    @ParameterizedTest
    @CsvSource({
        "GENERATED, true",
        "JAVA_3_3, ls /usr/lib/jvm/*-17*/bin/javac",
        "GO, rclone version",
        "RUST, python3 -c 'import deltalake'"
    })
    void runsEveryOperationAndTimesOutOnAPausedServer(ClientKind kind, String prerequisite) throws Exception {
        assumeTrue(new ProcessBuilder("sh", "-c", prerequisite).start().waitFor() == 0, prerequisite + " failed");
        Map<String, String> settings = ClientConfiguration.createProperties(cluster.getConfiguration());
        byte[] contents = new GeneratedContents(1).getBytes(0, 200_000);
        String path = "/" + kind + "/a file";
        String renamedPath = "/" + kind + "/renamed";
        try (ClientDriver driver =
                        kind.startDriver(settings, System.getProperty("user.name"), directory.resolve(kind.name()));
                ClientSession session = driver.openSession(Duration.ofMinutes(1))) {
            session.writeFile(path, contents);
            session.renameFile(path, renamedPath);
            assertThat(session.getFileLength(renamedPath)).isEqualTo(contents.length);
            assertThat(session.readFile(renamedPath)).isEqualTo(contents);
            session.deleteFile(renamedPath);
            assertThatThrownBy(() -> session.readFile(renamedPath)).isInstanceOf(FileNotFoundException.class);
            assertThatThrownBy(() -> session.getFileLength(path)).isInstanceOf(FileNotFoundException.class);

            long openFileCount = cluster.getAdminClient().getActiveStatus().getOpenFileCount();
            session.writeStream(path, contents);
            session.writeStream(path, contents);
            Polling.waitUntil(
                    Duration.ofSeconds(30),
                    Duration.ofMillis(20),
                    "the stream to create its file",
                    () -> cluster.getAdminClient().getActiveStatus().getOpenFileCount() > openFileCount);
            session.closeStreams();
            assertThat(session.readStream(path, contents.length)).isEqualTo(contents);
            assertThat(session.readStream(path, 2 * contents.length)).isEqualTo(contents);

            cluster.pause("metadata-0");
            try (ClientSession blockedSession = driver.openSession(Duration.ofMillis(200))) {
                assertThatThrownBy(() -> blockedSession.readFile(path)).isInstanceOf(SocketTimeoutException.class);
            } finally {
                cluster.resume("metadata-0");
                cluster.waitUntilWritable();
            }
        }
    }
}
