package org.keelfs.test.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.keelfs.cli.cluster.LocalCluster;

/** A directory with snapshots, a schedule, an S3 bucket and an access key. Fixtures of feature version 4 hold exactly this. */
record SnapshottedBucket(FileSystem fileSystem, String name) {
    private static final String SNAPSHOT_NAME = "before";

    void write(JournalCluster cluster) throws IOException {
        for (String fileName : new String[] {"deleted", "renamed", "appended"}) {
            try (var output = fileSystem.create(getPath(fileName))) {
                output.write(JournalCluster.createContents(getPath(fileName)));
            }
        }
        cluster.runSuccessfully("admin", "snapshots", "schedule", "/" + name, "3650d:7300d");
        fileSystem.createSnapshot(new Path("/" + name), SNAPSHOT_NAME);
        fileSystem.delete(getPath("deleted"), false);
        fileSystem.rename(getPath("renamed"), getPath("moved"));
        try (var output = fileSystem.append(getPath("appended"))) {
            output.write(1);
        }
        cluster.runSuccessfully("admin", "s3", "bucket", "add", name, "/" + name);
        cluster.runSuccessfully("admin", "s3", "key", "add", name + "-user");
    }

    void verify(LocalCluster cluster) throws IOException {
        for (String fileName : new String[] {"deleted", "renamed", "appended"}) {
            try (var input = fileSystem.open(getPath(".snapshot/" + SNAPSHOT_NAME + "/" + fileName))) {
                assertThat(input.readAllBytes()).isEqualTo(JournalCluster.createContents(getPath(fileName)));
            }
        }
        assertThat(fileSystem.listStatus(new Path("/" + name)))
                .extracting(status -> status.getPath().getName() + ":" + status.getLen())
                .containsExactly("appended:3001", "moved:3000");
        assertThat(JournalCluster.runCommand(cluster, "admin", "snapshots", "list")
                        .output())
                .containsPattern("/" + name + " .*3650d:7300d");
        assertThat(JournalCluster.runCommand(cluster, "admin", "s3", "bucket", "list")
                        .output())
                .containsPattern(name + " +/" + name);
        assertThat(JournalCluster.runCommand(cluster, "admin", "s3", "key", "list")
                        .output())
                .contains(name + "-user");
    }

    private Path getPath(String relativePath) {
        return new Path("/" + name, relativePath);
    }
}
