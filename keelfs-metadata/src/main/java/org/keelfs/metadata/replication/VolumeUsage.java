package org.keelfs.metadata.replication;

import java.util.ArrayList;
import java.util.List;
import org.keelfs.core.report.proto.VolumeHealth;
import org.keelfs.core.report.proto.VolumeStatus;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.proto.ServiceState;

/** How full one volume is, by its node's last heartbeat and the moves that are planned. Used by one thread at a time. */
final class VolumeUsage {
    final RosterNode node;
    final RosterVolume volume;
    final long capacityBytes;
    long usedBytes;
    long availableBytes;

    private VolumeUsage(RosterNode node, RosterVolume volume, VolumeStatus status) {
        this.node = node;
        this.volume = volume;
        capacityBytes = status.getCapacityBytes();
        usedBytes = status.getUsedBytes();
        availableBytes = status.getAvailableBytes();
    }

    /** Returns the ready volumes of the responsive nodes that are in service. Thread-safe. */
    static List<VolumeUsage> listVolumes(ClusterView cluster) {
        List<VolumeUsage> usages = new ArrayList<>();
        for (RosterNode node : cluster.roster().getNodes()) {
            NodeHeartbeat heartbeat = cluster.liveness().findHeartbeat(node.index());
            if (heartbeat == null
                    || node.serviceState() != ServiceState.IN_SERVICE
                    || !cluster.liveness().isResponsive(node.index())) {
                continue;
            }
            for (VolumeStatus status : heartbeat.message().getVolumesList()) {
                RosterVolume volume = cluster.roster().findVolume(node, status.getVolumeId());
                if (volume != null
                        && !volume.isLost()
                        && status.getHealth() == VolumeHealth.VOLUME_HEALTH_READY
                        && status.getCapacityBytes() > 0) {
                    usages.add(new VolumeUsage(node, volume, status));
                }
            }
        }
        return usages;
    }

    /** Returns the used share of the volumes' total capacity, from 0 to 1. */
    static double computeMeanShare(List<VolumeUsage> usages) {
        return usages.stream().mapToDouble(usage -> (double) usage.usedBytes).sum()
                / Math.max(
                        1,
                        usages.stream()
                                .mapToDouble(usage -> (double) usage.capacityBytes)
                                .sum());
    }

    double getShare() {
        return getShareAfterAdding(0);
    }

    double getShareAfterAdding(long byteCount) {
        return (double) (usedBytes + byteCount) / (double) capacityBytes;
    }
}
