package org.keelfs.metadata.recovery;

/** What block recovery needs to know about pipeline members that cannot produce their replica. */
public interface MemberStates {
    /** Returns whether the node's loss is journaled. */
    boolean isLost(int nodeIndex);

    /** Returns whether each of the node's volumes has been reported completely or its loss is journaled. */
    boolean isAccountedFor(int nodeIndex);
}
