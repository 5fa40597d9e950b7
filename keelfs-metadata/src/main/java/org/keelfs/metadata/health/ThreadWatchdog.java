package org.keelfs.metadata.health;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a thread that runs no task, by sending each watched thread a probe. One with an overdue probe is stuck if it has used
 * no processor time for a timeout, or has used more than any task needs. So a thread that only gets a small share of a busy
 * processor is not stuck. Nor is one that may wait for a lock of such a thread of its pool, as when they load classes.
 *
 * <p> Timeouts are counted in the watchdog's own checks, which a pause of the process does not advance.
 */
final class ThreadWatchdog {
    static final int CHECKS_PER_TIMEOUT = 10;

    /** The limit for a thread that waits in a loop of short sleeps, and so is neither idle nor busy. */
    private static final int MAX_OVERDUE_CHECK_COUNT = 8 * CHECKS_PER_TIMEOUT;

    private final Supplier<LongSupplier> cpuClockFactory;
    private final List<WatchedThread> threads = new CopyOnWriteArrayList<>();

    /** {@code cpuClockFactory} returns the processor time clock of the thread that calls it. */
    ThreadWatchdog(Supplier<LongSupplier> cpuClockFactory) {
        this.cpuClockFactory = cpuClockFactory;
    }

    /** Watches {@code thread}, which may use {@code maxBusyTime} of processor time before it runs a new task. Thread-safe. */
    void watchThread(String name, Executor thread, Duration maxBusyTime) {
        watchThread(name, thread, maxBusyTime, () -> 0);
    }

    /** The same. A task may use as many further nanoseconds as {@code grantedNanos} grows by while it runs. */
    void watchThread(String name, Executor thread, Duration maxBusyTime, LongSupplier grantedNanos) {
        threads.add(new WatchedThread(name, thread, maxBusyTime.toNanos(), grantedNanos));
    }

    /** Returns the name of a stuck thread. One thread calls it {@link #CHECKS_PER_TIMEOUT} times in each timeout. */
    Optional<String> checkThreads() {
        threads.forEach(WatchedThread::check);
        for (WatchedThread busy : threads) {
            if (busy.overdueCheckCount > 0 && busy.usedNanos > 0) {
                threads.stream()
                        .filter(thread ->
                                thread.name.equals(busy.name) && thread.idleCheckCount <= busy.overdueCheckCount)
                        .forEach(thread -> thread.mayAwaitPool = true);
            }
        }
        return threads.stream()
                .filter(WatchedThread::isStuck)
                .map(thread -> thread.name)
                .findFirst();
    }

    /** Returns whether a thread called {@code name} was stuck at the last check because of its processor time. */
    boolean isBusy(String name) {
        return threads.stream().anyMatch(thread -> thread.name.equals(name) && thread.isBusy());
    }

    private final class WatchedThread {
        private static final long NOT_SAMPLED = -1;

        private final String name;
        private final Executor executor;
        private final long maxBusyNanos;
        private final LongSupplier grantedNanos;
        private volatile long probedGrantNanos;
        private volatile @Nullable LongSupplier cpuClock;
        private volatile boolean probePending;
        private long lastCpuNanos;
        private long usedNanos;
        private long busyNanos;
        private boolean mayAwaitPool;
        private int idleCheckCount;
        private int overdueCheckCount;

        WatchedThread(String name, Executor executor, long maxBusyNanos, LongSupplier grantedNanos) {
            this.grantedNanos = grantedNanos;
            this.name = name;
            this.executor = executor;
            this.maxBusyNanos = maxBusyNanos;
        }

        void check() {
            mayAwaitPool = false;
            if (!probePending) {
                probePending = true;
                lastCpuNanos = NOT_SAMPLED;
                busyNanos = 0;
                idleCheckCount = 0;
                overdueCheckCount = 0;
                executor.execute(this::runProbe);
                return;
            }
            LongSupplier clock = cpuClock;
            long cpuNanos = clock == null ? 0 : clock.getAsLong();
            usedNanos = lastCpuNanos == NOT_SAMPLED ? 0 : cpuNanos - lastCpuNanos;
            lastCpuNanos = cpuNanos;
            busyNanos += usedNanos;
            idleCheckCount = usedNanos == 0 ? idleCheckCount + 1 : 0;
            overdueCheckCount++;
        }

        boolean isStuck() {
            return (idleCheckCount >= CHECKS_PER_TIMEOUT && !mayAwaitPool)
                    || isBusy()
                    || overdueCheckCount >= MAX_OVERDUE_CHECK_COUNT;
        }

        boolean isBusy() {
            return busyNanos > maxBusyNanos + Math.max(0, grantedNanos.getAsLong() - probedGrantNanos);
        }

        private void runProbe() {
            probedGrantNanos = grantedNanos.getAsLong();
            if (cpuClock == null) {
                cpuClock = cpuClockFactory.get();
            }
            probePending = false;
        }
    }
}
