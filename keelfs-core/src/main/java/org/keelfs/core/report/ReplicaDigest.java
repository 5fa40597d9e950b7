package org.keelfs.core.report;

import it.unimi.dsi.fastutil.HashCommon;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.core.report.proto.VolumeDigest;

/**
 * The count and the order-independent hash of a set of replicas, kept incrementally. The length of a replica counts
 * only once it is finalized. Not thread-safe.
 */
public final class ReplicaDigest {
    private long replicaCount;
    private long hashSum;

    public void add(long blockId, long stamp, long length, ReplicaStatus status) {
        replicaCount++;
        hashSum += computeHash(blockId, stamp, length, status);
    }

    /** Undoes an {@link #add} with the same arguments. */
    public void remove(long blockId, long stamp, long length, ReplicaStatus status) {
        replicaCount--;
        hashSum -= computeHash(blockId, stamp, length, status);
    }

    /** Adds every replica of {@code other}. */
    public void addAll(ReplicaDigest other) {
        replicaCount += other.replicaCount;
        hashSum += other.hashSum;
    }

    public long getReplicaCount() {
        return replicaCount;
    }

    public boolean matches(VolumeDigest digest) {
        return digest.getReplicaCount() == replicaCount && digest.getHashSum() == hashSum;
    }

    public VolumeDigest toMessage(String volumeId) {
        return VolumeDigest.newBuilder()
                .setVolumeId(volumeId)
                .setReplicaCount(replicaCount)
                .setHashSum(hashSum)
                .build();
    }

    private static long computeHash(long blockId, long stamp, long length, ReplicaStatus status) {
        long content = status == ReplicaStatus.REPLICA_STATUS_FINALIZED ? length : ~status.getNumber();
        return HashCommon.murmurHash3(HashCommon.murmurHash3(HashCommon.murmurHash3(blockId) + stamp) + content);
    }
}
