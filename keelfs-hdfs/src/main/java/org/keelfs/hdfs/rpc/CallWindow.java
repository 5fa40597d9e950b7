package org.keelfs.hdfs.rpc;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Limits the running calls of one connection. If the window is full and none of its calls is answered for a while, they wait for
 * another process, such as a storage node. They then leave the window, so that they block neither the client's reads nor its lease
 * renewals, and only their user's memory bounds them. It belongs to the connection's event loop.
 */
final class CallWindow {
    private final RpcLimits limits;
    private final ScheduledExecutorService eventLoop;
    private final Runnable openingListener;
    private int generation;
    private int runningCount;
    private long fullSinceNanos;
    private boolean checkScheduled;

    /** {@code openingListener} runs when waiting calls have left the window. */
    CallWindow(RpcLimits limits, ScheduledExecutorService eventLoop, Runnable openingListener) {
        this.limits = limits;
        this.eventLoop = eventLoop;
        this.openingListener = openingListener;
    }

    boolean isFull() {
        return runningCount >= limits.maxCallsPerConnection();
    }

    /** Returns the argument for {@link #removeCall}. */
    int addCall() {
        runningCount++;
        if (isFull()) {
            fullSinceNanos = System.nanoTime();
            if (!checkScheduled) {
                scheduleCheck(limits.waitingCallDelay().toNanos());
            }
        }
        return generation;
    }

    void removeCall(int callGeneration) {
        if (callGeneration == generation) {
            runningCount--;
        }
    }

    private void scheduleCheck(long delayNanos) {
        checkScheduled = true;
        eventLoop.schedule(this::checkWaitingCalls, delayNanos, TimeUnit.NANOSECONDS);
    }

    private void checkWaitingCalls() {
        checkScheduled = false;
        if (!isFull()) {
            return;
        }
        long remainingNanos = fullSinceNanos + limits.waitingCallDelay().toNanos() - System.nanoTime();
        if (remainingNanos > 0) {
            scheduleCheck(remainingNanos);
        } else {
            generation++;
            runningCount = 0;
            openingListener.run();
        }
    }
}
