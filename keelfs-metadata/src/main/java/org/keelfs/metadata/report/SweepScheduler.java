package org.keelfs.metadata.report;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.report.proto.FullReportChunk;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.block.BufferedChunk;
import org.keelfs.metadata.block.GroupBuffer;
import org.keelfs.metadata.block.RangeSweep;
import org.keelfs.metadata.block.ReplicaUpdater;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.table.TableMemory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the full reports of a starting server in batches, and decides when to apply each with a {@link RangeSweep}. A larger
 * batch costs less for each replica, and the smallest cost about as much as by volume. So batches follow each other until
 * few nodes remain, and a pause in the arrivals costs nothing later. Thread-safe.
 */
final class SweepScheduler implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SweepScheduler.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);

    /** With this share of the nodes, a batch waits only {@link #SHORT_SILENCE} for the others, and no batch follows. */
    private static final double SUFFICIENT_NODE_SHARE = 0.9;

    private static final Duration SHORT_SILENCE = Duration.ofMillis(20);
    private static final Duration SILENCE = Duration.ofMillis(200);

    /** The longest time for which a chunk that could be applied waits for further ones, in a small table. */
    private static final Duration MAX_DELAY = Duration.ofSeconds(2);

    /** A large table's reports take longer to arrive, and a sweep of some of them takes the processors that receive the rest. */
    private static final long MAX_DELAY_NANOS_PER_SLOT = 30;

    /** An empty batch is given up this long after the block table was loaded, or the previous sweep ended. */
    private static final Duration MAX_EMPTY_DURATION = Duration.ofSeconds(5);

    /** A chunk's entries and bookkeeping wait on the heap, within this limit for each batch. */
    private static final long MAX_HEAP_BYTES = 256 << 20;

    private static final int CHUNK_HEAP_BYTES = 1024;

    /** A report stream with chunks in a batch. Both methods are called on its executor. */
    interface Participant {
        Executor getExecutor();

        /** Claims the stream's chunks in the batch, and leaves their volumes unchanged until {@link #endSweep}. */
        void beginSweep(int batchNumber);

        void endSweep(int batchNumber);
    }

    /** Where a chunk's groups are. */
    record Receipt(int batchNumber, BufferedChunk chunk) {}

    private static final class Batch {
        final int number;
        final GroupBuffer buffer;
        final Set<Participant> participants = new LinkedHashSet<>();
        final AtomicLong heapBytes = new AtomicLong();
        volatile boolean full;
        long firstArrivalNanos;
        long lastArrivalNanos;

        Batch(int number, GroupBuffer buffer) {
            this.number = number;
            this.buffer = buffer;
        }
    }

    private final Clock clock;
    private final EventLoop loop;
    private final List<? extends Executor> threads;
    private final Roster roster;
    private final ReplicaUpdater updater;
    private final TableMemory memory;
    private final long maxBytes;
    private final int rangeBits;
    private final Set<String> finishedNodeNames = ConcurrentHashMap.newKeySet();

    /** Read-locked while a chunk is added to {@link #openBatch}, and write-locked to replace it. */
    private final ReadWriteLock batchLock = new ReentrantReadWriteLock();

    private volatile @Nullable Batch openBatch;

    // Used on the loop only.
    private boolean sweepRunning;
    private Cancellable timer = () -> {};
    private long loadedNanos;
    private long idleSinceNanos;

    SweepScheduler(
            NodeRuntime runtime,
            Configuration configuration,
            List<? extends Executor> threads,
            Roster roster,
            ReplicaUpdater updater,
            TableMemory memory) {
        this.threads = threads;
        this.roster = roster;
        this.updater = updater;
        this.memory = memory;
        clock = runtime.getClock();
        loop = runtime.getEventLoop("report-sweep");
        maxBytes = configuration.get(ReportServerSettings.SWEEP_MEMORY);
        rangeBits = configuration.get(ReportServerSettings.SWEEP_RANGE_BITS);
        openBatch = createBatch(1, maxBytes);
    }

    /** Returns the {@code range_bits} of a welcome: 0 unless chunks are being collected. */
    int getOfferedRangeBits() {
        return openBatch == null ? 0 : rangeBits;
    }

    /** Copies the groups of {@code chunk} into the open batch. Returns null if there is none, or they do not fit. */
    @Nullable
    Receipt tryBuffer(Participant participant, FullReportChunk chunk) {
        batchLock.readLock().lock();
        try {
            Batch batch = openBatch;
            if (batch == null || batch.full) {
                return null;
            }
            long heapBytes = batch.heapBytes.addAndGet(CHUNK_HEAP_BYTES
                    + chunk.getSerializedSize()
                    - chunk.getSlotGroups().size());
            BufferedChunk buffered = heapBytes > MAX_HEAP_BYTES ? null : batch.buffer.tryAdd(chunk.getSlotGroups());
            if (buffered == null) {
                batch.full = true;
                return null;
            }
            recordArrival(batch, participant);
            return new Receipt(batch.number, buffered);
        } finally {
            batchLock.readLock().unlock();
        }
    }

    /** Records that no sweep needs to wait for more chunks of the node. */
    void recordAllChunksSent(String nodeName) {
        if (openBatch != null) {
            finishedNodeNames.add(nodeName);
        }
    }

    /** Lets sweeps start. The block table and the roster are loaded. */
    void onBlocksLoaded() {
        loop.execute(() -> {
            loadedNanos = clock.nowNanos();
            idleSinceNanos = loadedNanos;
            timer = loop.scheduleRepeating(CHECK_INTERVAL, this::checkBatch);
            checkBatch();
        });
    }

    @Override
    public void close() {
        loop.execute(() -> {
            Batch batch = openBatch;
            if (batch != null) {
                replaceBatch(batch, false);
                batch.buffer.close();
            }
        });
    }

    private @Nullable Batch createBatch(int number, long batchBytes) {
        return batchBytes <= 0 ? null : new Batch(number, new GroupBuffer(memory, batchBytes, rangeBits));
    }

    private void recordArrival(Batch batch, Participant participant) {
        synchronized (batch) {
            batch.lastArrivalNanos = clock.nowNanos();
            if (batch.participants.isEmpty()) {
                batch.firstArrivalNanos = batch.lastArrivalNanos;
            }
            batch.participants.add(participant);
        }
    }

    private void checkBatch() {
        Batch batch = openBatch;
        if (batch == null) {
            timer.cancel();
        } else if (!sweepRunning) {
            double nodeShare = computeFinishedNodeShare();
            if (batch.full || nodeShare == 1 || hasWaitedLongEnough(batch, nodeShare)) {
                replaceBatch(batch, nodeShare < SUFFICIENT_NODE_SHARE && hasParticipants(batch));
                startSweep(batch);
            }
        }
    }

    private static boolean hasParticipants(Batch batch) {
        synchronized (batch) {
            return !batch.participants.isEmpty();
        }
    }

    /** Returns the share of the nodes that are neither absent nor lost which have sent all their chunks. */
    private double computeFinishedNodeShare() {
        int expectedCount = 0;
        int finishedCount = 0;
        for (RosterNode node : roster.getNodes()) {
            boolean finished = finishedNodeNames.contains(node.name());
            finishedCount += finished ? 1 : 0;
            expectedCount += finished || !(roster.isAbsent(node.index()) || roster.isLost(node.index())) ? 1 : 0;
        }
        return finishedCount == expectedCount ? 1 : (double) finishedCount / expectedCount;
    }

    private boolean hasWaitedLongEnough(Batch batch, double nodeShare) {
        long nowNanos = clock.nowNanos();
        synchronized (batch) {
            if (batch.participants.isEmpty()) {
                return nowNanos - idleSinceNanos >= MAX_EMPTY_DURATION.toNanos();
            }
            Duration silence = nodeShare >= SUFFICIENT_NODE_SHARE ? SHORT_SILENCE : SILENCE;
            return nowNanos - batch.lastArrivalNanos >= silence.toNanos()
                    || Math.min(nowNanos - batch.firstArrivalNanos, nowNanos - loadedNanos)
                            >= Math.max(MAX_DELAY.toNanos(), MAX_DELAY_NANOS_PER_SLOT * updater.getSlotCount());
        }
    }

    /** Afterwards nothing is added to {@code batch}. The next batch gets the memory that it has left. */
    private void replaceBatch(Batch batch, boolean needsNext) {
        batchLock.writeLock().lock();
        try {
            openBatch = needsNext ? createBatch(batch.number + 1, maxBytes - batch.buffer.getUsedBytes()) : null;
        } finally {
            batchLock.writeLock().unlock();
        }
    }

    private void startSweep(Batch batch) {
        List<Participant> participants = new ArrayList<>(batch.participants);
        if (participants.isEmpty()) {
            batch.buffer.close();
            return;
        }
        sweepRunning = true;
        long startNanos = clock.nowNanos();
        AtomicInteger pendingCount = new AtomicInteger(participants.size());
        for (Participant participant : participants) {
            participant.getExecutor().execute(() -> {
                participant.beginSweep(batch.number);
                if (pendingCount.decrementAndGet() == 0) {
                    RangeSweep.start(
                            updater, batch.buffer, threads, () -> loop.execute(() -> finishSweep(batch, startNanos)));
                }
            });
        }
    }

    private void finishSweep(Batch batch, long startNanos) {
        for (Participant participant : batch.participants) {
            participant.getExecutor().execute(() -> participant.endSweep(batch.number));
        }
        LOGGER.info(
                "Range sweep {} started {} ms after the block table was loaded, and applied {} replicas in {} bytes of {} nodes in {} ms",
                batch.number,
                Duration.ofNanos(startNanos - loadedNanos).toMillis(),
                batch.buffer.getReplicaCount(),
                batch.buffer.getUsedBytes(),
                batch.participants.size(),
                Duration.ofNanos(clock.nowNanos() - startNanos).toMillis());
        batch.buffer.close();
        sweepRunning = false;
        idleSinceNanos = clock.nowNanos();
    }
}
