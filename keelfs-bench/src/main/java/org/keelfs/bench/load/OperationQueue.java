package org.keelfs.bench.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Starts a light client's operations in order, and limits how many run at once. Not thread-safe. */
final class OperationQueue {
    /** An operation, which calls {@link #finish} when it has ended. */
    interface Task {
        long getDueNanos();

        void start();
    }

    private final int maxRunningCount;
    private final ArrayDeque<Task> waitingTasks = new ArrayDeque<>();
    private final List<Task> runningTasks = new ArrayList<>();

    OperationQueue(int maxRunningCount) {
        this.maxRunningCount = maxRunningCount;
    }

    void add(Task task) {
        if (runningTasks.size() < maxRunningCount) {
            runningTasks.add(task);
            task.start();
        } else {
            waitingTasks.add(task);
        }
    }

    void finish(Task task) {
        runningTasks.remove(task);
        if (!waitingTasks.isEmpty()) {
            add(waitingTasks.remove());
        }
    }

    void discardWaitingTasks() {
        waitingTasks.clear();
    }

    boolean hasCompleted(long dueNanos) {
        return runningTasks.isEmpty() || runningTasks.getFirst().getDueNanos() > dueNanos;
    }

    void recordAges(Histogram ages) {
        long nowNanos = System.nanoTime();
        Stream.concat(runningTasks.stream(), waitingTasks.stream())
                .forEach(task -> ages.recordValue(LoadRecorder.toMicros(nowNanos - task.getDueNanos())));
    }
}
