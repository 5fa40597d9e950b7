package org.keelfs.metadata.checkpoint;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.checkpoint.Checkpoint;
import org.keelfs.journal.checkpoint.CheckpointClient;

/**
 * Moves one server's durable state to and from the journal nodes, through its local chunk cache.
 *
 * <p>Methods are called on the apply thread, and their futures complete there. At most one of {@link #load},
 * {@link #write} and {@link #refreshCache} runs at a time.
 */
public final class CheckpointStore implements AutoCloseable {
    private interface SnapshotStep {
        /** Returns false once the whole snapshot is written. */
        boolean writePart(StateSnapshot snapshot) throws IOException;
    }

    private final NodeRuntime runtime;
    private final EventLoop applyLoop;
    private final CheckpointLayout layout;
    private final ChunkCache cache;
    private final CheckpointClient client;
    private final CheckpointLoader loader;
    private final Executor writerThread;
    private final LongSupplier chunkIntervalNanos;

    /** The state at the load or the last snapshot, which the next snapshot builds on. */
    private CheckpointImage previousImage = CheckpointImage.EMPTY;

    /** The chunks of the checkpoint that was last loaded, stored or cached, which a restart would read. */
    private List<String> storedKeys = List.of();

    private final AtomicLong submittedTaskCount = new AtomicLong();
    private final AtomicLong finishedTaskCount = new AtomicLong();
    private volatile boolean closed;

    public CheckpointStore(
            NodeRuntime runtime,
            EventLoop applyLoop,
            Configuration configuration,
            List<DurableState> components,
            ChunkCache cache,
            CheckpointClient client) {
        this.runtime = runtime;
        this.applyLoop = applyLoop;
        this.cache = cache;
        this.client = client;
        layout = new CheckpointLayout(components);
        loader = new CheckpointLoader(runtime, layout, cache, client::fetchChunk);
        writerThread = runtime.getBackgroundPool("checkpoint-write", 1);
        Supplier<Long> bandwidth = configuration.watch(CheckpointSettings.CACHE_BANDWIDTH);
        chunkIntervalNanos = () -> layout.getChunkBytes() * 1_000_000_000L / bandwidth.get();
    }

    /** Returns the stored checkpoints, newest first, once a majority of journal nodes have answered. */
    public CompletableFuture<List<Checkpoint>> list() {
        return completeOnApplyThread(client.list());
    }

    /**
     * Loads {@code checkpoint} into state that is still empty. After a failure the state must be discarded. The journal
     * nodes keep it, and the log after it, until {@link #releaseCheckpoint}.
     *
     * @param listener is given each component once it is restored, in order, while the later ones still load
     */
    public CompletableFuture<?> load(Checkpoint checkpoint, Consumer<DurableState> listener) {
        applyLoop.assertInEventLoop();
        try {
            previousImage = layout.parseImage(checkpoint);
        } catch (IOException e) {
            return completeOnApplyThread(CompletableFuture.failedFuture(e));
        }
        storedKeys = checkpoint.chunkKeys();
        client.retainCheckpoint(checkpoint);
        CheckpointImage image = previousImage;
        CompletableFuture<Void> tablesLoaded = CompletableFuture.allOf();
        CompletableFuture<ByteString> restored = loader.readSections(image)
                .thenApply(sections -> callUnchecked(() -> {
                    layout.previewSections(sections);
                    return sections;
                }));
        for (DurableState component : layout.getComponents()) {
            tablesLoaded = tablesLoaded.thenCompose(_ -> loader.loadTables(image, component));
            restored = completeOnApplyThread(restored.thenCombine(tablesLoaded, (sections, _) -> sections))
                    .thenApply(sections -> callUnchecked(() -> {
                        CheckpointLayout.loadSection(component, sections);
                        listener.accept(component);
                        return sections;
                    }));
        }
        return restored.whenComplete((_, _) -> loader.releaseBuffers());
    }

    /**
     * Captures the state now, and stores it on a majority of journal nodes.
     *
     * @param transactionId the last applied transaction
     * @param restoreEpoch that of the journal which holds that transaction
     * @param committed completes when that transaction is known to be committed; nothing is stored before
     */
    public CompletableFuture<?> write(long transactionId, long restoreEpoch, CompletableFuture<?> committed) {
        return write(transactionId, restoreEpoch, committed, StateSnapshot::writeNextChunk);
    }

    /** Like {@link #write}, without a bandwidth limit, for the first checkpoint of a generated state that serves no client. */
    public CompletableFuture<?> writeOnAllCores(long transactionId) {
        previousImage = CheckpointImage.EMPTY;
        return write(transactionId, 0, CompletableFuture.completedFuture(true), snapshot -> {
            snapshot.writeBaseChunks(runtime);
            return snapshot.writeNextChunk();
        });
    }

    private CompletableFuture<?> write(
            long transactionId, long restoreEpoch, CompletableFuture<?> committed, SnapshotStep step) {
        applyLoop.assertInEventLoop();
        int formatVersion = layout.getFormatVersion();
        StateSnapshot snapshot = new StateSnapshot(layout, cache, previousImage);
        // Under sustained load, or after a failure, one write follows another with no refreshCache in between.
        CompletableFuture<?> pruned = pruneCache(Stream.concat(storedKeys.stream(), previousImage.streamTableKeys()));
        // The snapshot has taken the record of changed lines, so if it fails the next one must write everything.
        previousImage = CheckpointImage.EMPTY;
        Supplier<CompletableFuture<Boolean>> writePart = () -> runOnWriter(() -> step.writePart(snapshot))
                .thenCompose(hasNext -> snapshot.getUncachedChunks().isBatchFull()
                        ? committed
                                .thenCompose(_ -> uploadUncachedChunks(snapshot, transactionId, restoreEpoch))
                                .thenApply(_ -> hasNext)
                        : CompletableFuture.completedFuture(hasNext));
        return completeOnApplyThread(pruned.thenCompose(_ -> repeatThrottled(writePart))
                .whenComplete((_, _) -> snapshot.close())
                .thenCompose(_ -> {
                    previousImage = snapshot.getImage();
                    return committed;
                })
                .thenCompose(_ -> {
                    requireOpen();
                    Checkpoint checkpoint = layout.createCheckpoint(transactionId, formatVersion, snapshot.getImage());
                    return completeOnApplyThread(client.write(checkpoint, restoreEpoch, snapshot::readChunk))
                            .thenRun(() -> storedKeys = checkpoint.chunkKeys());
                }));
    }

