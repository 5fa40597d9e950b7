package org.keelfs.storage.volume;

import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import org.keelfs.storage.replica.InventoryListener;
import org.keelfs.storage.replica.ReplicaChange;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;

/** Counts how often a volume has left service or returned in this process, after which it can have other contents. Thread-safe. */
final class VolumeContinuity implements InventoryListener {
    private final BitSet interruptedVolumes = new BitSet();
    private final AtomicLong interruptionCount = new AtomicLong();

    VolumeContinuity(Inventory inventory) {
        inventory.addListener(this);
    }

    long getInterruptionCount() {
        return interruptionCount.get();
    }

    @Override
    public void onReplicaChanged(ReplicaChange change) {}

    @Override
    public synchronized void onVolumeChanged(VolumeStatus status) {
        boolean serving = status.state().isServing();
        if (status.state() != VolumeState.SCANNING && (!serving || interruptedVolumes.get(status.volumeIndex()))) {
            interruptedVolumes.set(status.volumeIndex(), !serving);
            interruptionCount.incrementAndGet();
        }
    }
}
