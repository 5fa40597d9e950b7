package org.keelfs.test.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.NodeProcess;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.support.Polling;

/** A metadata server initializes logging on another thread, which takes longest with a Logback file. */
class LogbackFileIT {
    private static final String SERVER_NAME = "metadata-0";
    private static final String STARTED_MESSAGE = "jvm started after";
    private static final String LOGBACK_XML = """
            <configuration>
              <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
                <encoder><pattern>custom %level %msg%n</pattern></encoder>
              </appender>
              <root level="ERROR"><appender-ref ref="console"/></root>
            </configuration>
            """;

    @Test
    void startsMetadataServerWithLogLevelsAndLogbackFile(@TempDir Path directory) throws IOException {
        Path logbackFile = Files.writeString(directory.resolve("logback.xml"), LOGBACK_XML);
        ClusterSpec spec = ClusterSpec.DEFAULT
                .withMetadataServers(1)
                .withJournalNodes(1)
                .withStorageNodes(1, 1)
                .withSettings(Map.of("log.levels", "INFO"));
        try (LocalCluster cluster = LocalCluster.create(directory.resolve("cluster"), spec)) {
            cluster.setJvmOptions(NodeKind.METADATA_SERVER, List.of("-Dlogback.configurationFile=" + logbackFile));
            NodeProcess server = cluster.getNode(SERVER_NAME);

            cluster.restart(SERVER_NAME);

            Polling.waitUntil(
                    Duration.ofMinutes(1),
                    Duration.ofMillis(50),
                    "the start or the exit of " + SERVER_NAME,
                    () -> server.findPid().isEmpty()
                            || Files.readString(server.getLogFile()).contains(STARTED_MESSAGE));
            assertThat(Files.readString(server.getLogFile()))
                    .contains("custom INFO", STARTED_MESSAGE)
                    .doesNotContain("SLF4J(W)");
        }
    }
}
