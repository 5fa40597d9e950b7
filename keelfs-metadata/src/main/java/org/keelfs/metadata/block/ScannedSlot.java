package org.keelfs.metadata.block;

/**
 * A cursor for a pass over the whole block table, which reads the common block in a few nanoseconds (journal/3502). It takes no lock,
 * so the fields of a block that changes meanwhile can disagree. Used by one thread.
 */
public final class ScannedSlot {
    /** The most replicas that {@link #getInlineVolume} lists. */
    public static final int INLINE_COUNT = ReplicaMap.INLINE_COUNT;

    private final BlockRows rows;
    private final ReplicaMap map;
    private int slot;
    private long word;

    public ScannedSlot(BlockTable blocks) {
        rows = blocks.getRows();
        map = blocks.getReplicaMap();
    }

    /** Moves to {@code newSlot}, and returns whether its block is closed and not declared lost. */
    public boolean moveToExpectedBlock(int newSlot) {
        slot = newSlot;
        word = map.getWord(slot);
        return rows.isExpectedInScan(slot);
    }

    /** Returns whether {@link #getInlineVolume} lists all the block's replicas, which are then current. */
    public boolean hasOnlyInlineReplicas() {
        return ReplicaMap.isInline(word);
    }

    public int getInlineReplicaCount() {
        return ReplicaMap.countInlineVolumes(word);
    }

    /** Returns the volume index of the replica at {@code position}, or -1. */
    public int getInlineVolume(int position) {
        return ReplicaMap.getInlineVolume(word, position);
    }

    public int getReplication() {
        return rows.getReplicationInScan(slot);
    }

    /** Returns the block's {@link HolderDigest}, or for an unknown one a value that no set of nodes has. */
    public int getHolderDigestField() {
        return rows.getDigestFieldInScan(slot);
    }
}
