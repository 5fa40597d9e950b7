package org.keelfs.metadata.report;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs tasks one at a time, in order, on a shared pool. */
final class SerialExecutor implements Executor {
    private final Executor pool;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger taskCount = new AtomicInteger();

    SerialExecutor(Executor pool) {
        this.pool = pool;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (taskCount.getAndIncrement() == 0) {
            pool.execute(this::runQueuedTasks);
        }
    }

    /** Runs {@code task} on the calling thread if no other is queued or running, which saves waking a thread. */
    void executeDirectly(Runnable task) {
        if (taskCount.compareAndSet(0, 1)) {
            task.run();
            finishTasks(1);
        } else {
            execute(task);
        }
    }

    /** Tasks that arrive meanwhile wait for another turn, so that a busy executor cannot keep a pool thread. */
    private void runQueuedTasks() {
        int runCount = taskCount.get();
        for (int index = 0; index < runCount; index++) {
            tasks.remove().run();
        }
        finishTasks(runCount);
    }

    private void finishTasks(int runCount) {
        if (taskCount.addAndGet(-runCount) > 0) {
            pool.execute(this::runQueuedTasks);
        }
    }
}
