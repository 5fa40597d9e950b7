package org.keelfs.metadata.retry;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelfs.metadata.table.HeapTableMemory;

class RetryCacheTest {
    private static final CallOutcome OUTCOME = new CallOutcome(1, 2, 3, 4);

    private final RetryCache cache = new RetryCache(new HeapTableMemory(1 << 16));

    @Test
    void tellsEvictedCallsFromCallsThatNeverRan() {
        cache.setCapacity(10);
        for (int callId = 0; callId < 100; callId++) {
            cache.putOutcome(1, callId % 2, callId, new CallOutcome(1, callId, 0, 0));
        }
        for (int callId = 0; callId < 110; callId++) {
            boolean cached = callId >= 90 && callId < 100;
            assertThat(cache.findOutcome(1, callId % 2, callId))
                    .isEqualTo(cached ? new CallOutcome(1, callId, 0, 0) : null);
            assertThat(cache.mayBeEvicted(1, callId % 2, callId)).isEqualTo(callId < 90);
        }
        assertThat(cache.mayBeEvicted(7, 7, 0)).isFalse();
    }

    @Test
    void acceptsCallIdsThatWrapAround() {
        cache.setCapacity(1);
        cache.putOutcome(1, 1, Integer.MAX_VALUE, OUTCOME);
        cache.putOutcome(1, 1, 0, OUTCOME);
        assertThat(cache.mayBeEvicted(1, 1, 1)).isFalse();
        cache.putOutcome(1, 1, 1, OUTCOME);
        assertThat(cache.mayBeEvicted(1, 1, 0)).isTrue();
        assertThat(cache.mayBeEvicted(1, 1, Integer.MAX_VALUE)).isTrue();
    }
}
