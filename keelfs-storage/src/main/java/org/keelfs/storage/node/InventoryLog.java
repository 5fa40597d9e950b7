package org.keelfs.storage.node;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Locale;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.storage.replica.InventoryListener;
import org.keelfs.storage.replica.InventorySnapshot;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaChange;
import org.keelfs.storage.replica.ReplicaInventory;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each volume's inventory once it is scanned, and every later change. */
final class InventoryLog implements InventoryListener {
    private static final Logger LOG = LoggerFactory.getLogger(InventoryLog.class);

    private final Clock clock;
    private final EventLoop loop;
    private final ReplicaInventory inventory;
    private boolean inventoryLogged;

    private InventoryLog(Clock clock, EventLoop loop, ReplicaInventory inventory) {
        this.clock = clock;
        this.loop = loop;
        this.inventory = inventory;
    }

    static void attach(Clock clock, EventLoop loop, ReplicaInventory inventory) {
        InventoryLog log = new InventoryLog(clock, loop, inventory);
        inventory.addListener(log);
        loop.execute(log::logInventoryOnceScanned);
    }

    @Override
    public void onReplicaChanged(ReplicaChange change) {
        Replica replica = requireNonNull(change.current() != null ? change.current() : change.previous());
        String state = change.current() == null ? "removed" : formatState(replica.state());
        logReplica(replica.blockId(), replica.generationStamp(), replica.length(), state);
    }

    @Override
    public void onVolumeChanged(VolumeStatus status) {
        loop.execute(this::logInventoryOnceScanned);
    }

    private void logInventoryOnceScanned() {
        List<VolumeStatus> volumes = inventory.getVolumes();
        if (inventoryLogged || volumes.stream().anyMatch(volume -> volume.state() == VolumeState.SCANNING)) {
            return;
        }
        inventoryLogged = true;
        LOG.info("INVENTORY at={}", clock.wallTimeMillis());
        for (VolumeStatus volume : volumes) {
            InventorySnapshot snapshot = inventory.takeSnapshot(volume.volumeIndex());
            while (snapshot.advance()) {
                logReplica(
                        snapshot.getBlockId(),
                        snapshot.getGenerationStamp(),
                        snapshot.getLength(),
                        formatState(snapshot.getState()));
            }
        }
    }

    private void logReplica(long blockId, long generationStamp, long length, String state) {
        LOG.info(
                "REPLICA at={} block={} generation={} length={} state={}",
                clock.wallTimeMillis(),
                blockId,
                generationStamp,
                length,
                state);
    }

    private static String formatState(ReplicaState state) {
        return state.name().toLowerCase(Locale.ROOT);
    }
}
