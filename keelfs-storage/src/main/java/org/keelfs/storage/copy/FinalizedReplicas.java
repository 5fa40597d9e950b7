package org.keelfs.storage.copy;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.storage.replica.PrefixReader;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;

/** Matches local replicas against the version that an order names (I7). */
public final class FinalizedReplicas {
    private FinalizedReplicas() {}

    /** Opens exactly the bytes of {@code version}, which can be a prefix of the replica if it is sealed. Blocks on the disk. */
    public static ReplicaReader openExactly(ReplicaStore store, ReplicaVersion version) throws IOException {
        ReplicaReader reader = store.openReader(version.getBlockId(), version.getGenerationStamp());
        Replica replica = reader.getReplica();
        if (version.getSealed() ? replica.length() < version.getLength() : !matchesVersion(replica, version)) {
            reader.close();
            throw new ReplicaException(
                    ReplicaException.Reason.MISMATCH,
                    "expected a " + (version.getSealed() ? "prefix" : "finalized replica") + " with generation stamp "
                            + version.getGenerationStamp() + " and length " + version.getLength() + ", found "
                            + replica);
        }
        return PrefixReader.limit(reader, version.getLength());
    }

    /** Returns whether {@code replica} is finalized with exactly the stamp and length of {@code version}. */
    public static boolean matchesVersion(@Nullable Replica replica, ReplicaVersion version) {
        return replica != null
                && replica.state() == ReplicaState.FINALIZED
                && replica.generationStamp() == version.getGenerationStamp()
                && replica.length() == version.getLength();
    }
}
