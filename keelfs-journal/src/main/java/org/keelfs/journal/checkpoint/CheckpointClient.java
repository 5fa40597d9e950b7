package org.keelfs.journal.checkpoint;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.JournalSettings;
import org.keelfs.journal.proto.CheckpointReply;
import org.keelfs.journal.proto.CheckpointRequest;
import org.keelfs.journal.proto.StoredCheckpoint;

/**
 * Writes and fetches checkpoints. Every method is thread-safe. Futures complete on the client's own event loop, so
 * their dependents must not block; they fail with {@link IOException}.
 */
public final class CheckpointClient implements AutoCloseable {
    public static final int MAX_CHUNK_BYTES = 16 << 20;

    static final String EVENT_LOOP_NAME = "checkpoint-network";
    private static final int FETCHES_PER_NODE = 4;
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    /** Bounds the journal's disk space that a reader holds if it hangs. */
    private static final Duration MAX_RETENTION = Duration.ofMinutes(30);

    private final NodeRuntime runtime;
    private final EventLoop eventLoop;
    private final long bytesPerSecond;
    private final List<CheckpointChannel> channels;
    private final Cancellable timeoutCheck;
    private final Queue<Fetch> waitingFetches = new ArrayDeque<>();
    private Cancellable retentionTimer = () -> {};
    private int runningFetchCount;
    private boolean closed;

    private record Fetch(
            String key, List<CheckpointChannel> untried, List<String> errors, CompletableFuture<ByteString> result) {}

    public CheckpointClient(NodeRuntime runtime, Configuration configuration) {
        this.runtime = runtime;
        this.eventLoop = runtime.getEventLoop(EVENT_LOOP_NAME);
        this.bytesPerSecond = configuration.get(JournalSettings.CHECKPOINT_BANDWIDTH);
        this.channels = configuration.get(ClusterSettings.JOURNAL_NODES).stream()
                .map(address -> new CheckpointChannel(runtime.getNetwork(), eventLoop, address))
                .toList();
        this.timeoutCheck = eventLoop.scheduleRepeating(
                Duration.ofSeconds(1), () -> channels.forEach(CheckpointChannel::checkTimeout));
    }

    /** Returns the checkpoints that a majority of nodes list, newest first. It retries until a majority answers with one namespace id. */
    public CompletableFuture<List<Checkpoint>> list() {
        return list(Duration.ZERO);
    }

    /** Like {@link #list()}, but it collects answers for at least {@code minDuration}. */
    public CompletableFuture<List<Checkpoint>> list(Duration minDuration) {
        long earliestNanos = runtime.getClock().nowNanos() + minDuration.toNanos();
        CompletableFuture<List<Checkpoint>> result = new CompletableFuture<>();
        eventLoop.execute(() -> {
            Map<CheckpointChannel, CheckpointReply> replies = new LinkedHashMap<>();
            channels.forEach(channel -> listUntilAnswered(channel, replies, earliestNanos, result));
        });
        return result;
    }

    /** Asks the nodes to keep the chunks of {@code checkpoint} and the log after it, until {@link #releaseCheckpoint}. */
    public void retainCheckpoint(Checkpoint checkpoint) {
        setRetainedCheckpoint(CheckpointProtocol.encode(checkpoint));
    }

    public void releaseCheckpoint() {
        setRetainedCheckpoint(StoredCheckpoint.getDefaultInstance());
    }

    /** Fetches a chunk from any node that has it intact. Any number of fetches may be requested at once. */
    public CompletableFuture<ByteString> fetchChunk(String key) {
        Fetch fetch = new Fetch(key, new ArrayList<>(channels), new ArrayList<>(), new CompletableFuture<>());
        eventLoop.execute(() -> {
            waitingFetches.add(fetch);
            startFetches();
        });
        return fetch.result();
    }

    /**
     * Stores {@code checkpoint} durably on a majority of nodes. Start a write only after the previous one has completed.
     *
     * @param restoreEpoch that of the journal whose state {@code checkpoint} holds; other nodes refuse the upload
     * @throws IllegalArgumentException if the checkpoint exceeds a limit
     */
    public CompletableFuture<Void> write(Checkpoint checkpoint, long restoreEpoch, ChunkSource source) {
        StoredCheckpoint stored = CheckpointProtocol.encode(checkpoint);
        CheckpointProtocol.validateCheckpoint(stored);
        CompletableFuture<Void> result = new CompletableFuture<>();
        eventLoop.execute(() -> new CheckpointUpload(runtime, eventLoop, channels, stored, restoreEpoch, source, result)
                .start(bytesPerSecond));
        return result;
    }

