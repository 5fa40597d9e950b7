package org.keelfs.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class HeapTrimmerTest {
    private long heapBytes = 100;
    private int collectionCount;

    @Test
    void collectsOnlyAfterTheHeapHasGrown() {
        HeapTrimmer trimmer = new HeapTrimmer(() -> heapBytes, () -> {
            heapBytes = 20;
            collectionCount++;
        });

        trimmer.trimGrownHeap();
        trimmer.trimGrownHeap();
        assertThat(collectionCount).isEqualTo(1);

        heapBytes = 21;
        trimmer.trimGrownHeap();
        assertThat(collectionCount).isEqualTo(2);
    }
}
