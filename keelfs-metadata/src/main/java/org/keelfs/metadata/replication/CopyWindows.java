package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.order.OrderSettings;
import org.keelfs.core.runtime.Clock;

/**
 * Limits the copies in flight on each node, in one direction. A node has {@link #SLOT_COUNT} slots, which stand for a
 * quarter of a second at its bandwidth, and a copy takes slots in proportion to its length. So small copies overlap their
 * round trips and syncs, while a few large ones run at a time. A {@link CongestionLimit} bounds their number.
 *
 * <p>A node that has not just finished a copy gets only as many as it would of large blocks. It may have lost power, which
 * its heartbeats show only later.
 */
final class CopyWindows {
    static final int SLOT_COUNT = 256;

    private static final int WINDOWS_PER_SECOND = 4;
    private static final long MAX_SUCCESS_AGE_NANOS = Duration.ofSeconds(1).toNanos();

    private static final class Window {
        final LongList copyLengths = new LongArrayList();
        int usedSlots;
        boolean hasSucceeded;
        long successNanos;
        final CongestionLimit limit;

        Window(int initialCopyCount) {
            limit = new CongestionLimit(initialCopyCount);
        }
    }

    private final List<Window> windowsByNode = new ArrayList<>();
    private final Clock clock;
    private final int initialCopyCount;
    private final Supplier<Long> bandwidth;
    private final int maxSlotsPerCopy;
    private long bytesPerSlot;
    private long totalUsedSlots;

    /** The clock is too slow for each of the several lookups of a copy. */
    private long nowNanos;

    CopyWindows(Configuration configuration, Clock clock) {
        this.clock = clock;
        initialCopyCount = configuration.get(RepairSettings.COPIES_PER_NODE);
        bandwidth = configuration.watch(OrderSettings.REPAIR_BANDWIDTH);
        maxSlotsPerCopy = Math.ceilDiv(SLOT_COUNT, initialCopyCount);
        followBandwidth();
    }

    /** Returns the node's used slots, or {@link #SLOT_COUNT} if it has to finish a copy before it gets another. */
    int getUsedSlots(int nodeIndex) {
        Window window = getWindow(nodeIndex);
        int copyCount = window.copyLengths.size();
        return copyCount >= window.limit.getCopyCount() || (copyCount >= initialCopyCount && !hasRecentSuccess(window))
                ? SLOT_COUNT
                : window.usedSlots;
    }

    /** Call it several times a second. */
    void updateTime() {
        nowNanos = clock.nowNanos();
    }

    long getTotalUsedSlots() {
        return totalUsedSlots;
    }

    /** Records the success of a copy that is still in the window, and was added at {@code startNanos}. */
    void recordSuccess(int nodeIndex, long length, long startNanos) {
        Window window = getWindow(nodeIndex);
        window.hasSucceeded = true;
        updateTime();
        window.successNanos = nowNanos;
        // The latency of a large copy is mostly its transfer.
        if (isSmall(length)) {
            window.limit.recordSuccess(window.successNanos - startNanos, window.copyLengths.size());
        }
    }

    void recordFailure(int nodeIndex) {
        Window window = getWindow(nodeIndex);
        window.limit.recordCongestion(window.copyLengths.size());
    }

    boolean isFull(int nodeIndex) {
        return getUsedSlots(nodeIndex) >= SLOT_COUNT;
    }

    /** Returns whether a copy of {@code length} bytes takes less than the largest share of a window. */
    boolean isSmall(long length) {
        return countSlots(length) < maxSlotsPerCopy;
    }

    void addCopy(int nodeIndex, long length) {
        followBandwidth();
        Window window = getWindow(nodeIndex);
        if (window.copyLengths.isEmpty() && !hasRecentSuccess(window)) {
            window.limit.reset();
        }
        window.copyLengths.add(length);
        window.limit.recordStart(window.copyLengths.size());
        addSlots(window, countSlots(length));
    }

    void removeCopy(int nodeIndex, long length) {
        Window window = getWindow(nodeIndex);
        window.copyLengths.rem(length);
        addSlots(window, -countSlots(length));
    }

    private Window getWindow(int nodeIndex) {
        while (windowsByNode.size() <= nodeIndex) {
            windowsByNode.add(new Window(initialCopyCount));
        }
        return windowsByNode.get(nodeIndex);
    }

    private void addSlots(Window window, int slotCount) {
        window.usedSlots += slotCount;
        totalUsedSlots += slotCount;
    }

    /** Counts the copies in flight again if a reload has changed the size of a slot. */
    private void followBandwidth() {
        long newBytesPerSlot = bandwidth.get() / WINDOWS_PER_SECOND / SLOT_COUNT;
        if (newBytesPerSlot != bytesPerSlot) {
            bytesPerSlot = newBytesPerSlot;
            totalUsedSlots = 0;
            for (Window window : windowsByNode) {
                window.usedSlots = 0;
                window.copyLengths.forEach(length -> addSlots(window, countSlots(length)));
            }
        }
    }

    private boolean hasRecentSuccess(Window window) {
        return window.hasSucceeded && nowNanos - window.successNanos < MAX_SUCCESS_AGE_NANOS;
    }

    private int countSlots(long length) {
        return Math.clamp(Math.ceilDiv(length, bytesPerSlot), 1, maxSlotsPerCopy);
    }
}
