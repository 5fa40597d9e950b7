package org.keelfs.test.simulation;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.keelfs.core.BlockId;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.sim.SimulatedDisk;

/**
 * A replica as it really is on a disk, read without the storage node's code from the documented volume format.
 *
 * @param version the stamp and length in the file's name, which are exact if the replica is finalized
 */
record DiskReplica(Path file, BlockVersion version, boolean finalized, byte[] data) {
    /** A header page and a checksum page precede the data of a small block. */
    static final int DATA_POSITION = 8192;

    private static final int DIRECTORY_COUNT = 16;
    private static final Pattern NAME =
            Pattern.compile("([0-9]+)_([0-9]+)_([0-9]+)\\.(new|open|finalized|corrupt|copy)");

    /** Returns the id of the block that {@code path} is a replica or an incomplete copy of, or 0. */
    static long parseBlockId(Path path) {
        Matcher name = NAME.matcher(String.valueOf(path.getFileName()));
        return name.matches() ? Long.parseLong(name.group(1)) : 0;
    }

    /** Returns the block's replicas on the disk. A power loss can leave more than one. */
    static List<DiskReplica> readReplicas(SimulatedDisk disk, long blockId) {
        List<DiskReplica> replicas = new ArrayList<>(1);
        String directory = "blocks/" + Integer.toHexString(BlockId.getSlot(blockId) % DIRECTORY_COUNT);
        for (Path volume : SimulatedCluster.VOLUMES) {
            for (Path file : disk.findFiles(volume.resolve(directory))) {
                Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
                if (name.matches()
                        && Long.parseLong(name.group(1)) == blockId
                        && !name.group(4).equals("copy")) {
                    ByteBuffer contents = disk.inspectFile(file);
                    byte[] data = new byte[Math.max(0, contents.remaining() - DATA_POSITION)];
                    contents.get(contents.limit() - data.length, data);
                    BlockVersion version =
                            new BlockVersion(blockId, Long.parseLong(name.group(2)), Long.parseLong(name.group(3)));
                    replicas.add(new DiskReplica(file, version, name.group(4).equals("finalized"), data));
                }
            }
        }
        return replicas;
    }

    /** Returns the number of leading bytes that are correct. */
    int getIntactLength(byte[] content) {
        int mismatchIndex = Arrays.mismatch(data, content);
        return mismatchIndex < 0 ? data.length : mismatchIndex;
    }
}
