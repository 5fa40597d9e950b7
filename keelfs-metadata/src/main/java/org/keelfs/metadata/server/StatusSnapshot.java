package org.keelfs.metadata.server;

import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.safemode.SafeModeStatus;

/** The journaled state that the status and the audit trail show, as of one record. */
record StatusSnapshot(long inodeCount, long openFileCount, long actionCount, SafeModeStatus safeMode, Roster roster) {
    static StatusSnapshot captureState(MetadataState state) {
        return new StatusSnapshot(
                state.namespace().getInodes().getInodeCount(),
                state.namespace().getOpenFileCount(),
                state.auditTrail().getTotalCount(),
                state.safeMode().getStatus(),
                state.roster().createSnapshot());
    }
}
