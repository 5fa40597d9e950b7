package org.keelfs.storage.volume;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.volume.ReplicaName.Kind;

/**
 * A replica that is not finalized, and the order of the disk operations that change it. Callers hold the block's
 * lock, except to read the state or raise the visible length.
 */
final class OpenReplica {
    /** A writer that syncs more often gets no padding, which each sync would write to the disk. */
    private static final int MIN_UNSYNCED_BYTES_FOR_PADDING = 1 << 20;

    /** The CRC that appended zeros do not change, such as that of four bytes of 0xff. */
    private static final int ZERO_INVARIANT_CHECKSUM = 0xffff_ffff;

    private final Volume volume;
    private final AtomicLong visibleLength = new AtomicLong();
    private volatile ReplicaName name;
    private volatile ReplicaHeader savedHeader;
    private volatile long length;
    private int tailChecksum;
    private volatile boolean restarted;
    private boolean adoptedSpareFile;
    private boolean padded;

    OpenReplica(Volume volume, ReplicaName name, ReplicaHeader savedHeader) {
        this.volume = volume;
        this.name = name;
        this.savedHeader = savedHeader;
        this.length = savedHeader.length();
        this.tailChecksum = savedHeader.tailChecksum();
        this.restarted = name.kind() == Kind.COPY;
    }

    static OpenReplica fromRecovery(Volume volume, ReplicaName name, TailRecovery recovery) {
        OpenReplica replica = new OpenReplica(volume, name, recovery.savedHeader());
        replica.length = recovery.length();
        replica.tailChecksum = recovery.tailChecksum();
        replica.restarted = true;
        return replica;
    }

    /** Creates and opens the file of a new pipeline replica. */
    DiskFile createFile() throws IOException {
        adoptedSpareFile = volume.adoptSpareFile(name);
        if (!adoptedSpareFile) {
            return volume.openFile(name, Disk.OpenMode.CREATE_NEW);
        }
        try {
            return volume.openFile(name, Disk.OpenMode.WRITE);
        } catch (IOException e) {
            // The file is empty and not listed, so no order would ever delete it.
            volume.deleteFile(name);
            throw e;
        }
    }

    Volume getVolume() {
        return volume;
    }

    ReplicaName getName() {
        return name;
    }

    long getLength() {
        return length;
    }

    long getVisibleLength() {
        return Math.min(length, visibleLength.get());
    }

    void raiseVisibleLength(long acknowledgedLength) {
        visibleLength.accumulateAndGet(acknowledgedLength, Math::max);
    }

    /** Returns whether the replica has been outside its pipeline, so that acknowledged bytes may be missing. */
    boolean isRestarted() {
        return restarted;
    }

    Replica toReplica() {
        ReplicaState state = name.kind() == Kind.FINALIZED ? ReplicaState.FINALIZED : ReplicaState.OPEN;
        return new Replica(name.blockId(), savedHeader.generationStamp(), length, state, volume.getIndex());
    }

    /** Sets the prefix flag in every later header. */
    void markAsPrefix() {
        savedHeader = savedHeader.withPrefixFlag();
    }

    /** Describes the bytes written so far. */
    ReplicaHeader getCurrentHeader() {
        return createHeader(savedHeader.generationStamp(), length, tailChecksum, false);
    }

    /** Appends the part of a verified packet that lies beyond the length. Data is written before its checksums. */
    void appendPacket(
            DiskFile diskFile, long offset, ByteBuffer data, ByteBuffer checksums, ChecksumFormat packetFormat)
            throws IOException {
        ChecksumFormat format = savedHeader.format();
        ReplicaFile file = new ReplicaFile(diskFile, format);
        int skippedBytes = (int) (length - offset);
        ByteBuffer newData = data.slice(data.position() + skippedBytes, data.remaining() - skippedBytes);
        long newLength = length + newData.remaining();
        ByteBuffer newChecksums;
        // After a flush, a client sends the partial last chunk again. If its bytes are the same, the disk need not be
        // read.
        if (packetFormat.equals(format)
                && offset == format.getChunkStart(length)
                && (skippedBytes == 0
                        || format.computeChecksum(data.slice(data.position(), skippedBytes)) == tailChecksum)) {
            newChecksums = checksums.slice(checksums.position(), format.getChecksumBytes(data.remaining()));
        } else {
            ByteBuffer tail = readVerifiedPrefix(file, length);
            newChecksums = format.computeChecksums(ByteBuffer.allocate(tail.remaining() + newData.remaining())
                    .put(tail)
                    .put(newData.duplicate())
                    .flip());
        }
        int lastChecksum = newChecksums.getInt(newChecksums.limit() - ChecksumFormat.CHECKSUM_BYTES);
        if (length - savedHeader.length() >= MIN_UNSYNCED_BYTES_FOR_PADDING
                && tailChecksum != ZERO_INVARIANT_CHECKSUM) {
            padded |= file.padForAppend(length, newLength);
        }
        int newTailChecksum = newLength == format.getChunkStart(newLength) ? 0 : lastChecksum;
        if (padded && newTailChecksum == ZERO_INVARIANT_CHECKSUM && name.kind() != Kind.COPY) {
            // Only the file's size can tell a recovery where this tail ends, so the padding must be durably gone first.
            file.removePadding(length);
            padded = false;
            saveOpen(diskFile, savedHeader.generationStamp());
        }
        file.writeData(length, newData);
        file.writeChecksums(length, newChecksums);
        file.startWriteback(length, newLength);
        tailChecksum = newTailChecksum;
        length = newLength;
    }

