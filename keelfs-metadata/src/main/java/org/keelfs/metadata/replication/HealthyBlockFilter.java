package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.HolderDigest;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.proto.ServiceState;

/**
 * Recognizes the blocks that need no assessment, which is nearly all of them, with one table lookup per replica. It never
 * accepts a block that needs work, and may reject one that does not. Used by one thread, for one scan.
 */
final class HealthyBlockFilter {
    private final BlockTable blocks;
    private final ReplicaLocations locations;
    /** Every bit of a digest if blocks have holder digests, and otherwise 0. */
    private final int digestMask;

    private final IntArrayList volumeIndexes = new IntArrayList();

    /** One bit that stands for the volume's rack, or none unless the volume is present and in service. */
    private final long[] rackBitsByVolume;

    private final long[] digestTermsByVolume;

    HealthyBlockFilter(ClusterView cluster, BitSet presumedAbsentVolumes) {
        blocks = cluster.blocks();
        locations = cluster.locations();
        digestMask = cluster.hasHolderDigests() ? Integer.MAX_VALUE : 0;
        BitSet uncountedVolumes = cluster.accounting().getUncountedVolumes().getVolumes();
        rackBitsByVolume = new long[cluster.roster().getVolumeCount()];
        digestTermsByVolume = new long[rackBitsByVolume.length];
        for (RosterNode node : cluster.roster().getNodes()) {
            cluster.roster()
                    .streamVolumes(node)
                    .filter(volume -> node.serviceState() == ServiceState.IN_SERVICE
                            && node.index() < HolderDigest.MAX_NODE_COUNT
                            && volume.index() < rackBitsByVolume.length
                            && !uncountedVolumes.get(volume.index())
                            && BlockAssessment.isPresent(volume, presumedAbsentVolumes))
                    .forEach(volume -> {
                        rackBitsByVolume[volume.index()] = 1L << (node.rackIndex() % Long.SIZE);
                        digestTermsByVolume[volume.index()] = HolderDigest.getTerm(node.index());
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
            long blockId = blocks.getBlockIdAt(firstSlot + offset);
            if (blockId != BlockTable.NO_BLOCK && blocks.isExpected(blockId)) {
                healthyBits |= (computeMismatch(blockId) - 1L) >>> (Long.SIZE - 1) << offset;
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
    private int computeMismatch(long blockId) {
        locations.collectCurrentVolumes(blockId, volumeIndexes);
        long rackBits = 0;
        long termSum = 0;
        for (int position = 0; position < volumeIndexes.size(); position++) {
            int volumeIndex = volumeIndexes.getInt(position);
            rackBits |= volumeIndex < rackBitsByVolume.length ? rackBitsByVolume[volumeIndex] : 0;
            termSum += volumeIndex < digestTermsByVolume.length ? digestTermsByVolume[volumeIndex] : 0;
        }
        int target = blocks.getReplication(blockId);
        return (Long.bitCount(rackBits) ^ target)
                | (volumeIndexes.size() ^ target)
                | ((blocks.getHolderDigest(blockId) ^ HolderDigest.encodeTermSum(termSum)) & digestMask);
    }
}
