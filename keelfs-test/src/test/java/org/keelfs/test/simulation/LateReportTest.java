package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.upgrade.UpgradeSettings;
import org.keelfs.sim.SimulatedNode;

/** Before feature version 4, a truncate closes its block before the holders' incremental reports have arrived. */
class LateReportTest {
    private static final GetBlockLocations OPEN =
            new GetBlockLocations("/file", 0, GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH);

    private final ScriptedCluster cluster =
            new ScriptedCluster(1, 3, Map.of(UpgradeSettings.INITIAL_FEATURE_VERSION.name(), "3"));

    @Test
    void streamWaitsForABlockWhileItsHoldersReportsAreOverdue() throws IOException {
        cluster.writeFile("/file", 3);
        cluster.runSeconds(1);
        SimulatedNode server = cluster.awaitActiveServer();
        for (int loopIndex = 0; loopIndex < 3; loopIndex++) {
            server.stallEventLoop("report-network-" + loopIndex, Duration.ofSeconds(9));
        }
        cluster.call(new Truncate("/file", 1, ScriptedCluster.WRITER));

        for (int elapsedSeconds = 0; elapsedSeconds < 8; elapsedSeconds++) {
            CompletableFuture<LocatedBlocks> open = cluster.submitCall(OPEN);
            cluster.runSeconds(1);

            assertThat(open).as("the open after %d s", elapsedSeconds).isCompletedExceptionally();
            assertThat(((ClientException) open.exceptionNow()).getKind()).isEqualTo(ErrorKind.RETRIABLE);
        }
        cluster.runSeconds(2);
        assertThat(cluster.call(OPEN).blocks().getFirst().nodes()).hasSize(3);
    }
}