    /** Closes the connections. Pending operations fail. */
    @Override
    public void close() {
        eventLoop.execute(() -> {
            closed = true;
            timeoutCheck.cancel();
            retentionTimer.cancel();
            channels.forEach(CheckpointChannel::close);
        });
    }

    /** Asks each idle node once for its checkpoints after {@code transactionId}. Call it on the event loop. */
    void pollNodes(long transactionId, Consumer<CheckpointReply> callback) {
        for (CheckpointChannel channel : channels) {
            if (channel.getPendingCallCount() == 0) {
                channel.call(CheckpointRequest.newBuilder().setListAfter(transactionId), callback);
            }
        }
    }

    private void setRetainedCheckpoint(StoredCheckpoint checkpoint) {
        eventLoop.execute(() -> {
            retentionTimer.cancel();
            if (checkpoint.getTransactionId() != 0) {
                retentionTimer = eventLoop.schedule(MAX_RETENTION, this::releaseCheckpoint);
            }
            channels.forEach(channel -> channel.setRetainedCheckpoint(checkpoint));
        });
    }

    private void listUntilAnswered(
            CheckpointChannel channel,
            Map<CheckpointChannel, CheckpointReply> replies,
            long earliestNanos,
            CompletableFuture<List<Checkpoint>> result) {
        if (closed) {
            result.completeExceptionally(new IOException("the checkpoint client is closed"));
        }
        if (result.isDone()) {
            return;
        }
        channel.call(CheckpointRequest.newBuilder().setListAfter(0), reply -> {
            if (reply.getError().isEmpty()) {
                replies.put(channel, reply);
            }
            List<CheckpointReply> matchingReplies = replies.values().stream()
                    .filter(other -> other.getNamespaceId() == reply.getNamespaceId())
                    .toList();
            if (matchingReplies.size() > channels.size() / 2
                    && runtime.getClock().nowNanos() - earliestNanos >= 0) {
                channels.forEach(other -> other.setNamespaceId(reply.getNamespaceId()));
                result.complete(mergeListings(matchingReplies));
            } else {
                // Also after an answer, because the node may not have stored the namespace id yet.
                eventLoop.schedule(RETRY_DELAY, () -> listUntilAnswered(channel, replies, earliestNanos, result));
            }
        });
    }

    private static List<Checkpoint> mergeListings(List<CheckpointReply> replies) {
        long restoreEpoch = replies.stream()
                .mapToLong(CheckpointReply::getRestoreEpoch)
                .max()
                .orElseThrow();
        return replies.stream()
                .filter(reply -> reply.getRestoreEpoch() == restoreEpoch)
                .flatMap(reply -> reply.getCheckpointsList().stream())
                .map(CheckpointProtocol::decode)
                .distinct()
                .sorted(Comparator.comparingLong(Checkpoint::transactionId).reversed())
                .toList();
    }

    private void startFetches() {
        while (runningFetchCount < FETCHES_PER_NODE * channels.size() && !waitingFetches.isEmpty()) {
            runningFetchCount++;
            fetchFromNextNode(waitingFetches.remove());
        }
    }

    private void fetchFromNextNode(Fetch fetch) {
        CheckpointChannel channel = fetch.untried().stream()
                .min(Comparator.comparing((CheckpointChannel candidate) -> !candidate.isResponsive())
                        .thenComparingInt(CheckpointChannel::getPendingCallCount))
                .orElseThrow();
        fetch.untried().remove(channel);
        channel.call(CheckpointRequest.newBuilder().setGetChunk(fetch.key()), reply -> {
            if (reply.hasChunk() && CheckpointProtocol.isIntact(reply.getChunk(), fetch.key())) {
                fetch.result().complete(reply.getChunk().getData());
            } else {
                fetch.errors().add(reply.getError().isEmpty() ? "damaged in transit" : reply.getError());
                if (!fetch.untried().isEmpty()) {
                    fetchFromNextNode(fetch);
                    return;
                }
                fetch.result()
                        .completeExceptionally(new IOException(
                                "no journal node returned chunk '" + fetch.key() + "': " + fetch.errors()));
            }
            runningFetchCount--;
            startFetches();
        });
    }
}
