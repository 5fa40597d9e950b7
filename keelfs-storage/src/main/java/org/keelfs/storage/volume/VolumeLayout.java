package org.keelfs.storage.volume;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.keelfs.core.BlockId;

/** The paths inside one volume. */
record VolumeLayout(Path root, List<Path> blockDirectories) {
    static final int FORMAT_VERSION = 1;
    static final String BLOCKS_NAME = "blocks";
    static final String TRASH_NAME = "trash";
    static final String IDENTITY_NAME = "identity";

    private static final int BLOCK_DIRECTORY_COUNT = 16;

    VolumeLayout(Path root) {
        this(
                root,
                IntStream.range(0, BLOCK_DIRECTORY_COUNT)
                        .mapToObj(index -> root.resolve(BLOCKS_NAME, Integer.toHexString(index)))
                        .toList());
    }

    Path getIdentityFile() {
        return root.resolve(IDENTITY_NAME);
    }

    /** Returns the two copies in the order of writing. Version 0.1 has only the second. */
    List<Path> getNodeStateFiles() {
        return List.of(root.resolve("node-state-2"), root.resolve("node-state"));
    }

    Path getProbeFile() {
        return root.resolve("probe");
    }

    Path getTrashDirectory() {
        return root.resolve(TRASH_NAME);
    }

    /** Returns the directories that hold replicas. */
    List<Path> listSubdirectories() {
        return Stream.concat(Stream.of(getTrashDirectory()), blockDirectories.stream())
                .toList();
    }

    Path getBlockDirectory(long blockId) {
        return blockDirectories.get(Math.floorMod(BlockId.getSlot(blockId), BLOCK_DIRECTORY_COUNT));
    }

    Path getReplicaFile(ReplicaName name) {
        return getBlockDirectory(name.blockId()).resolve(name.toString());
    }
}
