package org.keelfs.metadata.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.sim.junit.ExpectedToFail;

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

    /** The watchdog sees only processor time, so this thread looks like a blocked one. */
    @Test
    @ExpectedToFail(
            value =
                    "On saturated processors, a server hands over because one of its threads got no processor time for the election timeout",
            failure = "containing value: .apply")
    void reportsNoThreadThatWaitsForAProcessorForOneTimeout() {
        for (int checkCount = 0; checkCount < ThreadWatchdog.CHECKS_PER_TIMEOUT; checkCount++) {
            assertThat(watchdog.checkThreads()).isEmpty();
        }
    }

    /** The rows are a blocked thread, one in an endless loop, and one with a small share of a busy processor. */
    @ParameterizedTest
    @CsvSource({"0, 10", "25, 14", "1, 80"})
    void reportsThreadAfterLimitThatFitsItsProcessorTime(int cpuMillisPerCheck, int expectedCheckCount) {
        int checkCount = 0;
        do {
            cpuNanos += cpuMillisPerCheck * 1_000_000L;
            checkCount++;
        } while (watchdog.checkThreads().isEmpty());
        assertThat(checkCount).isEqualTo(expectedCheckCount);

        probes.removeFirst().run();
        assertThat(watchdog.checkThreads()).isEmpty();
    }
}
