package org.keelfs.metadata.namespace.snapshot;

import static org.keelfs.metadata.namespace.tree.SavedInodes.Field.HOLDER_ID;
import static org.keelfs.metadata.namespace.tree.SavedInodes.Field.OLDER;
import static org.keelfs.metadata.namespace.tree.SavedInodes.Field.SHARED_BLOCK_COUNT;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Map;
import java.util.TreeMap;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.SavedInodes;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * Makes the retained bytes equal the stored ones if the states of a file differ in their replication. A saved inode's <i>excess</i> is
 * the replicas of its shared bytes that no newer state has. A block that no live file has keeps only the replicas that its snapshots need.
 */
final class SavedReplicas {
    private final InodeTable inodes;
    private final SavedInodes saved;
    private final BlockTable blocks;
    private final DirectorySnapshots snapshots;
    private final RetainedBlocks retained;

    /** The excess of each saved inode. It is written only where that is, or was, above 0. */
    private final RowTable excessRows;

    SavedReplicas(
            TableMemory memory,
            InodeTable inodes,
            BlockTable blocks,
            DirectorySnapshots snapshots,
            RetainedBlocks retained) {
        this.inodes = inodes;
        this.saved = inodes.getSavedInodes();
        this.blocks = blocks;
        this.snapshots = snapshots;
        this.retained = retained;
        excessRows = new RowTable(memory, "saved-inode-excess", Long.BYTES, InodeTable.MAX_INODE_COUNT);
    }

    RowTable getTable() {
        return excessRows;
    }

    long getExcessBytes(int copy) {
        return excessRows.getLong(saved.getRow(copy), 0);
    }

    /** Call it before {@code copy} is freed, when its root no longer counts it. */
    void clearExcessBytes(int copy) {
        if (getExcessBytes(copy) != 0) {
            excessRows.putLong(saved.getRow(copy), 0, 0);
        }
    }

    /** Recomputes the excess of {@code newestCopy}, which may be 0, and of all older copies of its file. */
    void updateExcessBytes(int newestCopy) {
        if (newestCopy == 0 || !isEnabled()) {
            return;
        }
        int file = inodes.getLiveInode(newestCopy);
        // For each replication, how many of the first bytes have at least that one in a newer state.
        TreeMap<Integer, Long> lengthsByReplication =
                new TreeMap<>(Map.of(inodes.getReplication(file), Long.MAX_VALUE));
        for (int copy = newestCopy; copy != 0; copy = saved.getField(copy, OLDER)) {
            long sharedLength = saved.getSharedLength(copy);
            int replication = inodes.getReplication(copy);
            lengthsByReplication.replaceAll((_, length) -> Math.min(length, sharedLength));
            long excessBytes = sharedLength * replication;
            int countedReplication = 0;
            for (Map.Entry<Integer, Long> entry : lengthsByReplication.entrySet()) {
                int level = Math.min(entry.getKey(), replication);
                excessBytes -= (level - countedReplication) * entry.getValue();
                countedReplication = level;
            }
            setExcessBytes(copy, excessBytes);
            lengthsByReplication.headMap(replication).clear();
            lengthsByReplication.put(replication, inodes.getLength(copy));
        }
    }

    /** Lowers the replication of those among {@code blockIds} that only snapshots have to the highest of the copies that can share them. */
    void lowerReplication(LongList blockIds) {
        if (!isEnabled()) {
            return;
        }
        Int2IntMap replicationsByCopy = new Int2IntOpenHashMap(0);
        for (long blockId : blockIds) {
            int row = retained.findRow(blockId);
            if (row == 0 || retained.getLiveLength(row) != 0 || !blocks.exists(blockId)) {
                continue;
            }
            int storedReplication = blocks.getReplication(blockId);
            int neededReplication = 0;
            for (; row != 0 && neededReplication < storedReplication; row = retained.findNextRow(row)) {
                int copy = retained.getCopy(row);
                neededReplication = Math.max(
                        neededReplication,
                        inodes.getReplication(copy) >= storedReplication
                                ? storedReplication
                                : findMaxReplication(copy, replicationsByCopy));
            }
            if (neededReplication < storedReplication) {
                blocks.setReplication(blockId, neededReplication);
            }
        }
    }

    /** Returns the highest replication of {@code copy} and of the older copies that share bytes with it. */
    private int findMaxReplication(int copy, Int2IntMap replicationsByCopy) {
        int replication = 0;
        for (int current = copy;
                current != 0 && (current == copy || saved.getField(current, SHARED_BLOCK_COUNT) > 0);
                current = saved.getField(current, OLDER)) {
            if (replicationsByCopy.containsKey(current)) {
                replication = Math.max(replication, replicationsByCopy.get(current));
                break;
            }
            replication = Math.max(replication, inodes.getReplication(current));
        }
        replicationsByCopy.put(copy, replication);
        return replication;
    }

    private void setExcessBytes(int copy, long byteCount) {
        long delta = byteCount - getExcessBytes(copy);
        if (delta != 0) {
            excessRows.putLong(saved.getRow(copy), 0, byteCount);
            snapshots.addRetainedBytes(saved.getField(copy, HOLDER_ID), delta);
        }
    }

    boolean isEnabled() {
        return blocks.getFeatureVersion().isAtLeast(FeatureVersion.SAVED_REPLICAS);
    }
}
