package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** A member whose full report is pending has not lost its replica. */
class InterruptedReportLeaseTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 6, Map.of());

    @Test
    void writerKeepsItsLeaseWhileRestartedMembersReport() throws IOException {
        OpenFile file = cluster.createFile("/file", 3, 0, 1, 2);
        List<SimulatedNode> restartedMembers = file.members().subList(1, 3);
        finalizeReplica(file, file.members().getFirst());
        restartedMembers.forEach(SimulatedNode::crash);
        cluster.runSeconds(1);

        cluster.awaitActiveServer().stallWorkerPool("report", Duration.ofSeconds(9));
        restartedMembers.forEach(cluster.nodes::startNode);
        cluster.runSeconds(2);
        for (SimulatedNode member : restartedMembers) {
            finalizeReplica(file, member);
        }
        cluster.runSeconds(15);

        assertThat(cluster.simulation.awaitResult(cluster.submitComplete(file, BLOCK_LENGTH)))
                .isTrue();
        cluster.assertOrderCounts(0, 0);
    }

    @Test
    void writerKeepsItsLeaseWhileReportConnectionsStall() throws IOException {
        OpenFile file = cluster.createFile("/file", 3, 0, 1, 2);
        for (SimulatedNode member : file.members().subList(1, 3)) {
            cluster.simulation.getNetwork().stallConnections(member, ReportProtocols.REPORT, Duration.ofSeconds(12));
        }
        for (SimulatedNode member : file.members()) {
            finalizeReplica(file, member);
        }
        cluster.runSeconds(15);

        assertThat(cluster.simulation.awaitResult(cluster.submitComplete(file, BLOCK_LENGTH)))
                .isTrue();
        cluster.assertOrderCounts(0, 0);
    }

    private void finalizeReplica(OpenFile file, SimulatedNode member) throws IOException {
        try (ReplicaWriter writer = cluster.writeReplica(member, file.block(), BLOCK_LENGTH)) {
            writer.finalizeReplica();
        }
    }
}
