package org.keelfs.metadata.namespace.snapshot;

import static org.keelfs.metadata.block.BlockTable.NO_BLOCK;
import static org.keelfs.metadata.namespace.tree.SavedInodes.Field.FIRST_RETAINED_BLOCK;
import static org.keelfs.metadata.namespace.tree.SavedInodes.Field.HOLDER_ID;
import static org.keelfs.metadata.namespace.tree.SavedInodes.Field.NEWER;
import static org.keelfs.metadata.namespace.tree.SavedInodes.Field.OLDER;
import static org.keelfs.metadata.namespace.tree.SavedInodes.Field.SHARED_BLOCK_COUNT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.SavedInodes;

/**
 * The blocks of files in snapshots. A saved inode shares its first blocks with the next newer state of its file, and lists the rest as
 * {@link RetainedBlocks}. Its length clips the last one, so an append needs nothing (I6). A retained block is sealed, and keeps its length
 * and replication in the block table until its last row is freed.
 */
public final class SavedBlockLists {
    /** The first {@code blockCount} blocks of a live file need at least {@code replication} replicas. */
    public record ReplicationFloor(int blockCount, int replication) {
        public static final ReplicationFloor NONE = new ReplicationFloor(0, 0);
    }

    private final InodeTable inodes;
    private final SavedInodes saved;
    private final BlockTable blocks;
    private final DirectorySnapshots snapshots;
    private final InodeHistory history;
    private final RetainedBlocks retained;
    private final SavedReplicas replicas;

    SavedBlockLists(
            InodeTable inodes,
            BlockTable blocks,
            DirectorySnapshots snapshots,
            InodeHistory history,
            RetainedBlocks retained,
            SavedReplicas replicas) {
        this.replicas = replicas;
        this.inodes = inodes;
        this.saved = inodes.getSavedInodes();
        this.blocks = blocks;
        this.snapshots = snapshots;
        this.history = history;
        this.retained = retained;
    }

    /** Returns the length of a block in its live file. Thread-safe. */
    public long getLiveLength(long blockId) {
        Long cutLength = retained.findCutLength(blockId);
        return cutLength != null ? cutLength : blocks.getLength(blockId);
    }

    public boolean isRetained(long blockId) {
        return retained.findRow(blockId) != 0;
    }

    /** Returns a saved inode that has {@code blockId}, or 0 if the block is in the chain of a file. */
    public int findRetainingCopy(long blockId) {
        int row = retained.findRow(blockId);
        return row != 0 && retained.getLiveLength(row) == 0 ? retained.getCopy(row) : 0;
    }

    /** Returns the blocks of a file's view, none of which is empty. One that was open and then lost has stamp 0. */
    public List<BlockVersion> listBlocks(int view) {
        List<BlockVersion> list = listAllBlocks(view);
        if (!list.isEmpty() && list.getLast().length() == 0) {
            list.removeLast();
        }
        return list;
    }

    /** Returns how many blocks a new copy of {@code file} needs. */
    public int countNeededBlocks(int file) {
        int count = inodes.getBlockCount(file);
        boolean endsEmpty = count > 0 && blocks.getLength(blocks.getBlockIdAt(inodes.getLastBlockSlot(file))) == 0;
        int newest = findNewestCopy(file);
        return Math.max(endsEmpty ? count - 1 : count, newest == 0 ? 0 : saved.getField(newest, SHARED_BLOCK_COUNT));
    }

    public int countCopies(int file) {
        int copyCount = 0;
        for (int copy = findNewestCopy(file); copy != 0; copy = saved.getField(copy, OLDER)) {
            copyCount++;
        }
        return copyCount;
    }

    /** Returns the bytes of all replicas that {@code copy} has and the newer states of its file lack. */
    public long getRetainedBytes(int copy) {
        return inodes.isDirectory(copy)
                ? 0
                : (inodes.getLength(copy) - saved.getSharedLength(copy)) * inodes.getReplication(copy)
                        + replicas.getExcessBytes(copy);
    }

    /** Call it after the replication of {@code file} has changed. */
    public void updateRetainedBytes(int file) {
        replicas.updateExcessBytes(findNewestCopy(file));
    }

    /** Call it after {@code blockIds} have left their live file. */
    public void lowerReplication(LongList blockIds) {
        replicas.lowerReplication(blockIds);
    }

    /** Returns whether the other copies of a file need {@link #updateReplicas} after the release of {@code copy}. */
    public boolean affectsReplicas(int copy) {
        int older = saved.getField(copy, OLDER);
        int newer = saved.getField(copy, NEWER);
        return (older != 0
                        && (inodes.getReplication(older) != inodes.getReplication(copy)
                                || replicas.getExcessBytes(copy) != 0))
                || (newer != 0 && inodes.getReplication(newer) < inodes.getReplication(copy));
    }

