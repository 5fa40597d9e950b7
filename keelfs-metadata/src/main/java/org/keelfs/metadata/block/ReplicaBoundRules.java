package org.keelfs.metadata.block;

import com.google.common.primitives.Ints;
import org.keelfs.core.version.FeatureVersion;

/**
 * How records change a block's {@link BlockTable#getReplicaBound replica bound}. Feature version 3 stores only a flag for the blocks
 * that their first pipeline alone has written, whose bound is their replication.
 */
final class ReplicaBoundRules {
    /** Allows a replica on every node. Unlike for an unknown bound, a loss then presumes nothing. */
    static final int ALL_NODES_BOUND = 1 << 15;

    private final BlockRows rows;
    private final StampCounter stamps;
    private final FeatureVersion featureVersion;

    ReplicaBoundRules(BlockRows rows, StampCounter stamps, FeatureVersion featureVersion) {
        this.rows = rows;
        this.stamps = stamps;
        this.featureVersion = featureVersion;
    }

    /** A restore can have discarded the record of a copy, so only the current incarnation's bounds hold. */
    int getBound(int slot) {
        int incarnation = stamps.getIncarnation();
        return rows.hasOriginalMembersFlag(slot) && StampCounter.getIncarnation(rows.getStamp(slot)) == incarnation
                ? rows.getReplication(slot)
                : rows.getReplicaBound(slot, incarnation);
    }

    /** Does nothing before feature version 4. */
    void setBound(int slot, long bound) {
        if (hasBounds()) {
            rows.setReplicaBound(slot, stamps.getIncarnation(), bound);
        }
    }

    void recordAllocation(int slot, int memberCount) {
        if (hasBounds()) {
            setBound(slot, memberCount);
        } else {
            rows.setLoweredReplication(slot, 0);
            rows.setOriginalMembersFlag(
                    slot, featureVersion.isAtLeast(FeatureVersion.V3) && memberCount <= rows.getReplication(slot));
        }
    }

    /** Records that something other than the first pipeline writes the block, and that {@code addedCount} more nodes may hold it. */
    void addHolders(int slot, int addedCount) {
        setBound(slot, (long) getBound(slot) + addedCount);
        rows.setOriginalMembersFlag(slot, false);
    }

    void recordPipeline(int slot, int[] oldMembers, int[] newMembers) {
        int addedCount = 0;
        for (int nodeIndex : newMembers) {
            addedCount += Ints.contains(oldMembers, nodeIndex) ? 0 : 1;
        }
        setBound(slot, (long) getBound(slot) + addedCount);
    }

    /** Called before an open block gets {@code stamp} and {@code length}. Only its pipeline's members have a new version. */
    void recordVersion(int slot, long stamp, long length, int memberCount) {
        if (stamp != rows.getStamp(slot) || length != rows.getLength(slot)) {
            setBound(slot, memberCount);
        }
    }

    /** A seal makes the stale replicas current that have the prefix, and no record has counted those. */
    void recordSeal(int slot) {
        if (getBound(slot) != BlockTable.UNKNOWN_BOUND) {
            setBound(slot, ALL_NODES_BOUND);
        }
    }

    /** Called before the block gets {@code newReplication}. */
    void recordReplicationChange(int slot, int newReplication) {
        int oldReplication = rows.getReplication(slot);
        if (hasBounds()) {
            setBound(slot, getBound(slot));
        } else if (newReplication < oldReplication && featureVersion.isAtLeast(FeatureVersion.V3)) {
            rows.setLoweredReplication(slot, Math.max(rows.getLoweredReplication(slot), oldReplication));
        }
    }

    private boolean hasBounds() {
        return featureVersion.isAtLeast(FeatureVersion.REPLICA_BOUNDS);
    }
}
