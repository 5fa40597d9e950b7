package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.Members;
import org.keelfs.sim.Simulation;

/** {@link JournalDamage} relies on the minimum voter count to stay within the fault model. */
class MemberWorkloadTest {
    /** Each call of {@code start} adds a sequence of requests, so many arrive while the server waits for a probe record. */
    @Test
    void keepsTheMinimumVoterCountWhileRequestsOverlap() {
        Simulation simulation = new Simulation(1);
        SimulatedCluster cluster = new SimulatedCluster(simulation, 5, 1, 3, 0, Configuration.of(Map.of()));
        cluster.startStoppedNodes();
        simulation.runFor(Duration.ofSeconds(5));
        Supplier<Members> members = () -> Objects.requireNonNull(cluster.findServer(cluster.guessActiveServer()))
                .getInstance()
                .getJournal()
                .getMemberStatus()
                .members();
        MemberWorkload workload = new MemberWorkload(
                cluster, new OperatorActions(cluster, new ReferenceState(cluster, Workload.PATHS)), members);

        for (int scheduleCount = 0; scheduleCount < 20; scheduleCount++) {
            workload.start();
        }
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(members.get().journalNodes().getVoterIndexes()).hasSize(MemberWorkload.MIN_VOTER_COUNT);
    }
}
