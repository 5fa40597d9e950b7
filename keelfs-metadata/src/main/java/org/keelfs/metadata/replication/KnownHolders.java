package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;

/**
 * The nodes that this server knows to hold one closed block, classified by whether the block's replica bound includes them. One thread
 * reuses an instance from block to block.
 */
final class KnownHolders {
    private final ClusterView cluster;
    private final UnreportedReplicas unreported;
    private final IntArrayList boundedNodes = new IntArrayList();
    private BitSet answeredNodes = new BitSet();
    private BitSet uncountedVolumes = new BitSet();
    private long blockId;
    private int uncountedCount;
    private int unconfirmedCount;
    private int unconfirmedCorruptCount;

    KnownHolders(ClusterView cluster, UnreportedReplicas unreported) {
        this.cluster = cluster;
        this.unreported = unreported;
    }

    /** Starts a block. */
    void reset(long newBlockId, BitSet newAnsweredNodes) {
        blockId = newBlockId;
        answeredNodes = newAnsweredNodes;
        uncountedVolumes = cluster.accounting().getUncountedVolumes().getVolumes();
        boundedNodes.clear();
        uncountedCount = 0;
        unconfirmedCount = 0;
        unconfirmedCorruptCount = 0;
    }

    /** Adds a reported replica. Before its node has answered the barrier, a corrupt one may have been reinstated. */
    void addReplica(int volumeIndex, boolean isCorrupt) {
        int nodeIndex = cluster.roster().getNodeIndexOfVolume(volumeIndex);
        if (uncountedVolumes.get(volumeIndex)) {
            uncountedCount++;
        } else if ((!isCorrupt || answeredNodes.get(nodeIndex)) && !unreported.isRemovalPossible(blockId, nodeIndex)) {
            addExpectedNode(nodeIndex);
        } else if (isCorrupt) {
            unconfirmedCorruptCount++;
        } else {
            unconfirmedCount++;
        }
    }

    /** Adds a pipeline member or copy target whose report is due. */
    void addExpectedNode(int nodeIndex) {
        if (!boundedNodes.contains(nodeIndex)) {
            boundedNodes.add(nodeIndex);
        }
    }

    /** Returns the nodes that the bound certainly includes. */
    IntList getBoundedNodes() {
        return boundedNodes;
    }

    /** Returns the number of replicas on volumes that are returning from a loss or a failure. */
    int getUncountedCount() {
        return uncountedCount;
    }

    /** Returns the number of current replicas that an earlier epoch may have deleted. They count as unreported. */
    int getUnconfirmedCount() {
        return unconfirmedCount;
    }

    /** Returns the number of corrupt replicas that may have been reinstated or deleted. They count as unreported. */
    int getUnconfirmedCorruptCount() {
        return unconfirmedCorruptCount;
    }
}
