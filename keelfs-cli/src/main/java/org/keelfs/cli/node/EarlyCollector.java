package org.keelfs.cli.node;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.List;
import java.util.function.IntSupplier;
import org.keelfs.core.runtime.EventLoop;

/**
 * Collects the young generation before it is full, while a node has many requests. Threads whose allocation fails queue for one lock of the JVM.
 * On a saturated node that queue takes seconds, and the heartbeat thread joins it like any other. See
 * journal/2662-heartbeats-behind-thousands-of-streams.md.
 */
final class EarlyCollector {
    private static final int MIN_REQUEST_COUNT = 256;

    private static final Duration IDLE_INTERVAL = Duration.ofMillis(500);
    private static final Duration BUSY_INTERVAL = Duration.ofMillis(20);
    private static final String EDEN_POOL_NAME = "Eden Space";

    /** The collection starts when less than one part in this many of eden is free. */
    private static final int FREE_FRACTION_DIVISOR = 5;

    private final EventLoop loop;
    private final IntSupplier requestCount;

    /** Loads the management classes only on a busy node. */
    private static final class Pools {
        static final List<MemoryPoolMXBean> EDEN = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals(EDEN_POOL_NAME))
                .toList();
    }

    /** Keeps the compiler from removing the allocation. */
    @SuppressWarnings("UnusedVariable")
    private volatile byte[] allocation = new byte[0];

    EarlyCollector(EventLoop loop, IntSupplier requestCount) {
        this.loop = loop;
        this.requestCount = requestCount;
    }

    /** Checks eden now, and schedules the next check. */
    void checkEden() {
        boolean busy = requestCount.getAsInt() >= MIN_REQUEST_COUNT;
        if (busy) {
            Pools.EDEN.forEach(pool -> allocateBytes(getTriggerBytes(pool.getUsage())));
        }
        loop.schedule(busy ? BUSY_INTERVAL : IDLE_INTERVAL, this::checkEden);
    }

    /** Returns the length of an array that no longer fits into {@code eden}, or 0 if no collection is due. Java has no call for a young one. */
    static int getTriggerBytes(MemoryUsage eden) {
        long freeBytes = eden.getCommitted() - eden.getUsed();
        return freeBytes < eden.getCommitted() / FREE_FRACTION_DIVISOR ? (int) freeBytes : 0;
    }

    private void allocateBytes(int byteCount) {
        allocation = new byte[byteCount];
        allocation = new byte[0];
    }
}
