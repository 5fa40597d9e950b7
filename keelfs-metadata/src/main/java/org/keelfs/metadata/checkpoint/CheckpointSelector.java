package org.keelfs.metadata.checkpoint;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.journal.checkpoint.Checkpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses what a server loads: the newest checkpoint, then each older one, then the log from its start. When all have
 * failed it tries them again with exponential backoff, because the cause can be a journal node that was down. It lives as
 * long as the process, and is used on the apply thread.
 */
public final class CheckpointSelector {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointSelector.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_BACKOFF_POLL_COUNT = 60;

    private final EventLoop applyLoop;
    private final Map<Checkpoint, String> errorsByCheckpoint = new LinkedHashMap<>();
    private boolean wholeLogTried;
    private int backoffPollCount;
    private @Nullable String failure;

    public CheckpointSelector(EventLoop applyLoop) {
        this.applyLoop = applyLoop;
    }

    /** Completes with the checkpoint to load next, or empty to replay the whole log. Never completes after {@code store} closes. */
    public CompletableFuture<Optional<Checkpoint>> selectNext(CheckpointStore store) {
        applyLoop.assertInEventLoop();
        return store.list().thenCompose(checkpoints -> {
            Optional<Checkpoint> candidate = findUntried(checkpoints);
            if (candidate.isPresent() || !wholeLogTried) {
                wholeLogTried |= candidate.isEmpty();
                return CompletableFuture.completedFuture(candidate);
            }
            failure = checkpoints.isEmpty()
                    ? "the journal nodes list no checkpoint"
                    : checkpoints.stream().map(errorsByCheckpoint::get).collect(Collectors.joining("; "));
            backoffPollCount = Math.clamp(4L * backoffPollCount, 1, MAX_BACKOFF_POLL_COUNT);
            LOG.error(
                    "Cannot load the namespace; 'keelfs admin status' names the remedy. Retrying within {} s.",
                    POLL_INTERVAL.multipliedBy(backoffPollCount).toSeconds());
            return awaitRetry(store, backoffPollCount).thenCompose(_ -> {
                clearAttempts();
                return selectNext(store);
            });
        });
    }

    public void recordFailure(Checkpoint checkpoint, Throwable error) {
        Throwable cause =
                error instanceof CompletionException ? Objects.requireNonNullElse(error.getCause(), error) : error;
        String description = "the checkpoint at transaction " + checkpoint.transactionId() + ": "
                + (cause instanceof IOException ? cause.getMessage() : cause);
        LOG.atError().setCause(cause instanceof IOException ? null : cause).log("Cannot load {}", description);
        errorsByCheckpoint.put(checkpoint, description);
    }

    /** Called when the server has caught up with the log. */
    public void recordSuccess() {
        clearAttempts();
        backoffPollCount = 0;
        failure = null;
    }

    /** Returns why nothing could be loaded, from the first time that every choice has failed until a load succeeds. */
    public Optional<String> findFailure() {
        return Optional.ofNullable(failure);
    }

    private void clearAttempts() {
        errorsByCheckpoint.clear();
        wholeLogTried = false;
    }

    private Optional<Checkpoint> findUntried(List<Checkpoint> checkpoints) {
        return checkpoints.stream()
                .filter(checkpoint -> !errorsByCheckpoint.containsKey(checkpoint))
                .findFirst();
    }

    /** Completes after {@code pollCount} polls, or at the first that lists a new checkpoint. */
    private CompletableFuture<Boolean> awaitRetry(CheckpointStore store, int pollCount) {
        CompletableFuture<Boolean> delay = new CompletableFuture<>();
        applyLoop.schedule(POLL_INTERVAL, () -> delay.complete(true));
        return delay.thenCompose(_ -> store.list())
                .thenCompose(checkpoints ->
                        pollCount == 1 || findUntried(checkpoints).isPresent()
                                ? CompletableFuture.completedFuture(true)
                                : awaitRetry(store, pollCount - 1));
    }
}
