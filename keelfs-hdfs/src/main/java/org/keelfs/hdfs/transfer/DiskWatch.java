package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.StallScope;

/** Times the disk calls of one connection's thread for the {@link DiskMonitor}. That thread opens and closes it; the rest is thread-safe. */
final class DiskWatch implements AutoCloseable {
    /** A disk call with a result. */
    interface DiskCall<T> {
        T run() throws IOException;
    }

    /** A disk call without a result. */
    interface DiskStep {
        void run() throws IOException;
    }

    private final Consumer<DiskWatch> closeListener;
    private final StallScope scope;
    private boolean inCall;
    private long startNanos;
    private @Nullable Runnable stallHandler;

    DiskWatch(Consumer<DiskWatch> closeListener) {
        this.closeListener = closeListener;
        // A call that is stuck on a retired volume says nothing about the volumes that still serve.
        this.scope = StallScope.open(() -> closeListener.accept(this));
    }

    /** Sets what sends the client to another node if a call stalls, or null if it has none. It runs on another thread. */
    synchronized void setStallHandler(@Nullable Runnable handler) {
        stallHandler = handler;
    }

    <T> T runCall(DiskCall<T> call) throws IOException {
        setInCall(true);
        try {
            return call.run();
        } finally {
            setInCall(false);
        }
    }

    void runStep(DiskStep step) throws IOException {
        runCall(() -> {
            step.run();
            return step;
        });
    }

    /** Records that the call in progress has completed a step, so that only the next step counts as its age. */
    synchronized void recordProgress() {
        startNanos = System.nanoTime();
    }

    /** Returns the age of the call in progress, or 0. */
    synchronized long getWaitMillis() {
        return inCall ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) : 0;
    }

    /** Removes and returns the handler if the call in progress is at least {@code minWaitMillis} old. */
    synchronized @Nullable Runnable takeStallHandler(long minWaitMillis) {
        if (getWaitMillis() < minWaitMillis) {
            return null;
        }
        Runnable handler = stallHandler;
        stallHandler = null;
        return handler;
    }

    @Override
    public void close() {
        scope.close();
        closeListener.accept(this);
    }

    private synchronized void setInCall(boolean started) {
        inCall = started;
        if (started) {
            startNanos = System.nanoTime();
        }
    }
}
