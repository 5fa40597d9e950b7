package org.keelfs.core.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * One thread that runs tasks in submission order. Every method is thread-safe. Tasks must not block, and a task that
 * throws halts the node.
 */
public interface EventLoop extends Executor {
    /** Runs {@code task} once, no earlier than {@code delay} from now. */
    Cancellable schedule(Duration delay, Runnable task);

    /** Runs {@code task} repeatedly, with {@code interval} before the first run and between runs. */
    Cancellable scheduleRepeating(Duration interval, Runnable task);

    /** Lets this loop run before the process's other threads when processors are scarce, if the system permits it. */
    default void raisePriority() {}

    /** Reports a bug that has changed no durable state. A real node logs it and goes on; any other loop fails its task. */
    default void reportDefect(String description, RuntimeException cause) {
        throw cause;
    }

    /** Throws {@link IllegalStateException} unless the caller runs on this loop. It is cheap enough for every call. */
    void assertInEventLoop();
}
