package org.keelfs.bench.fleet;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.Serializable;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The orders that storage nodes have received, in replicas.
 *
 * @param datasetDeleteCount the deleted replicas that were part of the dataset
 * @param deletedWrittenBlockIds the blocks of the other deleted replicas, which clients wrote during the run
 */
public record OrderCounts(long copyCount, long deleteCount, long datasetDeleteCount, long[] deletedWrittenBlockIds)
        implements Serializable {
    public static final OrderCounts ZERO = new OrderCounts(0, 0, 0, new long[0]);

    public OrderCounts add(OrderCounts other) {
        return new OrderCounts(
                copyCount + other.copyCount,
                deleteCount + other.deleteCount,
                datasetDeleteCount + other.datasetDeleteCount,
                LongStream.concat(Arrays.stream(deletedWrittenBlockIds), Arrays.stream(other.deletedWrittenBlockIds))
                        .toArray());
    }

    /** Returns the orders that a run with no storage fault does not call for: all but deletes of deleted files. */
    public long countNeedlessOrders(LongSet liveWrittenBlockIds) {
        return copyCount
                + datasetDeleteCount
                + Arrays.stream(deletedWrittenBlockIds)
                        .filter(liveWrittenBlockIds::contains)
                        .count();
    }
}
