package org.keelfs.storage.volume;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.ReplicaReader;

/** Reads a replica up to the length that it had when it was opened, without holding a lock. */
final class DiskReplicaReader implements ReplicaReader {
    private final ReplicaCatalog catalog;
    private final Replica replica;
    private final ReplicaFile file;
    private final int tailChecksum;
    private final boolean possiblyPrefix;

    private DiskReplicaReader(ReplicaCatalog catalog, Replica replica, DiskFile file, ReplicaHeader header) {
        this.catalog = catalog;
        this.replica = replica;
        this.file = new ReplicaFile(file, header.format());
        this.tailChecksum = header.tailChecksum();
        this.possiblyPrefix = header.mayBePrefix();
    }

    static DiskReplicaReader open(ReplicaCatalog catalog, long blockId, long minStamp, long maxStamp)
            throws IOException {
        try (var _ = catalog.lockBlock(blockId)) {
            Replica replica = catalog.getUsableReplica(blockId, minStamp, maxStamp);
            DiskFile file = catalog.openFile(replica, Disk.OpenMode.READ);
            try {
                return new DiskReplicaReader(catalog, replica, file, catalog.readHeader(replica, file));
            } catch (IOException e) {
                file.close();
                throw e;
            }
        }
    }

    /** Opens a replica in the trash. It fails with NOT_FOUND once the file has been purged. */
    static DiskReplicaReader openDeleted(ReplicaCatalog catalog, RecentDeletions.Deletion deletion) throws IOException {
        Replica replica = deletion.replica();
        OpenReplica open = deletion.openReplica();
        DiskFile file;
        try {
            file = catalog.getVolume(replica).openTrashFile(deletion.trashFile());
        } catch (NoSuchFileException e) {
            throw new ReplicaException(Reason.NOT_FOUND, replica + " was deleted and has left the trash");
        }
        try {
            ReplicaHeader header = open == null
                    ? ReplicaHeader.findFinalized(ReplicaHeader.readSlots(file, replica.blockId()), replica)
                    : open.getCurrentHeader();
            if (header == null) {
                throw new ReplicaException(Reason.CORRUPT, replica + " was deleted and has a damaged header");
            }
            return new DiskReplicaReader(catalog, replica, file, header);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Verifies all bytes of {@code file}, beginning with those at {@code offset}, which is left at the range that failed. */
    static void verifyUnlisted(ReplicaCatalog catalog, OpenReplica replica, DiskFile file, AtomicLong offset)
            throws IOException {
        DiskReplicaReader reader =
                new DiskReplicaReader(catalog, replica.toReplica(), file, replica.getCurrentHeader());
        ScanStep step = (stepOffset, byteCount, data, checksums) -> {
            offset.set(stepOffset);
            reader.readAndCompare(stepOffset, byteCount, data, checksums);
        };
        long startOffset = offset.get();
        reader.scanRange(startOffset, Long.MAX_VALUE, step);
        reader.scanRange(0, startOffset, step);
    }

    @Override
    public Replica getReplica() {
        return replica;
    }

    @Override
    public ChecksumFormat getChecksumFormat() {
        return file.format();
    }

    @Override
    public boolean mayBePrefix() {
        return possiblyPrefix;
    }

    @Override
    public void readChecksums(long offset, int byteCount, ByteBuffer checksums) throws IOException {
        try {
            readStoredChecksums(offset, byteCount, checksums);
        } catch (IOException e) {
            throw confirmDamage(offset, byteCount, e);
        }
    }

    @Override
    public void transferData(long offset, int byteCount, WritableByteChannel target) throws IOException {
        Objects.checkFromIndexSize(offset, byteCount, replica.length());
        try {
            file.transferData(offset, byteCount, target);
        } catch (IOException e) {
            // sendfile does not say whether the disk or the socket failed. Reading the range again does.
            verifyRange(offset, byteCount);
            throw e;
        }
    }

    @Override
    public void readData(long offset, ByteBuffer data) throws IOException {
        int byteCount = data.remaining();
        Objects.checkFromIndexSize(offset, byteCount, replica.length());
        try {
            file.readData(offset, data);
        } catch (IOException e) {
            throw confirmDamage(offset, byteCount, e);
        }
    }

    @Override
    public void readVerified(long offset, int byteCount, ByteBuffer data, ByteBuffer checksums) throws IOException {
        try {
            readAndCompare(offset, byteCount, data, checksums);
        } catch (IOException e) {
            throw confirmDamage(offset, byteCount, e);
        }
    }

    @Override
    public void verifyRange(long offset, long byteCount) throws IOException {
        scanRange(offset, byteCount, this::readVerified);
    }

    @Override
    public void close() throws IOException {
        file.file().close();
    }

    /** Passes the chunks that overlap a range to {@code step}, a few at a time, with empty buffers for them. */
    void scanRange(long offset, long byteCount, ScanStep step) throws IOException {
        ChecksumFormat format = file.format();
        long start = format.getChunkStart(offset);
        long unalignedEnd = offset + Math.min(byteCount, replica.length() - offset);
        long end = Math.min(replica.length(), format.getChunkStart(unalignedEnd + format.chunkBytes() - 1));
        ByteBuffer data = ByteBuffer.allocate(Math.clamp(end - start, 0, file.getScanBytes()));
        ByteBuffer checksums = ByteBuffer.allocate(format.getChecksumBytes(data.capacity()));
        for (long next = start; next < end; next += data.capacity()) {
            step.run(next, (int) Math.min(data.capacity(), end - next), data.clear(), checksums.clear());
        }
    }

    interface ScanStep {
        void run(long offset, int byteCount, ByteBuffer data, ByteBuffer checksums) throws IOException;
    }

    private void readStoredChecksums(long offset, int byteCount, ByteBuffer checksums) throws IOException {
        Objects.checkFromIndexSize(offset, byteCount, replica.length());
        int checksumBytes = file.format().getChecksumBytes(byteCount);
        file.readChecksums(offset, checksums.slice(checksums.position(), checksumBytes));
        checksums.position(checksums.position() + checksumBytes);
        if (offset + byteCount > file.format().getChunkStart(replica.length()) && byteCount > 0) {
            // The stored checksum of a partial last chunk may already cover bytes that were appended later.
            checksums.putInt(checksums.position() - ChecksumFormat.CHECKSUM_BYTES, tailChecksum);
        }
    }

    private void readAndCompare(long offset, int byteCount, ByteBuffer data, ByteBuffer checksums) throws IOException {
        ByteBuffer newChecksums = checksums.slice();
        ByteBuffer newData = data.slice(data.position(), byteCount);
        readStoredChecksums(offset, byteCount, checksums);
        file.readData(offset, newData);
        data.position(data.position() + byteCount);
        int validBytes = file.format().countValidBytes(newData.flip(), newChecksums);
        if (validBytes < byteCount) {
            throw new ReplicaException(Reason.CORRUPT, "checksum mismatch at offset " + (offset + validBytes));
        }
    }

    /**
     * The replica may have been truncated or replaced since this reader was opened, or the error may be transient.
     * It is marked corrupt only if the range fails again, read afresh under the block's lock.
     */
    private IOException confirmDamage(long offset, int byteCount, IOException error) throws IOException {
        catalog.recordReadError(replica, error);
        try (var _ = catalog.lockBlock(replica.blockId())) {
            try (DiskReplicaReader current = open(catalog, replica.blockId(), 0, Long.MAX_VALUE)) {
                try {
                    current.scanRange(offset, byteCount, current::readAndCompare);
                } catch (IOException e) {
                    if (!(e instanceof ReplicaException)) {
                        catalog.getVolume(current.replica).examineAfterError(e);
                    }
                    return catalog.markCorrupt(catalog.getReplica(replica.blockId()), e.toString());
                }
            }
        }
        return new ReplicaException(Reason.MISMATCH, replica + " changed or failed once while it was read: " + error);
    }
}
