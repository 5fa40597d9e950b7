package org.keelfs.metadata.server;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the results that one network thread computes in one task, so that they start one journal round and return to that thread with one wake-up.
 * Used on that thread.
 */
final class ResultBatcher {
    private record Batch(ResultConfirmer confirmer, Executor thread, List<LongConsumer> results) {
        void deliverResults(long committedId) {
            thread.execute(() -> results.forEach(result -> result.accept(committedId)));
        }
    }

    private @Nullable Batch openBatch;

    /** Like {@link ResultConfirmer#addResult}, but calls {@code result} on {@code currentThread}. */
    void addResult(ResultConfirmer confirmer, Executor currentThread, LongConsumer result) {
        // A result is valid only in the epoch of its confirmer.
        if (openBatch == null || openBatch.confirmer() != confirmer) {
            Batch batch = new Batch(confirmer, currentThread, new ArrayList<>());
            openBatch = batch;
            currentThread.execute(() -> submitBatch(batch));
        }
        openBatch.results().add(result);
    }

    private void submitBatch(Batch batch) {
        openBatch = null;
        batch.confirmer().addResult(batch::deliverResults);
    }
}
