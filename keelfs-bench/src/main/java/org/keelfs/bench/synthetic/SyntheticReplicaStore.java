package org.keelfs.bench.synthetic;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.dataset.GeneratedContents;
import org.keelfs.bench.dataset.InventoryFile;
import org.keelfs.bench.fleet.OrderCounts;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.FencedReplica;
import org.keelfs.storage.replica.InventoryListener;
import org.keelfs.storage.replica.InventorySnapshot;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaChange;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.storage.replica.TrashedReplica;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;

/** One node's replicas, in memory: those of the dataset, and those written since. It has no trash. */
public final class SyntheticReplicaStore implements ReplicaStore {
    private final List<SyntheticVolume> volumes = new ArrayList<>();
    private final List<InventoryListener> listeners = new ArrayList<>();

    /** Has no entry for a replica whose bytes are the generated contents of its id and stamp. */
    private final Long2ObjectOpenHashMap<ReplicaData> dataByBlockId = new Long2ObjectOpenHashMap<>();

    private final Long2ObjectOpenHashMap<Writer> writersByBlockId = new Long2ObjectOpenHashMap<>();
    private final Long2LongOpenHashMap fenceStampsByBlockId = new Long2LongOpenHashMap();
    private final Long2IntOpenHashMap chosenVolumesByBlockId = new Long2IntOpenHashMap(0);
    private final LongArrayList deletedWrittenBlockIds = new LongArrayList();
    private long datasetDeleteCount;
    private VolumeState volumeState = VolumeState.HEALTHY;
    private long changeNumber;
    private int nextVolumeIndex;
    private byte[] nodeState = new byte[0];
    private @Nullable ChangeLog changeLog;

    public SyntheticReplicaStore(InventoryFile inventory, int nodeIndex) {
        for (int volumeIndex = 0; volumeIndex < DatasetSpec.VOLUMES_PER_NODE; volumeIndex++) {
            volumes.add(new SyntheticVolume(
                    volumeIndex, getVolumeId(nodeIndex, volumeIndex), inventory.getVolume(nodeIndex, volumeIndex)));
        }
    }

    public static long getVolumeId(int nodeIndex, int volumeIndex) {
        return 1 + (long) nodeIndex * DatasetSpec.VOLUMES_PER_NODE + volumeIndex;
    }

    /** Applies the changes in {@code file}, and appends all later ones to it. Call it before the node starts. */
    synchronized void openChangeLog(Path file) throws IOException {
        changeLog = new ChangeLog(file, this::replayRecord);
    }

    /** Discards what a process would: listeners, change numbers, writers and fences. */
    synchronized void resetProcessState() {
        listeners.clear();
        changeNumber = 0;
        writersByBlockId.clear();
        fenceStampsByBlockId.clear();
    }

    synchronized void setVolumeState(VolumeState state) {
        volumeState = state;
        getVolumes().forEach(status -> listeners.forEach(listener -> listener.onVolumeChanged(status)));
    }

    /** Adds or replaces a finalized replica with generated contents. */
    public synchronized void putReplica(long blockId, long generationStamp, long length) {
        dataByBlockId.remove(blockId);
        publishReplica(blockId, generationStamp, length, ReplicaState.FINALIZED);
    }

    /** Returns which replicas were deleted. The storage node counts the orders themselves. */
    public synchronized OrderCounts getDeletions() {
        return new OrderCounts(0, 0, datasetDeleteCount, deletedWrittenBlockIds.toLongArray());
    }

    @Override
    public synchronized List<VolumeStatus> getVolumes() {
        return volumes.stream().map(volume -> volume.getStatus(volumeState)).toList();
    }

    @Override
    public synchronized @Nullable Replica findReplica(long blockId) {
        return volumeState.isServing() ? findStoredReplica(blockId) : null;
    }

    @Override
    public synchronized InventorySnapshot takeSnapshot(int volumeIndex) {
        return volumes.get(volumeIndex).takeSnapshot(changeNumber);
    }

