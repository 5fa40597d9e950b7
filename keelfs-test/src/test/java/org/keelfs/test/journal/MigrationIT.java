package org.keelfs.test.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Map;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LeaseRecoverable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.upgrade.UpgradeOperations;

/**
 * Migrates a cluster of feature version 1 or 2 that was killed during two appends of the Go client. Both files had 700 bytes.
 * One append had flushed 2,300 more, and the other none.
 */
@Timeout(300)
class MigrationIT {
    private static final Map<String, Integer> LENGTHS_BY_PATH = Map.of("/used", 3000, "/unused", 700);
    private static final int APPENDED_LENGTH = 4000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2})
    void keepsTheFlushedBytesOfOpenGoAppends(int version) throws IOException {
        Path fixture = StoredDataIT.FIXTURE_DIRECTORY.resolve("open-go-append", "feature-version-" + version + ".zip");
        try (LocalCluster cluster =
                StoredDataIT.createCluster(directory, fixture, EnumSet.complementOf(EnumSet.of(NodeKind.ROUTER)))) {
            cluster.startAll();
            assertThat(getFeatureVersion(cluster)).isEqualTo(FeatureVersion.OLDEST_RUNNING);
            try (FileSystem fileSystem = cluster.createFileSystem()) {
                for (Map.Entry<String, Integer> file : LENGTHS_BY_PATH.entrySet()) {
                    var path = new org.apache.hadoop.fs.Path(file.getKey());
                    assertContents(fileSystem, path, file.getValue());
                    await().atMost(JournalCluster.TIMEOUT)
                            .until(() -> ((LeaseRecoverable) fileSystem).recoverLease(path));
                    assertContents(fileSystem, path, file.getValue());
                }

                await().atMost(JournalCluster.TIMEOUT)
                        .ignoreExceptions()
                        .untilAsserted(() -> cluster.getAdminClient()
                                .call(UpgradeOperations.FINALIZE, Empty.getDefaultInstance(), "test"));
                cluster.restart("metadata-0", "metadata-1");
                cluster.waitUntilWritable();

                assertThat(getFeatureVersion(cluster)).isEqualTo(FeatureVersion.NEWEST);
                for (Map.Entry<String, Integer> file : LENGTHS_BY_PATH.entrySet()) {
                    var path = new org.apache.hadoop.fs.Path(file.getKey());
                    try (OutputStream output = fileSystem.append(path)) {
                        output.write(
                                StoredContents.createBytes(APPENDED_LENGTH),
                                file.getValue(),
                                APPENDED_LENGTH - file.getValue());
                    }
                    assertContents(fileSystem, path, APPENDED_LENGTH);
                }
            }
        }
    }

    private static int getFeatureVersion(LocalCluster cluster) throws IOException {
        return cluster.getAdminClient()
                .call(UpgradeOperations.STATUS, Empty.getDefaultInstance(), "")
                .getFeatureVersion();
    }

    private static void assertContents(FileSystem fileSystem, org.apache.hadoop.fs.Path path, int length)
            throws IOException {
        try (var input = fileSystem.open(path)) {
            assertThat(input.readAllBytes()).as("%s", path).isEqualTo(StoredContents.createBytes(length));
        }
    }
}
