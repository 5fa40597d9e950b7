package org.keelfs.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.net.Network;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.NodeRuntime;

/** One run of a node's program, from its start until it crashes or halts. */
final class SimulatedProcess implements NodeRuntime, Clock {
    private static final long START_WALL_TIME_MILLIS = 1_800_000_000_000L;
    private static final int PROCESSOR_COUNT = 4;

    private final Simulation simulation;
    private final SimulatedNode node;
    private final SplittableRandom random;
    private final ProcessNetwork network;
    private final Map<String, SimulatedExecutor> eventLoops = new TreeMap<>();
    private final Map<String, SimulatedExecutor> workerPools = new TreeMap<>();
    private final List<Runnable> actionsOnResume = new ArrayList<>();

    /** Differs between processes, so that comparing their monotonic clocks fails. */
    private final long clockOriginNanos;

    /** The interval of simulated time in which the last call of {@link #occupyEventLoop} uses a processor. */
    private long busyStartNanos;

    private long busyEndNanos;
    private long earlierCpuNanos;
    private boolean paused;
    private boolean ended;

    SimulatedProcess(Simulation simulation, SimulatedNode node, SplittableRandom random) {
        this.simulation = simulation;
        this.node = node;
        this.random = random;
        clockOriginNanos = random.nextLong(1L << 50);
        network = new ProcessNetwork(simulation, this);
    }

    @Override
    public Clock getClock() {
        return this;
    }

    @Override
    public long nowNanos() {
        return clockOriginNanos + simulation.nowNanos();
    }

    @Override
    public long wallTimeMillis() {
        return START_WALL_TIME_MILLIS + simulation.nowNanos() / 1_000_000 + node.getWallClockOffsetMillis();
    }

    @Override
    public RandomGenerator createRandom() {
        return random.split();
    }

    @Override
    public Disk getDisk() {
        return node.getDisk();
    }

    @Override
    public Network getNetwork() {
        return network;
    }

    @Override
    public SimulatedExecutor getEventLoop(String name) {
        return eventLoops.computeIfAbsent(
                name, _ -> new SimulatedExecutor(simulation, this, 1, node::drawEventLoopDelayNanos));
    }

    @Override
    public Executor getWorkerPool(String name, int threadCount) {
        return workerPools.computeIfAbsent(
                name, _ -> new SimulatedExecutor(simulation, this, threadCount, node::drawWorkerDelayNanos));
    }

    /** All threads share one clock, which advances only during {@link #occupyEventLoop}. */
    @Override
    public LongSupplier getThreadCpuClock() {
        return () -> earlierCpuNanos + Math.min(simulation.nowNanos(), busyEndNanos) - busyStartNanos;
    }

    @Override
    public int getProcessorCount() {
        return PROCESSOR_COUNT;
    }

    /** Runs the tasks one after another, in random order. */
    @Override
    public void runParallel(int taskCount, IntConsumer task) {
        int[] order = new int[taskCount];
        for (int index = 0; index < taskCount; index++) {
            int other = random.nextInt(index + 1);
            order[index] = order[other];
            order[other] = index;
        }
        RuntimeException failure = null;
        for (int index : order) {
            try {
                task.accept(index);
            } catch (RuntimeException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    @Override
    public Error halt(String reason, Throwable cause) {
        if (!ended) {
            node.halt(reason, cause);
            node.getDisk().setFrozen(true);
        }
        throw new ProcessEndedError(node + " halted: " + reason);
    }

    /** Runs {@code task} as code of this process. */
    void runTask(Runnable task) {
        simulation.setCurrentNode(node);
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            if (!ended) {
                node.halt("a task threw " + e, e);
            } else if (e instanceof AssertionError) {
                throw e;
            }
        } finally {
            node.getDisk().setFrozen(false);
            simulation.setCurrentNode(null);
        }
    }

    SimulatedNode getNode() {
        return node;
    }

    boolean isPaused() {
        return paused;
    }

    boolean hasEnded() {
        return ended;
    }

    void pause() {
        paused = true;
    }

    void occupyEventLoop(String name, Duration duration) {
        getEventLoop(name).stall(duration);
        earlierCpuNanos = getThreadCpuClock().getAsLong();
        busyStartNanos = simulation.nowNanos();
        busyEndNanos = busyStartNanos + duration.toNanos();
    }

    void stallWorkerPool(String name, Duration duration) {
        Objects.requireNonNull(workerPools.get(name), name).stall(duration);
    }

    /** Stalls each event loop and worker pool with a probability of one in {@code ratio}, and returns their names. */
    List<String> stallExecutors(int ratio, Duration duration) {
        List<String> names = new ArrayList<>();
        for (Map<String, SimulatedExecutor> executors : List.of(eventLoops, workerPools)) {
            executors.forEach((name, executor) -> {
                if (random.nextInt(ratio) == 0) {
                    executor.stall(duration);
                    names.add(name);
                }
            });
        }
        return names;
    }

    void resume() {
        paused = false;
        actionsOnResume.forEach(action -> simulation.scheduleNanos(node.drawEventLoopDelayNanos(), action));
        actionsOnResume.clear();
    }

    void runOnResume(Runnable action) {
        actionsOnResume.add(action);
    }

    void end() {
        ended = true;
        actionsOnResume.clear();
        network.closeAll();
    }
}