    @Override
    public synchronized void addListener(InventoryListener listener) {
        listeners.add(listener);
    }

    @Override
    public synchronized ReplicaWriter createReplica(long blockId, long generationStamp, ChecksumFormat format)
            throws ReplicaException {
        require(findStoredReplica(blockId) == null, Reason.EXISTS, blockId);
        return new Writer(blockId, generationStamp, ReplicaData.createGenerated(blockId, generationStamp, 0)).publish();
    }

    @Override
    public synchronized ReplicaWriter resumeReplica(
            long blockId, long minStamp, long newStamp, long minLength, long maxLength) throws ReplicaException {
        Replica replica = getReplica(blockId, minStamp);
        require(
                replica.generationStamp() <= newStamp && replica.length() >= minLength && replica.length() <= maxLength,
                Reason.MISMATCH,
                blockId);
        return new Writer(blockId, newStamp, getData(replica)).publish();
    }

    @Override
    public ReplicaWriter createCopyOnVolume(
            int volumeIndex, long blockId, long generationStamp, ChecksumFormat format) {
        synchronized (this) {
            chosenVolumesByBlockId.put(blockId, volumeIndex);
        }
        return createCopy(blockId, generationStamp, format);
    }

    @Override
    public ReplicaWriter createCopy(long blockId, long generationStamp, ChecksumFormat format) {
        return new Writer(blockId, generationStamp, ReplicaData.createGenerated(blockId, generationStamp, 0));
    }

    @Override
    public synchronized ReplicaReader openReader(long blockId, long minStamp) throws ReplicaException {
        Replica replica = getReplica(blockId, minStamp);
        return new SyntheticReader(replica, getData(replica));
    }

    @Override
    public ReplicaReader openClientReader(long blockId, long minStamp) throws ReplicaException {
        return openReader(blockId, minStamp);
    }

    @Override
    public List<Long> getDuplicatedBlockIds() {
        return List.of();
    }

    @Override
    public void trashDuplicates(Replica survivor) {}

    @Override
    public synchronized OptionalLong getVisibleLength(long blockId, long minStamp) throws ReplicaException {
        Replica replica = getReplica(blockId, minStamp);
        Writer writer = writersByBlockId.get(blockId);
        return OptionalLong.of(writer == null ? replica.length() : writer.acknowledgedLength);
    }

    @Override
    public synchronized FencedReplica fenceReplica(long blockId, long recoveryStamp) throws ReplicaException {
        require(fenceStampsByBlockId.get(blockId) <= recoveryStamp, Reason.FENCED, blockId);
        fenceStampsByBlockId.put(blockId, recoveryStamp);
        Replica replica = getReplica(blockId, 0);
        require(replica.generationStamp() <= recoveryStamp, Reason.FENCED, blockId);
        writersByBlockId.remove(blockId);
        return new FencedReplica(replica, false);
    }

    @Override
    public synchronized Replica sealReplica(long blockId) throws ReplicaException {
        return getReplica(blockId, 0);
    }

    @Override
    public synchronized Replica finalizeRecovery(long blockId, long recoveryStamp, long length)
            throws ReplicaException {
        require(fenceStampsByBlockId.get(blockId) == recoveryStamp, Reason.FENCED, blockId);
        return finalizePrefix(getReplica(blockId, 0), length, blockId, recoveryStamp);
    }

    @Override
    public void deleteReplica(long blockId, long generationStamp) throws ReplicaException {
        removeReplica(blockId, generationStamp, false);
    }

    @Override
    public void deleteReplicaDurably(long blockId, long generationStamp) throws ReplicaException {
        removeReplica(blockId, generationStamp, true);
    }

    @Override
    public void visitTrash(Consumer<TrashedReplica> visitor) {}

    @Override
    public Replica restoreReplica(TrashedReplica trashed) throws ReplicaException {
        throw new ReplicaException(Reason.NOT_FOUND, "a synthetic store has no trash that could hold " + trashed);
    }

    @Override
    public synchronized byte[] getNodeState() {
        return nodeState.clone();
    }

