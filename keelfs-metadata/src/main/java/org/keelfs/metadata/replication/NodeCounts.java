package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.List;
import org.keelfs.metadata.placement.WritableRack;

/**
 * The facts about the whole cluster that a block's assessment depends on, in a form that any thread may read.
 *
 * @param unaccountedNodeCount the nodes with a volume that is neither reported nor declared lost
 * @param rackReturning whether some nodes of a lost rack may be back, and the others may follow with their replicas
 * @param answeredNodes see {@link ReportBarrier#getAnsweredNodes}
 */
record NodeCounts(
        int unaccountedNodeCount,
        PossibleHolders possibleHolders,
        int writableNodeCount,
        IntSet writableRacks,
        List<WritableRack> largestRacks,
        boolean rackReturning,
        BitSet answeredNodes,
        boolean allNodesAnswered) {}