    /** Saves the written bytes under {@code generationStamp}. */
    void saveOpen(DiskFile file, long generationStamp) throws IOException {
        saveHeader(file, createHeader(generationStamp, length, tailChecksum, false));
        savedHeader.mirrorSlot(file);
        if (name.kind() != Kind.OPEN) {
            renameAfterSync(Kind.OPEN);
        }
    }

    /** Prepares for a new writer, which has confirmed that no acknowledged byte is missing. With early acks, those bytes need this sync before readers see them. */
    void resumeWriting(DiskFile file, long generationStamp, long acknowledgedLength) throws IOException {
        new ReplicaFile(file, savedHeader.format()).discardDataAfter(length);
        saveOpen(file, generationStamp);
        raiseVisibleLength(acknowledgedLength);
        restarted = false;
    }

    /** Saves the first {@code finalLength} bytes as a finalized replica, with one file sync. */
    void saveFinalized(DiskFile diskFile, long generationStamp, long finalLength) throws IOException {
        ReplicaFile file = new ReplicaFile(diskFile, savedHeader.format());
        int finalTailChecksum = finalLength == length
                ? tailChecksum
                : file.format().computeChecksum(readVerifiedPrefix(file, finalLength));
        if (padded) {
            file.removePadding(length);
        }
        saveHeader(diskFile, createHeader(generationStamp, finalLength, finalTailChecksum, true));
        length = finalLength;
        tailChecksum = finalTailChecksum;
        renameAfterSync(Kind.FINALIZED);
    }

    /** Returns the bytes from the start of the chunk that contains {@code end} to {@code end}, verifying the chunk. */
    private ByteBuffer readVerifiedPrefix(ReplicaFile file, long end) throws IOException {
        ChecksumFormat format = file.format();
        long chunkStart = format.getChunkStart(end);
        if (chunkStart == end) {
            return ByteBuffer.allocate(0);
        }
        ByteBuffer chunk = ByteBuffer.allocate((int) Math.min(format.chunkBytes(), length - chunkStart));
        ByteBuffer checksum = ByteBuffer.allocate(ChecksumFormat.CHECKSUM_BYTES).putInt(0, tailChecksum);
        file.readData(chunkStart, chunk);
        if (chunk.capacity() == format.chunkBytes()) {
            file.readChecksums(chunkStart, checksum);
        }
        if (format.computeChecksum(chunk.flip()) != checksum.getInt(0)) {
            throw new ReplicaException(
                    Reason.CORRUPT, "Block " + name.blockId() + " has a damaged chunk at offset " + chunkStart);
        }
        return chunk.limit((int) (end - chunkStart));
    }

    private void saveHeader(DiskFile file, ReplicaHeader header) throws IOException {
        if (name.kind() == Kind.FINALIZED) {
            // The start-up scan trusts a finalized name, so that name must be gone before the header changes.
            renameFile(Kind.OPEN);
        }
        if (savedHeader.finalized()) {
            volume.syncBlockDirectory(name.blockId());
        }
        try {
            header.writeSlot(file);
            file.sync();
        } catch (IOException e) {
            // After a failed sync the kernel may drop the unsaved pages, and a later sync would not report it.
            length = savedHeader.length();
            tailChecksum = savedHeader.tailChecksum();
            restarted = true;
            throw e;
        }
        savedHeader = header;
    }

    /**
     * A pipeline's file is durable under either name, because the start-up scan reads the header of an open
     * replica, so the rename needs no sync. A copy is discarded at start-up unless its rename is durable.
     */
    void renameAfterSync(Kind kind) throws IOException {
        Kind previousKind = name.kind();
        if (previousKind == Kind.NEW && !adoptedSpareFile) {
            volume.syncBlockDirectory(name.blockId());
        }
        renameFile(kind);
        if (previousKind == Kind.COPY) {
            volume.syncBlockDirectory(name.blockId());
        }
    }

    private void renameFile(Kind kind) throws IOException {
        ReplicaName newName = new ReplicaName(name.blockId(), savedHeader.generationStamp(), length, kind);
        volume.renameFile(name, newName);
        name = newName;
    }

    private ReplicaHeader createHeader(long generationStamp, long headerLength, int checksum, boolean finalized) {
        return new ReplicaHeader(
                savedHeader.sequence() + 1,
                name.blockId(),
                generationStamp,
                headerLength,
                checksum,
                finalized,
                savedHeader.format());
    }
}
