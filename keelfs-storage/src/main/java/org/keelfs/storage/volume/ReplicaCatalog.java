package org.keelfs.storage.volume;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.BlockId;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the inventory, the files, the open replicas, their writers and the fences consistent. A block's files and
 * its inventory entry change together under the block's lock, so changes are numbered in the order in which they
 * reached the disk. Callers of every method that names a block or replica hold that lock.
 */
final class ReplicaCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaCatalog.class);
    private static final int LOCK_COUNT = 1024;

    /** Evicting a fence is as safe as a restart: the recovery that set it fails and is repeated. */
    private static final int MAX_FENCE_COUNT = 4096;

    private final Inventory inventory;
    private final List<Volume> volumes;
    private final Object[] locks =
            Stream.generate(Object::new).limit(LOCK_COUNT).toArray();
    private final Map<Long, OpenReplica> openReplicas = new ConcurrentHashMap<>();
    private final Map<Long, ReplicaWriter> writers = new ConcurrentHashMap<>();
    private final SequencedMap<Long, Long> fenceStamps = new LinkedHashMap<>();
    private final DuplicateFiles duplicates = new DuplicateFiles();
    private final RecentDeletions recentDeletions = new RecentDeletions();

    ReplicaCatalog(Inventory inventory, List<Volume> volumes) {
        this.inventory = inventory;
        this.volumes = volumes;
    }

    Object getLock(long blockId) {
        return locks[Math.floorMod(BlockId.getSlot(blockId), LOCK_COUNT)];
    }

    Volume getVolume(Replica replica) {
        return volumes.get(replica.volumeIndex());
    }

    /** Returns the block's replica with its exact length, or null. */
    @Nullable
    Replica findReplica(long blockId) {
        Replica listed = inventory.findReplica(blockId);
        OpenReplica open = openReplicas.get(blockId);
        return listed == null || open == null ? listed : open.toReplica();
    }

    Replica getReplica(long blockId) throws ReplicaException {
        Replica listed = inventory.getReplica(blockId);
        OpenReplica open = openReplicas.get(blockId);
        return open == null ? listed : open.toReplica();
    }

    /** Returns a replica that is not corrupt and has a stamp from {@code minStamp} to {@code maxStamp}. */
    Replica getUsableReplica(long blockId, long minStamp, long maxStamp) throws ReplicaException {
        Replica replica = getReplica(blockId);
        if (replica.generationStamp() < minStamp || replica.generationStamp() > maxStamp) {
            String expectation = replica.generationStamp() < minStamp ? "at least " + minStamp : "at most " + maxStamp;
            throw new ReplicaException(Reason.MISMATCH, replica + " does not have a stamp of " + expectation);
        }
        if (replica.state() == ReplicaState.CORRUPT) {
            throw new ReplicaException(Reason.CORRUPT, replica + " is corrupt");
        }
        return replica;
    }

    @Nullable
    OpenReplica findOpenReplica(long blockId) {
        return openReplicas.get(blockId);
    }

    /** Registers the open replicas and the duplicates that a start-up scan found. */
    void addScan(VolumeScanner scan) {
        openReplicas.putAll(scan.getOpenReplicas());
        scan.getDuplicateNames().forEach(name -> duplicates.addFile(scan.getVolume(), name));
    }

    List<Long> getDuplicatedBlockIds() {
        return duplicates.getBlockIds();
    }

    /** Moves every file of the block other than that of the listed {@code replica} to the trash. */
    void trashDuplicates(Replica replica) throws IOException {
        duplicates.trashFiles(getVolume(replica), getName(replica));
    }

    /** Returns the block's deleted replica if it is still readable and has a stamp of at least {@code minStamp}. */
    RecentDeletions.@Nullable Deletion findDeletion(long blockId, long minStamp) {
        RecentDeletions.Deletion deletion = recentDeletions.findDeletion(blockId);
        return deletion != null
                        && deletion.replica().generationStamp() >= minStamp
                        && getVolume(deletion.replica()).getState().isServing()
                ? deletion
                : null;
    }

    DiskFile openFile(Replica replica, Disk.OpenMode mode) throws IOException {
        Volume volume = getVolume(replica);
        try {
            return volume.runChecked(() -> volume.openFile(getName(replica), mode));
        } catch (NoSuchFileException e) {
            LOG.error("The file of {} has disappeared", replica);
            forgetReplica(replica);
            throw e;
        }
    }

    /** Returns the header that describes all of a listed replica's bytes. */
    ReplicaHeader readHeader(Replica replica, DiskFile file) throws IOException {
        OpenReplica open = openReplicas.get(replica.blockId());
        if (open != null) {
            return open.getCurrentHeader();
        }
        ReplicaHeader header = ReplicaHeader.findFinalized(
                getVolume(replica).runChecked(() -> ReplicaHeader.readSlots(file, replica.blockId())), replica);
        if (header == null) {
            throw markCorrupt(replica, "its header is damaged");
        }
        return header;
    }

    /** Lists the current state of {@code replica}, which may be finalized. */
    Replica publishReplica(OpenReplica replica) throws ReplicaException {
        Replica entry = replica.toReplica();
        listReplica(entry, entry.state() == ReplicaState.OPEN ? replica : null);
        return entry;
    }

    void listReplica(Replica entry, @Nullable OpenReplica open) throws ReplicaException {
        if (!entry.equals(inventory.findReplica(entry.blockId()))) {
            inventory.putReplica(entry);
            recentDeletions.removeDeletion(entry.blockId());
        }
        if (open == null) {
            openReplicas.remove(entry.blockId());
        } else {
            openReplicas.put(entry.blockId(), open);
        }
    }

    /** Marks a replica corrupt, and returns the exception that says so. */
    ReplicaException markCorrupt(Replica replica, String cause) throws IOException {
        Replica corrupt = new Replica(
                replica.blockId(),
                replica.generationStamp(),
                replica.length(),
                ReplicaState.CORRUPT,
                replica.volumeIndex());
        LOG.error("{} is corrupt: {}", replica, cause);
        Volume volume = getVolume(replica);
        volume.runChecked(() -> {
            volume.renameFile(getName(replica), ReplicaName.of(corrupt));
            stopWriter(replica.blockId());
            listReplica(corrupt, null);
            return corrupt;
        });
        return new ReplicaException(Reason.CORRUPT, replica + " is corrupt: " + cause);
    }

    /** Moves a listed replica and its duplicates to the trash. */
    void deleteReplica(Replica replica) throws IOException {
        OpenReplica open = openReplicas.get(replica.blockId());
        trashDuplicates(replica);
        Path trashFile = trashFile(replica);
        forgetReplica(replica);
        if (trashFile != null && replica.state() != ReplicaState.CORRUPT && (open == null || !open.isRestarted())) {
            recentDeletions.addDeletion(new RecentDeletions.Deletion(replica, open, trashFile));
        }
    }

    /** Moves the file of a listed replica to the trash without changing the inventory, and returns its path there. */
    @Nullable
    Path trashFile(Replica replica) throws IOException {
        ReplicaName name = getName(replica);
        // A file that may never have been synced keeps its kind, which tells a restore how to read it.
        ReplicaName trashName =
                new ReplicaName(name.blockId(), replica.generationStamp(), replica.length(), name.kind());
        return getVolume(replica).trashFile(name, trashName);
    }

    void forgetReplica(Replica replica) {
        stopWriter(replica.blockId());
        openReplicas.remove(replica.blockId());
        inventory.removeReplica(replica);
    }

    ReplicaName getName(Replica replica) {
        OpenReplica open = openReplicas.get(replica.blockId());
        return open == null ? ReplicaName.of(replica) : open.getName();
    }

    void setWriter(long blockId, ReplicaWriter writer) {
        writers.put(blockId, writer);
    }

    @Nullable
    ReplicaWriter findWriter(long blockId) {
        return writers.get(blockId);
    }

    void stopWriter(long blockId) {
        writers.remove(blockId);
    }

    /** Returns the stamp of the block's fence, or 0. */
    synchronized long getFenceStamp(long blockId) {
        return fenceStamps.getOrDefault(blockId, 0L);
    }

    synchronized void setFence(long blockId, long recoveryStamp) {
        fenceStamps.putLast(blockId, recoveryStamp);
        if (fenceStamps.size() > MAX_FENCE_COUNT) {
            fenceStamps.pollFirstEntry();
        }
    }

    void requireUnfenced(long blockId, long generationStamp) throws ReplicaException {
        long fenceStamp = getFenceStamp(blockId);
        if (generationStamp < fenceStamp) {
            throw new ReplicaException(
                    Reason.FENCED,
                    "Block " + blockId + " is being recovered with stamp " + fenceStamp + ", above " + generationStamp);
        }
    }
}
