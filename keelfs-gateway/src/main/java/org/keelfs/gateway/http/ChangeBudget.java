package org.keelfs.gateway.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Monitor;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.apache.hadoop.ipc.RetriableException;

/**
 * Bounds the changes, or the polls of the change feed, that are in progress and those that wait, and leaves a part of both to other users.
 * Thread-safe.
 */
public final class ChangeBudget {
    /** An upload lasts for as long as its client keeps it open, and buffers up to 7 MB. */
    public static final int MAX_RUNNING_COUNT = 512;

    /** One user's share of it is 1,000. */
    public static final int MAX_LONG_POLL_COUNT = 1333;

    public static final int MAX_WAITING_COUNT = 4096;

    /** A user may hold this multiple of the slots that remain free. */
    private static final int SHARE_FACTOR = 3;

    private final String kind;
    private final int maxRunningCount;
    private final Duration waitTimeout;
    private final Monitor monitor = new Monitor(/* fair= */ true);
    private final Map<String, Monitor.Guard> guardsByUser = new HashMap<>();
    private final Multiset<String> runningUsers = HashMultiset.create();
    private final Multiset<String> waitingUsers = HashMultiset.create();

    /** Counts the slots that a user has freed while others of its changes wait. */
    private final Multiset<String> releasingUsers = HashMultiset.create();

    private final LongAdder clusterWaitCount = new LongAdder();
    private long lastStartNanos;

    /** A wait ends after {@code waitTimeout} without progress, because a client may keep its other uploads open until this one starts. */
    ChangeBudget(Duration waitTimeout) {
        this("uploads and other changes", MAX_RUNNING_COUNT, waitTimeout);
    }

    private ChangeBudget(String kind, int maxRunningCount, Duration waitTimeout) {
        this.kind = kind;
        this.maxRunningCount = maxRunningCount;
        this.waitTimeout = waitTimeout;
    }

    /** The wait's timeout exceeds that of any poll, so that a poll outlasts those ahead of it. */
    static ChangeBudget createForLongPolls() {
        return new ChangeBudget("long polls", MAX_LONG_POLL_COUNT, Duration.ofMinutes(10));
    }

    /** Waits for a slot, and returns the action that frees it. */
    Runnable acquireSlot(String user) throws RetriableException {
        monitor.enter();
        try {
            if (!hasShare(waitingUsers, user, MAX_WAITING_COUNT) || !awaitShare(user)) {
                throw new RetriableException("Too many " + kind + " are open: user " + user + " has "
                        + runningUsers.count(user) + " of this gateway's " + maxRunningCount + ", and "
                        + waitingUsers.count(user) + " more wait");
            }
            runningUsers.add(user);
            lastStartNanos = System.nanoTime();
        } finally {
            monitor.leave();
        }
        return () -> releaseSlot(user);
    }

    /** Notes that a running change waits for the cluster, so that the waiting ones outlast an outage. */
    void recordClusterWait() {
        clusterWaitCount.increment();
    }

    /** Describes this budget if no user can start a change, and none has started for {@code timeout}. */
    Optional<String> findStall(Duration timeout) {
        monitor.enter();
        try {
            return runningUsers.size() == maxRunningCount && System.nanoTime() - lastStartNanos >= timeout.toNanos()
                    ? Optional.of("%d %s are open, and none has started for %d s"
                            .formatted(maxRunningCount, kind, timeout.toSeconds()))
                    : Optional.empty();
        } finally {
            monitor.leave();
        }
    }

    int getWaitingCount() {
        monitor.enter();
        try {
            return waitingUsers.size();
        } finally {
            monitor.leave();
        }
    }

    /** A user's changes share one guard, so that a release evaluates one condition for each user, and wakes the oldest change. */
    private boolean awaitShare(String user) {
        Monitor.Guard guard = guardsByUser.computeIfAbsent(
                user, _ -> monitor.newGuard(() -> hasShare(runningUsers, user, maxRunningCount)));
        waitingUsers.add(user);
        try {
            long progressCount;
            do {
                progressCount = countProgress(user);
                if (monitor.waitForUninterruptibly(guard, waitTimeout)) {
                    return true;
                }
            } while (countProgress(user) != progressCount);
            return false;
        } finally {
            if (waitingUsers.remove(user, 1) == 1) {
                guardsByUser.remove(user);
                releasingUsers.setCount(user, 0);
            }
        }
    }

    private long countProgress(String user) {
        return clusterWaitCount.sum() + releasingUsers.count(user);
    }

    private void releaseSlot(String user) {
        monitor.enter();
        try {
            runningUsers.remove(user);
            if (waitingUsers.contains(user)) {
                releasingUsers.add(user);
            }
        } finally {
            monitor.leave();
        }
    }

    private static boolean hasShare(Multiset<String> users, String user, int maxCount) {
        return users.count(user) < SHARE_FACTOR * (maxCount - users.size());
    }
}
