package org.keelfs.metadata.block;

import java.util.List;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.core.version.FeatureVersion;

/**
 * The rule for sealed blocks. A sealed block is closed and never written again, and saved bytes never change (I6). So every
 * intact replica with at least its stamp and length starts with its bytes. Thread-safe.
 */
final class SealedBlocks {
    private final BlockRows rows;
    private final StampCounter stamps;
    private final FeatureVersion featureVersion;

    SealedBlocks(BlockRows rows, StampCounter stamps, FeatureVersion featureVersion) {
        this.rows = rows;
        this.stamps = stamps;
        this.featureVersion = featureVersion;
    }

    /** Returns whether the block in {@code slot} is closed, and a record has sealed it or an earlier incarnation has created it. */
    boolean isSealed(int slot) {
        return rows.getState(slot) == BlockRows.CLOSED
                && (rows.hasSealFlag(slot) || isOfEarlierIncarnation(slot))
                && featureVersion.isAtLeast(FeatureVersion.SEALED_BLOCKS);
    }

    boolean isOfEarlierIncarnation(int slot) {
        return rows.getCreatingIncarnation(slot) < stamps.getIncarnation();
    }

    /** Returns whether {@code replicas} are all as a truncate leaves them. That state lasts, so no scan should visit {@code slot} for it. */
    boolean differOnlyByCutBytes(int slot, List<Replica> replicas) {
        return isSealed(slot)
                && !isOfEarlierIncarnation(slot)
                && replicas.stream()
                        .allMatch(replica -> replica.isFinalized()
                                && replica.stamp() == rows.getStamp(slot)
                                && isPrefixOf(slot, replica));
    }

    /** Returns whether the block in {@code slot} is sealed, and {@code replica} starts with its bytes. */
    boolean isPrefixOf(int slot, Replica replica) {
        return isSealed(slot)
                && replica.blockId() == rows.getBlockId(slot)
                && replica.status() != ReplicaStatus.REPLICA_STATUS_CORRUPT
                && (rows.hasPinnedStamp(slot)
                        ? replica.stamp() == rows.getStamp(slot)
                        : replica.stamp() >= rows.getStamp(slot))
                && replica.length() >= rows.getLength(slot)
                && stamps.continuesThisHistory(replica.stamp());
    }

    /**
     * Returns whether {@code replica} is a corrupt or superseded one of the sealed block in {@code slot}, even if only a discarded
     * history has issued its stamp. The block's own replicas have all of its saved bytes that are intact.
     */
    boolean isOutdated(int slot, Replica replica) {
        long stamp = rows.getStamp(slot);
        return isSealed(slot)
                && replica.blockId() == rows.getBlockId(slot)
                && StampCounter.getIncarnation(replica.stamp()) == StampCounter.getIncarnation(stamp)
                && (replica.stamp() <= stamp || replica.status() == ReplicaStatus.REPLICA_STATUS_CORRUPT);
    }

    /** Returns whether the current {@code replica} has more than the block in {@code slot}, which a newer backup may need. */
    boolean isKeptForBackups(int slot, Replica replica) {
        return isOfEarlierIncarnation(slot)
                && !stamps.isHistoryDiscarded()
                && (replica.stamp() > rows.getStamp(slot) || replica.length() > rows.getLength(slot));
    }
}
