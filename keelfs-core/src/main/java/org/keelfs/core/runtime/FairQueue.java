package org.keelfs.core.runtime;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Shares one thread's time equally between flows, whatever their items cost (start-time fair queueing). The items of a
 * flow run in the order of its queue, by default that of their arrival. Not thread-safe.
 *
 * @param <K> identifies a flow
 */
public final class FairQueue<K, T> {
    /** How long {@link #runSlice} starts items, and so how long the thread's other work waits. */
    private static final long SLICE_NANOS = 1_000_000;

    /** Ends a slice and rotates the flows even if the clock does not advance. */
    private static final long MIN_COST_NANOS = 4_000;

    /** A longer item was probably interrupted by a pause of the thread, for which its flow should not pay. */
    private static final long MAX_COST_NANOS = 10_000_000;

    private static final int MAX_IDLE_FLOW_COUNT = 1024;

    private static final class Flow<T> {
        final Queue<T> items;
        long virtualNanos;
        boolean backlogged;

        Flow(Queue<T> items) {
            this.items = items;
        }
    }

    private final LongSupplier nanoClock;
    private final Supplier<Queue<T>> queueFactory;
    private final Map<K, Flow<T>> flowsByKey = new HashMap<>();
    private final Queue<Flow<T>> backloggedFlows =
            new PriorityQueue<>(Comparator.comparingLong(flow -> flow.virtualNanos));
    private long virtualNanos;
    private long maxVirtualNanos;

    public FairQueue(LongSupplier nanoClock) {
        this(nanoClock, ArrayDeque::new);
    }

    /** {@code queueFactory} creates the queue of each flow. */
    public FairQueue(LongSupplier nanoClock, Supplier<Queue<T>> queueFactory) {
        this.nanoClock = nanoClock;
        this.queueFactory = queueFactory;
    }

    /** Queues {@code item}. A running item may call this. */
    public void add(K key, T item) {
        if (flowsByKey.size() > 2 * backloggedFlows.size() + MAX_IDLE_FLOW_COUNT) {
            flowsByKey.values().removeIf(flow -> !flow.backlogged);
        }
        Flow<T> flow = flowsByKey.computeIfAbsent(key, _ -> new Flow<>(queueFactory.get()));
        flow.items.add(item);
        if (!flow.backlogged) {
            flow.backlogged = true;
            flow.virtualNanos = Math.max(flow.virtualNanos, virtualNanos);
            backloggedFlows.add(flow);
        }
    }

    public boolean isEmpty() {
        return backloggedFlows.isEmpty();
    }

    /** Passes items to {@code action} for about a millisecond, and charges each flow the time that its items took. */
    public void runSlice(Consumer<T> action) {
        long startNanos = nanoClock.getAsLong();
        for (long sliceNanos = 0; sliceNanos < SLICE_NANOS && !isEmpty(); ) {
            Flow<T> flow = backloggedFlows.remove();
            virtualNanos = flow.virtualNanos;
            action.accept(flow.items.remove());
            long endNanos = nanoClock.getAsLong();
            long costNanos = Math.clamp(endNanos - startNanos, MIN_COST_NANOS, MAX_COST_NANOS);
            startNanos = endNanos;
            sliceNanos += costNanos;
            flow.virtualNanos += costNanos;
            maxVirtualNanos = Math.max(maxVirtualNanos, flow.virtualNanos);
            flow.backlogged = !flow.items.isEmpty();
            if (flow.backlogged) {
                backloggedFlows.add(flow);
            }
        }
        if (isEmpty()) {
            // No flow is waiting, so none owes another any time.
            virtualNanos = maxVirtualNanos;
        }
    }
}
