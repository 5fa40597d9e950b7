package org.keelfs.metadata.replication;

import java.util.BitSet;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.lease.LeaseTable;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.safemode.SafeMode;

/** The state that repair reads. {@code accounting} and {@code safeMode} may be used on {@code applyLoop} only. */
public record ClusterView(
        NodeRuntime runtime,
        EventLoop applyLoop,
        BlockTable blocks,
        ReplicaLocations locations,
        Roster roster,
        Liveness liveness,
        VolumeAccounting accounting,
        SafeMode safeMode,
        LeaseTable leases) {

    boolean isClosed(long blockId) {
        return blocks.exists(blockId) && !blocks.isOpen(blockId);
    }

    boolean hasHolderDigests() {
        return blocks.getFeatureVersion().isAtLeast(FeatureVersion.HOLDER_DIGESTS);
    }

    /** Returns whether the writer of an open block can append to it without a new stamp. Off the apply thread it is only a hint. */
    boolean mayAppendWithoutNewStamp(long blockId) {
        Lease lease = leases.findLease(blocks.getOwner(blockId));
        return lease != null
                && ClientProfile.identifyWriter(lease.getClientName()).mayAppendWithoutNewStamp();
    }

    ReplicaVersion getVersion(long blockId) {
        return ReplicaVersion.newBuilder()
                .setBlockId(blockId)
                .setGenerationStamp(blocks.getStamp(blockId))
                .setLength(blocks.getLength(blockId))
                .setSealed(blocks.isSealed(blockId))
                .build();
    }

    /** Returns whether the block is still closed with this stamp and length. */
    boolean isCurrent(ReplicaVersion version) {
        long blockId = version.getBlockId();
        return isClosed(blockId)
                && blocks.getStamp(blockId) == version.getGenerationStamp()
                && blocks.getLength(blockId) == version.getLength()
                && blocks.isSealed(blockId) == version.getSealed();
    }

    /** Returns whether a replica of {@code version} is current. It stays so through a truncate, which seals a prefix of it. */
    boolean isCurrentOrTruncated(ReplicaVersion version) {
        long blockId = version.getBlockId();
        return isCurrent(version)
                || (isClosed(blockId)
                        && blocks.isSealed(blockId)
                        && blocks.getStamp(blockId) == version.getGenerationStamp()
                        && blocks.getLength(blockId) <= version.getLength());
    }

    /**
     * Returns whether a block that an append has opened has a replica on a volume that its digest may omit. If the append changes nothing,
     * that digest stays, and the replica is current, whether its node is a member or not.
     */
    boolean hasUncountedReplicaOfAppend(long blockId) {
        BitSet uncountedVolumes = accounting.getUncountedVolumes().getVolumes();
        return !uncountedVolumes.isEmpty()
                && blocks.exists(blockId)
                && blocks.isOpen(blockId)
                && blocks.hasShorterReplicasFlag(blockId)
                && locations.getReplicas(blockId).stream()
                        .anyMatch(classified ->
                                uncountedVolumes.get(classified.replica().volumeIndex())
                                        && classified.replica().stamp() == blocks.getStamp(blockId));
    }

    /** Returns whether the volume is in service and reporting, so that a deletion on it can succeed. */
    boolean isVolumeStreaming(int volumeIndex) {
        return accounting.getReportState(volumeIndex) == VolumeAccounting.ReportState.STREAMING;
    }

    long nowNanos() {
        return runtime.getClock().nowNanos();
    }
}
