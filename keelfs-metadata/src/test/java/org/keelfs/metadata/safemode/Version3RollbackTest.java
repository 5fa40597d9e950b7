package org.keelfs.metadata.safemode;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.report.BlockCluster;
import org.keelfs.metadata.report.BlockServer;
import org.keelfs.metadata.report.ScriptedNode;

/** The nodes know transaction ids but no epoch id, as after a migration from feature version 3. */
class Version3RollbackTest {
    private final BlockCluster cluster = new BlockCluster(1, 3, 3, Map.of());
    private final ScriptedNode node = cluster.nodes.get(0);

    @Test
    void detectsRollbackOfRecordsThatIssuedNoStamp() {
        int backupLength = cluster.journal.size();
        cluster.active.changeBlocks(_ -> {});
        cluster.simulation.runFor(ofSeconds(3));
        cluster.journal.subList(backupLength, cluster.journal.size()).clear();

        BlockServer server = cluster.restartActive();
        server.changeBlocks(_ -> {});
        node.forgetEpochId();
        node.reportTo(server);
        cluster.simulation.runFor(ofSeconds(5));

        assertThat(server.safeMode.getStatus().rollbackEvidence()).contains("transaction " + (backupLength + 1));
    }

    @Test
    void detectsRollbackAfterTheLogHasGrownInAReissuedEpoch() {
        verifyRollbackAfterLogGrowth(false);
    }

    @Test
    void detectsRollbackAfterTheLogHasGrownBeforeAFailover() {
        verifyRollbackAfterLogGrowth(true);
    }

    private void verifyRollbackAfterLogGrowth(boolean failsOver) {
        int backupLength = cluster.journal.size();
        cluster.active.changeBlocks(_ -> {});
        cluster.simulation.runFor(ofSeconds(3));
        cluster.journal.subList(backupLength, cluster.journal.size()).clear();
        BlockServer server =
                cluster.startServer(cluster.active.machine.getName()).load().promote(cluster.active.getEpoch());
        server.changeBlocks(_ -> {});
        server.changeBlocks(_ -> {});
        if (failsOver) {
            long epoch = server.getEpoch();
            server = cluster.restartActive();
            server.lastTransactionIdsByEpoch.put(epoch, (long) backupLength);
        }

        node.forgetEpochId();
        node.reportTo(server);
        cluster.simulation.runFor(ofSeconds(5));

        assertThat(server.safeMode.getStatus().rollbackEvidence()).contains("transaction " + (backupLength + 1));
    }
}
