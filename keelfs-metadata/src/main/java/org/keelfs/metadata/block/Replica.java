package org.keelfs.metadata.block;

import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.proto.ReplicaStatus;

/** A replica as its node last reported it. The length of an unfinalized replica is a lower bound. */
public record Replica(int volumeIndex, long blockId, long stamp, long length, ReplicaStatus status) {
    public boolean isFinalized() {
        return status == ReplicaStatus.REPLICA_STATUS_FINALIZED;
    }

    void addTo(ReplicaDigest digest) {
        digest.add(blockId, stamp, length, status);
    }

    void removeFrom(ReplicaDigest digest) {
        digest.remove(blockId, stamp, length, status);
    }
}
