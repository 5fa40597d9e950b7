package org.keelfs.metadata.block;

/** Observes applied reports, on the apply thread and outside any edit record, so a call may append one. */
public interface BlockReportListener {
    /** A node has added, changed or removed its replica of the block. Snapshot entries cause no such call. */
    void onReplicaChanged(long blockId);

    /** Precedes the {@link #onReplicaChanged} of a removal. */
    default void onReplicaRemoved(long blockId, int nodeIndex) {}

    /** A volume's snapshot is complete, which can have changed the replicas of any block. */
    default void onFullReportApplied(int volumeIndex) {}

    /** The replicas of a lost or failed volume have been removed from the map. */
    default void onVolumePurged() {}
}
