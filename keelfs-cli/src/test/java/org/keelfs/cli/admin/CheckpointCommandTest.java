package org.keelfs.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class CheckpointCommandTest {
    private long attemptCount;

    @Test
    void repeatsTheRequestAtTheSuccessor() throws IOException {
        assertThat(CheckpointCommand.repeatAfterFailover(() -> requestCheckpoint(2), () -> attemptCount))
                .isEqualTo(3);
    }

    @Test
    void failsAfterThreeFailovers() {
        assertThatIOException()
                .isThrownBy(() -> CheckpointCommand.repeatAfterFailover(() -> requestCheckpoint(3), () -> attemptCount))
                .withMessage("attempt 3 failed");
    }

    @Test
    void doesNotRepeatAFailureWithinOneEpoch() {
        assertThatIOException()
                .isThrownBy(() -> CheckpointCommand.repeatAfterFailover(() -> requestCheckpoint(1), () -> 1L))
                .withMessage("attempt 1 failed");
    }

    private long requestCheckpoint(int failureCount) throws IOException {
        if (++attemptCount <= failureCount) {
            throw new IOException("attempt " + attemptCount + " failed");
        }
        return attemptCount;
    }
}