    @Override
    public synchronized void saveNodeState(byte[] state) {
        if (changeLog != null) {
            changeLog.appendRecord(true, "state", HexFormat.of().formatHex(state));
        }
        nodeState = state.clone();
    }

    private synchronized void removeReplica(long blockId, long generationStamp, boolean syncs) throws ReplicaException {
        countDeletion(blockId);
        int volumeIndex = getExactReplica(blockId, generationStamp).volumeIndex();
        if (changeLog != null) {
            changeLog.appendRecord(syncs, "delete", blockId, volumeIndex);
        }
        dataByBlockId.remove(blockId);
        writersByBlockId.remove(blockId);
        applyChange(volumeIndex, blockId, null);
    }

    private void countDeletion(long blockId) {
        if (volumes.stream().anyMatch(volume -> volume.isDatasetBlock(blockId))) {
            datasetDeleteCount++;
        } else {
            deletedWrittenBlockIds.add(blockId);
        }
    }

    /** Saves {@code replica} with its current bytes before they are reported. As in a real store, creating one takes no sync. */
    private void saveReplica(Replica replica) {
        if (changeLog != null) {
            ReplicaData data = getData(replica);
            changeLog.appendRecord(
                    data.length() > 0 || replica.state() != ReplicaState.OPEN,
                    "replica",
                    replica.blockId(),
                    replica.volumeIndex(),
                    replica.generationStamp(),
                    replica.state(),
                    data.length(),
                    data.generated().key(),
                    data.stored() == null ? "" : HexFormat.of().formatHex(data.stored()));
        }
    }

    private void replayRecord(String[] fields) {
        if (fields[0].equals("state")) {
            nodeState = HexFormat.of().parseHex(fields[1]);
            return;
        }
        long blockId = Long.parseLong(fields[1]);
        int volumeIndex = Integer.parseInt(fields[2]);
        Replica replica = null;
        if (fields[0].equals("delete")) {
            countDeletion(blockId);
            dataByBlockId.remove(blockId);
        } else {
            long length = Long.parseLong(fields[5]);
            replica = new Replica(
                    blockId, Long.parseLong(fields[3]), length, ReplicaState.valueOf(fields[4]), volumeIndex);
            dataByBlockId.put(
                    blockId,
                    new ReplicaData(
                            new GeneratedContents(Long.parseLong(fields[6])),
                            length,
                            fields[7].isEmpty() ? null : HexFormat.of().parseHex(fields[7])));
        }
        volumes.get(volumeIndex).setReplica(blockId, replica);
    }

    private Replica finalizePrefix(Replica source, long length, long blockId, long stamp) throws ReplicaException {
        require(length <= source.length(), Reason.MISMATCH, source.blockId());
        dataByBlockId.put(blockId, getData(source).truncate(length));
        return publishReplica(blockId, stamp, length, ReplicaState.FINALIZED);
    }

    private @Nullable Replica findStoredReplica(long blockId) {
        for (SyntheticVolume volume : volumes) {
            Replica replica = volume.findReplica(blockId);
            if (replica != null) {
                return replica;
            }
        }
        return null;
    }

    /** Returns the replica with its exact length. */
    private Replica getReplica(long blockId, long minStamp) throws ReplicaException {
        require(volumeState.isServing(), Reason.NOT_READY, blockId);
        Replica replica = findStoredReplica(blockId);
        if (replica == null) {
            throw new ReplicaException(Reason.NOT_FOUND, "no replica of block " + blockId);
        }
        require(replica.generationStamp() >= minStamp, Reason.MISMATCH, blockId);
        return new Replica(
                blockId, replica.generationStamp(), getData(replica).length(), replica.state(), replica.volumeIndex());
    }

    private Replica getExactReplica(long blockId, long generationStamp) throws ReplicaException {
        Replica replica = getReplica(blockId, generationStamp);
        require(replica.generationStamp() == generationStamp, Reason.MISMATCH, blockId);
        return replica;
    }

