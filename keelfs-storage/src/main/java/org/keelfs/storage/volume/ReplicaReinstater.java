package org.keelfs.storage.volume;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.volume.ReplicaName.Kind;
import org.keelfs.storage.volume.SuspectReplicas.Suspect;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists a corrupt or missing replica again once its stamp, its length and all its bytes pass verification. Thread-safe. */
final class ReplicaReinstater {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaReinstater.class);

    private final ReplicaCatalog catalog;
    private final Executor worker;
    private final Set<Volume> busyVolumes = ConcurrentHashMap.newKeySet();

    ReplicaReinstater(ReplicaCatalog catalog, Executor worker) {
        this.catalog = catalog;
        this.worker = worker;
    }

    /** Has the worker check the suspects that are due. It never blocks. */
    void startChecks(Volume volume) {
        List<Suspect> suspects = volume.getSuspects().listDueSuspects();
        if (volume.isServing() && !suspects.isEmpty() && busyVolumes.add(volume)) {
            worker.execute(() -> {
                suspects.forEach(suspect -> checkSuspect(volume, suspect));
                busyVolumes.remove(volume);
            });
        }
    }

    private void checkSuspect(Volume volume, Suspect suspect) {
        long blockId = suspect.replica().blockId();
        AtomicLong offset = new AtomicLong(suspect.damagedOffset());
        try (var _ = catalog.lockBlock(blockId)) {
            if (!volume.getSuspects().containsSuspect(suspect)) {
                return;
            }
            try (DiskFile file = volume.openFile(suspect.name(), Disk.OpenMode.WRITE)) {
                if (suspect.isMissing() && catalog.findReplica(blockId) != null) {
                    catalog.addDuplicate(volume, suspect.name());
                    volume.getSuspects().removeSuspect(blockId);
                } else {
                    reinstateReplica(volume, suspect, file, offset);
                }
            }
        } catch (IOException e) {
            LOG.debug("{} is still unusable: {}", suspect.replica(), e.toString());
            catalog.recordReadError(suspect.replica(), e);
            volume.getSuspects().postponeCheck(suspect, offset.get());
        }
    }

    private void reinstateReplica(Volume volume, Suspect suspect, DiskFile file, AtomicLong offset) throws IOException {
        Replica expected = suspect.replica();
        List<ReplicaHeader> headers = ReplicaHeader.readSlots(file, expected.blockId());
        ReplicaHeader finalized = ReplicaHeader.findFinalized(headers, expected);
        OpenReplica replica = finalized == null
                ? recoverOpenReplica(volume, suspect, file, headers)
                : new OpenReplica(
                        volume,
                        new ReplicaName(
                                expected.blockId(), expected.generationStamp(), expected.length(), Kind.FINALIZED),
                        finalized);
        DiskReplicaReader.verifyUnlisted(catalog, replica, file, offset);
        file.sync();
        volume.renameFile(suspect.name(), replica.getName());
        volume.syncRename(expected.blockId());
        LOG.warn("{} has passed verification and is reinstated", catalog.publishReplica(replica));
    }

    /** One valid header is not enough for a file that was synced: the damaged one may be the newer. */
    private static OpenReplica recoverOpenReplica(
            Volume volume, Suspect suspect, DiskFile file, List<ReplicaHeader> headers) throws IOException {
        Replica expected = suspect.replica();
        // The name of a corrupt replica does not tell whether it was synced.
        boolean neverSynced =
                headers.size() == 1 && headers.getFirst().sequence() == 0 && ReplicaHeader.isFirstSyncSlotBlank(file);
        Kind kind = neverSynced || suspect.name().kind() == Kind.NEW ? Kind.NEW : Kind.OPEN;
        TailRecovery recovery = headers.size() >= (kind == Kind.NEW ? 1 : 2)
                ? TailRecovery.examineFile(
                        file, new ReplicaName(expected.blockId(), expected.generationStamp(), expected.length(), kind))
                : null;
        if (recovery == null || !recovery.savedHeader().equals(headers.getLast())) {
            throw new IOException("a header is damaged or describes bytes that are missing");
        }
        long stamp = recovery.savedHeader().generationStamp();
        if (stamp < expected.generationStamp()
                || (stamp == expected.generationStamp() && recovery.length() < expected.length())) {
            throw new IOException("the file has stamp " + stamp + " and length " + recovery.length());
        }
        recovery.saveTail(file);
        ReplicaName name = new ReplicaName(
                expected.blockId(),
                stamp,
                recovery.length(),
                recovery.savedHeader().finalized() ? Kind.FINALIZED : kind);
        return OpenReplica.fromRecovery(volume, name, recovery);
    }
}