    /** Recomputes the retained bytes of the copies of {@code file}, and the replication of their blocks. Returns the number of rows read. */
    public int updateReplicas(int file) {
        if (!replicas.isEnabled()) {
            return 0;
        }
        updateRetainedBytes(file);
        LongList blockIds = new LongArrayList();
        int copyCount = 0;
        for (int copy = findNewestCopy(file); copy != 0; copy = saved.getField(copy, OLDER), copyCount++) {
            for (int row = saved.getField(copy, FIRST_RETAINED_BLOCK); row != 0; row = retained.getNext(row)) {
                blockIds.add(retained.getBlockId(row));
            }
        }
        // From the oldest copy on, so that each one's search ends at its predecessor.
        replicas.lowerReplication(new LongArrayList(blockIds.reversed()));
        return copyCount + blockIds.size();
    }

    public ReplicationFloor findReplicationFloor(int file) {
        ReplicationFloor floor = ReplicationFloor.NONE;
        int sharedCount = Integer.MAX_VALUE;
        for (int copy = findNewestCopy(file); copy != 0; copy = saved.getField(copy, OLDER)) {
            sharedCount = Math.min(sharedCount, saved.getField(copy, SHARED_BLOCK_COUNT));
            if (inodes.getReplication(copy) > inodes.getReplication(file)) {
                floor = new ReplicationFloor(
                        Math.max(floor.blockCount(), sharedCount),
                        Math.max(floor.replication(), inodes.getReplication(copy)));
            }
        }
        return floor;
    }

    /** Returns whether a snapshot has more than {@code fileLength} bytes, up to the last block of {@code file}. */
    public boolean isLongerInSnapshot(int file, long fileLength) {
        for (int copy = findNewestCopy(file);
                copy != 0 && saved.getField(copy, SHARED_BLOCK_COUNT) == inodes.getBlockCount(file);
                copy = saved.getField(copy, OLDER)) {
            if (inodes.getLength(copy) > fileLength) {
                return true;
            }
        }
        return false;
    }

    /** Call it before {@code file} is reduced to {@code newLength} bytes, which leave {@code keptCount} blocks unchanged. */
    public void retainBlocks(int file, int keptCount, long newLength) {
        int copy = findNewestCopy(file);
        if (copy == 0) {
            return;
        }
        lowerSharedLength(copy, newLength);
        if (inodes.getReplication(copy) != inodes.getReplication(file)) {
            replicas.updateExcessBytes(copy);
        }
        int sharedCount = saved.getField(copy, SHARED_BLOCK_COUNT);
        if (sharedCount <= keptCount) {
            return;
        }
        List<BlockVersion> list = listAllBlocks(copy);
        for (BlockVersion block : list.subList(keptCount, sharedCount).reversed()) {
            sealBlock(block.blockId());
            prependRow(copy, retained.addRow(block.blockId(), block.length(), getLiveLength(block.blockId())));
        }
        // An append to it would move the copy's later blocks.
        if (keptCount > 0 && list.get(keptCount - 1).length() < inodes.getBlockSize(file)) {
            sealBlock(list.get(keptCount - 1).blockId());
        }
        saved.setField(copy, SHARED_BLOCK_COUNT, keptCount);
    }

    /** Shortens a block in its live file only, and returns true, if it is retained. */
    public boolean tryCutBlock(long blockId, long length) {
        if (!isRetained(blockId)) {
            return false;
        }
        retained.lowerLiveLength(blockId, length);
        return true;
    }

    /** Takes over a block that leaves its live file, and returns true, if it is retained. An open block has then lost its bytes. */
    public boolean tryKeepBlock(long blockId) {
        int row = retained.findRow(blockId);
        if (row == 0) {
            return false;
        }
        retained.lowerLiveLength(blockId, 0);
        blocks.link(blockId, NO_BLOCK);
        blocks.setOwner(blockId, inodes.getLiveInode(retained.getCopy(row)));
        return !blocks.isOpen(blockId);
    }

