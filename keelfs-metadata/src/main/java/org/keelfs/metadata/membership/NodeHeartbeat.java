package org.keelfs.metadata.membership;

import java.util.List;
import org.keelfs.core.report.proto.Heartbeat;
import org.keelfs.core.report.proto.VolumeHealth;
import org.keelfs.core.report.proto.VolumeStatus;

/**
 * A node's latest heartbeat, with totals over its ready volumes.
 *
 * @param receivedNanos the value of {@link Liveness#getListeningNanos} when it arrived
 * @param connected whether the connection that carried it is still open
 * @param largestAvailableBytes the available bytes of the emptiest volume, which bound the size of a new replica
 */
public record NodeHeartbeat(
        Heartbeat message,
        long receivedNanos,
        boolean connected,
        long capacityBytes,
        long usedBytes,
        long availableBytes,
        long largestAvailableBytes) {

    static NodeHeartbeat of(Heartbeat message, long receivedNanos, boolean connected) {
        long capacityBytes = 0;
        long usedBytes = 0;
        long availableBytes = 0;
        long largestAvailableBytes = 0;
        for (VolumeStatus volume : message.getVolumesList()) {
            if (volume.getHealth() == VolumeHealth.VOLUME_HEALTH_READY) {
                capacityBytes += volume.getCapacityBytes();
                usedBytes += volume.getUsedBytes();
                availableBytes += volume.getAvailableBytes();
                largestAvailableBytes = Math.max(largestAvailableBytes, volume.getAvailableBytes());
            }
        }
        return new NodeHeartbeat(
                message, receivedNanos, connected, capacityBytes, usedBytes, availableBytes, largestAvailableBytes);
    }

    /** Describes each volume that is slow or out of service. */
    public List<String> listVolumeProblems() {
        return message.getVolumesList().stream()
                .map(VolumeStatus::getProblem)
                .filter(problem -> !problem.isEmpty())
                .toList();
    }

    /** Returns whether the node has the volume, scanning or ready. */
    public boolean hasWorkingVolume(String volumeId) {
        return message.getVolumesList().stream()
                .anyMatch(volume -> volume.getVolumeId().equals(volumeId) && isWorking(volume));
    }

    /** Returns whether a volume is scanning or ready. */
    public boolean hasAnyWorkingVolume() {
        return message.getVolumesList().stream().anyMatch(NodeHeartbeat::isWorking);
    }

    private static boolean isWorking(VolumeStatus volume) {
        return volume.getHealth() != VolumeHealth.VOLUME_HEALTH_FAILED
                && volume.getHealth() != VolumeHealth.VOLUME_HEALTH_TIMED_OUT;
    }
}
