package org.keelfs.core.runtime;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Releases what a thread holds when it is stuck in a system call that cannot be interrupted. The thread opens a scope for
 * each resource that others wait for, and the watchdog that gives up on the call runs the scopes' handlers. Scopes nest,
 * and are closed in reverse order by the thread that opened them.
 */
public final class StallScope implements AutoCloseable {
    private static final ThreadLocal<@Nullable StallScope> INNERMOST = new ThreadLocal<>();

    private final @Nullable StallScope parent = INNERMOST.get();
    private final Runnable handler;
    private boolean stalled;
    private boolean closed;

    private StallScope(Runnable handler) {
        this.handler = handler;
    }

    /** Opens a scope on the calling thread. {@code handler} runs at most once, on any thread, and must not block. */
    public static StallScope open(Runnable handler) {
        StallScope scope = new StallScope(handler);
        INNERMOST.set(scope);
        return scope;
    }

    /**
     * Runs {@code task}, and calls {@code callback} once: with {@code stallResult} as soon as the task stalls, or else with
     * the task's result. {@code callback} runs on any thread, and must not block.
     */
    public static <T> void runTask(Supplier<T> task, T stallResult, Consumer<T> callback) {
        StallScope scope = open(() -> callback.accept(stallResult));
        T result;
        try (scope) {
            result = task.get();
        }
        if (!scope.isStalled()) {
            callback.accept(result);
        }
    }

    /** Returns whether the calling thread's innermost open scope has stalled. */
    public static boolean isInnermostStalled() {
        StallScope scope = findInnermost();
        return scope != null && scope.isStalled();
    }

    /** Returns the calling thread's innermost open scope, or null. */
    public static @Nullable StallScope findInnermost() {
        return INNERMOST.get();
    }

    /** Runs the handlers of this scope and then of those around it. Any thread may call it. */
    public void reportStall() {
        synchronized (this) {
            if (!stalled && !closed) {
                stalled = true;
                handler.run();
            }
        }
        if (parent != null) {
            parent.reportStall();
        }
    }

    /** Returns whether the handler has run. The result is final once the scope is closed. */
    public synchronized boolean isStalled() {
        return stalled;
    }

    @Override
    public synchronized void close() {
        closed = true;
        INNERMOST.set(parent);
    }
}