    /** Lets the journal nodes delete the loaded checkpoint. Call it once the log has been replayed. */
    public void releaseCheckpoint() {
        client.releaseCheckpoint();
    }

    /** Makes the cache hold {@code checkpoint}, so that a restart reads only the local disk. */
    public CompletableFuture<?> refreshCache(Checkpoint checkpoint) {
        applyLoop.assertInEventLoop();
        storedKeys = checkpoint.chunkKeys();
        Iterator<String> keys = storedKeys.iterator();
        return pruneCache(selectRetainedKeys(storedKeys, previousImage))
                .thenCompose(_ -> repeatThrottled(() -> fetchNextMissingChunk(keys)));
    }

    /**
     * Returns {@code newestKeys}, and the keys of {@code ownImage} while half of them are among those. This server's next checkpoint
     * builds on {@code ownImage}, and without one of its layers would rewrite every chunk.
     */
    static Stream<String> selectRetainedKeys(List<String> newestKeys, CheckpointImage ownImage) {
        List<String> ownKeys = ownImage.streamTableKeys().toList();
        long sharedCount =
                ownKeys.stream().filter(Set.copyOf(newestKeys)::contains).count();
        return Stream.concat(
                newestKeys.stream(), 2 * sharedCount >= ownKeys.size() ? ownKeys.stream() : Stream.empty());
    }

    /** Returns the sequence number of the oldest unfinished task on the local cache, or 0 if there is none. */
    long getPendingTaskNumber() {
        long finishedCount = finishedTaskCount.get();
        return submittedTaskCount.get() > finishedCount ? finishedCount + 1 : 0;
    }

    /** Stops the running operation. The tables' memory may be released as soon as this returns. */
    @Override
    public void close() {
        closed = true;
        releaseCheckpoint();
    }

    private CompletableFuture<?> uploadUncachedChunks(StateSnapshot snapshot, long transactionId, long restoreEpoch) {
        UncachedChunks chunks = snapshot.getUncachedChunks();
        return completeOnApplyThread(
                        client.uploadChunks(transactionId, chunks.getKeys(), restoreEpoch, snapshot::readChunk))
                .thenRun(chunks::releaseContents);
    }

    private CompletableFuture<?> pruneCache(Stream<String> keys) {
        Set<String> retainedKeys = keys.collect(Collectors.toSet());
        return runOnWriter(() -> {
            cache.retainOnly(retainedKeys);
            return true;
        });
    }

    private CompletableFuture<Boolean> fetchNextMissingChunk(Iterator<String> keys) {
        return runOnWriter(() -> {
                    while (keys.hasNext()) {
                        String key = keys.next();
                        if (!cache.contains(key)) {
                            return loader.fetchChunk(key)
                                    .thenCompose(contents -> runOnWriter(() -> {
                                        cache.write(key, contents.asReadOnlyByteBuffer());
                                        return true;
                                    }));
                        }
                    }
                    return CompletableFuture.completedFuture(false);
                })
                .thenCompose(fetch -> fetch);
    }

    /** Runs {@code step}, which handles one chunk, at the configured bandwidth until it yields false. */
    private CompletableFuture<Boolean> repeatThrottled(Supplier<CompletableFuture<Boolean>> step) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        runStep(step, result);
        return result;
    }

    private void runStep(Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Boolean> result) {
        long nextStartNanos = runtime.getClock().nowNanos() + chunkIntervalNanos.getAsLong();
        completeOnApplyThread(step.get()).whenComplete((hasNext, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            } else if (hasNext) {
                long delayNanos =
                        Math.max(0, nextStartNanos - runtime.getClock().nowNanos());
                applyLoop.schedule(Duration.ofNanos(delayNanos), () -> runStep(step, result));
            } else {
                result.complete(true);
            }
        });
    }

    private <T> CompletableFuture<T> runOnWriter(Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        submittedTaskCount.incrementAndGet();
        writerThread.execute(() -> {
            try {
                requireOpen();
                result.complete(task.call());
            } catch (Exception e) {
                result.completeExceptionally(e);
            } finally {
                finishedTaskCount.incrementAndGet();
            }
        });
        return completeOnApplyThread(result);
    }

    /** Returns a future with the outcome of {@code future}, which never completes if this store is closed first. */
    private <T> CompletableFuture<T> completeOnApplyThread(CompletableFuture<T> future) {
        CompletableFuture<T> result = new CompletableFuture<>();
        future.whenComplete((value, failure) -> applyLoop.execute(() -> {
            if (closed) {
                return;
            }
            if (failure == null) {
                result.complete(value);
            } else {
                result.completeExceptionally(failure);
            }
        }));
        return result;
    }

    private void requireOpen() {
        if (closed) {
            throw new CancellationException("the checkpoint store is closed");
        }
    }

    private static <T> T callUnchecked(Callable<T> task) {
        try {
            return task.call();
        } catch (Exception e) {
            throw new CompletionException(e);
        }
    }
}
