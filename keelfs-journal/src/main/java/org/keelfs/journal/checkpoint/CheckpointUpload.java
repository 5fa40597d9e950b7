package org.keelfs.journal.checkpoint;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.runtime.Throttle;
import org.keelfs.journal.proto.CheckpointReply;
import org.keelfs.journal.proto.CheckpointRequest;
import org.keelfs.journal.proto.Chunk;
import org.keelfs.journal.proto.StoredCheckpoint;

/**
 * Writes one checkpoint to each node at that node's own pace, until a majority has it. The others fetch the rest from
 * their peers. Confined to one event loop.
 */
final class CheckpointUpload {
    private static final int CHUNKS_IN_FLIGHT = 3;

    private final NodeRuntime runtime;
    private final EventLoop eventLoop;
    private final Executor sourceThread;
    private final StoredCheckpoint checkpoint;
    /** If false, the upload ends once the chunks are stored. */
    private final boolean commits;

    private final long restoreEpoch;
    private final ChunkSource source;
    private final List<CheckpointChannel> channels;
    private final CompletableFuture<Void> result;
    private final List<String> errors = new ArrayList<>();
    private int successCount;
    private boolean finished;

    CheckpointUpload(
            NodeRuntime runtime,
            EventLoop eventLoop,
            List<CheckpointChannel> channels,
            StoredCheckpoint checkpoint,
            boolean commits,
            long restoreEpoch,
            ChunkSource source,
            CompletableFuture<Void> result) {
        this.runtime = runtime;
        this.eventLoop = eventLoop;
        this.sourceThread = runtime.getBackgroundPool("checkpoint-upload", 1);
        this.channels = channels;
        this.checkpoint = checkpoint;
        this.commits = commits;
        this.restoreEpoch = restoreEpoch;
        this.source = source;
        this.result = result;
    }

    /** {@code targets} also has the joining nodes, which count in no majority. They could lag for good if they only copied from their peers. */
    void start(List<CheckpointChannel> targets, Supplier<Long> bytesPerSecond) {
        Throttle sharedThrottle = new Throttle(runtime.getClock(), () -> bytesPerSecond.get() * targets.size());
        for (CheckpointChannel channel : targets) {
            new NodeUpload(channel, new Throttle(runtime.getClock(), bytesPerSecond), sharedThrottle).start();
        }
    }

    private void finishIfDecided() {
        int majority = channels.size() / 2 + 1;
        if (successCount >= majority) {
            finish(() -> result.complete(null));
        } else if (channels.size() - errors.size() < majority) {
            IOException failure =
                    new IOException("no majority stored checkpoint " + checkpoint.getTransactionId() + ": " + errors);
            finish(() -> result.completeExceptionally(failure));
        }
    }

    private void finish(Runnable completion) {
        if (!finished) {
            finished = true;
            // Passing through the source's thread waits for the reads that are queued on it.
            sourceThread.execute(() -> eventLoop.execute(completion));
        }
    }

    private final class NodeUpload {
        private final CheckpointChannel channel;
        private final Throttle throttle;

        /** Makes the nodes take turns, so that at most one of them delays a log sync at a time. */
        private final Throttle sharedThrottle;

        private final Queue<String> missingKeys = new ArrayDeque<>();
        private int inFlightCount;
        private boolean failed;

        NodeUpload(CheckpointChannel channel, Throttle throttle, Throttle sharedThrottle) {
            this.sharedThrottle = sharedThrottle;
            this.channel = channel;
            this.throttle = throttle;
        }

        void start() {
            call(CheckpointRequest.newBuilder().setBegin(checkpoint), reply -> {
                missingKeys.addAll(reply.getMissingKeysList());
                sendNext();
            });
        }

        private void sendNext() {
            if (missingKeys.isEmpty() && inFlightCount == 0) {
                if (commits) {
                    call(CheckpointRequest.newBuilder().setCommit(checkpoint), _ -> recordSuccess());
                } else {
                    recordSuccess();
                }
            }
            while (!finished && inFlightCount < CHUNKS_IN_FLIGHT && !missingKeys.isEmpty()) {
                String key = missingKeys.remove();
                inFlightCount++;
                sourceThread.execute(() -> readChunk(key));
            }
        }

        private void readChunk(String key) {
            try {
                Chunk chunk = CheckpointProtocol.createChunk(key, source.readChunk(key));
                eventLoop.execute(() ->
                        eventLoop.schedule(throttle.reserve(chunk.getData().size()), () -> awaitTurn(chunk)));
            } catch (IOException | IllegalArgumentException e) {
                eventLoop.execute(() -> recordFailure(e.toString()));
            }
        }

        private void awaitTurn(Chunk chunk) {
            eventLoop.schedule(sharedThrottle.reserve(chunk.getData().size()), () -> sendChunk(chunk));
        }

        private void sendChunk(Chunk chunk) {
            call(CheckpointRequest.newBuilder().setPutChunk(chunk), reply -> {
                inFlightCount--;
                sendNext();
            });
        }

        private void call(CheckpointRequest.Builder request, Consumer<CheckpointReply> successCallback) {
            channel.call(request.setRestoreEpoch(restoreEpoch), reply -> {
                if (failed) {
                    return;
                }
                if (reply.getError().isEmpty()) {
                    successCallback.accept(reply);
                } else {
                    recordFailure(reply.getError());
                }
            });
        }

        private void recordSuccess() {
            successCount += channels.contains(channel) ? 1 : 0;
            finishIfDecided();
        }

        private void recordFailure(String error) {
            if (!failed && channels.contains(channel)) {
                errors.add(error);
                finishIfDecided();
            }
            failed = true;
        }
    }
}
