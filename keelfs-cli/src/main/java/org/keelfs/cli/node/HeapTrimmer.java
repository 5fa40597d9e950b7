package org.keelfs.cli.node;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.keelfs.core.runtime.EventLoop;

/**
 * Runs a full collection whenever the heap has grown. The serial collector expands the old generation for promoted
 * garbage, and would not collect it before the heap is near its maximum. See journal/0162-storage-heap-drift.md.
 */
final class HeapTrimmer {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    private final LongSupplier heapBytes;
    private final Runnable fullCollection;
    private long trimmedHeapBytes;

    HeapTrimmer(LongSupplier heapBytes, Runnable fullCollection) {
        this.heapBytes = heapBytes;
        this.fullCollection = fullCollection;
    }

    static void start(EventLoop loop) {
        loop.scheduleRepeating(
                CHECK_INTERVAL, new HeapTrimmer(Runtime.getRuntime()::totalMemory, System::gc)::trimGrownHeap);
    }

    void trimGrownHeap() {
        if (heapBytes.getAsLong() > trimmedHeapBytes) {
            fullCollection.run();
            trimmedHeapBytes = heapBytes.getAsLong();
        }
    }
}
