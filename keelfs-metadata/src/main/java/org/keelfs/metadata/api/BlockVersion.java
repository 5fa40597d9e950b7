package org.keelfs.metadata.api;

import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.ReplicaVersion;

/** A block as a client names it: its id, generation stamp and length in bytes. */
public record BlockVersion(long blockId, long generation, long length) {
    public ReplicaVersion toReplicaVersion() {
        return OrderProtocol.createVersion(blockId, generation, length);
    }
}
