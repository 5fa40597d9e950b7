package org.keelfs.test.simulation;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.BlockId;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.sim.SimulatedDisk;

/**
 * A replica as it really is on a disk, read without the storage node's code from the documented volume format.
 *
 * @param generationStamp the stamp in the newest valid header, or 0
 * @param finalizedVersion the version in the newest valid header, if that is finalized
 */
record DiskReplica(
        Path file, long generationStamp, @Nullable BlockVersion finalizedVersion, byte[] data) {
    /** A header page and a checksum page precede the data of a small block. */
    static final int DATA_POSITION = 8192;

    private static final int HEADER_SLOT_BYTES = 512;
    private static final int HEADER_BODY_BYTES = 42;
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
                    replicas.add(parseReplica(
                            file, disk.inspectFile(file), name.group(4).equals("corrupt")));
                } else if (String.valueOf(file.getFileName()).startsWith("spare-")) {
                    // A power loss can undo the rename by which a new replica takes over a spare file.
                    ByteBuffer header = findNewestHeader(disk.inspectFile(file));
                    if (header != null && header.getLong(14) == blockId) {
                        replicas.add(parseReplica(file, disk.inspectFile(file), false));
                    }
                }
            }
        }
        return replicas;
    }

    /** Returns whether the header makes this a replica of a closed block's {@code version}, or of its prefix if the block is sealed. */
    boolean hasVersion(BlockVersion version, boolean sealed) {
        return sealed
                ? generationStamp >= version.generation()
                        && data.length >= version.length()
                        && !file.toString().endsWith(".corrupt")
                : version.equals(finalizedVersion);
    }

    /** Returns the number of leading bytes that are correct. */
    int getIntactLength(byte[] content) {
        int mismatchIndex = Arrays.mismatch(data, content);
        return mismatchIndex < 0 ? data.length : mismatchIndex;
    }

    /** The header decides, because a power loss can undo the rename that follows finalization. */
    private static DiskReplica parseReplica(Path file, ByteBuffer contents, boolean markedCorrupt) {
        byte[] data = new byte[Math.max(0, contents.limit() - DATA_POSITION)];
        contents.get(contents.limit() - data.length, data);
        ByteBuffer newest = findNewestHeader(contents);
        long stamp = newest == null ? 0 : newest.getLong(22);
        return newest == null || newest.get(1) == 0 || markedCorrupt
                ? new DiskReplica(file, stamp, null, data)
                : new DiskReplica(file, stamp, new BlockVersion(newest.getLong(14), stamp, newest.getLong(30)), data);
    }

    private static @Nullable ByteBuffer findNewestHeader(ByteBuffer contents) {
        ByteBuffer newest = null;
        for (int position = 0;
                position <= HEADER_SLOT_BYTES && position + HEADER_SLOT_BYTES <= contents.limit();
                position += HEADER_SLOT_BYTES) {
            ByteBuffer header = contents.slice(position, HEADER_SLOT_BYTES);
            CRC32C checksum = new CRC32C();
            checksum.update(header.slice(0, HEADER_BODY_BYTES));
            if ((int) checksum.getValue() == header.getInt(HEADER_BODY_BYTES)
                    && (newest == null || header.getLong(6) > newest.getLong(6))) {
                newest = header;
            }
        }
        return newest;
    }
}
