package org.keelfs.core.runtime;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs many short tasks, in their order, within few tasks of an event loop. The loop's other tasks wait for one batch, and not for
 * the whole backlog. Thread-safe.
 */
public final class BatchingExecutor implements Executor {
    private final EventLoop loop;
    private final int maxBatchSize;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger taskCount = new AtomicInteger();

    public BatchingExecutor(EventLoop loop, int maxBatchSize) {
        this.loop = loop;
        this.maxBatchSize = maxBatchSize;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (taskCount.getAndIncrement() == 0) {
            loop.execute(this::runBatch);
        }
    }

    private void runBatch() {
        int batchSize = Math.min(taskCount.get(), maxBatchSize);
        for (int index = 0; index < batchSize; index++) {
            tasks.remove().run();
        }
        if (taskCount.addAndGet(-batchSize) > 0) {
            loop.execute(this::runBatch);
        }
    }
}
