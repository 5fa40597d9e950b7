package org.keelfs.hdfs.reader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelfs.metadata.namespace.location.ReaderKey;

final class EvictedStatusesTest {
    private static final int GENERATION_CAPACITY = 1000;
    private static final ReaderKey KEY = new ReaderKey(1, 1);

    private final EvictedStatuses evicted = new EvictedStatuses(GENERATION_CAPACITY);

    @Test
    void reportsEachEvictionOnceAndOnlyForItsPath() {
        for (int round = 0; round < 2; round++) {
            evictKey(KEY);

            assertThat(evicted.clearEviction(new ReaderKey(1, 2))).isFalse();
            assertThat(evicted.clearEviction(KEY)).isTrue();
            assertThat(evicted.clearEviction(KEY)).isFalse();
        }
    }

    @Test
    void reportsAnEvictionAfterAnyNumberOfOthersButNotForANewClient() {
        evictKey(KEY);
        for (int path = 0; path < 100 * GENERATION_CAPACITY; path++) {
            evictKey(new ReaderKey(2, path));
        }

        assertThat(evicted.clearEviction(KEY)).isTrue();
        assertThat(evicted.clearEviction(new ReaderKey(3, 1))).isFalse();
    }

    private void evictKey(ReaderKey key) {
        evicted.onEviction(key.client(), RecordTable.hashKey(key));
    }
}
