package org.keelfs.sim;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;

/**
 * An event loop or a worker pool. Each simulated thread takes the oldest task, waits for a random delay, and then runs
 * the task in one step. With one thread the order is that of submission; with several, tasks overtake each other.
 */
final class SimulatedExecutor implements EventLoop {
    private final Simulation simulation;
    private final SimulatedProcess process;
    private final int threadCount;
    private final LongSupplier delayNanos;
    private final ArrayDeque<Runnable> queuedTasks = new ArrayDeque<>();
    private int busyThreadCount;
    private long stallEndNanos;
    private boolean running;

    SimulatedExecutor(Simulation simulation, SimulatedProcess process, int threadCount, LongSupplier delayNanos) {
        this.simulation = simulation;
        this.process = process;
        this.threadCount = threadCount;
        this.delayNanos = delayNanos;
    }

    @Override
    public void execute(Runnable task) {
        if (process.hasEnded()) {
            return;
        }
        if (busyThreadCount == threadCount) {
            queuedTasks.add(task);
        } else {
            busyThreadCount++;
            scheduleRun(task);
        }
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        return new Timer(delay.toNanos(), false, task).arm();
    }

    @Override
    public Cancellable scheduleRepeating(Duration interval, Runnable task) {
        return new Timer(interval.toNanos(), true, task).arm();
    }

    /** Between tasks, a test may use any node's objects. */
    @Override
    public void assertInEventLoop() {
        if (!running && simulation.getCurrentNode() == process.getNode()) {
            throw new IllegalStateException("a task uses state that is confined to another event loop");
        }
    }

    /** Submits {@code task} from a simulation event. An idle thread runs it within that event, which saves a step. */
    void dispatch(Runnable task) {
        if (busyThreadCount == 0) {
            busyThreadCount++;
            runAndContinue(task);
        } else {
            execute(task);
        }
    }

    /** Starts no task for {@code duration}, while the process's other executors keep running. */
    void stall(Duration duration) {
        stallEndNanos = simulation.nowNanos() + duration.toNanos();
    }

    private void scheduleRun(Runnable task) {
        simulation.scheduleNanos(delayNanos.getAsLong(), () -> runAndContinue(task));
    }

    private void runAndContinue(Runnable task) {
        if (process.hasEnded()) {
            return;
        }
        if (process.isPaused()) {
            process.runOnResume(() -> runAndContinue(task));
            return;
        }
        if (simulation.nowNanos() < stallEndNanos) {
            simulation.scheduleNanos(
                    stallEndNanos - simulation.nowNanos() + delayNanos.getAsLong(), () -> runAndContinue(task));
            return;
        }
        running = true;
        process.runTask(task);
        running = false;
        Runnable next = queuedTasks.poll();
        if (next == null) {
            busyThreadCount--;
        } else {
            scheduleRun(next);
        }
    }

    private final class Timer implements Cancellable, Runnable {
        private final long intervalNanos;
        private final boolean repeating;
        private final Runnable task;
        private final Runnable expiry = this::expire;
        private boolean cancelled;

        Timer(long intervalNanos, boolean repeating, Runnable task) {
            this.intervalNanos = intervalNanos;
            this.repeating = repeating;
            this.task = task;
        }

        Timer arm() {
            // A timer must not overtake one that is due earlier, so its lateness is constant.
            simulation.scheduleNanos(Math.max(0, intervalNanos) + 1_000, expiry);
            return this;
        }

        private void expire() {
            if (!cancelled) {
                dispatch(this);
            }
        }

        @Override
        public void run() {
            if (!cancelled) {
                task.run();
            }
            if (repeating && !cancelled) {
                arm();
            }
        }

        @Override
        public void cancel() {
            cancelled = true;
        }
    }
}
