package org.keelfs.storage.copy;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;

/** Matches local replicas against the version that an order names (I7). */
public final class FinalizedReplicas {
    private FinalizedReplicas() {}

    /** Opens the finalized replica with exactly the stamp and length of {@code version}. Blocks on the disk. */
    public static ReplicaReader openExactly(ReplicaStore store, ReplicaVersion version) throws IOException {
        ReplicaReader reader = store.openReader(version.getBlockId(), version.getGenerationStamp());
        Replica replica = reader.getReplica();
        if (!matchesVersion(replica, version)) {
            reader.close();
            throw new ReplicaException(
                    ReplicaException.Reason.MISMATCH,
                    "expected a finalized replica with generation stamp " + version.getGenerationStamp()
                            + " and length " + version.getLength() + ", found " + replica);
        }
        return reader;
    }

    public static boolean matchesVersion(@Nullable Replica replica, ReplicaVersion version) {
        return replica != null
                && replica.state() == ReplicaState.FINALIZED
                && replica.generationStamp() == version.getGenerationStamp()
                && replica.length() == version.getLength();
    }
}
