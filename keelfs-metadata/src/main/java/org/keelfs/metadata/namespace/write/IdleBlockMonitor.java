package org.keelfs.metadata.namespace.write;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.location.StorageCluster;

/**
 * Finds open blocks that have one replica left and no pipeline. A stream has no pipeline before an append's first byte and at a
 * block boundary, so it replaces no member, and repair skips open blocks. Only a lease recovery lets such a block be repaired.
 */
final class IdleBlockMonitor {
    /** Outlasts the delay between the incremental reports of a block's members. */
    private static final long MIN_DURATION_NANOS = Duration.ofSeconds(5).toNanos();

    private final FileBlocks blocks;
    private final StorageCluster cluster;
    private final Clock clock;
    private final Long2LongMap firstSeenNanosByBlockId = new Long2LongOpenHashMap();

    IdleBlockMonitor(FileBlocks blocks, StorageCluster cluster, Clock clock) {
        this.blocks = blocks;
        this.cluster = cluster;
        this.clock = clock;
    }

    /** Examines the open block of {@code file}, and returns whether its lease must be recovered. */
    boolean checkNeedsRecovery(int file) {
        long blockId = blocks.findOpenBlock(file);
        if (blockId == 0 || !cluster.hasOnlyOneIdleReplica(blockId, blocks.getMembers(blockId))) {
            firstSeenNanosByBlockId.remove(blockId);
            return false;
        }
        long nowNanos = clock.nowNanos();
        firstSeenNanosByBlockId.putIfAbsent(blockId, nowNanos);
        return nowNanos - firstSeenNanosByBlockId.get(blockId) >= MIN_DURATION_NANOS;
    }

    void removeClosedBlocks() {
        firstSeenNanosByBlockId.keySet().removeIf((long blockId) -> blocks.findWrittenFile(blockId) == 0);
    }
}
