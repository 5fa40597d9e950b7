package org.keelfs.gateway.http;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;

/** Bounds the requests of one kind that are in progress. Further ones wait in order, without a thread. Thread-safe. */
final class PermitQueue {
    private final String kind;
    private final Queue<Runnable> waitingStarts = new ArrayDeque<>();
    private int freeCount;
    private long lastStartNanos = System.nanoTime();

    PermitQueue(String kind, int permitCount) {
        this.kind = kind;
        freeCount = permitCount;
    }

    /** Takes a permit. If none is free, it returns false, and {@code start} runs when it has been given one. */
    synchronized boolean tryAcquire(Runnable start) {
        if (freeCount == 0) {
            waitingStarts.add(start);
            return false;
        }
        freeCount--;
        lastStartNanos = System.nanoTime();
        return true;
    }

    void releasePermit() {
        Runnable start;
        synchronized (this) {
            start = waitingStarts.poll();
            if (start == null) {
                freeCount++;
                return;
            }
            lastStartNanos = System.nanoTime();
        }
        start.run();
    }

    synchronized int getQueuedCount() {
        return waitingStarts.size();
    }

    /** Describes this queue if no request has started from it for {@code timeout}. */
    synchronized Optional<String> findStall(Duration timeout) {
        return !waitingStarts.isEmpty() && System.nanoTime() - lastStartNanos >= timeout.toNanos()
                ? Optional.of("%d %s are queued, and none has started for %d s"
                        .formatted(waitingStarts.size(), kind, timeout.toSeconds()))
                : Optional.empty();
    }
}