    /**
     * Gives the older copy what it shares with {@code copy}, and releases the other retained blocks. Returns their number.
     *
     * @param affectedFiles gets the live files with a block that may need fewer replicas now
     */
    public int releaseBlocks(int copy, IntSet affectedFiles) {
        replicas.clearExcessBytes(copy);
        int older = saved.getField(copy, OLDER);
        int sharedCount = saved.getField(copy, SHARED_BLOCK_COUNT);
        int inheritedCount = older == 0 ? 0 : saved.getField(older, SHARED_BLOCK_COUNT) - sharedCount;
        IntArrayList inheritedRows = new IntArrayList();
        LongList sharedBlockIds = new LongArrayList(0);
        int releasedCount = 0;
        for (int row = saved.getField(copy, FIRST_RETAINED_BLOCK); row != 0; ) {
            int nextRow = retained.getNext(row);
            if (inheritedRows.size() < inheritedCount) {
                inheritedRows.push(row);
            } else {
                releaseRow(row, affectedFiles, sharedBlockIds);
                releasedCount++;
            }
            row = nextRow;
        }
        while (!inheritedRows.isEmpty()) {
            prependRow(older, inheritedRows.popInt());
            saved.setField(older, SHARED_BLOCK_COUNT, sharedCount);
        }
        if (older != 0) {
            lowerSharedLength(older, saved.getSharedLength(copy));
        }
        replicas.lowerReplication(sharedBlockIds);
        return releasedCount;
    }

    /** {@code sharedBlockIds} gets the block if only other saved inodes have it now. */
    private void releaseRow(int row, IntSet affectedFiles, LongList sharedBlockIds) {
        long blockId = retained.getBlockId(row);
        long liveLength = retained.getLiveLength(row);
        retained.freeRow(row);
        if (!blocks.exists(blockId)) {
            return;
        }
        int otherRow = retained.findRow(blockId);
        if (otherRow == 0 && liveLength == 0) {
            blocks.delete(blockId);
        } else if (otherRow == 0) {
            blocks.sealPrefix(blockId, liveLength);
            retained.clearCutLength(blockId);
            affectedFiles.add(blocks.getOwner(blockId));
        } else if (liveLength == 0) {
            blocks.setOwner(blockId, inodes.getLiveInode(retained.getCopy(otherRow)));
            sharedBlockIds.add(blockId);
        }
    }

    private List<BlockVersion> listAllBlocks(int view) {
        int file = inodes.getLiveInode(view);
        int count = inodes.getBlockCount(view);
        // An optimistic reader can see any count.
        long[] blockIds = new long[Math.min(count, blocks.getSlotCount())];
        long[] lengths = new long[blockIds.length];
        int missingCount = count;
        for (int copy = InodeTable.isSavedView(view) ? view : 0;
                copy != 0 && missingCount > 0;
                copy = saved.getField(copy, NEWER)) {
            int sharedCount = saved.getField(copy, SHARED_BLOCK_COUNT);
            int row = saved.getField(copy, FIRST_RETAINED_BLOCK);
            for (int index = sharedCount; index < missingCount; index++, row = retained.getNext(row)) {
                blockIds[index] = retained.getBlockId(row);
                lengths[index] = retained.getSavedLength(row);
            }
            missingCount = Math.min(missingCount, sharedCount);
        }
        for (int index = 0; index < missingCount; index++) {
            blockIds[index] = index == 0
                    ? blocks.getBlockIdAt(inodes.getFirstBlockSlot(file))
                    : blocks.getNext(blockIds[index - 1]);
            lengths[index] = getLiveLength(blockIds[index]);
        }
        List<BlockVersion> list = new ArrayList<>(count);
        long remainingLength = inodes.getLength(view);
        for (int index = 0; index < count; index++) {
            long stamp = blocks.exists(blockIds[index]) ? blocks.getStamp(blockIds[index]) : 0;
            list.add(new BlockVersion(blockIds[index], stamp, index == count - 1 ? remainingLength : lengths[index]));
            remainingLength -= lengths[index];
        }
        return list;
    }

    private void prependRow(int copy, int row) {
        retained.linkRow(row, copy, saved.getField(copy, FIRST_RETAINED_BLOCK));
        saved.setField(copy, FIRST_RETAINED_BLOCK, row);
    }

    private void lowerSharedLength(int copy, long maxLength) {
        long lostLength = saved.getSharedLength(copy) - maxLength;
        if (lostLength > 0) {
            saved.setSharedLength(copy, maxLength);
            snapshots.addRetainedBytes(saved.getField(copy, HOLDER_ID), lostLength * inodes.getReplication(copy));
        }
    }

    private void sealBlock(long blockId) {
        if (!blocks.isOpen(blockId) && !blocks.isSealed(blockId)) {
            blocks.sealPrefix(blockId, blocks.getLength(blockId));
        }
    }

    private int findNewestCopy(int file) {
        return history.getField(history.findRow(file), InodeHistory.Field.NEWEST_SAVED_INODE);
    }
}
