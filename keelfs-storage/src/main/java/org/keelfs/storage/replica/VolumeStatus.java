package org.keelfs.storage.replica;

/**
 * The status of one configured volume.
 *
 * @param volumeIndex the index in the node's configured directory list
 * @param volumeId the positive random identifier chosen when the volume was formatted, or 0 if it is unreadable
 * @param usedBytes the total length of the inventory's replicas
 * @param availableBytes the space left for replicas, including what emptying the trash would free
 * @param replicaCount while the volume is scanned, the replicas found so far
 * @param problem why the volume is out of service or slow, otherwise empty
 */
public record VolumeStatus(
        int volumeIndex,
        long volumeId,
        VolumeState state,
        long capacityBytes,
        long usedBytes,
        long availableBytes,
        int replicaCount,
        String problem) {
    /** Returns {@code volumeId} as the protocols and the roster have it. */
    public String formatId() {
        return Long.toHexString(volumeId);
    }

    /** Returns whether the volume is in service, but a recent disk operation took unusually long. */
    public boolean slow() {
        return state.isServing() && !problem.isEmpty();
    }
}
