package org.keelfs.storage.volume;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.storage.replica.VolumeState;

/**
 * What the classes that manage a node's volumes share.
 *
 * @param volumes the current instance of each configured volume, by index; thread-safe
 */
record VolumeContext(
        NodeRuntime runtime,
        Configuration configuration,
        Inventory inventory,
        ReplicaCatalog catalog,
        NodeStateStore nodeState,
        List<Volume> volumes) {
    Volume createVolume(int volumeIndex, VolumeLayout layout) {
        return new Volume(volumeIndex, layout, runtime, configuration, inventory);
    }

    /** Holds the directory, and returns the id in its identity file, or 0 after retiring a volume that has no readable one. */
    long readVolumeId(Volume volume) {
        try {
            volume.getDisk().holdRoot();
            return VolumeFormatter.readIdentity(
                            volume.getDisk(), volume.getLayout(), configuration.get(ClusterSettings.CLUSTER_ID))
                    .getVolumeId();
        } catch (NoSuchFileException e) {
            volume.getMonitor()
                    .retireVolume(
                            VolumeState.MISSING, "it is absent or not formatted; mount it, or run 'keelfs format'");
        } catch (IOException e) {
            volume.failVolume(e.toString());
        }
        return 0;
    }
}
