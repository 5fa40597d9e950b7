package org.keelfs.metadata.membership;

import java.util.BitSet;

/**
 * The lost, failed and restored volumes that are reporting again, and whose replicas the blocks' holder digests may not include yet.
 * Thread-safe; the methods that take a {@link VolumeAccounting} run on the apply thread.
 */
public final class UncountedVolumes {
    private volatile BitSet volumes = new BitSet();

    /** The volumes whose current report was complete when the running count began. */
    private final BitSet volumesBeingCounted = new BitSet();

    /** Whether a {@code RepairManager} counts the volumes. Otherwise the journaled return says that the active server has. */
    private boolean active;

    private int rosterVolumeCount;

    /** Adds every such volume: an earlier epoch's digests may not have committed, and a report can have begun before the volume's record. */
    public synchronized void beginEpoch(Roster roster) {
        followRoster(roster);
        for (int volumeIndex = 0; volumeIndex < roster.getVolumeCount(); volumeIndex++) {
            if (roster.getVolume(volumeIndex).isOutsideBounds()) {
                addVolume(volumeIndex);
            }
        }
        active = true;
    }

    public synchronized void endEpoch() {
        volumesBeingCounted.clear();
        active = false;
    }

    /** Returns whether the volume must stay outside the bounds, so that no prefix of the log has it inside without its replicas' digests. */
    synchronized boolean isDelayingReturn(RosterVolume volume) {
        return active && volume.isOutsideBounds() && volumes.get(volume.index());
    }

    /** Adds the lost and failed volumes of a loaded checkpoint, and on a standby removes those that have returned. */
    synchronized void followRoster(Roster roster) {
        for (; rosterVolumeCount < roster.getVolumeCount(); rosterVolumeCount++) {
            if (roster.getVolume(rosterVolumeCount).isOutsideBounds()) {
                addVolume(rosterVolumeCount);
            }
        }
        if (!active && !volumes.isEmpty()) {
            BitSet newVolumes = new BitSet();
            volumes.stream()
                    .filter(volumeIndex -> roster.getVolume(volumeIndex).isOutsideBounds())
                    .forEach(newVolumes::set);
            volumes = newVolumes;
        }
    }

    /** Returns a snapshot, which the caller must not change. */
    public BitSet getVolumes() {
        return volumes;
    }

    /** Records that a lost or failed volume has begun a full report. */
    public synchronized void addVolume(int volumeIndex) {
        volumesBeingCounted.clear(volumeIndex);
        if (!volumes.get(volumeIndex)) {
            BitSet newVolumes = (BitSet) volumes.clone();
            newVolumes.set(volumeIndex);
            volumes = newVolumes;
        }
    }

    /** Selects the volumes whose report is complete for the next {@link #finishCount}, and returns them. */
    public synchronized BitSet beginCount(VolumeAccounting accounting) {
        volumes.stream()
                .filter(volumeIndex -> accounting.getReportState(volumeIndex) == VolumeAccounting.ReportState.STREAMING)
                .forEach(volumesBeingCounted::set);
        return (BitSet) volumesBeingCounted.clone();
    }

    /** Removes the selected volumes, whose replicas the digests now include. */
    public synchronized void finishCount() {
        BitSet newVolumes = (BitSet) volumes.clone();
        newVolumes.andNot(volumesBeingCounted);
        volumes = newVolumes;
        volumesBeingCounted.clear();
    }
}
