package org.keelfs.metadata.membership;

/**
 * The durable facts about a volume. A change replaces the instance.
 *
 * @param index dense, permanent, and equal on every server
 * @param absenceStartMillis the roster clock when the absence was journaled
 * @param failed whether a failure is journaled, and no return since; false before feature version 4
 * @param restored whether the volume can hold any block, because the holder digests have not counted its replicas since a restore or
 *     a return; false before feature version 5
 */
public record RosterVolume(
        int index,
        String id,
        int nodeIndex,
        Presence presence,
        long absenceStartMillis,
        boolean failed,
        boolean restored) {
    /** Checkpoints store the ordinal. */
    public enum Presence {
        PRESENT,
        ABSENT,
        /** Absent together with many others, which makes a return likelier than a loss. */
        ABSENT_CORRELATED,
        LOST
    }

    public boolean isAbsent() {
        return presence == Presence.ABSENT || presence == Presence.ABSENT_CORRELATED;
    }

    public boolean isLost() {
        return presence == Presence.LOST;
    }

    /** Returns whether the blocks' holder digests or replica bounds can exclude this volume's replicas. */
    public boolean isOutsideBounds() {
        return failed || restored || isLost();
    }
}
