package org.keelfs.storage.order;

import com.google.common.collect.MinMaxPriorityQueue;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.TrashedReplica;

/**
 * The restorable replicas of a trash, by block and newest first. A trash can have more entries than fit in the heap, so each pass
 * over its directories keeps only the next batch, which may take an eighth of the free heap. Not thread-safe.
 */
final class TrashListing {
    private static final Comparator<TrashedReplica> ORDER = Comparator.comparing(
                    TrashedReplica::replica,
                    Comparator.comparingLong(Replica::blockId)
                            .thenComparing(Replica::generationStamp, Comparator.reverseOrder())
                            .thenComparing(Replica::length, Comparator.reverseOrder())
                            .thenComparingInt(Replica::volumeIndex))
            .thenComparing(TrashedReplica::fileName);

    private static final int MIN_BATCH_SIZE = 10_000;

    /** The greatest number of passes after the first, if the trash does not grow. */
    private static final int MAX_PASS_COUNT = 16;

    /** The heap that a replica in a batch takes, with its file name. */
    private static final int REPLICA_BYTES = 160;

    private final ReplicaStore store;
    private final long endStamp;
    private final boolean includesCorrupt;
    private Queue<TrashedReplica> batch = new ArrayDeque<>();
    private int batchSize = MIN_BATCH_SIZE;
    private boolean lastBatch;
    private int nextIndex;
    private @Nullable TrashedReplica lastReplica;

    /** Lists only the replicas whose stamp is below {@code endStamp}. */
    TrashListing(ReplicaStore store, long endStamp, boolean includesCorrupt) {
        this.store = store;
        this.endStamp = endStamp;
        this.includesCorrupt = includesCorrupt;
    }

    /** Returns the number of replicas in all pages so far. */
    int getNextIndex() {
        return nextIndex;
    }

    boolean isFinished() {
        return lastBatch && batch.isEmpty();
    }

    /** Returns the next page, which is full unless it is the last. */
    List<TrashedReplica> takePage() throws IOException {
        List<TrashedReplica> page = new ArrayList<>();
        while (page.size() < OrderProtocol.MAX_BLOCKS_PER_ORDER && !isFinished()) {
            if (batch.isEmpty()) {
                readBatch();
            } else {
                lastReplica = batch.remove();
                page.add(lastReplica);
            }
        }
        nextIndex += page.size();
        return page;
    }

    private void readBatch() throws IOException {
        Queue<TrashedReplica> replicas =
                MinMaxPriorityQueue.orderedBy(ORDER).maximumSize(batchSize).create();
        LongAdder remainingCount = new LongAdder();
        store.visitTrash(trashed -> {
            if ((includesCorrupt || trashed.replica().state() != ReplicaState.CORRUPT)
                    && trashed.replica().generationStamp() < endStamp
                    && (lastReplica == null || ORDER.compare(trashed, lastReplica) > 0)) {
                replicas.offer(trashed);
                remainingCount.increment();
            }
        });
        batch = replicas;
        lastBatch = remainingCount.sum() == replicas.size();
        long heapLimitCount = getFreeHeapBytes() / 8 / REPLICA_BYTES;
        batchSize = (int) Math.max(batchSize, Math.max(heapLimitCount, remainingCount.sum() / MAX_PASS_COUNT));
    }

    private static long getFreeHeapBytes() {
        Runtime jvm = Runtime.getRuntime();
        return jvm.maxMemory() - jvm.totalMemory() + jvm.freeMemory();
    }
}
