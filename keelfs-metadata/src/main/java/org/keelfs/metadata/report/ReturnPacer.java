package org.keelfs.metadata.report;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;

/**
 * Lets lost nodes return in turn, so that their full reports use about a quarter of the processors. Those of a whole rack would
 * otherwise occupy every report thread, and delay the changes for which writers wait (journal/2622). Thread-safe.
 */
final class ReturnPacer {
    private static final int PROCESSOR_SHARE_DIVISOR = 4;

    /** Bounds the effect of a pause of this process on a chunk's measured time. */
    private static final long MAX_CHARGED_NANOS = Duration.ofMillis(50).toNanos();

    /** Below the 30 s after which a node closes a stream that gets no answer. */
    private static final long MAX_HOLD_NANOS = Duration.ofSeconds(20).toNanos();

    /** In this time a released node's next chunk arrives, and is charged. */
    private static final Duration RELEASE_INTERVAL = Duration.ofMillis(10);

    private record HeldNode(long deadlineNanos, Runnable releaser) {}

    private final Clock clock;
    private final EventLoop timerLoop;
    private final int processorCount;
    private final Queue<HeldNode> heldNodes = new ArrayDeque<>();

    /** When the charged chunks would have ended, had they used only their share. */
    private long idleNanos;

    ReturnPacer(Clock clock, EventLoop timerLoop, int processorCount) {
        this.clock = clock;
        this.timerLoop = timerLoop;
        this.processorCount = processorCount;
        idleNanos = clock.nowNanos();
    }

    /** Returns the argument for {@link #chargeChunk}. */
    long beginChunk() {
        return clock.nowNanos();
    }

    /** Records a chunk of a lost volume, which has been applied from {@code startNanos} until now. */
    synchronized void chargeChunk(long startNanos) {
        long nowNanos = clock.nowNanos();
        long elapsedNanos = Math.min(nowNanos - startNanos, MAX_CHARGED_NANOS);
        long backlogNanos = Math.max(idleNanos - nowNanos, -elapsedNanos);
        idleNanos = nowNanos
                + Math.min(backlogNanos + elapsedNanos * PROCESSOR_SHARE_DIVISOR / processorCount, MAX_HOLD_NANOS);
    }

    /** Returns false if a node may continue its report now. Otherwise {@code releaser}, which must only queue a task, runs at its turn. */
    synchronized boolean tryHoldNode(Runnable releaser) {
        long nowNanos = clock.nowNanos();
        if (heldNodes.isEmpty()) {
            if (nowNanos - idleNanos >= 0) {
                return false;
            }
            timerLoop.schedule(RELEASE_INTERVAL, this::releaseNode);
        }
        heldNodes.add(new HeldNode(nowNanos + MAX_HOLD_NANOS, releaser));
        return true;
    }

    private synchronized void releaseNode() {
        long nowNanos = clock.nowNanos();
        if (nowNanos - idleNanos >= 0) {
            heldNodes.remove().releaser().run();
        }
        while (!heldNodes.isEmpty() && nowNanos - heldNodes.element().deadlineNanos() >= 0) {
            heldNodes.remove().releaser().run();
        }
        if (!heldNodes.isEmpty()) {
            timerLoop.schedule(RELEASE_INTERVAL, this::releaseNode);
        }
    }
}
