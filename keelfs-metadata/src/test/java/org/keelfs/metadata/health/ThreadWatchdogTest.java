package org.keelfs.metadata.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadWatchdogTest {
    private final List<Runnable> probes = new ArrayList<>();
    private long cpuNanos;
    private final ThreadWatchdog watchdog = new ThreadWatchdog(() -> () -> cpuNanos);

    @BeforeEach
    void leaveSecondProbePending() {
        watchdog.watchThread("apply", probes::add, Duration.ofMillis(300));
        watchdog.checkThreads();
        probes.removeFirst().run();
        watchdog.checkThreads();
    }

    /** The second thread has a pending probe for as long as the first is blocked, and makes slow progress. */
    @ParameterizedTest
    @CsvSource({"apply, 80", "rpc, 10"})
    void waitsLongerOnlyForALockOwnerOfTheSamePool(String otherName, int expectedCheckCount) {
        List<Runnable> pendingProbes = new ArrayList<>();
        long[] ownerNanos = {0};
        Iterator<LongSupplier> clocks =
                List.<LongSupplier>of(() -> 0, () -> ownerNanos[0]++).iterator();
        ThreadWatchdog pool = new ThreadWatchdog(clocks::next);
        pool.watchThread("apply", pendingProbes::add, Duration.ofMillis(300));
        pool.watchThread(otherName, pendingProbes::add, Duration.ofMillis(300));
        pool.checkThreads();
        pendingProbes.forEach(Runnable::run);
        pool.checkThreads();

        int checkCount = 1;
        while (pool.checkThreads().isEmpty()) {
            checkCount++;
        }

        assertThat(checkCount).isEqualTo(expectedCheckCount);
    }

    @ParameterizedTest
    @CsvSource({"false, 34", "true, 14"})
    void extendsOnlyTheTaskThatWasGrantedTime(boolean grantedToEarlierTask, int expectedCheckCount) {
        long[] grantedNanos = {0};
        ThreadWatchdog granting = new ThreadWatchdog(() -> () -> cpuNanos);
        granting.watchThread("apply", probes::add, Duration.ofMillis(300), () -> grantedNanos[0]);
        granting.checkThreads();
        grantedNanos[0] = grantedToEarlierTask ? Duration.ofMillis(500).toNanos() : 0;
        probes.removeLast().run();
        grantedNanos[0] = Duration.ofMillis(500).toNanos();
        granting.checkThreads();

        int checkCount = 0;
        do {
            cpuNanos += Duration.ofMillis(25).toNanos();
            checkCount++;
        } while (granting.checkThreads().isEmpty());

        assertThat(checkCount).isEqualTo(expectedCheckCount);
    }

    /** The rows are a blocked thread, one in an endless loop, and one with a small share of a busy processor. */
    @ParameterizedTest
    @CsvSource({"0, 10, false", "25, 14, true", "1, 80, false"})
    void reportsThreadAfterLimitThatFitsItsProcessorTime(
            int cpuMillisPerCheck, int expectedCheckCount, boolean expectedBusy) {
        int checkCount = 0;
        do {
            cpuNanos += cpuMillisPerCheck * 1_000_000L;
            checkCount++;
        } while (watchdog.checkThreads().isEmpty());
        assertThat(checkCount).isEqualTo(expectedCheckCount);
        assertThat(watchdog.isBusy("apply")).isEqualTo(expectedBusy);

        probes.removeFirst().run();
        assertThat(watchdog.checkThreads()).isEmpty();
        assertThat(watchdog.isBusy("apply")).isFalse();
    }
}
