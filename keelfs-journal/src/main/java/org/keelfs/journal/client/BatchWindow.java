package org.keelfs.journal.client;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.protocol.Positions;

/** The end of the writer's log, which it keeps in memory for nodes that have not acknowledged it. */
final class BatchWindow {
    /** A node that lags by more than this fetches committed batches from its peers. */
    private static final long MAX_BYTES = 16 << 20;

    private final NavigableMap<Long, Batch> batchesByFirstId = new TreeMap<>();
    private long byteCount;
    private Position last;

    BatchWindow(Position base) {
        last = base;
    }

    Position getLast() {
        return last;
    }

    long getFirstTransactionId() {
        return batchesByFirstId.isEmpty() ? last.getTransactionId() + 1 : batchesByFirstId.firstKey();
    }

    void add(Batch batch) {
        batchesByFirstId.put(batch.getFirstTransactionId(), batch);
        byteCount += batch.getSerializedSize();
        last = Positions.getEnd(batch);
    }

    /** Returns the batches that start at or after {@code transactionId}. */
    Collection<Batch> getFrom(long transactionId) {
        return batchesByFirstId.tailMap(transactionId).values();
    }

    /** Drops the batches that every node has, and committed ones beyond the size limit. */
    void trim(long replicatedEverywhereId, long committedId) {
        while (getFirstTransactionId()
                <= (byteCount > MAX_BYTES ? committedId : Math.min(committedId, replicatedEverywhereId))) {
            byteCount -= batchesByFirstId.pollFirstEntry().getValue().getSerializedSize();
        }
    }
}
