package org.keelfs.metadata.block;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntList;
import org.keelfs.core.version.FeatureVersion;

/**
 * How records change a block's {@link BlockTable#getHolderDigest holder digest}. Feature version 4 has a replica bound in its place,
 * which is maintained only for a rollback to the previous release. Earlier versions leave that bound unknown.
 */
final class HolderRules {
    private final BlockRows rows;
    private final StampCounter stamps;
    private final FeatureVersion featureVersion;

    HolderRules(BlockRows rows, StampCounter stamps, FeatureVersion featureVersion) {
        this.rows = rows;
        this.stamps = stamps;
        this.featureVersion = featureVersion;
    }

    /** Records that only {@code members} have the block's version. */
    void recordMembers(int slot, int[] members) {
        if (hasDigests()) {
            rows.setHolderDigest(slot, HolderDigest.computeDigest(IntList.of(members)));
        } else {
            setBound(slot, members.length);
        }
    }

    /** Called before an open block gets {@code stamp} and {@code length}. Only its pipeline's members have a new version. */
    void recordVersion(int slot, long stamp, long length, int[] members) {
        if (stamp != rows.getStamp(slot) || length != rows.getLength(slot)) {
            if (hasDigests() && rows.getLength(slot) > 0 && rows.getHolderDigest(slot) == HolderDigest.UNKNOWN) {
                // An append of feature version 4 may have opened the block. A new stamp clears the flag again.
                rows.setShorterReplicasFlag(slot);
            }
            recordMembers(slot, members);
        }
    }

    /** Called before {@link #recordVersion}. If the version stays, the nodes outside the pipeline remain holders. */
    void recordPipeline(int slot, int[] oldMembers, int[] newMembers) {
        int addedCount = 0;
        for (int nodeIndex : newMembers) {
            addedCount += Ints.contains(oldMembers, nodeIndex) ? 0 : 1;
        }
        if (hasDigests() && addedCount > 0) {
            recordUnknownHolders(slot);
        } else {
            raiseBound(slot, addedCount);
        }
    }

    /** An append can keep the stamp, and leave shorter replicas with it on the nodes outside its pipeline. */
    void recordReopening(int slot) {
        if (hasDigests()) {
            rows.setShorterReplicasFlag(slot);
        } else {
            raiseBound(slot, 0);
        }
    }

    /** A seal makes the shorter replicas current that have the prefix, and the digest has dropped those. */
    void recordSeal(int slot) {
        if (rows.hasShorterReplicasFlag(slot)) {
            recordUnknownHolders(slot);
        }
    }

    void recordUnknownHolders(int slot) {
        rows.setHolderDigest(slot, HolderDigest.UNKNOWN);
    }

    /** A restore can have discarded the record of a copy, so only the current incarnation's bounds hold. */
    int getBound(int slot) {
        int incarnation = stamps.getIncarnation();
        return rows.hasOriginalMembersFlag(slot) && StampCounter.getIncarnation(rows.getStamp(slot)) == incarnation
                ? rows.getReplication(slot)
                : rows.getReplicaBound(slot, incarnation);
    }

    /** Also replaces version 3's flag, if {@code addedCount} is 0. Does nothing from feature version 5 on. */
    void raiseBound(int slot, int addedCount) {
        if (!hasDigests()) {
            setBound(slot, (long) getBound(slot) + addedCount);
        }
    }

    void setBound(int slot, long bound) {
        rows.setReplicaBound(
                slot,
                stamps.getIncarnation(),
                featureVersion.isAtLeast(FeatureVersion.REPLICA_BOUNDS) ? bound : BlockTable.UNKNOWN_BOUND);
    }

    private boolean hasDigests() {
        return featureVersion.isAtLeast(FeatureVersion.HOLDER_DIGESTS);
    }
}
