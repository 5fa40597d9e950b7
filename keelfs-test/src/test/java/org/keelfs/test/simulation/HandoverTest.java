package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.proto.FailoverRequest;
import org.keelfs.metadata.admin.proto.ServerStatus;

/** How the active server answers a request for a planned failover. */
class HandoverTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());

    @Test
    void succeedsWithoutElectionIfTheSuccessorHasBecomeActive() {
        cluster.failOver();
        ServerStatus successor = cluster.getStatus();

        assertThat(requestHandover(successor.getServer())).isEqualTo(successor.getServer() + " is already active");

        cluster.runSeconds(5);
        assertThat(cluster.getStatus().getEpoch()).isEqualTo(successor.getEpoch());
    }

    @Test
    void rejectsUnknownSuccessor() {
        assertThatThrownBy(() -> requestHandover("metadata-2"))
                .hasMessageContaining("the successor must be a metadata server, got 'metadata-2'");
    }

    private String requestHandover(String successor) {
        return cluster.callAdmin(
                        AdminOperation.FAILOVER,
                        FailoverRequest.newBuilder().setSuccessor(successor).build())
                .getSummary();
    }
}
