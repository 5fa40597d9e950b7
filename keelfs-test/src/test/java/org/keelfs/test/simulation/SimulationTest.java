package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.simulation.Extension.COMPACTIONS;
import static org.keelfs.test.simulation.Extension.MEMBERS;
import static org.keelfs.test.simulation.Extension.SNAPSHOTS;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class SimulationTest {
    private static final int SEED_COUNT = 300;

    private final Logger rootLogger = (Logger) LoggerFactory.getLogger(org.slf4j.Logger.ROOT_LOGGER_NAME);
    private final Level originalLevel = rootLogger.getLevel();

    @BeforeEach
    void disableLogging() {
        rootLogger.setLevel(Level.OFF);
    }

    @AfterEach
    void restoreLogging() {
        rootLogger.setLevel(originalLevel);
    }

    /** Replay a failure with {@code bin/keelfs-simulate --replay SEED}. */
    @Test
    void keepsInvariantsAndMakesProgressUnderEveryKindOfFault() {
        Set<String> eventNames = LongStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> new Scenario(seed).run())
                .flatMap(result -> result.counts().keySet().stream())
                .collect(Collectors.toSet());

        assertThat(eventNames)
                .containsAll(Arrays.stream(Fault.values())
                        .map(fault -> "fault " + fault)
                        .toList())
                .contains("edit LOST", "edit FINISH_RECOVERY", "order COPY", "order CONFIRM", "order DELETE")
                .contains("report SWEPT", "report MISMATCHED");
    }

    /** Replay a failure with {@code bin/keelfs-simulate --sync-on-flush false --replay SEED}. */
    @Test
    void keepsInvariantsAndMakesProgressWithUnsyncedFlushes() {
        LongStream.range(0, SEED_COUNT / 3).parallel().forEach(seed -> new Scenario(seed, false).run());
    }

    /** Replay a failure with {@code bin/keelfs-simulate --restores --replay SEED}. */
    @Test
    void restoresEveryFileOfBackupsInRandomOrder() {
        Set<String> eventNames = LongStream.range(0, SEED_COUNT / 3)
                .parallel()
                .mapToObj(seed -> new RestoreScenario(seed, Set.of()).run())
                .flatMap(result -> result.counts().keySet().stream())
                .collect(Collectors.toSet());

        assertThat(eventNames).contains("order RESTORE_TRASH", "order SEAL", "order COPY", "order DELETE");
    }

    /** Replay a failure with {@code bin/keelfs-simulate --snapshots --replay SEED}. */
    @Test
    void keepsEverySnapshotEqualToItsCopyUnderEveryKindOfFault() {
        Set<String> eventNames = LongStream.range(0, SEED_COUNT / 6)
                .parallel()
                .mapToObj(seed -> new Scenario(seed, true, Set.of(SNAPSHOTS)).run())
                .flatMap(result -> result.counts().keySet().stream())
                .collect(Collectors.toSet());

        assertThat(eventNames)
                .contains("edit SNAPSHOT", "edit RECLAIM", "edit SET_SCHEDULE", "snapshots read at the end");
    }

    /** Replay a failure with {@code bin/keelfs-simulate --restores --snapshots --replay SEED}. */
    @Test
    void restoresEverySnapshotOfBackups() {
        LongStream.range(0, SEED_COUNT / 10)
                .parallel()
                .forEach(seed -> new RestoreScenario(seed, Set.of(SNAPSHOTS)).run());
    }

    /** Replay a failure with {@code bin/keelfs-simulate --members --replay SEED}. */
    @Test
    void keepsInvariantsAndMakesProgressWhileMembersChange() {
        int seedCount = SEED_COUNT / 10;
        long membershipCount = LongStream.range(0, seedCount)
                .parallel()
                .map(seed ->
                        new Scenario(seed, true, Set.of(MEMBERS)).run().counts().getOrDefault("memberships", 0L))
                .sum();

        assertThat(membershipCount).isGreaterThan(3L * seedCount);
    }

    /** Replay a failure with {@code bin/keelfs-simulate --compactions --replay SEED}. */
    @Test
    void compactsOnlyUnchangedObjectsThatNoStreamReads() {
        int seedCount = SEED_COUNT / 15;
        long compactionCount = LongStream.range(0, seedCount)
                .parallel()
                .map(seed -> new Scenario(seed, true, Set.of(COMPACTIONS))
                        .run()
                        .counts()
                        .getOrDefault("compactions during faults", 0L))
                .sum();

        assertThat(compactionCount).isPositive();
    }

    /** Replay a failure with {@code bin/keelfs-simulate --members --snapshots --compactions --replay SEED}. */
    @Test
    void keepsInvariantsAndMakesProgressWithEveryExtension() {
        LongStream.range(0, SEED_COUNT / 30)
                .parallel()
                .forEach(seed -> new Scenario(seed, true, EnumSet.allOf(Extension.class)).run());
    }

    /** Replay a failure with {@code bin/keelfs-simulate --restores --members --snapshots --replay SEED}. */
    @Test
    void restoresBackupsOntoOtherMembers() {
        Set<String> eventNames = LongStream.range(0, SEED_COUNT / 30)
                .parallel()
                .mapToObj(seed -> new RestoreScenario(seed, Set.of(MEMBERS, SNAPSHOTS)).run())
                .flatMap(result -> result.counts().keySet().stream())
                .collect(Collectors.toSet());

        assertThat(eventNames).contains("member change", "restore");
    }

    @Test
    void plantedBugsStillMatchTheSource() throws IOException {
        for (PlantedBug bug : Iterables.concat(PlantedBug.ALL, SnapshotBugs.ALL, CompactionBugs.ALL)) {
            assertThat(bug.editSource(Path.of(".."))).isNotEqualTo(Files.readString(bug.getSourceFile(Path.of(".."))));
        }
    }

    @Test
    void replaysEachSeedExactly() {
        for (long seed = 0; seed < 20; seed++) {
            assertThat(new Scenario(seed).run()).isEqualTo(new Scenario(seed).run());
        }
    }
}
