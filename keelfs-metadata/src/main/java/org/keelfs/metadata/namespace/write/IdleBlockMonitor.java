package org.keelfs.metadata.namespace.write;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.List;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.lease.ClientLibrary;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.location.StorageCluster;

/**
 * Finds open blocks whose writers do not replace lost members. Repair skips open blocks, so only a lease recovery helps them. A stream
 * has no pipeline before an append's first byte and at a block boundary, Rust replaces a member only when it writes, and Go never.
 */
final class IdleBlockMonitor {
    /** Outlasts the delay between the incremental reports of a block's members. */
    private static final long MIN_DURATION_NANOS = Duration.ofSeconds(5).toNanos();

    /** The same for the open replicas of a Go writer. It has a margin for reports that lag. */
    private static final long MIN_FAILED_DURATION_NANOS = Duration.ofSeconds(20).toNanos();

    /** The same for other open replicas. It outlasts the 30 s between an idle Java stream's heartbeats, and its pipeline recovery. */
    private static final long MIN_OPEN_DURATION_NANOS = Duration.ofMinutes(2).toNanos();

    private final FileBlocks blocks;
    private final StorageCluster cluster;
    private final Clock clock;
    private final Long2LongMap firstSeenNanosByBlockId = new Long2LongOpenHashMap();

    IdleBlockMonitor(FileBlocks blocks, StorageCluster cluster, Clock clock) {
        this.blocks = blocks;
        this.cluster = cluster;
        this.clock = clock;
    }

    /** Examines the open block of {@code lease}, and returns whether the lease must be recovered. */
    boolean checkNeedsRecovery(Lease lease) {
        long blockId = blocks.findOpenBlock(lease.getInode());
        List<ClassifiedReplica> survivors =
                blockId == 0 ? List.of() : cluster.findSurvivingReplicas(blockId, blocks.getMembers(blockId));
        boolean finalized =
                survivors.stream().allMatch(survivor -> survivor.replica().isFinalized());
        ClientLibrary library = ClientLibrary.of(lease.getClientName());
        boolean writerFailed = !finalized && (library == ClientLibrary.GO || library == ClientLibrary.JAVA);
        if (survivors.size() != 1 && !writerFailed) {
            firstSeenNanosByBlockId.remove(blockId);
            return false;
        }
        long nowNanos = clock.nowNanos();
        firstSeenNanosByBlockId.putIfAbsent(blockId, nowNanos);
        return nowNanos - firstSeenNanosByBlockId.get(blockId)
                >= (finalized
                        ? MIN_DURATION_NANOS
                        : library == ClientLibrary.GO ? MIN_FAILED_DURATION_NANOS : MIN_OPEN_DURATION_NANOS);
    }

    void removeClosedBlocks() {
        firstSeenNanosByBlockId.keySet().removeIf((long blockId) -> blocks.findWrittenFile(blockId) == 0);
    }
}
