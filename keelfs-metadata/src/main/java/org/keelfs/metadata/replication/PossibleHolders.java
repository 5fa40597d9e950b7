package org.keelfs.metadata.replication;

import java.util.BitSet;

/**
 * The nodes that can hold replicas without this server's knowledge (I8), in a form that any thread may read.
 *
 * @param nodes the nodes that have yet to report a volume or to answer this epoch's barrier, and are not declared lost
 * @param restoredNodes those of {@code nodes} that can hold any block, because they have not reported since a restore
 * @param candidates the nodes among which a digest is searched for if it names more than two unreported ones
 */
record PossibleHolders(BitSet nodes, BitSet restoredNodes, BitSet candidates) {
    static final PossibleHolders NONE = new PossibleHolders(new BitSet(0), new BitSet(0), new BitSet(0));

    boolean isEmpty() {
        return nodes.isEmpty();
    }
}
