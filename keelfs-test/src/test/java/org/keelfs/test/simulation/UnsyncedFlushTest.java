package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** With {@code transfer.sync-on-flush = false}, a power loss can take bytes whose length the writer has recorded. */
class UnsyncedFlushTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 5, Map.of("transfer.sync-on-flush", "false"));

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void closesAtTheSyncedLengthAfterAPowerLoss(int replication) throws IOException {
        losePowerAfterFlush(replication).members().forEach(cluster.nodes::startNode);

        recoverLease();

        cluster.assertClosedWithLength("/file", 700);
    }

    @Test
    void staysOpenWhileOnlyOneMemberAnswers() throws IOException {
        OpenFile file = losePowerAfterFlush(2);
        cluster.nodes.startNode(file.members().getFirst());
        cluster.runSeconds(12);
        cluster.killAndDeclareLost(file.members().getLast());

        recoverLease();

        assertThat(cluster.call(new ClientRequest.IsFileClosed("/file"))).isFalse();
    }

    /** Leaves every member stopped, with 700 of 1,400 recorded bytes. */
    private OpenFile losePowerAfterFlush(int replication) throws IOException {
        OpenFile file = cluster.createFile("/file", replication);
        Map<SimulatedNode, SimulatedDisk.Snapshot> syncedDisks = new LinkedHashMap<>();
        for (SimulatedNode member : file.members()) {
            ReplicaWriter writer = cluster.writeReplica(member, file.block(), 700);
            writer.sync();
            syncedDisks.put(member, member.getDisk().createSnapshot());
            ScriptedCluster.writeBytes(writer, file.block().blockId(), 1400);
            writer.markAcknowledged(1400);
        }
        cluster.call(new ClientRequest.Fsync("/file", 0, ScriptedCluster.WRITER, 1400));
        syncedDisks.forEach((member, disk) -> {
            member.losePower();
            member.getDisk().restore(disk);
        });
        return file;
    }

    private void recoverLease() {
        cluster.runSeconds(5);
        cluster.call(new ClientRequest.RecoverLease("/file", "recoverer"));
        cluster.runSeconds(20);
    }
}
