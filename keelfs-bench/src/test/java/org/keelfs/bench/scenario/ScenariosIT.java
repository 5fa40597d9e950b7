package org.keelfs.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.bench.KeelfsBench;

/** Small forms of the scenarios, with real metadata server and journal node processes. */
class ScenariosIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path workDirectory;

    @Test
    void reportStormMakesNoNodeSilentAndCopiesNothing() {
        assertThat(runScenario("report-storm --clients 10 --rate 100 --warm-up 2"))
                .contains("\"restartSilentNodeCount\":0,", "\"pauseSilentNodeCount\":0,", "\"copyOrderCount\":0,");
    }

    @Test
    void lateRackCausesNoOrderEvenWithoutGracePeriod() {
        assertThat(runScenario("late-rack --set safemode.grace-period=0"))
                .contains("\"copiesAfterFailover\":0,", "\"datasetDeleteCount\":0,");
    }

    @Test
    void staleReplicasAreNeverReadAndAloneDeleted() {
        assertThat(runScenario("stale-replicas")).contains("\"copyOrderCount\":0,", "\"deleteOrderCount\":100,");
    }

    @Test
    void returningRacksCauseOnlyDeletesAcrossARestart() {
        assertThat(runScenario("mass-replication --event return --extra-replicas rack_copies --clients 10 --rate 100"
                        + " --warm-up 1 --interval 1"))
                .containsPattern("\"copyOrderCount\":0,\"datasetDeleteCount\":[1-9]");
    }

    @Test
    void lostNodeIsRepairedWithOneCopyForEachReplica() {
        assertThat(runCommand("repair --nodes 5 --block-size 4096 --bandwidth 100kB"))
                .containsPattern("\"lostReplicas\":([1-9][0-9]*),.*\"copyOrderCount\":\\1,");
    }

    private String runScenario(String commandLine) {
        return runCommand(commandLine + " --blocks 20000 --nodes 30");
    }

    /** Returns the output of a run without a violation or a needless order. */
    private String runCommand(String commandLine) {
        StringWriter output = new StringWriter();
        String[] arguments = Stream.concat(
                        Stream.of(commandLine.split(" ")), Stream.of("--work-dir", workDirectory.toString()))
                .toArray(String[]::new);

        int exitCode = KeelfsBench.run(new PrintWriter(output, true), new PrintWriter(output, true), arguments);

        assertThat(exitCode).as(output.toString()).isZero();
        return output.toString();
    }
}
