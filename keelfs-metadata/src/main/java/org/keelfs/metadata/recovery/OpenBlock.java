package org.keelfs.metadata.recovery;

import static java.util.Objects.requireNonNull;

import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.replication.ClusterView;

/**
 * What the journal says about an open block.
 *
 * @param committedStamp a replica with a lower generation stamp is stale
 * @param openingStamp a stamp that was issued before the writer could send a byte under {@code committedStamp}
 * @param savedLength the length from before the append that reopened the block, or 0; a shorter replica is stale
 * @param recordedLength the length that the writer last recorded, at least {@code savedLength}
 * @param members the roster indexes of the pipeline members
 * @param minReplicaCount the number of replicas that a recovery must leave
 * @param mayAppendWithoutNewStamp whether the writer can have extended a finalized replica under {@code committedStamp}
 */
public record OpenBlock(
        long blockId,
        long committedStamp,
        long openingStamp,
        long savedLength,
        long recordedLength,
        int[] members,
        int minReplicaCount,
        boolean mayAppendWithoutNewStamp) {
    /** Describes {@code blockId}, which must be open. Apply thread only. */
    static OpenBlock describe(ClusterView cluster, long blockId) {
        BlockTable blocks = cluster.blocks();
        Lease lease = requireNonNull(cluster.leases().findLease(blocks.getOwner(blockId)));
        long stamp = blocks.getStamp(blockId);
        return new OpenBlock(
                blockId,
                stamp,
                getOpeningStamp(lease, stamp),
                lease.getSavedBlockLength(),
                blocks.getLength(blockId),
                blocks.getMembers(blockId),
                lease.getMinReplicaCount(),
                ClientProfile.identifyWriter(lease.getClientName()).mayAppendWithoutNewStamp());
    }

    /** Returns the latest stamp known to have been issued before the holder of {@code lease} could send a byte under {@code committedStamp}. */
    public static long getOpeningStamp(Lease lease, long committedStamp) {
        return Math.max(lease.getAppendStamp(), committedStamp);
    }

    /** Returns how many members must answer so that one old disk among them is noticed. */
    int getWitnessCount() {
        return Math.min(2, members.length);
    }
}
