package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.HolderDigest;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.block.ScannedSlot;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.proto.ServiceState;

/**
 * Recognizes the blocks that need no assessment, which is nearly all of them, with one table lookup per replica. It never
 * accepts a block that needs work, and may reject one that does not. Used by one thread, for one scan.
 */
final class HealthyBlockFilter {
    /** The fields of {@link #volumeTable}: one bit that stands for the rack, and the node's {@link HolderDigest#getTerm}. */
    private static final int RACK_BIT = 0;

    private static final int DIGEST_TERM = 1;
    private static final int FIELD_COUNT = 2;

    private final BlockTable blocks;
    private final ReplicaLocations locations;
    /** Every bit of a digest if blocks have holder digests, and otherwise 0. */
    private final int digestMask;

    private final IntArrayList volumeIndexes = new IntArrayList();

    private final ScannedSlot cursor;
    private final int volumeCount;

    /** The fields of each volume, which are 0 unless it is present and in service. */
    private final long[] volumeTable;

    HealthyBlockFilter(ClusterView cluster, BitSet presumedAbsentVolumes) {
        blocks = cluster.blocks();
        locations = cluster.locations();
        digestMask = cluster.hasHolderDigests() ? -1 : 0;
        BitSet uncountedVolumes = cluster.accounting().getUncountedVolumes().getVolumes();
        cursor = new ScannedSlot(blocks);
        volumeCount = cluster.roster().getVolumeCount();
        volumeTable = new long[FIELD_COUNT * (volumeCount + 1)];
        for (RosterNode node : cluster.roster().getNodes()) {
            cluster.roster()
                    .streamVolumes(node)
                    .filter(volume -> node.serviceState() == ServiceState.IN_SERVICE
                            && node.index() < HolderDigest.MAX_NODE_COUNT
                            && volume.index() < volumeCount
                            && !uncountedVolumes.get(volume.index())
                            && BlockAssessment.isPresent(cluster, volume, presumedAbsentVolumes))
                    .forEach(volume -> {
                        volumeTable[getTableIndex(volume.index()) + RACK_BIT] = 1L << (node.rackIndex() % Long.SIZE);
                        volumeTable[getTableIndex(volume.index()) + DIGEST_TERM] = HolderDigest.getTerm(node.index());
                    });
        }
    }

    /**
     * Returns a bit for each of up to 64 slots from {@code firstSlot} on, which is set if the slot is regular and its block
     * is closed with exactly its target on distinct racks, and not declared lost.
     *
     * <p>No branch depends on a block's health. One that is first taken when a node fails would deoptimize this loop, and
     * all threads of the scan would contend for the JIT compiler's profile counters (journal/0231).
     */
    long findHealthySlots(int firstSlot, int slotCount) {
        long healthyBits = 0;
        for (int offset = 0; offset < slotCount; offset++) {
            if (cursor.moveToExpectedBlock(firstSlot + offset)) {
                healthyBits |= (computeMismatch(firstSlot + offset) - 1) >>> (Long.SIZE - 1) << offset;
            }
        }
        int endSlot = firstSlot + slotCount;
        for (int slot = locations.findIrregularSlot(firstSlot, endSlot);
                slot >= 0;
                slot = locations.findIrregularSlot(slot + 1, endSlot)) {
            healthyBits &= ~(1L << (slot - firstSlot));
        }
        return healthyBits;
    }

    /** Returns 0 if the numbers of replicas and of racks equal the block's target and its digest is exact, and otherwise a positive value. */
    private long computeMismatch(int slot) {
        long rackBits = 0;
        long termSum = 0;
        int replicaCount;
        if (cursor.hasOnlyInlineReplicas()) {
            replicaCount = cursor.getInlineReplicaCount();
            for (int position = 0; position < ScannedSlot.INLINE_COUNT; position++) {
                int index = getTableIndex(cursor.getInlineVolume(position));
                rackBits |= volumeTable[index + RACK_BIT];
                termSum += volumeTable[index + DIGEST_TERM];
            }
        } else {
            locations.collectCurrentVolumes(blocks.getBlockIdAt(slot), volumeIndexes);
            replicaCount = volumeIndexes.size();
            for (int position = 0; position < replicaCount; position++) {
                int index = getTableIndex(volumeIndexes.getInt(position));
                rackBits |= volumeTable[index + RACK_BIT];
                termSum += volumeTable[index + DIGEST_TERM];
            }
        }
        int target = cursor.getReplication();
        return Integer.toUnsignedLong((Long.bitCount(rackBits) ^ target)
                | (replicaCount ^ target)
                | ((cursor.getHolderDigestField() ^ HolderDigest.encodeTermSum(termSum)) & digestMask));
    }

    /** Accepts -1, and a volume that was added during the scan. Both have an entry of zeros. */
    private int getTableIndex(int volumeIndex) {
        return FIELD_COUNT * Math.min(volumeIndex & Integer.MAX_VALUE, volumeCount);
    }
}
