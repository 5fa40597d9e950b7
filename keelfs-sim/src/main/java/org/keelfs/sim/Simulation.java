package org.keelfs.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs nodes on the calling thread in virtual time. Nothing happens except inside {@link #step} and the methods that
 * call it; between those calls a test may use any node's objects directly.
 *
 * <pre>{@code
 * Simulation simulation = new Simulation(seed);
 * SimulatedNode node = simulation.getNode("journal-0");
 * Server server = new Server(node.start(), node.getAddress());
 * simulation.runUntil(server::isReady);
 * node.losePower();
 * server = new Server(node.start(), node.getAddress());
 * }</pre>
 *
 * <p>Every failure is an {@link AssertionError} that names the seed.
 */
public final class Simulation {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(1);

    private record Event(long dueNanos, long sequenceNumber, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            int order = Long.compare(dueNanos, other.dueNanos);
            return order != 0 ? order : Long.compare(sequenceNumber, other.sequenceNumber);
        }
    }

    private final long seed;
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Map<String, SimulatedNode> nodesByName = new LinkedHashMap<>();
    private final List<Runnable> invariants = new ArrayList<>();
    private long nowNanos;
    private long nextSequenceNumber;
    private long stepCount;
    private long traceHash;
    private @Nullable SimulatedNode currentNode;
    private @Nullable AssertionError failure;

    public Simulation(long seed) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        network = new SimulatedNetwork(this, random.split());
    }

    public long getSeed() {
        return seed;
    }

    /** Returns a new generator derived from the seed, for workloads and fault schedules. */
    public RandomGenerator createRandom() {
        return random.split();
    }

    /** Returns the machine called {@code name}, creating it on first use with an empty disk and no process. */
    public SimulatedNode getNode(String name) {
        return nodesByName.computeIfAbsent(
                name, _ -> new SimulatedNode(this, name, nodesByName.size(), random.split()));
    }

    /** Returns all nodes in order of creation. */
    public List<SimulatedNode> getNodes() {
        return List.copyOf(nodesByName.values());
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    /** Returns the virtual time since the simulation began. */
    public long nowNanos() {
        return nowNanos;
    }

    /** Returns the node whose task is running, or null between tasks. */
    public @Nullable SimulatedNode getCurrentNode() {
        return currentNode;
    }

    public long getStepCount() {
        return stepCount;
    }

    /** Returns a hash of the order and times of all steps so far. Two runs of a deterministic test agree on it. */
    public long getTraceHash() {
        return traceHash;
    }

    /** Runs {@code action} after {@code delay}, outside of any node. */
    public void schedule(Duration delay, Runnable action) {
        scheduleNanos(delay.toNanos(), action);
    }

    /** Runs {@code check} after every step. It reports a violation by throwing. */
    public void addInvariant(Runnable check) {
        invariants.add(check);
    }

    /** Runs the next event, and returns false if there is none. */
    public boolean step() {
        throwIfFailed();
        Event event = events.poll();
        if (event == null) {
            return false;
        }
        nowNanos = event.dueNanos();
        stepCount++;
        traceHash = (traceHash * 31 + nowNanos) * 31 + event.sequenceNumber();
        try {
            event.action().run();
            for (int index = 0; index < invariants.size(); index++) {
                invariants.get(index).run();
            }
        } catch (RuntimeException | AssertionError e) {
            recordFailure(String.valueOf(e.getMessage()), e);
        }
        throwIfFailed();
        return true;
    }

    /** Runs every event that is due within {@code duration}, and advances the time by exactly that much. */
    public void runFor(Duration duration) {
        tryRunUntil(() -> false, duration);
    }

    /** Runs until {@code condition} holds, and fails if that takes more than one virtual minute. */
    public void runUntil(BooleanSupplier condition) {
        runUntil(condition, DEFAULT_TIMEOUT);
    }

    public void runUntil(BooleanSupplier condition, Duration timeout) {
        if (!tryRunUntil(condition, timeout)) {
            throw createFailure("the condition did not hold within " + timeout, null);
        }
    }

    /** Evaluates {@code condition} before each step, and returns false if it did not hold within {@code timeout}. */
    public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
        throwIfFailed();
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            Event next = events.peek();
            if (next == null || next.dueNanos() > deadlineNanos) {
                nowNanos = Math.max(nowNanos, deadlineNanos);
                return condition.getAsBoolean();
            }
            step();
        }
        return true;
    }

    /** Runs until {@code future} is done, and returns its {@link CompletableFuture#join} result. */
    public <T> T awaitResult(CompletableFuture<T> future) {
        runUntil(future::isDone);
        return future.join();
    }

    void setCurrentNode(@Nullable SimulatedNode node) {
        currentNode = node;
    }

    void scheduleNanos(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + Math.max(0, delayNanos), nextSequenceNumber++, action));
    }

    /** Makes the current or next step fail, even if the code under test swallows {@code cause}. */
    void recordFailure(String message, Throwable cause) {
        if (failure == null) {
            failure = createFailure(message, cause);
        }
    }

    private AssertionError createFailure(String message, @Nullable Throwable cause) {
        return new AssertionError(
                "seed %d, step %d, time %.6f s: %s".formatted(seed, stepCount, nowNanos / 1e9, message), cause);
    }

    private void throwIfFailed() {
        if (failure != null) {
            throw failure;
        }
    }
}
