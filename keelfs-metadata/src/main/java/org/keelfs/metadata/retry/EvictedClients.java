package org.keelfs.metadata.retry;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.stream.LongStream;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * Bloom filters of the last clients whose marks have left the retry cache: at least 15 times as many as it has marks.
 *
 * <p>Row 0 holds the number of additions. Each run of {@code capacity} additions fills one segment of rows, and clears the next.
 * A filter that was never cleared would come to match every new client.
 */
final class EvictedClients {
    private static final int SEGMENT_COUNT = 16;
    private static final int BITS_PER_CLIENT = 32;
    private static final int HASH_COUNT = 12;

    private final RowTable rows;

    EvictedClients(TableMemory memory) {
        rows = new RowTable(
                memory,
                "retry-evicted-clients",
                Long.BYTES,
                1L + (long) SEGMENT_COUNT * getSegmentSize(RetryCache.MAX_CAPACITY));
    }

    RowTable getTable() {
        return rows;
    }

    void addClient(int capacity, CallIdentity call) {
        long addedCount = rows.getLong(0, 0);
        rows.putLong(0, 0, addedCount + 1);
        long segment = addedCount / capacity;
        for (long bitIndex : getBitIndexes(capacity, call)) {
            int row = getRow(capacity, segment, bitIndex);
            rows.putLong(row, 0, rows.getLong(row, 0) | getMask(bitIndex));
        }
        if (segment + 1 >= SEGMENT_COUNT) {
            rows.putLong(getRow(capacity, segment + 1, addedCount % capacity * BITS_PER_CLIENT), 0, 0);
        }
    }

    boolean mayContainClient(int capacity, CallIdentity call) {
        if (rows.getLong(0, 0) == 0) {
            return false;
        }
        long[] bitIndexes = getBitIndexes(capacity, call);
        return LongStream.range(0, Math.min(SEGMENT_COUNT, Math.ceilDiv(rows.getLong(0, 0), capacity)))
                .anyMatch(segment -> LongStream.of(bitIndexes)
                        .allMatch(index -> (rows.getLong(getRow(capacity, segment, index), 0) & getMask(index)) != 0));
    }

    private static int getSegmentSize(int capacity) {
        return Math.ceilDiv(capacity, Long.SIZE / BITS_PER_CLIENT);
    }

    private static int getRow(int capacity, long segment, long bitIndex) {
        return (int) (1 + segment % SEGMENT_COUNT * getSegmentSize(capacity) + bitIndex / Long.SIZE);
    }

    private static long getMask(long bitIndex) {
        return 1L << (int) (bitIndex % Long.SIZE);
    }

    private static long[] getBitIndexes(int capacity, CallIdentity call) {
        long hash = CallRing.hashKeyToLong(call.getClientIdHigh(), call.getClientIdLow(), call.getConnectionId());
        return LongStream.range(0, HASH_COUNT)
                .map(index -> Math.floorMod(
                        HashCommon.murmurHash3(hash + index), (long) getSegmentSize(capacity) * Long.SIZE))
                .toArray();
    }
}
