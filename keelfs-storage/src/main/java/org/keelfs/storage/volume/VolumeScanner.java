package org.keelfs.storage.volume;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.storage.replica.InventorySnapshot;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.volume.ReplicaName.Kind;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds one volume's inventory from its files. Of two replicas of a block it lists the better one, and leaves the
 * other file untouched as a {@linkplain DuplicateFiles duplicate}. Not thread-safe.
 */
final class VolumeScanner {
    private static final Logger LOG = LoggerFactory.getLogger(VolumeScanner.class);
    private static final Comparator<Replica> PREFERENCE = Comparator.comparingLong(Replica::generationStamp)
            .thenComparing(replica -> replica.state() != ReplicaState.CORRUPT)
            .thenComparingLong(Replica::length)
            .thenComparing(replica -> replica.state() == ReplicaState.FINALIZED);

    /** A replica file's inventory entry, and its further state if it is open. */
    record LoadedReplica(Replica replica, @Nullable OpenReplica openReplica) {}

    private final Disk disk;
    private final Volume volume;
    private final LateReadErrors lateReadErrors;
    private final ReplicaTable table;
    private final Map<Long, OpenReplica> openReplicas = new HashMap<>();
    private final List<ReplicaName> duplicateNames = new ArrayList<>();
    private boolean hasUnreadableFile;

    VolumeScanner(Volume volume, LateReadErrors lateReadErrors) {
        this.lateReadErrors = lateReadErrors;
        this.disk = volume.getDisk();
        this.volume = volume;
        this.table = new ReplicaTable(volume.getIndex());
    }

    Volume getVolume() {
        return volume;
    }

    boolean hasUnreadableFile() {
        return hasUnreadableFile;
    }

    ReplicaTable getTable() {
        return table;
    }

    Map<Long, OpenReplica> getOpenReplicas() {
        return openReplicas;
    }

    List<ReplicaName> getDuplicateNames() {
        return duplicateNames;
    }

    /** Scans the volume, passing the number of replicas found so far to {@code progressListener}. */
    void scanVolume(IntConsumer progressListener) throws IOException {
        volume.getTrash().loadEntries();
        volume.getMonitor().refreshSpace(0);
        for (Path directory : volume.getLayout().blockDirectories()) {
            // The previous process can have died between a rename and its sync.
            disk.syncDirectory(directory);
            for (String fileName : disk.list(directory)) {
                try {
                    scanFile(directory, fileName);
                } catch (IOException e) {
                    if (volume.getDisk().isRevoked() || !ReplicaCatalog.isDamageError(e)) {
                        throw e;
                    }
                    // A spare file can hold a replica.
                    hasUnreadableFile = true;
                    LOG.error("Cannot examine '{}': {}", directory.resolve(fileName), e.toString());
                }
            }
            progressListener.accept(table.getReplicaCount());
        }
    }

    /** Unlists the worse replica of every block that {@code other} found too. */
    void resolveDuplicates(VolumeScanner other) {
        InventorySnapshot snapshot = table.takeSnapshot(0);
        while (snapshot.advance()) {
            long blockId = snapshot.getBlockId();
            Replica theirs = other.table.findReplica(blockId);
            if (theirs != null && resolveDuplicate(theirs)) {
                other.unlistReplica(blockId);
            }
        }
    }

    /** Returns true if this scan's replica of the block is better than {@code other}, and otherwise unlists it. */
    boolean resolveDuplicate(Replica other) {
        boolean preferred = isPreferred(requireNonNull(table.findReplica(other.blockId())), other);
        if (!preferred) {
            unlistReplica(other.blockId());
        }
        return preferred;
    }

    /** Removes the block's replica from this scan, without making it a duplicate. */
    LoadedReplica removeReplica(long blockId) {
        return new LoadedReplica(requireNonNull(table.removeReplica(blockId)), openReplicas.remove(blockId));
    }

    /** Reads a replica file's state, recovering the tail of an open one. */
    static LoadedReplica loadReplica(Volume volume, ReplicaName name) throws IOException {
        if (name.kind() == Kind.FINALIZED || name.kind() == Kind.CORRUPT) {
            return new LoadedReplica(name.toReplica(volume.getIndex()), null);
        }
        try (DiskFile file = volume.openFile(name, Disk.OpenMode.WRITE)) {
            TailRecovery recovery = tryRecoverTail(volume, file, name);
            if (recovery != null) {
                OpenReplica replica = OpenReplica.fromRecovery(volume, name, recovery);
                if (!recovery.savedHeader().finalized()) {
                    return new LoadedReplica(replica.toReplica(), replica);
                }
                replica.renameAfterSync(Kind.FINALIZED);
                return new LoadedReplica(replica.toReplica(), null);
            }
        }
        // The length in an open file's name is only a lower bound.
        ReplicaName corruptName = new ReplicaName(name.blockId(), name.generationStamp(), 0, Kind.CORRUPT);
        LOG.error(
                "Replica {} on volume '{}' is corrupt", name, volume.getLayout().root());
        volume.renameFile(name, corruptName);
        return new LoadedReplica(corruptName.toReplica(volume.getIndex()), null);
    }

