package org.keelfs.storage.copy;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.storage.replica.ReplicaStore;

/** What the disk reads or writes of a node share that run under one bandwidth limit. */
public record ThrottledIo(EventLoop loop, Executor workers, ReplicaStore store, BandwidthLimiter limiter) {
    /** Runs {@code task} on a worker, and then passes its result to {@code callback} on the loop. */
    public <T> void runOnWorker(Supplier<T> task, Consumer<T> callback) {
        workers.execute(() -> {
            T result = task.get();
            loop.execute(() -> callback.accept(result));
        });
    }
}
