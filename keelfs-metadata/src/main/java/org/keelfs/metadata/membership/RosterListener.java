package org.keelfs.metadata.membership;

import org.keelfs.metadata.proto.CopyTargets;
import org.keelfs.metadata.proto.HolderDigests;
import org.keelfs.metadata.proto.ReplicaBounds;

/** Observes the roster on every server, while a record is applied. A call must not append an edit record. */
public interface RosterListener {
    /** Called after each change, and after the more specific calls for it. */
    default void onRosterChanged() {}

    /** The node is new, or has a new address, rack or volume. */
    default void onNodeRegistered(RosterNode node) {}

    default void onVolumeLost(RosterVolume volume) {}

    /** Every volume is now {@link RosterVolume#restored}. */
    default void onVolumesRestored() {}

    /** The roster itself is unchanged, so {@link #onRosterChanged} does not follow. */
    default void onCopyTargetsChanged(CopyTargets targets) {}

    /** The roster itself is unchanged, so {@link #onRosterChanged} does not follow. */
    default void onHolderDigestsChanged(HolderDigests digests) {}

    /** The roster itself is unchanged, so {@link #onRosterChanged} does not follow. */
    default void onReplicaBoundsChanged(ReplicaBounds bounds) {}
}
