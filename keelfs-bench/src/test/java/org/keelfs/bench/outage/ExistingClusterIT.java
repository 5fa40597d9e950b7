package org.keelfs.bench.outage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.bench.KeelfsBench;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;

/** Runs {@code outage --cluster-conf} against a cluster that the benchmark did not start. */
class ExistingClusterIT {
    @Test
    void reportsTheProbesAndTheIngestOfEachInterval(@TempDir Path directory) throws IOException {
        StringWriter output = new StringWriter();
        try (LocalCluster _ = LocalCluster.start(
                directory.resolve("cluster"),
                ClusterSpec.DEFAULT.withMetadataServers(1).withJournalNodes(1).withStorageNodes(3, 3))) {
            int exitCode = KeelfsBench.run(
                    new PrintWriter(output),
                    new PrintWriter(output),
                    "outage",
                    "--cluster-conf=" + directory.resolve("cluster/client-conf"),
                    "--work-dir=" + directory.resolve("work"),
                    "--duration=2s",
                    "--interval=1",
                    "--client=generated",
                    "--sessions=1",
                    "--ingest-writers=1");

            assertThat(output.toString())
                    .containsPattern("\"cells\":\\{\"generated\":.*\"ingest\":\\{\"mebibytes\":[1-9]")
                    .contains("\"violationCount\":0");
            assertThat(exitCode).isZero();
        }
    }
}
