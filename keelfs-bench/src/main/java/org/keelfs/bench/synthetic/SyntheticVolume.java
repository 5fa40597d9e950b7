package org.keelfs.bench.synthetic;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.dataset.VolumeInventory;
import org.keelfs.storage.replica.InventorySnapshot;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;

/** The dataset's read-only inventory of one volume, and the changes made to it since. Not thread-safe. */
final class SyntheticVolume {
    private static final long CAPACITY_BYTES = 16L << 40;

    private final int index;
    private final long id;
    private final VolumeInventory base;

    /** An empty value hides the base row of a deleted replica. */
    private final Long2ObjectRBTreeMap<Optional<Replica>> changes =
            new Long2ObjectRBTreeMap<>((LongComparator) SyntheticVolume::compareBlockIds);

    private int replicaCount;
    private long usedBytes;

    SyntheticVolume(int index, long id, VolumeInventory base) {
        this.index = index;
        this.id = id;
        this.base = base;
        replicaCount = base.getRowCount();
        usedBytes = base.computeUsedBytes();
    }

    VolumeStatus getStatus(VolumeState state) {
        return new VolumeStatus(
                index, id, state, CAPACITY_BYTES, usedBytes, Math.max(0, CAPACITY_BYTES - usedBytes), replicaCount, "");
    }

    boolean isDatasetBlock(long blockId) {
        return base.findRow(blockId) >= 0;
    }

    @Nullable
    Replica findReplica(long blockId) {
        Optional<Replica> changed = changes.get(blockId);
        if (changed != null) {
            return changed.orElse(null);
        }
        int row = base.findRow(blockId);
        return row < 0
                ? null
                : new Replica(blockId, base.getGenerationStamp(row), base.getLength(row), getState(row), index);
    }

    /** Adds, replaces or, if {@code replica} is null, removes an entry, and returns the previous one. */
    @Nullable
    Replica setReplica(long blockId, @Nullable Replica replica) {
        Replica previous = findReplica(blockId);
        if (previous != null) {
            replicaCount--;
            usedBytes -= previous.length();
        }
        if (replica != null) {
            replicaCount++;
            usedBytes += replica.length();
        }
        if (replica == null && !isDatasetBlock(blockId)) {
            changes.remove(blockId);
        } else {
            changes.put(blockId, Optional.ofNullable(replica));
        }
        return previous;
    }

    InventorySnapshot takeSnapshot(long changeNumber) {
        return new Snapshot(changeNumber);
    }

    private static int compareBlockIds(long first, long second) {
        return Long.compare(VolumeInventory.getSortKey(first), VolumeInventory.getSortKey(second));
    }

    private ReplicaState getState(int row) {
        return base.isOpen(row) ? ReplicaState.OPEN : ReplicaState.FINALIZED;
    }

    /** Merges the base rows with a copy of the changes. */
    private final class Snapshot implements InventorySnapshot {
        private final long changeNumber;
        private final int snapshotReplicaCount;
        private final long[] changedIds;
        private final @Nullable Replica[] changedReplicas;
        private int nextRow;
        private int nextChange;

        /** The current entry, or null if that is the base row before {@code nextRow}. */
        private @Nullable Replica current;

        Snapshot(long changeNumber) {
            this.changeNumber = changeNumber;
            snapshotReplicaCount = replicaCount;
            changedIds = new long[changes.size()];
            changedReplicas = new Replica[changes.size()];
            int changeIndex = 0;
            for (Long2ObjectMap.Entry<Optional<Replica>> change : changes.long2ObjectEntrySet()) {
                changedIds[changeIndex] = change.getLongKey();
                changedReplicas[changeIndex++] = change.getValue().orElse(null);
            }
        }

        private Snapshot(Snapshot original) {
            changeNumber = original.changeNumber;
            snapshotReplicaCount = original.snapshotReplicaCount;
            changedIds = original.changedIds;
            changedReplicas = original.changedReplicas;
            nextRow = original.nextRow;
            nextChange = original.nextChange;
            current = original.current;
        }

        @Override
        public InventorySnapshot copyCursor() {
            return new Snapshot(this);
        }

        @Override
        public long getChangeNumber() {
            return changeNumber;
        }

        @Override
        public int getReplicaCount() {
            return snapshotReplicaCount;
        }

        @Override
        public boolean advance() {
            while (nextChange < changedIds.length) {
                int order = nextRow < base.getRowCount()
                        ? compareBlockIds(base.getBlockId(nextRow), changedIds[nextChange])
                        : 1;
                if (order < 0) {
                    break;
                }
                if (order == 0) {
                    nextRow++;
                }
                current = changedReplicas[nextChange++];
                if (current != null) {
                    return true;
                }
            }
            current = null;
            return nextRow++ < base.getRowCount();
        }

        @Override
        public long getBlockId() {
            return current == null ? base.getBlockId(nextRow - 1) : current.blockId();
        }

        @Override
        public long getGenerationStamp() {
            return current == null ? base.getGenerationStamp(nextRow - 1) : current.generationStamp();
        }

        @Override
        public long getLength() {
            return current == null ? base.getLength(nextRow - 1) : current.length();
        }

        @Override
        public ReplicaState getState() {
            return current == null ? SyntheticVolume.this.getState(nextRow - 1) : current.state();
        }
    }
}
