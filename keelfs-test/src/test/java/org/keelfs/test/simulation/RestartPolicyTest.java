package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.checkpoint.CheckpointSettings;
import org.keelfs.metadata.safemode.SafeModeSettings;

/** The rules that bound the duration of a restart. */
class RestartPolicyTest {
    private final ScriptedCluster cluster = new ScriptedCluster(
            1,
            3,
            Map.of(CheckpointSettings.INTERVAL_BYTES.name(), "8KiB", SafeModeSettings.GRACE_PERIOD.name(), "20s"));

    @Test
    void fewLargeRecordsCauseOneCheckpointForEachInterval() {
        for (int round = 0; round < 2; round++) {
            long previousId = cluster.getStatus().getCheckpointTransactionId();
            createDirectories("/first-" + round, 20);
            assertThat(cluster.getStatus().getCheckpointTransactionId()).isEqualTo(previousId);
            createDirectories("/second-" + round, 20);
            assertThat(cluster.getStatus().getCheckpointTransactionId()).isGreaterThan(previousId);
        }
    }

    @Test
    void gracePeriodIsShortOnlyWhenEveryVolumeHasReported() throws IOException {
        cluster.writeFile("/file", 3);
        cluster.restartServers();
        cluster.runSeconds(1);
        assertThat(cluster.getStatus().getSafeMode()).isFalse();

        cluster.getStorageNode(0).crash();
        cluster.restartServers();
        cluster.runSeconds(10);
        assertThat(cluster.getStatus().getCoverage()).isEqualTo(1);
        assertThat(cluster.getStatus().getSafeMode()).isTrue();
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(2);
        assertThat(cluster.getStatus().getSafeMode()).isFalse();
    }

    private void createDirectories(String prefix, int count) {
        for (int index = 0; index < count; index++) {
            cluster.call(new ClientRequest.Mkdirs(prefix + "x".repeat(200) + index, 0755, true));
        }
        cluster.runSeconds(10);
    }
}
