package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.proto.ServiceState;

/**
 * Recognizes the blocks that need no assessment, which is nearly all of them, with one table lookup per replica. It never
 * accepts a block that needs work, and may reject one that does not. Used by one thread, for one census.
 */
final class HealthyBlockFilter {
    private final BlockTable blocks;
    private final ReplicaLocations locations;
    private final IntArrayList volumeIndexes = new IntArrayList();

    /** One bit that stands for the volume's rack, or none unless the volume is present and in service. */
    private final long[] rackBitsByVolume;

    HealthyBlockFilter(ClusterView cluster, BitSet presumedAbsentVolumes) {
        blocks = cluster.blocks();
        locations = cluster.locations();
        rackBitsByVolume = new long[cluster.roster().getVolumeCount()];
        for (RosterNode node : cluster.roster().getNodes()) {
            cluster.roster()
                    .streamVolumes(node)
                    .filter(volume -> node.serviceState() == ServiceState.IN_SERVICE
                            && volume.index() < rackBitsByVolume.length
                            && BlockAssessment.isPresent(volume, presumedAbsentVolumes))
                    .forEach(volume -> rackBitsByVolume[volume.index()] = 1L << (node.rackIndex() % Long.SIZE));
        }
    }

    /**
     * Counts the healthy blocks from {@code fromSlot} on in {@code census}, and returns the slot of the first other block,
     * or {@code toSlot}. The slots in that range must be regular.
     */
    int skipHealthySlots(int fromSlot, int toSlot, BlockCensus census) {
        for (int slot = fromSlot; slot < toSlot; slot++) {
            long blockId = blocks.getBlockIdAt(slot);
            if (blockId != BlockTable.NO_BLOCK) {
                if (!isHealthy(blockId)) {
                    return slot;
                }
                census.addHealthyBlock();
            }
        }
        return toSlot;
    }

    /** Returns whether the existing block, whose slot is regular, is closed with exactly its target on distinct racks. */
    private boolean isHealthy(long blockId) {
        if (blocks.isOpen(blockId)) {
            return false;
        }
        locations.collectCurrentVolumes(blockId, volumeIndexes);
        long rackBits = 0;
        for (int position = 0; position < volumeIndexes.size(); position++) {
            int volumeIndex = volumeIndexes.getInt(position);
            rackBits |= volumeIndex < rackBitsByVolume.length ? rackBitsByVolume[volumeIndex] : 0;
        }
        return Long.bitCount(rackBits) == volumeIndexes.size()
                && volumeIndexes.size() == blocks.getReplication(blockId);
    }
}
