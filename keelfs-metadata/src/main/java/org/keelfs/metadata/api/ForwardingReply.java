package org.keelfs.metadata.api;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A reply that intercepts the outcome of a call, and has the connection state of its {@link #delegate}. */
public abstract class ForwardingReply<R> implements Reply<R> {
    protected final Reply<R> delegate;

    protected ForwardingReply(Reply<R> delegate) {
        this.delegate = delegate;
    }

    @Override
    public boolean isAbandoned() {
        return delegate.isAbandoned();
    }

    @Override
    public @Nullable Executor findCallerThread() {
        return delegate.findCallerThread();
    }

    @Override
    public boolean isBackpressured() {
        return delegate.isBackpressured();
    }

    @Override
    public void runWhenWritable(Runnable task) {
        delegate.runWhenWritable(task);
    }
}
