package org.keelfs.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.client.JournalWarmUp;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;

class JournalWarmUpTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode server = simulation.getNode("server");

    /** A commit has 1.5 records on average. */
    @Test
    void commitsRecordsWithoutAFile() {
        assertThat(runCommits(2_000, () -> false)).isBetween(2_980L, 3_001L);

        simulation.runFor(Duration.ofSeconds(5));
        assertThat(server.getDisk().getChangeCount()).isZero();
    }

    @Test
    void endsWhenCancelled() {
        AtomicInteger checkCount = new AtomicInteger();

        assertThat(runCommits(2_000, () -> checkCount.incrementAndGet() > 100)).isBetween(130L, 160L);
    }

    @Test
    void leavesNoTaskOrTimer() {
        assertThat(runCommits(2_000, () -> true)).isZero();

        simulation.runFor(Duration.ofSeconds(1));
        assertThat(simulation.step()).isFalse();
    }

    private long runCommits(int commitCount, BooleanSupplier isCancelled) {
        NodeRuntime runtime = server.start();
        return simulation.awaitResult(
                JournalWarmUp.runCommits(runtime, runtime.getEventLoop("scratch"), commitCount, isCancelled));
    }
}