    private void scanFile(Path directory, String fileName) throws IOException {
        if (SpareFiles.isSpareName(fileName)) {
            ReplicaName recoveredName = volume.getSpareFiles().recoverFile(directory.resolve(fileName));
            if (recoveredName != null) {
                scanFile(directory, recoveredName.toString());
            }
            return;
        }
        ReplicaName name = ReplicaName.parse(fileName);
        if (name == null
                || !volume.getLayout().getBlockDirectory(name.blockId()).equals(directory)) {
            LOG.warn("Ignoring the unrecognized file '{}'", directory.resolve(fileName));
        } else if (name.kind() == Kind.COPY) {
            volume.deleteFile(name);
        } else if (name.kind() == Kind.FINALIZED || name.kind() == Kind.CORRUPT) {
            addReplica(loadReplica(volume, name));
        } else {
            scanOpenFile(name);
        }
    }

    /** A file that cannot be opened, or whose error outlasts the volume's timeout, counts as missing. */
    private void scanOpenFile(ReplicaName name) throws IOException {
        Replica replica = new Replica(
                name.blockId(), name.generationStamp(), name.length(), ReplicaState.OPEN, volume.getIndex());
        if (lateReadErrors.trySkipFile(volume, replica, name)) {
            hasUnreadableFile = true;
            return;
        }
        try {
            addReplica(loadReplica(volume, name));
        } catch (ReplicaException e) {
            throw e;
        } catch (IOException e) {
            if (volume.getDisk().isRevoked()) {
                lateReadErrors.addError(replica, LateReadErrors.Operation.OPEN);
            }
            if (volume.getDisk().isRevoked() || !ReplicaCatalog.isDamageError(e)) {
                throw e;
            }
            hasUnreadableFile = true;
            LOG.error("Cannot open the file of {}: {}", replica, e.toString());
            volume.getSuspects().addUnreadableSuspect(replica, name, 0);
        }
    }

    /** An I/O error in one file makes its replica corrupt, and does not fail the volume. */
    private static @Nullable TailRecovery tryRecoverTail(Volume volume, DiskFile file, ReplicaName name)
            throws IOException {
        try {
            TailRecovery recovery = TailRecovery.examineFile(file, name);
            if (recovery != null) {
                // The next sync overwrites the older header, so the newer one must be durable.
                recovery.saveTail(file);
            }
            return recovery;
        } catch (IOException e) {
            if (volume.getDisk().isRevoked()) {
                throw e;
            }
            LOG.warn("Cannot recover replica {}: {}", name, e.toString());
            return null;
        }
    }

    private void addReplica(LoadedReplica loaded) {
        long blockId = loaded.replica().blockId();
        Replica existing = table.findReplica(blockId);
        if (existing == null || isPreferred(loaded.replica(), existing)) {
            unlistReplica(blockId);
            table.putReplica(loaded.replica());
            if (loaded.replica().state() == ReplicaState.CORRUPT) {
                volume.getSuspects().addSuspect(loaded.replica(), ReplicaName.of(loaded.replica()));
            }
            if (loaded.openReplica() != null) {
                openReplicas.put(blockId, loaded.openReplica());
            }
        } else {
            addDuplicate(loaded.replica(), loaded.openReplica());
        }
    }

    private void unlistReplica(long blockId) {
        Replica replica = table.removeReplica(blockId);
        if (replica != null) {
            volume.getSuspects().removeSuspect(blockId);
            addDuplicate(replica, openReplicas.remove(blockId));
        }
    }

    private void addDuplicate(Replica replica, @Nullable OpenReplica open) {
        duplicateNames.add(open == null ? ReplicaName.of(replica) : open.getName());
    }

    static boolean isPreferred(Replica candidate, Replica existing) {
        LOG.warn("Found two replicas of one block, and lists only the better: {} and {}", candidate, existing);
        return PREFERENCE.compare(candidate, existing) > 0;
    }
}
