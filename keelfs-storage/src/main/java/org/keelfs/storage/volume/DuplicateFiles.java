package org.keelfs.storage.volume;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replica files that the start-up scan did not list, because the node has a better replica of their block. A power
 * loss that undoes a move to the trash leaves one, and so does a failed volume that returns. Thread-safe.
 */
final class DuplicateFiles {
    private static final Logger LOG = LoggerFactory.getLogger(DuplicateFiles.class);

    private record Duplicate(Volume volume, ReplicaName name) {}

    /** Identifies a file across the scans of its volume. */
    private record FileKey(int volumeIndex, ReplicaName name) {}

    /** The files whose move failed with a disk error while their volume left service. They stay until the node restarts. */
    private final Set<FileKey> unmovableFiles = ConcurrentHashMap.newKeySet();

    private final Map<Long, List<Duplicate>> duplicatesByBlockId = new ConcurrentHashMap<>();

    private final LateReadErrors lateReadErrors;

    DuplicateFiles(LateReadErrors lateReadErrors) {
        this.lateReadErrors = lateReadErrors;
    }

    void addFile(Volume volume, ReplicaName name) {
        duplicatesByBlockId
                .computeIfAbsent(name.blockId(), _ -> new CopyOnWriteArrayList<>())
                .add(new Duplicate(volume, name));
    }

    List<Long> getBlockIds() {
        return duplicatesByBlockId.keySet().stream().sorted().toList();
    }

    /**
     * Moves a block's duplicates to the trash. The caller holds the block's lock, and names the file of the listed replica,
     * which can have taken a duplicate's path since the scan. A duplicate on a failed volume is found by the next scan.
     */
    void trashFiles(Volume listedVolume, ReplicaName listedName) throws IOException {
        for (Duplicate duplicate : duplicatesByBlockId.getOrDefault(listedName.blockId(), List.of())) {
            Volume volume = duplicate.volume();
            if (volume.isServing() && !duplicate.equals(new Duplicate(listedVolume, listedName))) {
                trashFile(volume, duplicate.name());
            }
        }
        duplicatesByBlockId.remove(listedName.blockId());
    }

    private void trashFile(Volume volume, ReplicaName name) throws IOException {
        FileKey key = new FileKey(volume.getIndex(), name);
        if (unmovableFiles.contains(key) || lateReadErrors.hasInodeError(name.toReplica(volume.getIndex()))) {
            LOG.warn(
                    "Keeping the duplicate {}, because its inode has put volume {} out of service",
                    name,
                    key.volumeIndex());
            return;
        }
        try {
            volume.trashFile(name, name);
        } catch (IOException e) {
            if (!volume.isServing() && ReplicaCatalog.isDamageError(e)) {
                unmovableFiles.add(key);
            }
            throw e;
        }
        volume.syncRename(name.blockId());
        LOG.info("Moved the duplicate {} on volume {} to the trash", name, volume.getIndex());
    }
}
