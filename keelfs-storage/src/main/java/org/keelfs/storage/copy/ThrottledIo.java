package org.keelfs.storage.copy;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.keelfs.core.runtime.BatchingExecutor;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.StallScope;
import org.keelfs.storage.replica.ReplicaStore;

/**
 * What the disk reads or writes of a node share that run under one bandwidth limit.
 *
 * @param completions runs its tasks on {@code loop}
 */
public record ThrottledIo(
        EventLoop loop, Executor completions, Executor workers, ReplicaStore store, BandwidthLimiter limiter) {
    private static final int MAX_COMPLETIONS_PER_TASK = 256;

    public ThrottledIo(EventLoop loop, Executor workers, ReplicaStore store, BandwidthLimiter limiter) {
        this(loop, new BatchingExecutor(loop, MAX_COMPLETIONS_PER_TASK), workers, store, limiter);
    }

    /**
     * Runs {@code task} on a worker, and then passes its result to {@code callback} on the loop. If the task's volume times
     * out during a disk call, {@code callback} gets {@code stallResult} at once instead.
     */
    public <T> void runOnWorker(Supplier<T> task, T stallResult, Consumer<T> callback) {
        workers.execute(() ->
                StallScope.runTask(task, stallResult, result -> completions.execute(() -> callback.accept(result))));
    }
}
