package org.keelfs.storage.volume;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.storage.replica.ChecksumFormat;

/**
 * What a crash left of a replica that was being written. Finding it only reads the file.
 *
 * @param savedHeader the last header whose data reached the disk
 * @param length the longest checksum-valid length, at least the saved length
 * @param tailChecksum the CRC of the partial chunk that ends at {@code length}
 * @param syncedLength the length of the last sync that is known to have succeeded
 */
record TailRecovery(ReplicaHeader savedHeader, long length, int tailChecksum, long syncedLength) {
    /** Returns null if the replica was synced but has no valid header. */
    static @Nullable TailRecovery examineFile(DiskFile diskFile, ReplicaName name) throws IOException {
        List<ReplicaHeader> headers = ReplicaHeader.readSlots(diskFile, name.blockId());
        if (headers.size() < 2 && name.kind() == ReplicaName.Kind.NEW) {
            ChecksumFormat format = headers.isEmpty()
                    ? ChecksumFormat.DEFAULT
                    : headers.getFirst().format();
            headers.addFirst(ReplicaHeader.createEmpty(name.blockId(), name.generationStamp(), format));
        }
        if (headers.isEmpty()) {
            return null;
        }
        // The older header's sync completed. The newer one can have reached the disk before its data did.
        ReplicaHeader older = headers.getFirst();
        ReplicaHeader newer = headers.getLast();
        ReplicaFile file = new ReplicaFile(diskFile, newer.format());
        long validLength = findValidLength(file, newer.format().getChunkStart(older.length()), file.getStoredLength());
        ReplicaHeader saved = newer.length() <= older.length() || isComplete(file, newer, validLength) ? newer : older;
        if (saved.finalized() || validLength <= saved.length()) {
            return new TailRecovery(saved, saved.length(), saved.tailChecksum(), older.length());
        }
        return new TailRecovery(
                saved, validLength, saved.format().computeChecksum(file.readTail(validLength)), older.length());
    }

    /**
     * Makes the headers and the recovered bytes durable. After a failed writeback, Linux keeps pages in its cache but marks them
     * clean, so a sync saves them only if they are written again.
     */
    void saveTail(DiskFile diskFile) throws IOException {
        new ReplicaFile(diskFile, savedHeader.format()).rewriteRange(syncedLength, length);
        diskFile.sync();
    }

    /** Returns whether the bytes of {@code header} are intact, given that the first {@code validLength} are. */
    static boolean isComplete(ReplicaFile file, ReplicaHeader header, long validLength) throws IOException {
        return validLength >= header.format().getChunkStart(header.length())
                && file.getStoredLength() >= header.length()
                && header.format().computeChecksum(file.readTail(header.length())) == header.tailChecksum();
    }

    /** Returns where the checksum-valid bytes that start at the chunk boundary {@code startOffset} end, at most at {@code endOffset}. */
    static long findValidLength(ReplicaFile file, long startOffset, long endOffset) throws IOException {
        ChecksumFormat format = file.format();
        ByteBuffer data = ByteBuffer.allocate(file.getScanBytes());
        ByteBuffer checksums = ByteBuffer.allocate(format.getChecksumBytes(data.capacity()));
        long offset = startOffset;
        while (offset < endOffset) {
            int byteCount = (int) Math.min(data.capacity(), endOffset - offset);
            file.readData(offset, data.clear().limit(byteCount));
            file.readChecksums(offset, checksums.clear().limit(format.getChecksumBytes(byteCount)));
            int validBytes = format.countValidBytes(data.flip(), checksums.flip());
            if (validBytes < byteCount) {
                ByteBuffer chunk = data.slice(validBytes, Math.min(format.chunkBytes(), byteCount - validBytes));
                int storedChecksum = checksums.getInt(format.getChecksumBytes(validBytes));
                return offset + validBytes + findMatchingPrefix(format, chunk, storedChecksum);
            }
            offset += byteCount;
        }
        return offset;
    }

    /** A crash between a packet's data and its checksums leaves the checksum of the chunk's flushed prefix. */
    private static int findMatchingPrefix(ChecksumFormat format, ByteBuffer chunk, int storedChecksum) {
        Checksum checksum = format.createChecksum();
        int prefixBytes = 0;
        for (int index = 0; index < chunk.limit(); index++) {
            checksum.update(chunk.get(index));
            if ((int) checksum.getValue() == storedChecksum) {
                prefixBytes = index + 1;
            }
        }
        return prefixBytes;
    }
}
