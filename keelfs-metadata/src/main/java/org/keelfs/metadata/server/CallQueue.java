package org.keelfs.metadata.server;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.keelfs.core.runtime.FairQueue;
import org.keelfs.metadata.api.CallContext;

/**
 * The order in which the apply thread runs calls. Each user's changes are one flow of a {@link FairQueue}, and its queries another.
 * Changes run in the order in which they were due, so the client that an outage has delayed longest goes first (journal/3505).
 * Those of one connection keep the order of their arrival. Not thread-safe.
 */
final class CallQueue<T> {
    private record FlowKey(String user, boolean isChange) {}

    private record Entry<T>(T call, long sessionId, long dueNanos, long sequenceNumber)
            implements Comparable<Entry<T>> {
        @Override
        public int compareTo(Entry<T> other) {
            return Long.signum(
                    dueNanos != other.dueNanos ? dueNanos - other.dueNanos : sequenceNumber - other.sequenceNumber);
        }
    }

    private final FairQueue<FlowKey, Entry<T>> flows;
    private final Long2ObjectMap<Entry<T>> lastChangesBySession = new Long2ObjectOpenHashMap<>();
    private long addedCount;

    CallQueue(LongSupplier nanoClock) {
        flows = new FairQueue<>(nanoClock, PriorityQueue::new);
    }

    void addQuery(T call, CallContext context, long arrivalNanos) {
        flows.add(
                new FlowKey(context.user(), false),
                new Entry<>(call, context.origin().sessionId(), arrivalNanos, addedCount++));
    }

    void addChange(T call, CallContext context, long arrivalNanos) {
        long sessionId = context.origin().sessionId();
        long dueNanos =
                arrivalNanos - TimeUnit.MILLISECONDS.toNanos(context.origin().ageMillis());
        Entry<T> previous = lastChangesBySession.get(sessionId);
        if (previous != null) {
            dueNanos += Math.max(0, previous.dueNanos() - dueNanos);
        }
        Entry<T> entry = new Entry<>(call, sessionId, dueNanos, addedCount++);
        lastChangesBySession.put(sessionId, entry);
        flows.add(new FlowKey(context.user(), true), entry);
    }

    boolean isEmpty() {
        return flows.isEmpty();
    }

    /** See {@link FairQueue#runSlice}. */
    void runSlice(Consumer<T> action) {
        flows.runSlice(entry -> {
            Entry<T> lastChange = lastChangesBySession.get(entry.sessionId());
            if (lastChange != null && lastChange.sequenceNumber() == entry.sequenceNumber()) {
                lastChangesBySession.remove(entry.sessionId());
            }
            action.accept(entry.call());
        });
    }
}
