package org.keelfs.storage.copy;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.StallScope;
import org.keelfs.storage.replica.ReplicaStore;

/** What the disk reads or writes of a node share that run under one bandwidth limit. */
public record ThrottledIo(EventLoop loop, Executor workers, ReplicaStore store, BandwidthLimiter limiter) {
    /**
     * Runs {@code task} on a worker, and then passes its result to {@code callback} on the loop. If the task's volume times
     * out during a disk call, {@code callback} gets {@code stallResult} at once instead.
     */
    public <T> void runOnWorker(Supplier<T> task, T stallResult, Consumer<T> callback) {
        workers.execute(
                () -> StallScope.runTask(task, stallResult, result -> loop.execute(() -> callback.accept(result))));
    }
}
