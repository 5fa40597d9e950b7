package org.keelfs.storage.volume;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.FencedReplica;
import org.keelfs.storage.replica.InventoryListener;
import org.keelfs.storage.replica.InventorySnapshot;
import org.keelfs.storage.replica.ProgressListener;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.storage.replica.TrashedReplica;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;
import org.keelfs.storage.volume.ReplicaName.Kind;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas on a node's volumes. This class decides which operation is allowed on which replica. */
public final class DiskReplicaStore implements ReplicaStore, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskReplicaStore.class);

    /** About as many disk operations as one small replica takes. */
    private static final int PROBE_WRITE_COUNT = 4;

    private final Inventory inventory;
    private final VolumeSet volumeSet;
    private final ReplicaCatalog catalog;
    private final NodeStateStore nodeState;
    private final VolumeChooser chooser;
    private final VolumeContinuity continuity;
    private final RecentRecoveries recentRecoveries = new RecentRecoveries();
    private final AtomicLong copyCount = new AtomicLong();

    private DiskReplicaStore(NodeRuntime runtime, Configuration configuration) {
        List<Volume> volumes = new CopyOnWriteArrayList<>();
        inventory = new Inventory();
        continuity = new VolumeContinuity(inventory);
        catalog = new ReplicaCatalog(inventory, volumes);
        nodeState = new NodeStateStore(inventory, volumes);
        chooser = new VolumeChooser(inventory, volumes);
        volumeSet = new VolumeSet(new VolumeContext(runtime, configuration, inventory, catalog, nodeState, volumes));
    }

    /**
     * Reads each volume's identity and the node state, and starts the scans on worker threads.
     *
     * @throws org.keelfs.core.config.ConfigurationException if a volume is another cluster's, has another format
     *     version or is listed twice
     * @throws NoUsableVolumeException if every volume is absent or has failed
     */
    public static DiskReplicaStore open(NodeRuntime runtime, Configuration configuration, List<Path> directories)
            throws IOException {
        DiskReplicaStore store = new DiskReplicaStore(runtime, configuration);
        try {
            store.volumeSet.start(directories);
            store.getVolumes().forEach(store.continuity::onVolumeChanged);
            return store;
        } catch (NoUsableVolumeException | RuntimeException e) {
            store.close();
            throw e;
        }
    }

    @Override
    public List<VolumeStatus> getVolumes() {
        return inventory.getVolumes();
    }

    @Override
    public List<VolumeStatus> peekVolumes() {
        return inventory.peekVolumes();
    }

    @Override
    public @Nullable Replica findReplica(long blockId) {
        return inventory.findReplica(blockId);
    }

    @Override
    public InventorySnapshot takeSnapshot(int volumeIndex) {
        return inventory.takeSnapshot(volumeIndex);
    }

    @Override
    public void addListener(InventoryListener listener) {
        inventory.addListener(listener);
    }

    @Override
    public ReplicaWriter createReplica(long blockId, long generationStamp, ChecksumFormat format) throws IOException {
        try (var _ = catalog.lockBlock(blockId)) {
            catalog.requireUnfenced(blockId, generationStamp);
            catalog.requireAboveDroppedFences(blockId, generationStamp);
            requireAbsent(blockId);
            Volume volume = chooseVolume();
            ReplicaName name = new ReplicaName(blockId, generationStamp, 0, Kind.NEW);
            ReplicaHeader header = ReplicaHeader.createEmpty(blockId, generationStamp, format);
            OpenReplica replica = new OpenReplica(volume, name, header);
            DiskFile file = volume.runChecked(() -> volume.runAllocating(0, replica::createFile));
            return startWriter(
                    replica,
                    file,
                    () -> volume.runAllocating(0, () -> {
                        header.writeSlot(file);
                        return header;
                    }));
        }
    }

    @Override
    public ReplicaWriter resumeReplica(long blockId, long minStamp, long newStamp, long minLength, long maxLength)
            throws IOException {
        return resumeReplica(blockId, minStamp, newStamp, minLength, maxLength, () -> {});
    }

    @Override
    public ReplicaWriter resumeReplica(
            long blockId, long minStamp, long newStamp, long minLength, long maxLength, ProgressListener listener)
            throws IOException {
        try (var _ = catalog.lockBlock(blockId)) {
            Replica replica = getResumableReplica(blockId, minStamp, newStamp, minLength, maxLength);
            if (replica.state() == ReplicaState.FINALIZED) {
                moveFromFullVolume(replica, listener);
            }
            Volume.Operation<ReplicaWriter> opener =
                    () -> startResumedWriter(blockId, minStamp, newStamp, minLength, maxLength);
            return replica.generationStamp() == newStamp ? new DeferredAppendWriter(replica, opener) : opener.run();
        }
    }

    private Replica getResumableReplica(long blockId, long minStamp, long newStamp, long minLength, long maxLength)
            throws ReplicaException {
        catalog.requireUnfenced(blockId, newStamp);
        Replica replica = catalog.getUsableReplica(blockId, minStamp, newStamp);
        // Only an append by a client that does not ask for a new stamp reuses the current one.
        if (replica.generationStamp() == newStamp && replica.state() != ReplicaState.FINALIZED) {
            throw new ReplicaException(Reason.MISMATCH, replica + " already had a writer with stamp " + newStamp);
        }
        if (replica.length() < minLength || replica.length() > maxLength) {
            throw new ReplicaException(
                    Reason.MISMATCH, replica + " does not have a length from " + minLength + " to " + maxLength);
        }
        return replica;
    }

    private ReplicaWriter startResumedWriter(long blockId, long minStamp, long newStamp, long minLength, long maxLength)
            throws IOException {
        try (var _ = catalog.lockBlock(blockId)) {
            Replica replica = getResumableReplica(blockId, minStamp, newStamp, minLength, maxLength);
            DiskFile file = catalog.openFile(replica, Disk.OpenMode.WRITE);
            OpenReplica open = reopenReplica(replica, file);
            if (replica.state() == ReplicaState.FINALIZED) {
                // Its bytes stay visible even if the reopening fails half-way.
                open.raiseVisibleLength(minLength);
            }
            return startWriter(open, file, () -> open.resumeWriting(file, newStamp, minLength));
        }
    }

    @Override
    public ReplicaWriter createCopy(long blockId, long generationStamp, ChecksumFormat format) throws IOException {
        Replica existing = inventory.findReplica(blockId);
        Volume volume = existing == null || inventory.getState(existing.volumeIndex()) == VolumeState.FULL
                ? catalog.getVolume(chooser.chooseVolumeIndex(
                        candidate -> candidate.getSuspects().blocksCopy(blockId, generationStamp)))
                : catalog.getVolume(existing);
        return startCopy(volume, blockId, generationStamp, format);
    }

    @Override
    public ReplicaWriter createCopyOnVolume(int volumeIndex, long blockId, long generationStamp, ChecksumFormat format)
            throws IOException {
        return inventory.findReplica(blockId) == null
                ? startCopy(catalog.getVolume(volumeIndex), blockId, generationStamp, format)
                : createCopy(blockId, generationStamp, format);
    }

    private ReplicaWriter startCopy(Volume volume, long blockId, long generationStamp, ChecksumFormat format)
            throws IOException {
        ReplicaName name = new ReplicaName(blockId, generationStamp, copyCount.incrementAndGet(), Kind.COPY);
        OpenReplica copy = new OpenReplica(volume, name, ReplicaHeader.createEmpty(blockId, generationStamp, format));
        return new DiskReplicaWriter(
                catalog,
                copy,
                volume.runChecked(
                        () -> volume.runAllocating(0, () -> volume.openFile(name, Disk.OpenMode.CREATE_NEW))));
    }

    @Override
    public ReplicaReader openReader(long blockId, long minStamp) throws IOException {
        return DiskReplicaReader.open(catalog, blockId, minStamp, Long.MAX_VALUE);
    }

    @Override
    public ReplicaReader openClientReader(long blockId, long minStamp) throws IOException {
        try (var _ = catalog.lockBlock(blockId)) {
            RecentDeletions.Deletion deletion = catalog.findDeletion(blockId, minStamp);
            return deletion == null ? openReader(blockId, minStamp) : DiskReplicaReader.openDeleted(catalog, deletion);
        }
    }

    @Override
    public OptionalLong peekVisibleLength(long blockId, long minStamp) {
        OpenReplica written = catalog.findOpenReplica(blockId);
        if (written != null
                && written.getVolume().isServing()
                && written.toReplica().generationStamp() >= minStamp
                && !written.isRestarted()) {
            return OptionalLong.of(written.getVisibleLength());
        }
        return OptionalLong.empty();
    }

    @Override
    public @Nullable Replica findVisibleReplica(long blockId, long minStamp) {
        Replica listed = inventory.findReplica(blockId);
        return listed == null ? null : getVisibleReplica(listed, minStamp);
    }

    private Replica getVisibleReplica(Replica listed, long minStamp) {
        return Objects.requireNonNullElse(recentRecoveries.findVisibleReplica(listed, minStamp), listed);
    }

    @Override
    public OptionalLong getVisibleLength(long blockId, long minStamp) throws IOException {
        // A writer holds the block's lock while it syncs, which can outlast a reader's timeout.
        OptionalLong writtenLength = peekVisibleLength(blockId, minStamp);
        if (writtenLength.isPresent()) {
            return writtenLength;
        }
        try (var _ = catalog.lockBlock(blockId)) {
            catalog.requireNoUnreadableFile(blockId);
            RecentDeletions.Deletion deletion = catalog.findDeletion(blockId, minStamp);
            Replica replica =
                    deletion == null ? catalog.getUsableReplica(blockId, minStamp, Long.MAX_VALUE) : deletion.replica();
            OpenReplica open = deletion == null ? catalog.findOpenReplica(blockId) : deletion.openReplica();
            if (open == null) {
                return OptionalLong.of(getVisibleReplica(replica, minStamp).length());
            }
            return open.isRestarted() ? OptionalLong.empty() : OptionalLong.of(open.getVisibleLength());
        }
    }

    @Override
    public FencedReplica fenceReplica(long blockId, long recoveryStamp) throws IOException {
        try (var _ = catalog.lockBlock(blockId)) {
            catalog.requireUnfenced(blockId, recoveryStamp);
            catalog.setFence(blockId, recoveryStamp);
            catalog.requireNoUnreadableFile(blockId);
            Replica replica = catalog.getReplica(blockId);
            if (replica.generationStamp() > recoveryStamp) {
                throw new ReplicaException(
                        Reason.FENCED, replica + " is newer than the recovery stamp " + recoveryStamp);
            }
            if (replica.generationStamp() < recoveryStamp) {
                catalog.stopWriter(blockId);
            }
        }
        // Recovery keeps the longest replica and makes the others stale, so a damaged one must not compete.
        try (ReplicaReader reader = openReader(blockId, 0)) {
            reader.verifyRange(0, Long.MAX_VALUE);
        } catch (ReplicaException e) {
            if (e.getReason() != Reason.CORRUPT) {
                throw e;
            }
        }
        try (var _ = catalog.lockBlock(blockId)) {
            OpenReplica open = catalog.findOpenReplica(blockId);
            return new FencedReplica(catalog.getReplica(blockId), open != null && open.isRestarted());
        }
    }

    @Override
    public void fenceNewReplicas(long recoveryStamp) {
        catalog.recordDroppedFence(recoveryStamp);
    }

    @Override
    public void dropFences() {
        catalog.dropFences();
    }

    @Override
    public void stopWriters(long endStamp) throws IOException {
        catalog.stopWriters(endStamp);
    }

    @Override
    public Replica sealReplica(long blockId) throws IOException {
        Replica replica;
        try (var _ = catalog.lockBlock(blockId)) {
            replica = catalog.getUsableReplica(blockId, 0, Long.MAX_VALUE);
            syncIfOpen(replica);
        }
        try (ReplicaReader reader = openReader(blockId, replica.generationStamp())) {
            reader.verifyRange(0, Long.MAX_VALUE);
        }
        return replica;
    }

    @Override
    public Replica syncReplica(long blockId, long minStamp, long newStamp) throws IOException {
        try (var _ = catalog.lockBlock(blockId)) {
            Replica replica = getResumableReplica(blockId, minStamp, newStamp, 0, Long.MAX_VALUE);
            syncIfOpen(replica);
            return replica;
        }
    }

    private void syncIfOpen(Replica replica) throws IOException {
        if (replica.state() == ReplicaState.OPEN) {
            try (DiskFile file = catalog.openFile(replica, Disk.OpenMode.WRITE)) {
                OpenReplica open = reopenReplica(replica, file);
                changeReplica(open, () -> open.saveOpen(file, replica.generationStamp()));
            }
        }
    }

    @Override
    public Replica finalizeRecovery(long blockId, long recoveryStamp, long length) throws IOException {
        try (var _ = catalog.lockBlock(blockId)) {
            Replica replica = catalog.getUsableReplica(blockId, 0, recoveryStamp);
            boolean recovered = replica.generationStamp() == recoveryStamp;
            if (recovered && replica.state() == ReplicaState.FINALIZED && replica.length() == length) {
                return replica;
            }
            if (recovered || length < 0 || length > replica.length()) {
                throw new ReplicaException(
                        Reason.MISMATCH,
                        replica + " cannot be recovered to stamp " + recoveryStamp + " and length " + length);
            }
            if (catalog.getFenceStamp(blockId) != recoveryStamp) {
                throw new ReplicaException(Reason.FENCED, replica + " is not fenced with stamp " + recoveryStamp);
            }
            try (DiskFile file = catalog.openFile(replica, Disk.OpenMode.WRITE)) {
                OpenReplica open = reopenReplica(replica, file);
                long visibleLength = replica.state() == ReplicaState.OPEN ? open.getVisibleLength() : replica.length();
                Replica finalized = changeReplica(open, () -> open.saveFinalized(file, recoveryStamp, length));
                if (!open.isRestarted()) {
                    recentRecoveries.addRecovery(replica, visibleLength, finalized);
                }
                return finalized;
            }
        }
    }

    @Override
    public Replica measureVerifiedPrefix(long blockId) throws IOException {
        try (VerifiedPrefix prefix = VerifiedPrefix.open(catalog, blockId)) {
            return prefix.replica();
        }
    }

    @Override
    public Replica salvageVerifiedPrefix(long blockId, long recoveryStamp, long length) throws IOException {
        try (VerifiedPrefix prefix = VerifiedPrefix.open(catalog, blockId)) {
            if (prefix.replica().length() != length || prefix.replica().generationStamp() > recoveryStamp) {
                throw new ReplicaException(
                        Reason.MISMATCH,
                        "The verified prefix " + prefix.replica() + " cannot be recovered to stamp " + recoveryStamp
                                + " and length " + length);
            }
            try (ReplicaWriter target =
                    createCopy(blockId, recoveryStamp, prefix.file().format())) {
                prefix.copyTo(target);
                return target.finalizeReplica();
            }
        }
    }

    @Override
    public void deleteReplica(long blockId, long generationStamp) throws IOException {
        deleteReplica(blockId, generationStamp, /* isDurable= */ false);
    }

    @Override
    public void deleteReplicaDurably(long blockId, long generationStamp) throws IOException {
        deleteReplica(blockId, generationStamp, /* isDurable= */ true);
    }

    private void deleteReplica(long blockId, long generationStamp, boolean isDurable) throws IOException {
        try (var _ = catalog.lockBlock(blockId)) {
            Replica replica = catalog.getReplica(blockId);
            if (replica.generationStamp() != generationStamp) {
                throw new ReplicaException(Reason.MISMATCH, replica + " does not have the stamp " + generationStamp);
            }
            catalog.deleteReplica(replica, isDurable);
        }
    }

    @Override
    public List<Long> getDuplicatedBlockIds() {
        return catalog.getDuplicatedBlockIds();
    }

    @Override
    public void trashDuplicates(Replica survivor) throws IOException {
        try (ReplicaReader reader = openReader(survivor.blockId(), survivor.generationStamp())) {
            reader.verifyRange(0, Long.MAX_VALUE);
        }
        try (var _ = catalog.lockBlock(survivor.blockId())) {
            if (survivor.equals(catalog.findReplica(survivor.blockId()))) {
                catalog.trashDuplicates(survivor);
            }
        }
    }

    @Override
    public void visitTrash(Consumer<TrashedReplica> visitor) throws IOException {
        for (Volume volume : volumeSet.getVolumes()) {
            if (volume.isServing()) {
                volume.runChecked(() -> {
                    volume.getTrash().visitEntries(entry -> visitor.accept(entry.toReplica()));
                    return volume;
                });
            }
        }
    }

    @Override
    public Replica restoreReplica(TrashedReplica trashed) throws IOException {
        long blockId = trashed.replica().blockId();
        Volume volume = catalog.getVolume(trashed.replica());
        Trash.Entry entry = Objects.requireNonNull(volume.getTrash().parseEntry(trashed.fileName()));
        try (var _ = catalog.lockBlock(blockId)) {
            requireAbsent(blockId);
            return volume.runChecked(() -> {
                try {
                    volume.getTrash().restoreEntry(entry, volume.getLayout().getReplicaFile(entry.name()));
                    VolumeScanner.LoadedReplica loaded = VolumeScanner.loadReplica(volume, entry.name());
                    catalog.listReplica(loaded.replica(), loaded.openReplica());
                    return loaded.replica();
                } catch (IOException e) {
                    // An unlisted file would be neither served nor found by the next restore.
                    volume.trashFile(entry.name(), entry.name());
                    throw e;
                }
            });
        }
    }

    @Override
    public long getContinuityId(long sessionId) {
        return catalog.hasDetectedMissingFile() ? 0 : sessionId + continuity.getInterruptionCount();
    }

    @Override
    public byte[] getNodeState() {
        return nodeState.getState();
    }

    @Override
    public void saveNodeState(byte[] state) throws IOException {
        nodeState.saveState(state);
    }

    @Override
    public void probeVolume(int volumeIndex) throws IOException {
        for (int count = 0; count < PROBE_WRITE_COUNT; count++) {
            catalog.getVolume(volumeIndex).getMonitor().probeDisk();
        }
    }

    /** Stops the timers and unlocks the volumes. */
    @Override
    public void close() throws IOException {
        volumeSet.close();
    }

    /** A failed move does not fail the append, which can still use the volume's reserve. */
    private void moveFromFullVolume(Replica replica, ProgressListener listener) {
        chooser.findVolumeForAppend(replica).ifPresent(volume -> {
            long stamp = replica.generationStamp();
            try (DiskReplicaReader source = DiskReplicaReader.open(catalog, replica.blockId(), stamp, stamp);
                    ReplicaWriter target = startCopy(
                            catalog.getVolume(volume.volumeIndex()),
                            replica.blockId(),
                            stamp,
                            source.getChecksumFormat())) {
                copyAndFinalize(source, replica.length(), target, listener);
            } catch (IOException e) {
                LOG.warn("Cannot move {} to volume {}: {}", replica, volume.volumeIndex(), e.toString());
            }
        });
    }

    private static Replica copyAndFinalize(
            DiskReplicaReader source, long length, ReplicaWriter target, ProgressListener listener) throws IOException {
        ChecksumFormat format = source.getChecksumFormat();
        source.scanRange(0, length, (offset, byteCount, data, checksums) -> {
            source.readVerified(offset, byteCount, data, checksums);
            data.flip().limit((int) Math.min(byteCount, length - offset));
            target.write(offset, data, format.computeChecksums(data), format);
            listener.onProgress();
        });
        return target.finalizeReplica();
    }

    private Volume chooseVolume() throws ReplicaException {
        return catalog.getVolume(chooser.chooseVolumeIndex(_ -> false));
    }

    private void requireAbsent(long blockId) throws ReplicaException {
        inventory.requireScanned();
        Replica existing = catalog.findReplica(blockId);
        if (existing != null) {
            throw new ReplicaException(Reason.EXISTS, "This node already has " + existing);
        }
    }

    /** Stops the replica's writer and returns its mutable state. Closes {@code file} on failure. */
    private OpenReplica reopenReplica(Replica replica, DiskFile file) throws IOException {
        catalog.stopWriter(replica.blockId());
        OpenReplica open = catalog.findOpenReplica(replica.blockId());
        try {
            return open != null
                    ? open
                    : new OpenReplica(
                            catalog.getVolume(replica), ReplicaName.of(replica), catalog.readHeader(replica, file));
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Makes a new writer the owner of {@code file}, which is closed if {@code preparation} fails. */
    private ReplicaWriter startWriter(OpenReplica replica, DiskFile file, FileChange preparation) throws IOException {
        try {
            changeReplica(replica, preparation);
        } catch (IOException e) {
            file.close();
            throw e;
        }
        ReplicaWriter writer = new DiskReplicaWriter(catalog, replica, file);
        catalog.setWriter(replica.getName().blockId(), writer);
        return writer;
    }

    /** Applies a change and lists the result, also when the change fails half-way. */
    private Replica changeReplica(OpenReplica replica, FileChange change) throws IOException {
        try {
            change.apply();
        } catch (IOException e) {
            replica.getVolume().examineAfterError(e);
            catalog.publishReplica(replica);
            throw e;
        }
        return catalog.publishReplica(replica);
    }

    private interface FileChange {
        void apply() throws IOException;
    }
}
