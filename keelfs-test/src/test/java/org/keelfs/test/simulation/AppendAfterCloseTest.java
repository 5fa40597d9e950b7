package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.metadata.api.AppendResult;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** An append makes every replica outside its pipeline stale, so it must not omit one whose report is only late (P3). */
class AppendAfterCloseTest {
    private static final Append APPEND = new Append("/file", ScriptedCluster.WRITER, false);

    private final ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of());

    @Test
    void waitsForTheReportOfTheThirdMember() throws IOException {
        closeFileWithLateReport();

        assertThat(cluster.call(APPEND).lastBlock().nodes()).hasSize(3);
    }

    @Test
    void stopsWaitingForAMemberThatDies() throws IOException {
        SimulatedNode member = closeFileWithLateReport();
        CompletableFuture<AppendResult> append = cluster.submitCall(APPEND);

        member.crash();
        cluster.runSeconds(5);

        assertThat(append).isCompleted();
        assertThat(append.join().lastBlock().nodes()).hasSize(2);
    }

    @Test
    void stopsWaitingForAReportThatNeverArrives() throws IOException {
        SimulatedNode member = closeFileWithLateReport();
        cluster.simulation.getNetwork().stallConnections(member, ReportProtocols.REPORT, Duration.ofMinutes(1));
        CompletableFuture<AppendResult> append = cluster.submitCall(APPEND);

        cluster.runSeconds(10);

        assertThat(append).isCompleted();
    }

    @Test
    void waitsForAHolderThatIsScanningAfterARestart() throws IOException {
        cluster.writeFile("/file", 3, 0, 1, 2);
        SimulatedNode holder = cluster.getStorageNode(0);
        holder.crash();
        holder.setWorkerDelay(Duration.ofSeconds(5), Duration.ofSeconds(6));
        cluster.restartServers();
        cluster.runSeconds(5);
        cluster.nodes.startNode(holder);
        cluster.runSeconds(2);
        CompletableFuture<AppendResult> append = cluster.submitCall(APPEND);
        holder.setWorkerDelay(Duration.ZERO, Duration.ofMillis(1));

        assertThat(cluster.simulation.awaitResult(append).lastBlock().nodes()).hasSize(3);
    }

    /** Returns the member whose report is late. */
    private SimulatedNode closeFileWithLateReport() throws IOException {
        OpenFile file = cluster.createFile("/file", 3);
        SimulatedNode member = file.members().getLast();
        cluster.simulation.getNetwork().stallConnections(member, ReportProtocols.REPORT, Duration.ofSeconds(8));
        cluster.finishFile(file, file.members(), 1000);
        return member;
    }
}
