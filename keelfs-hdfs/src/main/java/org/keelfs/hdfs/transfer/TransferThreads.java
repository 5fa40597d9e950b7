package org.keelfs.hdfs.transfer;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The threads of connections and probes, which start on demand. A task begins at a high priority and lowers it before it moves data, so
 * that a probe does not wait behind thousands of streams. They are no daemons, because only other threads enlarge the young generation;
 * see conf/jvm/storage-node.options.
 *
 * <p>A priority is only a share of the CPU: a high one is worth nine normal threads. So while there are many data threads, all of them have a
 * low priority, which leaves heartbeats, probes and collections a sufficient share. See journal/2662-heartbeats-behind-thousands-of-streams.md.
 */
@SuppressWarnings("ThreadPriorityCheck") // The node's JVM options map priorities to nice values.
final class TransferThreads extends ThreadPoolExecutor {
    static final int LOW_PRIORITY = 2;

    /** Above this count data threads get the low priority, and at half of it the normal one again. */
    static final int MAX_NORMAL_THREAD_COUNT = 512;

    /** The priority of each thread that moves data. It changes only inside the map's atomic updates. */
    private final Map<Thread, Integer> prioritiesByDataThread = new ConcurrentHashMap<>();

    private volatile int dataPriority = Thread.NORM_PRIORITY;

    TransferThreads() {
        super(
                0,
                Integer.MAX_VALUE,
                10,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                Thread.ofPlatform()
                        .name("transfer-", 0)
                        .daemon(false)
                        .priority(Thread.MAX_PRIORITY)
                        .factory());
    }

    /** Makes the calling task a data thread until its end. */
    void lowerPriority() {
        prioritiesByDataThread.computeIfAbsent(Thread.currentThread(), this::applyDataPriority);
    }

    /** Adapts the priority of the data threads to their count. One thread calls it periodically. */
    void updatePriorities() {
        int maxCount = dataPriority == LOW_PRIORITY ? MAX_NORMAL_THREAD_COUNT / 2 : MAX_NORMAL_THREAD_COUNT;
        dataPriority = prioritiesByDataThread.size() > maxCount ? LOW_PRIORITY : Thread.NORM_PRIORITY;
        prioritiesByDataThread.forEach((thread, priority) -> {
            if (priority != dataPriority) {
                restoreDataPriority(thread);
            }
        });
    }

    /** Starting a thread takes a lock of the JVM, for which a collection waits too, so its holder must not be preempted for long. */
    @Override
    public void execute(Runnable task) {
        Thread caller = Thread.currentThread();
        int priority = caller.getPriority();
        caller.setPriority(Thread.MAX_PRIORITY);
        try {
            super.execute(task);
        } finally {
            if (!restoreDataPriority(caller)) {
                caller.setPriority(priority);
            }
        }
    }

    @Override
    protected void afterExecute(Runnable task, @Nullable Throwable error) {
        prioritiesByDataThread.remove(Thread.currentThread());
        Thread.currentThread().setPriority(Thread.MAX_PRIORITY);
    }

    /** Returns false if {@code thread} is no data thread. */
    private boolean restoreDataPriority(Thread thread) {
        return prioritiesByDataThread.computeIfPresent(thread, (_, _) -> applyDataPriority(thread)) != null;
    }

    private int applyDataPriority(Thread thread) {
        int priority = dataPriority;
        thread.setPriority(priority);
        return priority;
    }
}
