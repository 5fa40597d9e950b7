package org.keelfs.storage.report;

import static java.util.Objects.requireNonNull;

import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.core.report.proto.VolumeHealth;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaChange;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;

/** Converts the inventory's types to those of the heartbeat and report protocols. */
final class ReportMessages {
    /** Keeps the heartbeat of a node with the most volumes within the protocol's message size. */
    private static final int MAX_PROBLEM_LENGTH = 180;

    private ReportMessages() {}

    static ReplicaStatus toStatus(ReplicaState state) {
        return switch (state) {
            case OPEN -> ReplicaStatus.REPLICA_STATUS_UNFINALIZED;
            case FINALIZED -> ReplicaStatus.REPLICA_STATUS_FINALIZED;
            case CORRUPT -> ReplicaStatus.REPLICA_STATUS_CORRUPT;
        };
    }

    static org.keelfs.core.report.proto.ReplicaChange toMessage(ReplicaChange change, String volumeId) {
        Replica replica = requireNonNull(change.current() != null ? change.current() : change.previous());
        return org.keelfs.core.report.proto.ReplicaChange.newBuilder()
                .setVolumeId(volumeId)
                .setBlockId(replica.blockId())
                .setStamp(replica.generationStamp())
                .setLength(replica.length())
                .setStatus(change.current() == null ? ReplicaStatus.REPLICA_STATUS_REMOVED : toStatus(replica.state()))
                .build();
    }

    static org.keelfs.core.report.proto.VolumeStatus toMessage(VolumeStatus volume) {
        VolumeHealth health = switch (volume.state()) {
            case SCANNING -> VolumeHealth.VOLUME_HEALTH_SCANNING;
            case HEALTHY, FULL -> VolumeHealth.VOLUME_HEALTH_READY;
            case TIMED_OUT -> VolumeHealth.VOLUME_HEALTH_TIMED_OUT;
            case MISSING, FAILED -> VolumeHealth.VOLUME_HEALTH_FAILED;
        };
        return org.keelfs.core.report.proto.VolumeStatus.newBuilder()
                .setVolumeId(volume.formatId())
                .setHealth(health)
                .setSlow(volume.slow())
                .setProblem(
                        volume.problem().substring(0, Math.min(volume.problem().length(), MAX_PROBLEM_LENGTH)))
                .setCapacityBytes(volume.capacityBytes())
                .setAvailableBytes(volume.state() == VolumeState.HEALTHY ? volume.availableBytes() : 0)
                .setUsedBytes(volume.usedBytes())
                .setReplicaCount(volume.replicaCount())
                .build();
    }
}
