package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedNode;

/** A Java stream has lost a member, and cannot replace it while the metadata server accepts no change. */
class LeaseOutageTest {
    private static final String CLIENT_NAME = "DFSClient_1";
    private static final int OUTAGE_SECONDS = 135;

    enum Outage {
        NO_JOURNAL_MAJORITY,
        PAUSED_SERVER,
        SAFE_MODE
    }

    private final ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of());

    @ParameterizedTest
    @EnumSource
    void restartsTheTimeoutOfAFailedPipelineAfterAnOutage(Outage outage) throws IOException {
        SimulatedNode active = cluster.awaitActiveServer();
        // A successor would start with new timeouts.
        cluster.nodes.serverMachines.stream()
                .filter(server -> !server.equals(active))
                .forEach(SimulatedNode::crash);
        long fileId = cluster.call(new ClientRequest.Create("/file", 0644, CLIENT_NAME, true, false, true, 3, 1 << 20))
                .fileId();
        var located = cluster.call(new ClientRequest.AddBlock("/file", fileId, CLIENT_NAME, null, List.of()));
        List<SimulatedNode> members = located.nodes().stream()
                .map(node -> cluster.simulation.getNode(node.name()))
                .toList();
        for (SimulatedNode member : members) {
            cluster.writeReplica(member, located.block(), 700).sync();
        }
        cluster.killAndDeclareLost(members.getFirst());
        cluster.runSeconds(5);

        runOutage(outage, active);
        cluster.runSeconds(60);
        assertThat(cluster.getStatus().getOpenFileCount()).isOne();

        cluster.runSeconds(80);
        cluster.assertClosedWithLength("/file", 700);
    }

    private void runOutage(Outage outage, SimulatedNode active) {
        if (outage == Outage.SAFE_MODE) {
            cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
            cluster.runSeconds(OUTAGE_SECONDS);
            cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
            return;
        }
        List<SimulatedNode> paused =
                outage == Outage.PAUSED_SERVER ? List.of(active) : cluster.nodes.journalMachines.subList(0, 2);
        paused.forEach(SimulatedNode::pause);
        cluster.runSeconds(OUTAGE_SECONDS);
        paused.forEach(SimulatedNode::resume);
    }
}
