package org.keelfs.sim;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.runtime.NodeRuntime;

/** A machine with one disk and at most one running process. Faults on a node without a process do nothing. */
public final class SimulatedNode {
    private static final int DEFAULT_PORT = 9000;

    private final Simulation simulation;
    private final String name;
    private final int index;
    private final SplittableRandom random;
    private final SimulatedDisk disk;
    private DelayRange eventLoopDelay = new DelayRange(1_000, 100_000);
    private DelayRange workerDelay = new DelayRange(50_000, 3_000_000);
    private long wallClockOffsetMillis;
    private long sendDelayNanos;
    private boolean poweredOn = true;
    private int powerLossCount;
    private @Nullable SimulatedProcess process;
    private @Nullable BiConsumer<String, Throwable> haltHandler;

    SimulatedNode(Simulation simulation, String name, int index, SplittableRandom random) {
        this.simulation = simulation;
        this.name = name;
        this.index = index;
        this.random = random;
        disk = new SimulatedDisk(random.split());
    }

    public String getName() {
        return name;
    }

    /** Returns {@code name:9000}. A process may also listen on any other address that no other node uses. */
    public NodeAddress getAddress() {
        return new NodeAddress(name, DEFAULT_PORT);
    }

    /** Returns the disk, which outlives processes. A test may use it directly. */
    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Powers the machine on if necessary, and starts a new process. */
    public NodeRuntime start() {
        if (process != null) {
            throw new IllegalStateException(name + " already has a running process");
        }
        disk.setFrozen(false);
        if (!poweredOn) {
            poweredOn = true;
            simulation.getNetwork().retransmit();
        }
        process = new SimulatedProcess(simulation, this, random.split());
        return process;
    }

    /** Returns the runtime of the running process. */
    public NodeRuntime getRuntime() {
        if (process == null) {
            throw new IllegalStateException(name + " has no running process");
        }
        return process;
    }

    /** Returns whether a process exists, paused or not. */
    public boolean isRunning() {
        return process != null;
    }

    public int getPowerLossCount() {
        return powerLossCount;
    }

    public boolean isPaused() {
        return process != null && process.isPaused();
    }

    /** Acts like {@code kill -9}: tasks are dropped, peers see their connections close, unsynced writes remain. */
    public void crash() {
        SimulatedProcess endedProcess = process;
        if (endedProcess != null) {
            process = null;
            endedProcess.end();
            disk.releaseProcessResources();
        }
    }

    /**
     * Ends the process silently, and loses or tears a random part of what was not synced. A peer sees its connection
     * close only when it sends on it after the next {@link #start}.
     */
    public void losePower() {
        poweredOn = false;
        powerLossCount++;
        crash();
        disk.losePower();
    }

    /**
     * Crashes in the middle of a task, just before a disk change or sync, after {@code operationCount} more of them
     * have succeeded. The task is unwound with {@link ProcessEndedError}. Any earlier end of the process disarms it.
     */
    public void crashAfterDiskOperations(int operationCount) {
        disk.setTrap(operationCount, this::crash);
    }

    /** Like {@link #crashAfterDiskOperations}, with the effects of {@link #losePower}. */
    public void losePowerAfterDiskOperations(int operationCount) {
        disk.setTrap(operationCount, this::losePower);
    }

    /** Acts like SIGSTOP: the clock advances and connections stay open, but no task runs. */
    public void pause() {
        if (process != null) {
            process.pause();
        }
    }

    public void resume() {
        if (process != null) {
            process.resume();
        }
    }

    /**
     * Stalls one in {@code ratio} of the process's event loops and worker pools, as a blocked system call or a starved
     * thread does, and returns their names. The others keep running.
     */
    public List<String> stallExecutors(int ratio, Duration duration) {
        return process == null ? List.of() : process.stallExecutors(ratio, duration);
    }

    /** Stalls the existing worker pool called {@code poolName}, while the process's other threads keep running. */
    public void stallWorkerPool(String poolName, Duration duration) {
        if (process != null) {
            process.stallWorkerPool(poolName, duration);
        }
    }

    /** Stalls the event loop called {@code loopName}, while the process's other threads keep running. */
    public void stallEventLoop(String loopName, Duration duration) {
        if (process != null) {
            process.getEventLoop(loopName).stall(duration);
        }
    }

    /** Like {@link #stallEventLoop}, but the thread uses processor time, as in one long task. */
    public void occupyEventLoop(String loopName, Duration duration) {
        if (process != null) {
            process.occupyEventLoop(loopName, duration);
        }
    }

    /** Adds {@code delay} to every message that this machine sends from now on. */
    public void setSendDelay(Duration delay) {
        sendDelayNanos = delay.toNanos();
    }

    /** Moves the wall clock by {@code offset}, which may be negative. Monotonic time is not affected. */
    public void jumpWallClock(Duration offset) {
        wallClockOffsetMillis += offset.toMillis();
    }

    /** Sets how long an event loop waits before each queued task. The default is 1 to 100 microseconds. */
    public void setEventLoopDelay(Duration min, Duration max) {
        eventLoopDelay = new DelayRange(min, max);
    }

    /** Sets how long each worker task takes, which models disk speed. The default is 0.05 to 3 ms. */
    public void setWorkerDelay(Duration min, Duration max) {
        workerDelay = new DelayRange(min, max);
    }

    /**
     * Declares halts as expected: the process ends and {@code handler} gets the reason and the cause. Without a
     * handler, a halt or a task that throws fails the simulation. An {@link AssertionError} always does.
     */
    public void setHaltHandler(BiConsumer<String, Throwable> handler) {
        haltHandler = handler;
    }

    @Override
    public String toString() {
        return name;
    }

    void halt(String reason, Throwable cause) {
        crash();
        if (haltHandler == null || cause instanceof AssertionError) {
            simulation.recordFailure(name + " halted: " + reason, cause);
        } else {
            BiConsumer<String, Throwable> handler = haltHandler;
            simulation.scheduleNanos(0, () -> handler.accept(reason, cause));
        }
    }

    int getIndex() {
        return index;
    }

    boolean isPoweredOn() {
        return poweredOn;
    }

    long getWallClockOffsetMillis() {
        return wallClockOffsetMillis;
    }

    long getSendDelayNanos() {
        return sendDelayNanos;
    }

    long drawEventLoopDelayNanos() {
        return eventLoopDelay.drawNanos(random);
    }

    long drawWorkerDelayNanos() {
        return workerDelay.drawNanos(random);
    }
}
