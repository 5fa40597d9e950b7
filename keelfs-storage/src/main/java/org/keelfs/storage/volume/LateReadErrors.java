package org.keelfs.storage.volume;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaState;

/**
 * The replicas whose read failed after their volume had timed out, as when a disk retries a bad sector for long. Their files
 * cannot be marked corrupt until the volume returns. Thread-safe.
 */
final class LateReadErrors {
    private final Queue<Replica> replicas = new ConcurrentLinkedQueue<>();

    void addError(Replica replica) {
        replicas.add(replica);
    }

    /** Marks the unchanged replicas of the returned {@code volume} corrupt, or postpones their check if they already are. */
    void applyErrors(ReplicaCatalog catalog, Volume volume) throws IOException {
        for (Replica replica : replicas.stream().distinct().toList()) {
            if (replica.volumeIndex() != volume.getIndex()) {
                continue;
            }
            replicas.removeIf(replica::equals);
            try (var _ = catalog.lockBlock(replica.blockId())) {
                if (!replica.equals(catalog.findReplica(replica.blockId()))) {
                    continue;
                }
                if (replica.state() == ReplicaState.CORRUPT) {
                    volume.getSuspects().addSlowSuspect(replica);
                } else {
                    var _ = catalog.markCorrupt(replica, "a read timed its volume out, and then failed");
                }
            }
        }
    }
}
