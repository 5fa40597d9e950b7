package org.keelfs.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Set {@code -Dkeelfs.journal.first-seed} and {@code -Dkeelfs.journal.seed-count} to replay a seed or run more. */
class RandomFaultTest {
    @Test
    void keepsOneHistoryAndMakesProgress() {
        long firstSeed = Long.getLong("keelfs.journal.first-seed", 1);
        long seedCount = Long.getLong("keelfs.journal.seed-count", 200);

        List<String> failures = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .boxed()
                .flatMap(RandomFaultTest::runSeed)
                .toList();

        assertThat(failures).isEmpty();
    }

    @Test
    void keepsOneHistoryAndMakesProgressWhileMembersChange() {
        long firstSeed = Long.getLong("keelfs.journal.first-seed", 1);
        long seedCount = Long.getLong("keelfs.journal.seed-count", 60);
        LongAdder changeCount = new LongAdder();
        List<String> failures = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .boxed()
                .flatMap(seed -> findFailure(seed, () -> {
                    FaultScenario scenario = FaultScenario.withMemberChanges(seed);
                    scenario.run();
                    changeCount.add(scenario.getMembershipVersion());
                }))
                .toList();
        assertThat(failures).isEmpty();
        assertThat(changeCount.sum()).isGreaterThan(seedCount);
    }

    @Test
    void keepsOneHistoryAndMakesProgressWhileMachinesBootWithoutTheirDisks() {
        long firstSeed = Long.getLong("keelfs.journal.first-seed", 1);
        long seedCount = Long.getLong("keelfs.journal.seed-count", 70);
        List<String> failures = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .boxed()
                .flatMap(seed -> findFailure(
                        seed,
                        () -> (seed % 7 == 0 ? FaultScenario.withMemberChanges(seed) : new FaultScenario(seed))
                                .enableLateMounts()
                                .run()))
                .toList();
        assertThat(failures).isEmpty();
    }

    @Test
    void replaysSeedExactly() {
        assertThat(new FaultScenario(7).run()).isEqualTo(new FaultScenario(7).run());
    }

    private static Stream<String> runSeed(long seed) {
        return findFailure(seed, () -> {
            new FaultScenario(seed).run();
            new FaultScenario(seed).assignNamespaceId().run();
        });
    }

    private static Stream<String> findFailure(long seed, Runnable scenario) {
        try {
            scenario.run();
            return Stream.empty();
        } catch (AssertionError | RuntimeException e) {
            e.printStackTrace();
            return Stream.of("seed " + seed + ": " + e + "\n");
        }
    }
}
