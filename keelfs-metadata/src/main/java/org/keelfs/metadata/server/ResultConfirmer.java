package org.keelfs.metadata.server;

import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the results that network threads have computed in one epoch through journal rounds (I1), one round at a time and
 * without the apply thread. Thread-safe.
 */
final class ResultConfirmer {
    /** Below every transaction id, so that the call is queued again. */
    private static final long UNCONFIRMED = -1;

    private record Stack(LongConsumer result, @Nullable Stack next) {}

    private final Consumer<LongConsumer> roundStarter;

    private final AtomicReference<@Nullable Stack> waiting = new AtomicReference<>();
    private @Nullable Stack inFlight;
    private boolean closed;

    ResultConfirmer(Consumer<LongConsumer> roundStarter) {
        this.roundStarter = roundStarter;
    }

    /** Calls {@code result} on any thread with the highest transaction id on which it may depend. It must only queue a task. */
    void addResult(LongConsumer result) {
        if (waiting.getAndUpdate(next -> new Stack(result, next)) == null) {
            startRound();
        }
    }

    /** Returns the results that wait for the next round unconfirmed. */
    void returnWaitingResults() {
        deliverResults(waiting.getAndSet(null), UNCONFIRMED);
    }

    /** Returns every result unconfirmed, from now on. */
    synchronized void close() {
        closed = true;
        finishRound(UNCONFIRMED);
    }

    private synchronized void startRound() {
        if (closed) {
            returnWaitingResults();
        } else if (inFlight == null) {
            inFlight = waiting.getAndSet(null);
            if (inFlight != null) {
                roundStarter.accept(this::finishRound);
            }
        }
    }

    private synchronized void finishRound(long transactionId) {
        deliverResults(inFlight, transactionId);
        inFlight = null;
        startRound();
    }

    private static void deliverResults(@Nullable Stack results, long transactionId) {
        for (Stack rest = results; rest != null; rest = rest.next()) {
            rest.result().accept(transactionId);
        }
    }
}
