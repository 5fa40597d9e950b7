package org.keelfs.storage.report;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.keelfs.core.report.proto.DataPathStatus;
import org.keelfs.core.report.proto.Heartbeat;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.storage.order.LogPositionStore;
import org.keelfs.storage.replica.ReplicaInventory;
import org.keelfs.storage.replica.VolumeStatus;

/**
 * The sources of a heartbeat's fields. None of them blocks.
 *
 * @param permanentRefusal why a server has refused this process for good, or empty
 * @param startStamp the lowest start stamp in any reply, or {@link Long#MAX_VALUE}
 */
public record HeartbeatContent(
        Supplier<NodeIdentity> identitySource,
        ReplicaInventory inventory,
        LogPositionStore positionStore,
        IntSupplier transferCount,
        Supplier<DataPathStatus> dataPath,
        long sessionId,
        AtomicReference<String> permanentRefusal,
        AtomicLong startStamp) {

    Heartbeat.Builder createHeartbeat(long sequence, long uptimeNanos) {
        NodeIdentity identity = identitySource.get();
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                .setSequence(sequence)
                .setSupportedVersion(FeatureVersion.NEWEST)
                .setSessionId(sessionId)
                .setPermanentRefusal(permanentRefusal.get())
                .setUptimeMillis(TimeUnit.NANOSECONDS.toMillis(uptimeNanos))
                .setNodeName(identity.name())
                .setRack(identity.rack())
                .setHost(identity.address().host())
                .setPort(identity.address().port())
                .setNamespaceId(positionStore.getNamespaceId())
                .setHighestPosition(positionStore.getPosition())
                .setDataPath(dataPath.get())
                .setTransferCount(transferCount.getAsInt());
        long continuityId = inventory.getContinuityId(sessionId);
        if (continuityId != sessionId) {
            heartbeat.setContinuityInterrupted(true).setContinuityId(continuityId);
        }
        if (startStamp.get() != Long.MAX_VALUE) {
            heartbeat.setStartStamp(startStamp.get());
        }
        List<VolumeStatus> volumes = inventory.peekVolumes();
        for (VolumeStatus volume : volumes) {
            if (volume.volumeId() != 0) {
                heartbeat.addVolumes(ReportMessages.toMessage(volume));
            }
        }
        return heartbeat.setListsAllDirectories(heartbeat.getVolumesCount() == volumes.size());
    }
}
