package org.keelfs.journal.checkpoint;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.MemberRegistry;
import org.keelfs.core.member.proto.Membership;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.runtime.Throttle;
import org.keelfs.journal.JournalSettings;
import org.keelfs.journal.proto.CheckpointReply;
import org.keelfs.journal.proto.CheckpointRequest;
import org.keelfs.journal.proto.JournalIdentity;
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
    private final Supplier<Long> bytesPerSecond;
    private final MemberRegistry members;
    private final CheckpointChannels channels;
    private final Cancellable timeoutCheck;
    private final Queue<Fetch> waitingFetches = new ArrayDeque<>();
    private Cancellable retentionTimer = () -> {};
    private int runningFetchCount;
    private boolean closed;

    private record Fetch(
            String key, List<CheckpointChannel> untried, List<String> errors, CompletableFuture<ByteString> result) {}

    /** The state of one {@link #list} call. */
    private record Listing(
            Set<CheckpointChannel> asked,
            Map<CheckpointChannel, CheckpointReply> replies,
            long earliestNanos,
            CompletableFuture<List<Checkpoint>> result) {}

    /** Creates a client of the configured nodes, for a cluster whose members do not change. */
    public CheckpointClient(NodeRuntime runtime, Configuration configuration) {
        this(runtime, configuration, new MemberRegistry(configuration));
    }

    public CheckpointClient(NodeRuntime runtime, Configuration configuration, MemberRegistry members) {
        this.members = members;
        this.runtime = runtime;
        this.eventLoop = runtime.getEventLoop(EVENT_LOOP_NAME);
        this.bytesPerSecond = configuration.watch(JournalSettings.CHECKPOINT_BANDWIDTH);
        this.channels = new CheckpointChannels(runtime.getNetwork(), eventLoop, members);
        this.timeoutCheck = eventLoop.scheduleRepeating(
                Duration.ofSeconds(1), () -> channels.getAll().forEach(CheckpointChannel::checkTimeout));
    }

    /** Returns the checkpoints that a majority of nodes list, newest first. It retries until a majority answers with one namespace id. */
    public CompletableFuture<List<Checkpoint>> list() {
        return list(Duration.ZERO);
    }

    /** Like {@link #list()}, but it collects answers for at least {@code minDuration}. */
    public CompletableFuture<List<Checkpoint>> list(Duration minDuration) {
        long earliestNanos = runtime.getClock().nowNanos() + minDuration.toNanos();
        CompletableFuture<List<Checkpoint>> result = new CompletableFuture<>();
        eventLoop.execute(
                () -> askNewNodes(new Listing(new HashSet<>(), new LinkedHashMap<>(), earliestNanos, result)));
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
        Fetch fetch = new Fetch(key, new ArrayList<>(), new ArrayList<>(), new CompletableFuture<>());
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
        StoredCheckpoint.Builder builder = CheckpointProtocol.encode(checkpoint).toBuilder();
        Membership membership = members.getMembers().membership();
        StoredCheckpoint stored = (membership.getVersion() == 0 ? builder : builder.setMembership(membership)).build();
        return startUpload(stored, true, restoreEpoch, source);
    }

    /**
     * Stores some chunks of a later {@link #write} on a majority of nodes. The nodes keep them until this client's next upload, so
     * {@code keys} must include those of the earlier calls. Only a node that has missed one of those asks {@code source} for it.
     */
    public CompletableFuture<Void> uploadChunks(
            long transactionId, List<String> keys, long restoreEpoch, ChunkSource source) {
        StoredCheckpoint partial = CheckpointProtocol.encode(new Checkpoint(transactionId, ByteString.EMPTY, keys));
        return startUpload(partial, false, restoreEpoch, source);
    }

    private CompletableFuture<Void> startUpload(
            StoredCheckpoint stored, boolean commits, long restoreEpoch, ChunkSource source) {
        CheckpointProtocol.validateCheckpoint(stored);
        CompletableFuture<Void> result = new CompletableFuture<>();
        eventLoop.execute(() -> new CheckpointUpload(
                        runtime, eventLoop, channels.getVoters(), stored, commits, restoreEpoch, source, result)
                .start(channels.getAll(), bytesPerSecond));
        return result;
    }

    /** Copies the newest checkpoint of the node {@code sourceIndex} to the node {@code targetIndex}. Run one copy to a node at a time. */
    public CompletableFuture<Void> relayCheckpoint(int sourceIndex, int targetIndex, JournalIdentity identity) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        eventLoop.execute(() -> {
            channels.setNamespaceId(identity.getNamespaceId());
            CheckpointChannel source = channels.findChannel(sourceIndex);
            CheckpointChannel target = channels.findChannel(targetIndex);
            if (source == null || target == null) {
                result.completeExceptionally(
                        new IOException("journal-" + sourceIndex + " or journal-" + targetIndex + " is no member"));
            } else {
                Throttle throttle = new Throttle(runtime.getClock(), bytesPerSecond);
                new CheckpointRelay(eventLoop, source, target, identity, throttle, result).start();
            }
        });
        return result;
    }

    /** Closes the connections. Pending operations fail. */
    @Override
    public void close() {
        eventLoop.execute(() -> {
            closed = true;
            timeoutCheck.cancel();
            retentionTimer.cancel();
            channels.close();
        });
    }

    /** Asks each idle node once for its checkpoints after {@code transactionId}. Call it on the event loop. */
    void pollNodes(long transactionId, Consumer<CheckpointReply> callback) {
        for (CheckpointChannel channel : channels.getVoters()) {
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
            channels.setRetainedCheckpoint(checkpoint);
        });
    }

    private void askNewNodes(Listing listing) {
        for (CheckpointChannel channel : channels.getVoters()) {
            if (listing.asked().add(channel)) {
                listUntilAnswered(channel, listing);
            }
        }
    }

    private void listUntilAnswered(CheckpointChannel channel, Listing listing) {
        Map<CheckpointChannel, CheckpointReply> replies = listing.replies();
        CompletableFuture<List<Checkpoint>> result = listing.result();
        if (closed) {
            result.completeExceptionally(new IOException("the checkpoint client is closed"));
        }
        if (result.isDone()) {
            return;
        }
        askNewNodes(listing);
        if (!channels.getVoters().contains(channel)) {
            // An outdated membership can hide a configured node for a while.
            listing.asked().remove(channel);
            return;
        }
        channel.call(CheckpointRequest.newBuilder().setListAfter(0), reply -> {
            if (reply.getError().isEmpty()) {
                replies.put(channel, reply);
            }
            List<CheckpointChannel> current = channels.getVoters();
            replies.keySet().retainAll(current);
            List<CheckpointReply> matchingReplies = replies.values().stream()
                    .filter(other -> other.getNamespaceId() == reply.getNamespaceId())
                    .toList();
            if (matchingReplies.size() > current.size() / 2
                    && runtime.getClock().nowNanos() - listing.earliestNanos() >= 0) {
                channels.setNamespaceId(reply.getNamespaceId());
                matchingReplies.forEach(this::offerMemberships);
                result.complete(mergeListings(matchingReplies));
            } else {
                // Also after an answer, because the node may not have stored the namespace id yet.
                eventLoop.schedule(RETRY_DELAY, () -> listUntilAnswered(channel, listing));
            }
        });
    }

    /** A server that starts from a checkpoint never reads the memberships before it. */
    private void offerMemberships(CheckpointReply reply) {
        reply.getCheckpointsList().forEach(checkpoint -> members.offerMembership(checkpoint.getMembership()));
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
        List<CheckpointChannel> current = channels.getVoters();
        while (runningFetchCount < FETCHES_PER_NODE * current.size() && !waitingFetches.isEmpty()) {
            runningFetchCount++;
            Fetch fetch = waitingFetches.remove();
            fetch.untried().addAll(current);
            fetchFromNextNode(fetch);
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