    private ReplicaData getData(Replica replica) {
        ReplicaData data = dataByBlockId.get(replica.blockId());
        return data != null
                ? data
                : ReplicaData.createGenerated(replica.blockId(), replica.generationStamp(), replica.length());
    }

    private Replica publishReplica(long blockId, long generationStamp, long length, ReplicaState state) {
        Replica existing = findStoredReplica(blockId);
        int volumeIndex = existing != null
                ? existing.volumeIndex()
                : chosenVolumesByBlockId.getOrDefault(blockId, nextVolumeIndex++ % volumes.size());
        Replica replica = new Replica(blockId, generationStamp, length, state, volumeIndex);
        saveReplica(replica);
        applyChange(volumeIndex, blockId, replica);
        return replica;
    }

    private void applyChange(int volumeIndex, long blockId, @Nullable Replica replica) {
        Replica previous = volumes.get(volumeIndex).setReplica(blockId, replica);
        ReplicaChange change = new ReplicaChange(++changeNumber, volumeIndex, blockId, previous, replica);
        listeners.forEach(listener -> listener.onReplicaChanged(change));
    }

    private static void require(boolean condition, Reason reason, long blockId) throws ReplicaException {
        if (!condition) {
            throw new ReplicaException(reason, "block " + blockId + " refused: " + reason);
        }
    }

    private final class Writer implements ReplicaWriter {
        private final long blockId;
        private final long generationStamp;
        private volatile ReplicaData data;
        private volatile long acknowledgedLength;
        private boolean published;

        Writer(long blockId, long generationStamp, ReplicaData data) {
            this.blockId = blockId;
            this.generationStamp = generationStamp;
            this.data = data;
            acknowledgedLength = data.length();
        }

        @Override
        public long getLength() {
            return data.length();
        }

        @Override
        public void write(long offset, ByteBuffer packet, ByteBuffer checksums, ChecksumFormat format)
                throws ReplicaException {
            require(format.countValidBytes(packet, checksums) == packet.remaining(), Reason.BAD_CHECKSUM, blockId);
            require(offset <= data.length(), Reason.MISMATCH, blockId);
            byte[] newBytes = new byte[(int) Math.max(0, offset + packet.remaining() - data.length())];
            packet.get(packet.limit() - newBytes.length, newBytes);
            ReplicaData appended = data.append(newBytes);
            synchronized (SyntheticReplicaStore.this) {
                data = appended;
                if (published) {
                    checkNotFenced();
                    dataByBlockId.put(blockId, appended);
                }
            }
        }

        @Override
        public void markAcknowledged(long length) {
            acknowledgedLength = length;
        }

        @Override
        public void sync() throws ReplicaException {
            synchronized (SyntheticReplicaStore.this) {
                if (!published) {
                    publish();
                }
                checkNotFenced();
                saveReplica(getReplica(blockId, 0));
            }
        }

        @Override
        public Replica finalizeReplica() throws ReplicaException {
            synchronized (SyntheticReplicaStore.this) {
                if (!published) {
                    takeOver();
                }
                checkNotFenced();
                writersByBlockId.remove(blockId);
                return publishReplica(blockId, generationStamp, data.length(), ReplicaState.FINALIZED);
            }
        }

        @Override
        public void close() {}

        Writer publish() throws ReplicaException {
            takeOver();
            publishReplica(blockId, generationStamp, data.length(), ReplicaState.OPEN);
            return this;
        }

        private void takeOver() throws ReplicaException {
            Replica existing = findStoredReplica(blockId);
            require(existing == null || existing.generationStamp() <= generationStamp, Reason.EXISTS, blockId);
            require(fenceStampsByBlockId.get(blockId) < generationStamp || existing == null, Reason.FENCED, blockId);
            published = true;
            writersByBlockId.put(blockId, this);
            dataByBlockId.put(blockId, data);
        }

        private void checkNotFenced() throws ReplicaException {
            require(writersByBlockId.get(blockId) == this, Reason.FENCED, blockId);
        }
    }
}
