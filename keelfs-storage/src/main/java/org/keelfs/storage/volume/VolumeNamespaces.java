package org.keelfs.storage.volume;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.RecordFile;
import org.keelfs.storage.order.proto.SavedLogPosition;
import org.keelfs.storage.proto.NodeStateCopy;

/**
 * Checks that a node's volumes belong to one file system. Block ids and stamps repeat in every namespace, so the replicas
 * of another would pass as current. Thread-safe.
 */
final class VolumeNamespaces {
    private final Map<Long, Path> firstVolumesByNamespaceId = new LinkedHashMap<>();

    /**
     * Reads the volume's namespace id, if it has one. It blocks.
     *
     * @throws ConfigurationException if an earlier volume has another
     */
    void addVolume(Disk disk, VolumeLayout layout) {
        for (Path file : layout.getNodeStateFiles()) {
            try {
                NodeStateCopy copy = RecordFile.PLAIN.readRecord(disk, file, NodeStateCopy.parser());
                addNamespaceId(SavedLogPosition.parseFrom(copy.getState()).getNamespaceId(), layout.root());
            } catch (IOException _) {
                // NodeStateStore handles missing and damaged copies.
            }
        }
    }

    private synchronized void addNamespaceId(long namespaceId, Path volume) {
        if (namespaceId != 0) {
            firstVolumesByNamespaceId.putIfAbsent(namespaceId, volume);
        }
        if (firstVolumesByNamespaceId.size() > 1) {
            throw new ConfigurationException("The volumes belong to different file systems: "
                    + firstVolumesByNamespaceId.entrySet().stream()
                            .map(entry -> "'%s' has namespace id %x".formatted(entry.getValue(), entry.getKey()))
                            .collect(Collectors.joining(", and "))
                    + ". Remove the volume that was added from storage.volumes, or empty it and run 'keelfs format'.");
        }
    }
}
