package org.keelfs.storage.volume;

import org.keelfs.storage.replica.InventoryListener;
import org.keelfs.storage.replica.ReplicaChange;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;

/** Records whether a volume has been out of service in this process, after which it can have other contents. Thread-safe. */
final class VolumeContinuity implements InventoryListener {
    private volatile boolean interrupted;

    VolumeContinuity(Inventory inventory) {
        inventory.addListener(this);
    }

    boolean isInterrupted() {
        return interrupted;
    }

    @Override
    public void onReplicaChanged(ReplicaChange change) {}

    @Override
    public void onVolumeChanged(VolumeStatus status) {
        if (!status.state().isServing() && status.state() != VolumeState.SCANNING) {
            interrupted = true;
        }
    }
}
