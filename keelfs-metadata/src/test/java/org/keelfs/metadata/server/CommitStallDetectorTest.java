package org.keelfs.metadata.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitStallDetectorTest {
    @ParameterizedTest
    @CsvSource({"9, false, false", "25, true, false", "29, true, true"})
    void refusesNewCallsLongBeforeItEndsPendingOnes(int stallSeconds, boolean expectedStall, boolean expectedExpiry) {
        CommitStallDetector detector = new CommitStallDetector();
        long checkCount = Duration.ofSeconds(stallSeconds).dividedBy(CommitStallDetector.CHECK_INTERVAL);

        for (long committedId = 1; committedId <= 2; committedId++) {
            for (long checkIndex = 0; checkIndex < checkCount; checkIndex++) {
                detector.recordPositions(committedId, 3, true);
            }

            assertThat(detector.isStalled()).isEqualTo(expectedStall);
            assertThat(detector.havePendingCallsExpired()).isEqualTo(expectedExpiry);
        }
    }
}
