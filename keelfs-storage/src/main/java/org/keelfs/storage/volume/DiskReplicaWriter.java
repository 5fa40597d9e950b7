package org.keelfs.storage.volume;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.ReplicaWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a pipeline's replica or a copy. Each step checks, under the block's lock, that it is still the writer. */
final class DiskReplicaWriter implements ReplicaWriter {
    private static final Logger LOG = LoggerFactory.getLogger(DiskReplicaWriter.class);

    private final ReplicaCatalog catalog;
    private final OpenReplica replica;
    private final DiskFile file;
    private final Volume volume;
    private final long blockId;
    private final long generationStamp;

    /** False for a copy until its first sync. */
    private boolean listed;

    private volatile boolean failed;
    private final AtomicBoolean closed = new AtomicBoolean();

    DiskReplicaWriter(ReplicaCatalog catalog, OpenReplica replica, DiskFile file) {
        this.catalog = catalog;
        this.replica = replica;
        this.file = file;
        this.volume = replica.getVolume();
        this.blockId = replica.getName().blockId();
        this.generationStamp = replica.toReplica().generationStamp();
        this.listed = replica.getName().kind() != ReplicaName.Kind.COPY;
        volume.getWriterCount().incrementAndGet();
    }

    @Override
    public long getLength() {
        return replica.getLength();
    }

    @Override
    public void write(long offset, ByteBuffer data, ByteBuffer checksums, ChecksumFormat format) throws IOException {
        if (checksums.remaining() < format.getChecksumBytes(data.remaining())
                || format.countValidBytes(data, checksums) < data.remaining()) {
            throw new ReplicaException(
                    Reason.BAD_CHECKSUM, "The bytes for block " + blockId + " at offset " + offset + " are damaged");
        }
        runStep(() -> {
            if (offset < 0 || offset > replica.getLength()) {
                throw new ReplicaException(
                        Reason.MISMATCH, "Cannot write at offset " + offset + " of " + replica.toReplica());
            }
            if (offset + data.remaining() > replica.getLength()) {
                return volume.runAllocating(data.remaining(), () -> {
                    replica.appendPacket(file, offset, data, checksums, format);
                    return replica;
                });
            }
            return replica;
        });
    }

    @Override
    public void markAcknowledged(long length) {
        replica.raiseVisibleLength(length);
    }

    @Override
    public void sync() throws IOException {
        runStep(() -> {
            if (!listed) {
                return installCopy(false);
            }
            replica.saveOpen(file, generationStamp);
            return replica.toReplica();
        });
    }

    @Override
    public void markAsPrefix() {
        replica.markAsPrefix();
    }

    @Override
    public Replica finalizeReplica() throws IOException {
        return runStep(() -> {
            if (listed) {
                replica.saveFinalized(file, generationStamp, replica.getLength());
            } else {
                installCopy(true);
            }
            catalog.stopWriter(blockId);
            return catalog.publishReplica(replica);
        });
    }

    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        failed = true;
        volume.getWriterCount().decrementAndGet();
        try (file;
                var _ = catalog.lockBlock(blockId)) {
            if (!listed && replica.getName().kind() == ReplicaName.Kind.COPY) {
                volume.deleteFile(replica.getName());
            } else if (catalog.findWriter(blockId) == this) {
                catalog.stopWriter(blockId);
                catalog.publishReplica(replica);
            }
        } catch (IOException e) {
            LOG.warn("Cannot release the writer of block {}: {}", blockId, e.toString());
        }
    }

    /** The new file is durable before the old one moves, so a crash leaves at least one of them in place. */
    private Replica installCopy(boolean finalize) throws IOException {
        catalog.requireUnfenced(blockId, generationStamp);
        Replica existing = catalog.findReplica(blockId);
        if (existing != null && !canReplace(existing, finalize)) {
            throw new ReplicaException(
                    Reason.EXISTS, "The copy " + replica.toReplica() + " cannot replace " + existing);
        }
        if (finalize) {
            replica.saveFinalized(file, generationStamp, replica.getLength());
        } else {
            replica.saveOpen(file, generationStamp);
        }
        if (existing != null && existing.volumeIndex() != volume.getIndex()) {
            catalog.trashFile(existing);
            catalog.getVolume(existing).syncRename(blockId);
            catalog.unlistReplica(existing);
        } else if (existing != null && !catalog.getName(existing).equals(replica.getName())) {
            catalog.trashFile(existing);
        }
        Replica installed = catalog.publishReplica(replica);
        catalog.setWriter(blockId, this);
        listed = true;
        return installed;
    }

    private boolean canReplace(Replica existing, boolean finalize) {
        if (existing.generationStamp() != generationStamp) {
            return existing.generationStamp() < generationStamp;
        }
        // A finalized replica may be counted as current, which an open one in its place would not be.
        return switch (existing.state()) {
            case CORRUPT -> true;
            case FINALIZED -> finalize && existing.length() <= replica.getLength();
            case OPEN -> existing.length() <= replica.getLength() && catalog.findWriter(blockId) == null;
        };
    }

    private <T> T runStep(Volume.Operation<T> step) throws IOException {
        try (var _ = catalog.lockBlock(blockId)) {
            if (failed || (listed && catalog.findWriter(blockId) != this)) {
                throw new ReplicaException(
                        Reason.FENCED,
                        "The writer of block " + blockId + " with stamp " + generationStamp + " was stopped");
            }
            if (!volume.isServing()) {
                throw new ReplicaException(
                        Reason.VOLUME_UNAVAILABLE, "The volume of block " + blockId + " is out of service");
            }
            try {
                return volume.runChecked(step);
            } catch (IOException e) {
                failed = true;
                if (listed && e instanceof ReplicaException refusal && refusal.getReason() == Reason.CORRUPT) {
                    throw catalog.markCorrupt(replica.toReplica(), e.toString());
                }
                throw e;
            }
        }
    }
}
