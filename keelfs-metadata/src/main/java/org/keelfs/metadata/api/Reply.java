package org.keelfs.metadata.api;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Receives the outcome of one call. Implementations must not block: they may run on the apply thread. */
public interface Reply<R> {
    void succeed(R result);

    void fail(ClientException error);

    /** Returns whether the client can no longer receive the reply, so that a call that has not started need not run. */
    default boolean isAbandoned() {
        return false;
    }

    /**
     * Does the work of {@link #succeed} short of sending, and returns the thread-safe action that sends {@code result}.
     * The call may still get another outcome instead. Only the thread that submitted the call may use this.
     */
    default Runnable prepare(R result) {
        return () -> succeed(result);
    }

    /** Returns the event loop that submitted the call, or null if the caller was another kind of thread. */
    default @Nullable Executor findCallerThread() {
        return null;
    }

    /** Returns whether the client has too many unsent replies, so that no further result should be computed yet (I14). */
    default boolean isBackpressured() {
        return false;
    }

    /** Runs {@code task} on the thread that submitted the call once backpressure ends, or never if the client leaves. */
    default void runWhenWritable(Runnable task) {
        task.run();
    }
}
