package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.junit.ExpectedToFail;

/** The standby's file {@code rolled-back}, which makes its next start discard its marks and its watermark. */
class RollbackMarkerTest {
    private static final Path MARKER_FILE = SimulatedCluster.DATA_DIRECTORY.resolve("rolled-back");
    private static final Path WATERMARK_FILE = SimulatedCluster.DATA_DIRECTORY.resolve("journal-witness");

    private final ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());
    private final SimulatedNode standby =
            cluster.nodes.serverMachines.get(1 - cluster.nodes.serverMachines.indexOf(cluster.awaitActiveServer()));

    @BeforeEach
    void reportUnissuedStamp() throws IOException {
        cluster.writeReplica(cluster.getStorageNode(0), new BlockVersion(100, 1000, 0), 1)
                .finalizeReplica();
        cluster.runSeconds(3);
        assertThat(standby.getDisk().exists(MARKER_FILE)).isTrue();
        assertThat(standby.getDisk().exists(WATERMARK_FILE)).isTrue();
    }

    @Test
    void repeatsAFailedDeletion() throws IOException {
        standby.getDisk().failOperations(MARKER_FILE);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);
        cluster.runSeconds(3);

        standby.getDisk().clearFaults();
        cluster.runSeconds(15);

        assertThat(standby.getDisk().exists(MARKER_FILE)).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "A metadata server that missed the override of a rollback starts as if its directory were empty",
            failure = "Expecting value to be true but was false")
    void keepsTheWatermarkOfAServerThatMissedTheOverride() throws IOException {
        standby.crash();
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);

        assertStartKeepsTheWatermark();
    }

    @Test
    void keepsTheWatermarkOfAServerThatAppliedTheOverride() throws IOException {
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);
        cluster.runSeconds(3);
        standby.crash();

        assertStartKeepsTheWatermark();
    }

    private void assertStartKeepsTheWatermark() throws IOException {
        byte[] expected = standby.getDisk().readAllBytes(WATERMARK_FILE);
        cluster.nodes.startNode(standby);
        cluster.simulation.runUntil(() -> cluster.nodes.findServer(standby) != null);
        assertThat(standby.getDisk().exists(WATERMARK_FILE)).isTrue();
        assertThat(standby.getDisk().readAllBytes(WATERMARK_FILE)).isEqualTo(expected);
    }
}
