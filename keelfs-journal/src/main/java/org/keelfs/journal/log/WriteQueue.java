package org.keelfs.journal.log;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;

/**
 * Runs disk operations in order, with one sync for all that were queued during the previous sync. A failed operation
 * halts the node, because the state of its pages is unknown. Confined to one event loop.
 */
public final class WriteQueue {
    /** Runs on the writer thread. */
    public interface Operation {
        void run() throws IOException;
    }

    /** A group of operations that runs for this long counts as stalled. */
    public static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

    private final NodeRuntime runtime;
    private final EventLoop eventLoop;
    private final Executor writerThread;
    private final Operation sync;
    private List<Operation> operations = new ArrayList<>();
    private List<Runnable> callbacks = new ArrayList<>();
    private boolean running;
    private long groupStartNanos;

    WriteQueue(NodeRuntime runtime, EventLoop eventLoop, Operation sync) {
        this.runtime = runtime;
        this.eventLoop = eventLoop;
        this.writerThread = runtime.getWorkerPool("journal-write", 1);
        this.sync = sync;
    }

    /** Queues {@code operation}. It starts with the next {@link #flush}, at the latest. */
    public void add(Operation operation) {
        eventLoop.assertInEventLoop();
        operations.add(operation);
    }

    /** Runs {@code callback} on the event loop once every operation added so far is durable. */
    public void flush(Runnable callback) {
        eventLoop.assertInEventLoop();
        callbacks.add(callback);
        if (!running) {
            startGroup();
        }
    }

    /** Returns whether the running writes and their sync have exceeded {@link #STALL_TIMEOUT}. */
    public boolean isStalled() {
        return running && runtime.getClock().nowNanos() - groupStartNanos > STALL_TIMEOUT.toNanos();
    }

    private void startGroup() {
        List<Operation> groupOperations = operations;
        List<Runnable> groupCallbacks = callbacks;
        operations = new ArrayList<>();
        callbacks = new ArrayList<>();
        running = true;
        groupStartNanos = runtime.getClock().nowNanos();
        writerThread.execute(() -> {
            try {
                for (Operation operation : groupOperations) {
                    operation.run();
                }
                sync.run();
            } catch (IOException e) {
                throw runtime.halt("Cannot write the journal: " + e, e);
            }
            eventLoop.execute(() -> finishGroup(groupCallbacks));
        });
    }

    private void finishGroup(List<Runnable> groupCallbacks) {
        running = false;
        if (!callbacks.isEmpty()) {
            startGroup();
        }
        groupCallbacks.forEach(Runnable::run);
    }
}
