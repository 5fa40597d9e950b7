package org.keelfs.storage.volume;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.storage.replica.InventorySnapshot;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.volume.VolumeScanner.LoadedReplica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the inventory, the files, the open replicas, their writers and the fences consistent. A block's files and
 * its inventory entry change together under the block's lock, so changes are numbered in the order in which they
 * reached the disk. Callers of every method that names a block or replica hold that lock.
 */
final class ReplicaCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaCatalog.class);

    /** Evicting a fence is as safe as a restart: the recovery that set it fails and is repeated. */
    private static final int MAX_FENCE_COUNT = 4096;

    /** The messages of EIO, EUCLEAN and EBADMSG. Java gives no error number, and EMFILE is no damage. */
    private static final Set<String> DAMAGE_REASONS =
            Set.of("Input/output error", "Structure needs cleaning", "Bad message");

    private final Inventory inventory;
    private final List<Volume> volumes;
    private final LockTable locks = new LockTable();
    private final Map<Long, OpenReplica> openReplicas = new ConcurrentHashMap<>();
    private final Map<Long, ReplicaWriter> writers = new ConcurrentHashMap<>();
    private final SequencedMap<Long, Long> fenceStamps = new LinkedHashMap<>();
    private final RecentDeletions recentDeletions = new RecentDeletions();
    private final LateReadErrors lateReadErrors = new LateReadErrors();
    private final DuplicateFiles duplicates = new DuplicateFiles(lateReadErrors);
    private volatile boolean detectedMissingFile;
    private long highestDroppedFenceStamp;

    ReplicaCatalog(Inventory inventory, List<Volume> volumes) {
        this.inventory = inventory;
        this.volumes = volumes;
    }

    LateReadErrors getLateReadErrors() {
        return lateReadErrors;
    }

    LockTable.Lock lockBlock(long blockId) throws IOException {
        return locks.acquire(blockId);
    }

    Volume getVolume(Replica replica) throws ReplicaException {
        return getVolume(replica.volumeIndex());
    }

    Volume getVolume(int volumeIndex) throws ReplicaException {
        return requireServing(volumes.get(volumeIndex));
    }

    /** Returns the block's replica with its exact length, or null. */
    @Nullable
    Replica findReplica(long blockId) {
        Replica listed = inventory.findReplica(blockId);
        OpenReplica open = openReplicas.get(blockId);
        return listed == null || open == null ? listed : open.toReplica();
    }

    Replica getReplica(long blockId) throws ReplicaException {
        Replica listed;
        try {
            listed = inventory.getReplica(blockId);
        } catch (ReplicaException e) {
            if (volumes.stream().anyMatch(volume -> volume.getSuspects().isRecentlyMissing(blockId))) {
                throw new ReplicaException(
                        Reason.FILE_MISSING, "The file of block " + blockId + " has disappeared, and may return");
            }
            throw e;
        }
        OpenReplica open = openReplicas.get(blockId);
        return open == null ? listed : open.toReplica();
    }

    /** Fails as for a corrupt replica if the block's only file exists but cannot be read. That error can be permanent. */
    void requireNoUnreadableFile(long blockId) throws ReplicaException {
        if (inventory.findReplica(blockId) == null
                && volumes.stream()
                        .anyMatch(volume ->
                                volume.isServing() && volume.getSuspects().isUnreadable(blockId))) {
            inventory.requireScanned();
            throw new ReplicaException(Reason.CORRUPT, "The file of block " + blockId + " cannot be read");
        }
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

    /**
     * Puts a scanned volume into service, unless it was retired meanwhile. Of a block that another volume lists too, the
     * worse replica becomes a duplicate. A finalized one can be current, so it stays listed until the better one is (P3). It takes the locks of such blocks itself.
     */
    void installScan(VolumeScanner scan, long volumeId) throws IOException {
        List<LoadedReplica> replacements = new ArrayList<>();
        for (LongList conflicts = tryInstallScan(scan, volumeId);
                !conflicts.isEmpty();
                conflicts = tryInstallScan(scan, volumeId)) {
            for (long blockId : conflicts) {
                try (var _ = lockBlock(blockId)) {
                    Replica listed = findReplica(blockId);
                    if (listed == null || !scan.resolveDuplicate(listed)) {
                        continue;
                    }
                    if (listed.state() == ReplicaState.FINALIZED) {
                        replacements.add(scan.removeReplica(blockId));
                    } else {
                        addDuplicate(getVolume(listed), getName(listed));
                        unlistReplica(listed);
                    }
                }
            }
        }
        for (LoadedReplica replacement : replacements) {
            try (var _ = lockBlock(replacement.replica().blockId())) {
                if (scan.getVolume().isServing()) {
                    installReplacement(scan.getVolume(), replacement);
                }
            }
        }
        lateReadErrors.applyErrors(this, scan.getVolume());
    }

    /** Lists a replica of a returned volume, unless the block has got a better one meanwhile. */
    private void installReplacement(Volume volume, LoadedReplica loaded) throws ReplicaException {
        Replica replica = loaded.replica();
        OpenReplica open = loaded.openReplica();
        Replica listed = findReplica(replica.blockId());
        if (listed != null
                && (listed.volumeIndex() == volume.getIndex() || !VolumeScanner.isPreferred(replica, listed))) {
            addDuplicate(volume, open == null ? ReplicaName.of(replica) : open.getName());
            return;
        }
        if (listed != null) {
            addDuplicate(volumes.get(listed.volumeIndex()), getName(listed));
            inventory.replaceReplica(listed, replica);
            unlistReplica(listed);
        }
        listReplica(replica, open);
    }

    /** Keeps a failed read of {@code replica} for its volume's return, if the volume has timed out meanwhile. */
    void recordReadError(Replica replica, IOException error) {
        if (isLateError(replica, error)) {
            lateReadErrors.addError(
                    replica,
                    volumes.get(replica.volumeIndex()).getSuspects().isMissing(replica.blockId())
                            ? LateReadErrors.Operation.OPEN
                            : LateReadErrors.Operation.READ);
        }
    }

    private boolean isLateError(Replica replica, IOException error) {
        return !(error instanceof ReplicaException)
                && inventory.getState(replica.volumeIndex()) == VolumeState.TIMED_OUT;
    }

    /** Puts a scanned volume into service whose blocks no other volume lists, unless it was retired meanwhile. */
    void installDisjointScan(VolumeScanner scan, long volumeId) {
        Volume volume = scan.getVolume();
        synchronized (inventory) {
            if (volume.getDisk().isRevoked()) {
                return;
            }
            inventory.requireUniqueId(volume.getIndex(), volumeId);
            openReplicas.forEach((blockId, open) -> {
                if (open.getVolume().getMonitor().isRetired()) {
                    ReplicaWriter writer = writers.get(blockId);
                    if (openReplicas.remove(blockId, open) && writer != null) {
                        writers.remove(blockId, writer);
                    }
                }
            });
            openReplicas.putAll(scan.getOpenReplicas());
            scan.getDuplicateNames().forEach(name -> addDuplicate(volume, name));
            if (scan.hasUnreadableFile()) {
                detectedMissingFile = true;
            }
            volume.markInstalled();
            inventory.installTable(volume.getIndex(), volumeId, scan.getTable());
        }
    }

    void addDuplicate(Volume volume, ReplicaName name) {
        duplicates.addFile(volume, name);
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
                        && volumes.get(deletion.replica().volumeIndex()).isServing()
                        && inventory.findReplica(blockId) == null
                ? deletion
                : null;
    }

    boolean hasDetectedMissingFile() {
        return detectedMissingFile;
    }

    DiskFile openFile(Replica replica, Disk.OpenMode mode) throws IOException {
        Volume volume = getVolume(replica);
        try {
            return volume.runChecked(() -> volume.openFile(getName(replica), mode));
        } catch (FileSystemException e) {
            ReplicaName name = getName(replica);
            if (e instanceof NoSuchFileException) {
                markMissing(replica, e.toString());
            } else if (isInodeDamaged(volume, name)) {
                markMissing(replica, e.toString());
                volume.getSuspects().addUnreadableSuspect(replica, name, 0);
            } else if (isDamageError(e) && isLateError(replica, e)) {
                lateReadErrors.addError(replica, LateReadErrors.Operation.OPEN);
            }
            throw e;
        }
    }

    /** Unlists a replica until its file passes verification. */
    void markMissing(Replica replica, String cause) {
        detectedMissingFile = true;
        LOG.error("The file of {} has disappeared: {}", replica, cause);
        ReplicaName name = getName(replica);
        unlistReplica(replica);
        volumes.get(replica.volumeIndex()).getSuspects().addSuspect(replica, name);
    }

    /** Opens the file again, because the first error may have been transient. */
    private static boolean isInodeDamaged(Volume volume, ReplicaName name) {
        try {
            volume.openFile(name, Disk.OpenMode.READ).close();
            return false;
        } catch (IOException e) {
            return isDamageError(e);
        }
    }

    static boolean isDamageError(IOException openError) {
        return openError instanceof FileSystemException error
                && DAMAGE_REASONS.contains(String.valueOf(error.getReason()));
    }

    /** Returns the header that describes all of a listed replica's bytes. */
    ReplicaHeader readHeader(Replica replica, DiskFile file) throws IOException {
        OpenReplica open = openReplicas.get(replica.blockId());
        if (open != null) {
            return open.getCurrentHeader();
        }
        ReplicaHeader header = ReplicaHeader.findFinalized(readHeaderSlots(replica, file), replica);
        if (header == null) {
            throw markCorrupt(replica, "its header is damaged");
        }
        return header;
    }

    /** Marks the replica corrupt if the read fails twice on a volume that stays in service. */
    private List<ReplicaHeader> readHeaderSlots(Replica replica, DiskFile file) throws IOException {
        Volume volume = getVolume(replica);
        for (int attempt = 1; ; attempt++) {
            try {
                return volume.runChecked(() -> ReplicaHeader.readSlots(file, replica.blockId()));
            } catch (IOException e) {
                if (!volume.isServing()) {
                    recordReadError(replica, e);
                    throw e;
                }
                if (attempt == 2) {
                    throw markCorrupt(replica, "its header is unreadable: " + e);
                }
            }
        }
    }

    /** Lists the current state of {@code replica}, which may be finalized. */
    Replica publishReplica(OpenReplica replica) throws ReplicaException {
        requireServing(replica.getVolume());
        Replica entry = replica.toReplica();
        listReplica(entry, entry.state() == ReplicaState.OPEN ? replica : null);
        return entry;
    }

    void listReplica(Replica entry, @Nullable OpenReplica open) throws ReplicaException {
        if (!entry.equals(inventory.findReplica(entry.blockId()))) {
            inventory.putReplica(entry);
            recentDeletions.removeDeletion(entry.blockId());
            lateReadErrors.removeError(entry);
            SuspectReplicas suspects = volumes.get(entry.volumeIndex()).getSuspects();
            suspects.removeSuspect(entry.blockId());
            if (entry.state() == ReplicaState.CORRUPT) {
                suspects.addSuspect(entry, ReplicaName.of(entry));
            }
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
        if (replica.state() == ReplicaState.OPEN) {
            trySyncFile(volume, getName(replica));
        }
        volume.runChecked(() -> {
            volume.renameFile(getName(replica), ReplicaName.of(corrupt));
            stopWriter(replica.blockId());
            listReplica(corrupt, null);
            return corrupt;
        });
        return new ReplicaException(Reason.CORRUPT, replica + " is corrupt: " + cause);
    }

    /** Reinstatement needs the length in the corrupt name, so a power loss must not drop the unsynced bytes. */
    private static void trySyncFile(Volume volume, ReplicaName name) {
        try (DiskFile file = volume.openFile(name, Disk.OpenMode.WRITE)) {
            file.sync();
        } catch (IOException e) {
            LOG.warn("Cannot sync replica {} before it is marked corrupt: {}", name, e.toString());
        }
    }

    /** Moves a listed replica and its duplicates to the trash. */
    void deleteReplica(Replica replica, boolean isDurable) throws IOException {
        OpenReplica open = openReplicas.get(replica.blockId());
        trashDuplicates(replica);
        Path trashFile = trashFile(replica);
        if (isDurable) {
            getVolume(replica).syncRename(replica.blockId());
        }
        unlistReplica(replica);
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
        try {
            return getVolume(replica).trashFile(name, trashName);
        } catch (FileSystemException e) {
            if (isDamageError(e) && isLateError(replica, e)) {
                lateReadErrors.addError(replica, LateReadErrors.Operation.DELETE);
            }
            throw e;
        }
    }

    void unlistReplica(Replica replica) {
        volumes.get(replica.volumeIndex()).getSuspects().removeSuspect(replica.blockId());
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

    /** Stops the writer of each listed replica with a stamp below {@code endStamp}. It takes each block's lock. */
    void stopWriters(long endStamp) throws IOException {
        for (long blockId : writers.keySet().stream().sorted().toList()) {
            try (var _ = lockBlock(blockId)) {
                Replica replica = findReplica(blockId);
                if (replica != null && replica.generationStamp() < endStamp) {
                    stopWriter(blockId);
                }
            }
        }
    }

    /** Returns the stamp of the block's fence, or 0. */
    synchronized long getFenceStamp(long blockId) {
        return fenceStamps.getOrDefault(blockId, 0L);
    }

    synchronized void setFence(long blockId, long recoveryStamp) {
        fenceStamps.putLast(blockId, recoveryStamp);
        if (fenceStamps.size() > MAX_FENCE_COUNT) {
            recordDroppedFence(fenceStamps.pollFirstEntry().getValue());
        }
    }

    synchronized void dropFences() {
        fenceStamps.values().forEach(this::recordDroppedFence);
        fenceStamps.clear();
    }

    synchronized void recordDroppedFence(long recoveryStamp) {
        highestDroppedFenceStamp = Math.max(highestDroppedFenceStamp, recoveryStamp);
    }

    synchronized void requireAboveDroppedFences(long blockId, long generationStamp) throws ReplicaException {
        if (generationStamp < highestDroppedFenceStamp) {
            throw new ReplicaException(
                    Reason.FENCED,
                    "Block " + blockId + " may have been recovered: its stamp " + generationStamp + " is below "
                            + highestDroppedFenceStamp);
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

    /** Returns the scan's blocks that another volume lists, and installs the scan if there are none. */
    private LongList tryInstallScan(VolumeScanner scan, long volumeId) {
        LongList conflicts = new LongArrayList();
        synchronized (inventory) {
            for (InventorySnapshot cursor = scan.getTable().takeSnapshot(0); cursor.advance(); ) {
                if (inventory.findReplica(cursor.getBlockId()) != null) {
                    conflicts.add(cursor.getBlockId());
                }
            }
            if (conflicts.isEmpty()) {
                installDisjointScan(scan, volumeId);
            }
        }
        return conflicts;
    }

    private static Volume requireServing(Volume volume) throws ReplicaException {
        if (!volume.isServing()) {
            throw new ReplicaException(Reason.VOLUME_UNAVAILABLE, "Volume " + volume.getIndex() + " is out of service");
        }
        return volume;
    }
}
