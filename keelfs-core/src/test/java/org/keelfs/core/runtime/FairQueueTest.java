package org.keelfs.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private long nowNanos;
    private final FairQueue<String, Integer> queue = new FairQueue<>(() -> nowNanos);
    private final List<Integer> startedItems = new ArrayList<>();

    @Test
    void sharesTimeEquallyBetweenCheapAndExpensiveItems() {
        IntStream.range(0, 100).forEach(_ -> queue.add("expensive", 5_000_000));
        IntStream.range(0, 10_000).forEach(_ -> queue.add("cheap", 50_000));
        while (nowNanos < 100_000_000) {
            queue.runSlice(costNanos -> {
                startedItems.add(costNanos);
                nowNanos += costNanos;
            });
        }
        assertThat(Collections.frequency(startedItems, 5_000_000)).isEqualTo(10);
        assertThat(Collections.frequency(startedItems, 50_000)).isBetween(990, 1020);
    }

    @Test
    void startsItemOfNewFlowBeforeBacklogAndKeepsOrderWithinFlow() {
        IntStream.range(0, 1000).forEach(item -> queue.add("busy", item));
        queue.runSlice(startedItems::add);
        assertThat(startedItems).isSorted().hasSizeBetween(1, 999);

        startedItems.clear();
        queue.add("new", -1);
        queue.runSlice(startedItems::add);
        assertThat(startedItems).startsWith(-1).isSorted();
    }

    @Test
    void keepsQueuedItemsWhenIdleFlowsAreRemoved() {
        for (int item = 0; item < 5000; item++) {
            queue.add("flow-" + item, item);
            if (item % 100 == 99) {
                queue.runSlice(startedItems::add);
            }
        }
        assertThat(startedItems).hasSize(5000).doesNotHaveDuplicates();
    }
}
