package org.keelfs.journal.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.disk.DamagedFileException;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.proto.StoredNodeState;
import org.keelfs.journal.protocol.LogProtocol;
import org.keelfs.journal.protocol.Positions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A journal node's log. A change takes effect in the index at once, and on disk with the next {@link #flush}. After
 * {@link #open} it is confined to one event loop.
 */
public final class SegmentedLog {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentedLog.class);
    private static final long MAX_SEGMENT_BYTES = 1 << 30;
    private static final int PREALLOCATIONS_PER_SEGMENT = 64;

    /** Durably records what {@link #open} is about to remove from the end of the log. */
    public interface TailListener {
        /** {@code isDamaged} says that no crash explains it, so that it may have held acknowledged batches. */
        void onTailRemoval(boolean isDamaged) throws IOException;
    }

    private final EventLoop eventLoop;
    private final Executor readerPool;
    private final long segmentBytes;
    private final FrameCodec codec;
    private final SegmentFiles files;
    private final WriteQueue writeQueue;
    private final NavigableMap<Long, Segment> segmentsByBase = new TreeMap<>();
    private final NavigableMap<Long, DamagedRange> damageByFirstId = new TreeMap<>();
    private Position last = Positions.ORIGIN;
    private Position durable = Positions.ORIGIN;
    private boolean tailUnreadable;
    private boolean tailRemoved;
    /** Invalidates the reads and flushes that began before a truncation. */
    private long truncationCount;

    private Consumer<DamagedRange> damageListener = _ -> {};

    private SegmentedLog(
            NodeRuntime runtime, EventLoop eventLoop, Disk disk, Path directory, long frameSalt, long segmentBytes) {
        this.eventLoop = eventLoop;
        this.readerPool = runtime.getWorkerPool("journal-read", 2);
        this.segmentBytes = Math.min(segmentBytes, MAX_SEGMENT_BYTES);
        this.codec = new FrameCodec(frameSalt);
        this.files = new SegmentFiles(disk, directory, codec, (int) (this.segmentBytes / PREALLOCATIONS_PER_SEGMENT));
        this.writeQueue = new WriteQueue(runtime, eventLoop, files::sync);
    }

    /**
     * Verifies and indexes the log in {@code directory}, removes a torn tail, and syncs the rest. It blocks.
     */
    public static SegmentedLog open(
            NodeRuntime runtime,
            EventLoop eventLoop,
            Disk disk,
            Path directory,
            StoredNodeState state,
            long segmentBytes,
            TailListener tailListener)
            throws IOException {
        disk.syncDirectory(directory);
        SegmentedLog log = new SegmentedLog(runtime, eventLoop, disk, directory, state.getFrameSalt(), segmentBytes);
        List<Position> bases = log.prepareFiles(state, tailListener);
        for (int index = 0; index < bases.size(); index++) {
            Path file = log.files.getPath(bases.get(index));
            try {
                log.loadSegment(
                        disk,
                        bases.get(index),
                        index + 1 < bases.size() ? bases.get(index + 1) : null,
                        state.getCommitted().getTransactionId());
            } catch (IOException e) {
                throw new IOException("cannot load " + file + ": " + e.getMessage(), e);
            }
        }
        if (log.tailRemoved) {
            tailListener.onTailRemoval(log.tailUnreadable);
        }
        Segment current = log.getCurrentSegment();
        log.files.resume(current.getBase(), current.getEndOffset());
        log.last = current.getEnd();
        log.durable = log.last;
        return log;
    }

    /** Returns whether {@link #open} found a broken end of the log. Damage to the last synced frames looks like a torn write. */
    public boolean hasRemovedTail() {
        return tailRemoved;
    }

    /** Returns the queue that orders other durable changes with those of the log. */
    public WriteQueue getWriteQueue() {
        return writeQueue;
    }

    /** Sets what is told of each damaged range that a {@link #read} finds, before the read's callback. */
    public void setDamageListener(Consumer<DamagedRange> listener) {
        damageListener = listener;
    }

    /** Returns the position before the first batch. */
    public Position getBase() {
        return segmentsByBase.firstEntry().getValue().getBase();
    }

    public Position getLast() {
        return last;
    }

    public Position getDurable() {
        return durable;
    }

    /** Returns whether {@code position} is the base or the end of a batch, durable or not. */
    public boolean contains(Position position) {
        long transactionId = position.getTransactionId();
        if (transactionId < getBase().getTransactionId() || transactionId >= last.getTransactionId()) {
            return position.equals(last);
        }
        return findPositionBefore(transactionId + 1).equals(position);
    }

    /** Returns the position before the batch that holds {@code transactionId}. */
    public Position findPositionBefore(long transactionId) {
        Segment segment = findSegment(transactionId);
        return segment.getPositionBefore(segment.findEntry(transactionId));
    }

    public boolean containsDurably(Position position) {
        return position.getTransactionId() <= durable.getTransactionId() && contains(position);
    }

    /** Appends a batch that follows {@link #getLast}. */
    public void append(Batch batch) {
        if (getCurrentSegment().getEndOffset() >= segmentBytes) {
            startSegment(last);
        }
        Segment segment = getCurrentSegment();
        last = Positions.getEnd(batch);
        segment.addEntry(last, segment.getEndOffset() + FrameCodec.getFrameBytes(batch));
        writeQueue.add(() -> files.append(batch));
    }

    /** Removes the batches after {@code position}, which the log must contain. */
    public void truncateAfter(Position position) {
        long firstRemovedId = position.getTransactionId() + 1;
        Segment segment = findSegment(firstRemovedId);
        // Newest first, so that a crash leaves a prefix of the log.
        while (!segment.getBase().equals(getCurrentSegment().getBase())) {
            deleteSegment(getCurrentSegment());
        }
        segment.removeEntries(segment.findEntry(firstRemovedId), segment.getEntryCount());
        long endOffset = segment.getEndOffset();
        writeQueue.add(() -> files.resume(segment.getBase(), endOffset));
        damageByFirstId.tailMap(firstRemovedId).clear();
        truncationCount++;
        last = position;
        if (durable.getTransactionId() > position.getTransactionId()) {
            durable = position;
        }
    }

    /** Returns the base that the log has once the segments that end by {@code transactionId} are deleted. */
    public Position findTrimBase(long transactionId) {
        return transactionId < getBase().getTransactionId()
                ? getBase()
                : findSegment(transactionId + 1).getBase();
    }

    /**
     * Deletes the segments before {@code base}, whose state file must be queued already. {@code base} is either a result
     * of {@link #findTrimBase}, or after the end of the log, which then continues from there.
     */
    public void advanceBase(Position base) {
        if (base.getTransactionId() > last.getTransactionId()) {
            startSegment(base);
            last = base;
        }
        while (getBase().getTransactionId() < base.getTransactionId()) {
            deleteSegment(segmentsByBase.firstEntry().getValue());
        }
        damageByFirstId.headMap(base.getTransactionId(), true).clear();
    }

    /** Runs {@code callback} once every change so far is durable. */
    public void flush(Runnable callback) {
        Position flushed = last;
        long expectedTruncationCount = truncationCount;
        writeQueue.flush(() -> {
            if (truncationCount == expectedTruncationCount) {
                durable = flushed;
            }
            callback.run();
        });
    }

    /**
     * Reads durable batches, from the one that contains {@code fromTransactionId} to at most {@code lastTransactionId}.
     * The result is empty if the first is damaged, or was removed meanwhile.
     */
    public void read(long fromTransactionId, long lastTransactionId, Consumer<List<Batch>> callback) {
        Segment segment = findSegment(fromTransactionId);
        int firstIndex = segment.findEntry(fromTransactionId);
        Position previous = segment.getPositionBefore(firstIndex);
        Long damagedId = damageByFirstId.higherKey(previous.getTransactionId());
        int limitIndex =
                segment.findEntry(Math.min(lastTransactionId + 1, damagedId == null ? Long.MAX_VALUE : damagedId));
        long offset = segment.getOffset(firstIndex);
        int endIndex = firstIndex;
        while (endIndex < limitIndex && segment.getOffset(endIndex) - offset < LogProtocol.TARGET_MESSAGE_BYTES) {
            endIndex++;
        }
        int byteCount = Math.toIntExact(segment.getOffset(endIndex) - offset);
        int expectedBatchCount = endIndex - firstIndex;
        long expectedTruncationCount = truncationCount;
        readerPool.execute(() -> {
            List<Batch> batches = readFile(segment.getBase(), offset, byteCount);
            eventLoop.execute(() -> {
                if (truncationCount != expectedTruncationCount) {
                    callback.accept(List.of());
                    return;
                }
                if (batches.size() < expectedBatchCount) {
                    recordDamageAfter(batches.isEmpty() ? previous : Positions.getEnd(batches.getLast()));
                }
                callback.accept(batches);
            });
        });
    }

    /** Returns the damaged ranges in log order. */
    public List<DamagedRange> getDamagedRanges() {
        return List.copyOf(damageByFirstId.values());
    }

    public boolean hasDamageAfter(Position position) {
        return Optional.ofNullable(damageByFirstId.lastEntry())
                .filter(entry -> entry.getValue().end().getTransactionId() > position.getTransactionId())
                .isPresent();
    }

    /** Rewrites {@code range} in place with its {@code batches}, unless it has been removed, and runs the callback. */
    public void repair(DamagedRange range, List<Batch> batches, Runnable callback) {
        long firstId = range.getFirstTransactionId();
        if (range.equals(damageByFirstId.get(firstId))) {
            Segment segment = findSegment(firstId);
            long offset = segment.getOffset(segment.findEntry(firstId));
            writeQueue.add(() -> files.overwrite(segment.getBase(), offset, batches));
        }
        flush(() -> {
            if (damageByFirstId.remove(firstId, range)) {
                Segment segment = findSegment(firstId);
                segment.replaceEntry(segment.findEntry(firstId), batches);
                LOG.info("Repaired transactions {} to {}", firstId, range.end().getTransactionId());
            }
            callback.run();
        });
    }

    /** Queues the closing of the current file. */
    public void close() {
        writeQueue.add(files::close);
    }

    /** Completes an interrupted {@link #advanceBase}, takes out the last files in which no frame verifies, and returns the bases of the remaining files. */
    private List<Position> prepareFiles(StoredNodeState state, TailListener tailListener) throws IOException {
        Position logBase = state.getLogBase();
        List<Position> bases = new ArrayList<>();
        for (Position base : files.listBases()) {
            if (base.getTransactionId() < logBase.getTransactionId()) {
                files.delete(base);
            } else {
                bases.add(base);
            }
        }
        while (!bases.isEmpty() && files.isUnrecognizable(bases.getLast())) {
            tailRemoved = true;
            tailListener.onTailRemoval(true);
            Path keptPath = files.keepAsDamaged(bases.removeLast());
            LOG.error("No frame of a segment verifies. It is kept as {}, and the log is fetched again.", keptPath);
        }
        if (bases.isEmpty() && state.getPromisedEpoch() > 0) {
            tailRemoved = true;
            tailListener.onTailRemoval(false);
        }
        if (bases.isEmpty() || !bases.getFirst().equals(logBase)) {
            files.create(logBase);
            bases.addFirst(logBase);
        }
        return bases;
    }

    private void loadSegment(Disk disk, Position base, @Nullable Position nextBase, long committedTransactionId)
            throws IOException {
        SegmentScanner.Result result;
        long unreadableEndOffset = 0;
        try {
            result = files.scanSegment(base, nextBase, committedTransactionId);
        } catch (DamagedFileException e) {
            unreadableEndOffset = SegmentSalvager.salvageSegment(disk, files.getPath(base));
            result = files.scanSegment(base, nextBase, committedTransactionId);
        }
        Segment segment = result.segment();
        segmentsByBase.put(base.getTransactionId(), segment);
        result.damagedRanges().forEach(range -> recordDamage(segment, range));
        if (nextBase == null) {
            tailUnreadable = unreadableEndOffset > segment.getEndOffset();
            tailRemoved |= tailUnreadable || result.hasBrokenTail();
            files.rewriteRange(base, result.syncedBytes(), segment.getEndOffset());
        } else if (!result.hasBrokenTail()) {
            // A crash has interrupted the creation of the next segment.
            files.removePadding(base, segment.getEndOffset());
        }
    }

    private List<Batch> readFile(Position base, long offset, int byteCount) {
        try {
            return files.read(base, offset, byteCount);
        } catch (IOException e) {
            LOG.warn(
                    "Cannot read {} bytes at offset {} of {}: {}",
                    byteCount,
                    offset,
                    files.getPath(base),
                    e.toString());
            return List.of();
        }
    }

    private void recordDamageAfter(Position previous) {
        if (contains(previous)) {
            long firstId = previous.getTransactionId() + 1;
            Segment segment = findSegment(firstId);
            recordDamage(
                    segment, new DamagedRange(previous, segment.getPositionBefore(segment.findEntry(firstId) + 1)));
        }
    }

    private void recordDamage(Segment segment, DamagedRange range) {
        LOG.error(
                "Transactions {} to {} in {} are damaged, and will be fetched from another journal node",
                range.getFirstTransactionId(),
                range.end().getTransactionId(),
                files.getPath(segment.getBase()));
        damageByFirstId.put(range.getFirstTransactionId(), range);
        damageListener.accept(range);
    }

    private Segment findSegment(long transactionId) {
        return Objects.requireNonNull(segmentsByBase.lowerEntry(transactionId)).getValue();
    }

    private Segment getCurrentSegment() {
        return segmentsByBase.lastEntry().getValue();
    }

    private void startSegment(Position base) {
        segmentsByBase.put(base.getTransactionId(), new Segment(base));
        writeQueue.add(() -> files.create(base));
    }

    private void deleteSegment(Segment segment) {
        segmentsByBase.remove(segment.getBase().getTransactionId());
        writeQueue.add(() -> files.delete(segment.getBase()));
    }
}
