package org.keelfs.storage.volume;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaWriter;

/**
 * The longest prefix of a corrupt replica that matches a stored checksum. Finding it only reads the file.
 *
 * @param replica the corrupt replica, with the length of the prefix
 * @param tailChecksum the CRC of the partial chunk in which the prefix ends
 */
record VerifiedPrefix(ReplicaFile file, Replica replica, int tailChecksum) implements Closeable {
    /** Fails with MISMATCH unless the block's replica is corrupt. A read error ends the prefix, as a wrong checksum does. */
    static VerifiedPrefix open(ReplicaCatalog catalog, long blockId) throws IOException {
        Replica replica;
        DiskFile diskFile;
        try (var _ = catalog.lockBlock(blockId)) {
            replica = catalog.getReplica(blockId);
            if (replica.state() != ReplicaState.CORRUPT) {
                throw new ReplicaException(ReplicaException.Reason.MISMATCH, replica + " is not corrupt");
            }
            diskFile = catalog.openFile(replica, Disk.OpenMode.READ);
        }
        try {
            VerifiedPrefix prefix = examineFile(diskFile, replica);
            // The read errors of a volume that has left service say nothing about the replica.
            catalog.getVolume(replica);
            return prefix;
        } catch (IOException e) {
            diskFile.close();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        file.file().close();
    }

    private static VerifiedPrefix examineFile(DiskFile diskFile, Replica replica) throws IOException {
        List<ReplicaHeader> headers = readHeaders(diskFile, replica);
        // With another format than the default, no chunk of a file without a header matches.
        ChecksumFormat format =
                headers.isEmpty() ? ChecksumFormat.DEFAULT : headers.getLast().format();
        ReplicaFile file = new ReplicaFile(diskFile, format);
        // A replica is listed with length 0 if its header could not be read.
        long maxLength = Math.min(file.getStoredLength(), replica.length() > 0 ? replica.length() : Long.MAX_VALUE);
        long length = findReadableLength(file, maxLength);
        // Each header has the checksum of a partial chunk as it was synced, so it verifies bytes before damage in that
        // chunk.
        for (ReplicaHeader header : headers) {
            if (header.length() > length && header.length() <= maxLength && matchesHeader(file, header, length)) {
                length = header.length();
            }
        }
        return new VerifiedPrefix(
                file,
                new Replica(
                        replica.blockId(), replica.generationStamp(), length, replica.state(), replica.volumeIndex()),
                format.computeChecksum(file.readTail(length)));
    }

    /** Writes the prefix to {@code target}, which verifies it again. */
    void copyTo(ReplicaWriter target) throws IOException {
        target.markAsPrefix();
        ChecksumFormat format = file.format();
        ByteBuffer data = ByteBuffer.allocate(file.getScanBytes());
        ByteBuffer checksums = ByteBuffer.allocate(format.getChecksumBytes(data.capacity()));
        long length = replica.length();
        long tailOffset = format.getChunkStart(length);
        for (long offset = 0; offset < tailOffset; offset += data.capacity()) {
            int byteCount = (int) Math.min(data.capacity(), tailOffset - offset);
            file.readData(offset, data.clear().limit(byteCount));
            file.readChecksums(offset, checksums.clear().limit(format.getChecksumBytes(byteCount)));
            target.write(offset, data.flip(), checksums.flip(), format);
        }
        if (tailOffset < length) {
            target.write(
                    tailOffset,
                    file.readTail(length),
                    checksums.clear().putInt(tailChecksum).flip(),
                    format);
        }
    }

    private static List<ReplicaHeader> readHeaders(DiskFile diskFile, Replica replica) {
        try {
            return ReplicaHeader.readSlots(diskFile, replica.blockId());
        } catch (IOException e) {
            return List.of();
        }
    }

    /** Reads a range that has failed again one chunk at a time. */
    private static long findReadableLength(ReplicaFile file, long maxLength) {
        long offset = 0;
        int stepBytes = file.getScanBytes();
        while (offset < maxLength) {
            long endOffset = Math.min(maxLength, offset + stepBytes);
            try {
                offset = TailRecovery.findValidLength(file, offset, endOffset);
                if (offset < endOffset) {
                    break;
                }
            } catch (IOException e) {
                if (stepBytes == file.format().chunkBytes()) {
                    break;
                }
                stepBytes = file.format().chunkBytes();
            }
        }
        return offset;
    }

    private static boolean matchesHeader(ReplicaFile file, ReplicaHeader header, long validLength) {
        try {
            return TailRecovery.isComplete(file, header, validLength);
        } catch (IOException e) {
            return false;
        }
    }
}
