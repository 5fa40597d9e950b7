package org.keelfs.metadata.replication;

import com.google.common.primitives.Ints;
import org.keelfs.core.BlockId;
import org.keelfs.metadata.block.BlockListener;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.membership.RosterListener;
import org.keelfs.metadata.proto.CopyTargets;
import org.keelfs.metadata.proto.ReplicaBounds;
import org.keelfs.metadata.table.TableMemory;

/**
 * Tells, before feature version 5, that a closed block has no unreported holder: as many nodes have reported it as its replica bound
 * allows. This release never lowers a bound, so a block that loses a replica afterwards is remembered instead. It is soft state.
 *
 * <p>{@link #areAllHoldersKnown} and {@link #onCurrentReplicaLost} are thread-safe; the rest runs on the apply thread.
 */
final class ReplicaBoundTracker implements BlockListener, RosterListener {
    private final ClusterView cluster;
    private final BlockTable blocks;

    /** The blocks whose holders had all reported before a loss, and that only this server's running epoch has copied since. */
    private final SlotSet completeSlots;

    private boolean active;

    ReplicaBoundTracker(ClusterView cluster, TableMemory memory) {
        this.cluster = cluster;
        blocks = cluster.blocks();
        completeSlots = new SlotSet(memory);
    }

    /** {@code reportedCount} is the number of nodes with a current replica of the closed block. */
    boolean areAllHoldersKnown(long blockId, int reportedCount) {
        int bound = blocks.getReplicaBound(blockId);
        // A seal makes shorter replicas current, which no bound includes.
        return bound < BlockTable.ALL_NODES_BOUND
                && !blocks.isSealed(blockId)
                && (reportedCount >= bound || completeSlots.contains(BlockId.getSlot(blockId)));
    }

    /** An epoch follows its own copies only while it runs. */
    void setActive(boolean newActive) {
        active = newActive;
        while (!active && completeSlots.size() > 0 && completeSlots.poll(blocks.getSlotCount()) >= 0) {
            // Each poll removes a slot.
        }
    }

    @Override
    public void onCurrentReplicaLost(long blockId, int volumeIndex) {
        if (cluster.hasHolderDigests() || !cluster.isClosed(blockId)) {
            return;
        }
        int bound = blocks.getReplicaBound(blockId);
        int[] nodeIndexes = cluster.locations().getCurrentNodes(blockId);
        int reportedCount = nodeIndexes.length
                + (Ints.contains(nodeIndexes, cluster.roster().getNodeIndexOfVolume(volumeIndex)) ? 0 : 1);
        // A bound below the target may have been lowered for this very replica, by a server of the previous release.
        if (reportedCount >= Math.max(bound, blocks.getReplication(blockId))) {
            completeSlots.add(BlockId.getSlot(blockId));
            if (blocks.getReplicaBound(blockId) != bound || !cluster.isClosed(blockId)) {
                forgetBlock(blockId);
            }
        }
    }

    @Override
    public void onBlockClosed(long blockId, int[] memberNodeIndexes) {
        forgetBlock(blockId);
    }

    @Override
    public void onCopyTargetsChanged(CopyTargets targets) {
        if (!active) {
            targets.getOrderedList().forEach(target -> forgetBlock(target.getBlockId()));
        }
    }

    @Override
    public void onReplicaBoundsChanged(ReplicaBounds bounds) {
        bounds.getBlockIdsList().forEach(this::forgetBlock);
    }

    private void forgetBlock(long blockId) {
        if (blocks.exists(blockId)) {
            completeSlots.remove(BlockId.getSlot(blockId));
        }
    }
}
