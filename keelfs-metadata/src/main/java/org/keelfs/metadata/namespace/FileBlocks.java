package org.keelfs.metadata.namespace;

import static org.keelfs.metadata.block.BlockTable.NO_BLOCK;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.keelfs.core.BlockId;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.namespace.snapshot.SavedBlockLists;
import org.keelfs.metadata.namespace.snapshot.SavedBlockLists.ReplicationFloor;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.Usage;

/**
 * Keeps each file's inode consistent with its chain of blocks in the block table. Only a file's last block can be open,
 * and no closed block is empty. Block id 0 means no block. The mutators run only while an edit is applied.
 *
 * <p>The getters that take a file accept a {@linkplain InodeTable#isView view}, whose blocks all count as closed. Those that take a block
 * describe it in its live file.
 */
public final class FileBlocks {
    private static final BlockVersion NO_VERSION = new BlockVersion(NO_BLOCK, 0, 0);

    private final InodeTable inodes;
    private final BlockTable blocks;
    private final SavedBlockLists savedLists;

    /** Open blocks that are in no file's chain: the targets of the prefix copies of feature versions 1 to 3. */
    private final LongList reservedBlockIds = new LongArrayList();

    FileBlocks(InodeTable inodes, BlockTable blocks, SavedBlockLists savedLists) {
        this.savedLists = savedLists;
        this.inodes = inodes;
        this.blocks = blocks;
    }

    public long getFirstBlock(int file) {
        return InodeTable.isView(file)
                ? listViewBlocks(file).stream().findFirst().orElse(NO_VERSION).blockId()
                : getBlockInSlot(inodes.getFirstBlockSlot(file));
    }

    public long getLastBlock(int file) {
        return InodeTable.isView(file)
                ? findLastViewBlock(file).blockId()
                : getBlockInSlot(inodes.getLastBlockSlot(file));
    }

    /** See {@link SavedBlockLists#listBlocks}. */
    public List<BlockVersion> listViewBlocks(int view) {
        return savedLists.listBlocks(view);
    }

    /** Returns the totals of a file, or of a directory and everything below it. An open block counts as full. */
    public Usage getUsage(int inode) {
        if (inodes.isDirectory(inode)) {
            return inodes.getUsageBelow(inode).plus(Usage.EMPTY_DIRECTORY);
        }
        long length = inodes.getLength(inode);
        long reservedLength =
                findOpenBlock(inode) == NO_BLOCK ? length : getLastBlockOffset(inode) + getBlockSize(inode);
        return new Usage(length, reservedLength * inodes.getReplication(inode), 1, 0);
    }

    /** Returns the replicas that a block of {@code file} needs before it counts as saved (I5). */
    public int getMinReplicaCount(int file) {
        return computeMinReplicaCount(inodes.getReplication(file));
    }

    /** Like {@link #getMinReplicaCount}, for the open block if there is one, whose replication a snapshot can keep higher. */
    int getOpenBlockMinReplicaCount(int file) {
        long blockId = findOpenBlock(file);
        return computeMinReplicaCount(
                blockId == NO_BLOCK ? inodes.getReplication(file) : blocks.getReplication(blockId));
    }

    public static int computeMinReplicaCount(int replication) {
        return replication >= 3 ? 2 : 1;
    }

    public long getBlockSize(int file) {
        return inodes.getBlockSize(file);
    }

    public long getNextBlock(long blockId) {
        return blocks.getNext(blockId);
    }

    /** Returns the block at {@code index}, which is at most the file's block count. */
    public long getBlockAt(int file, int index) {
        long blockId = getFirstBlock(file);
        for (int step = 0; step < index; step++) {
            blockId = blocks.getNext(blockId);
        }
        return blockId;
    }

    public long getLastBlockOffset(int file) {
        return inodes.getLength(file)
                - (InodeTable.isView(file) ? findLastViewBlock(file).length() : getLength(getLastBlock(file)));
    }

    public long findOpenBlock(int file) {
        long blockId = InodeTable.isView(file) ? NO_BLOCK : getLastBlock(file);
        return blockId != NO_BLOCK && isOpen(blockId) ? blockId : NO_BLOCK;
    }

    /** Returns the inode that {@code blockId}, which may be any value, belongs to, or 0. */
    public int findOwner(long blockId) {
        return blocks.exists(blockId) && !reservedBlockIds.contains(blockId) ? blocks.getOwner(blockId) : 0;
    }

    /** Returns the file whose open block is {@code blockId}, which may be any value, or 0. */
    public int findWrittenFile(long blockId) {
        int file = findOwner(blockId);
        return file != 0 && isOpen(blockId) ? file : 0;
    }

    public boolean isOpen(long blockId) {
        return blocks.isOpen(blockId);
    }

    /** See {@link BlockTable#wasOpenAtBackup}. */
    public boolean wasOpenAtBackup(long blockId) {
        return blocks.wasOpenAtBackup(blockId);
    }

    /** See {@link BlockTable#isSealed}. */
    public boolean isSealed(long blockId) {
        return blocks.isSealed(blockId);
    }

    /** Returns whether the last block is not sealed, and has no snapshot that needs more replicas than an append would keep. */
    public boolean canReopenLastBlock(int file) {
        long blockId = getLastBlock(file);
        return !blocks.isSealed(blockId) && blocks.getReplication(blockId) <= inodes.getReplication(file);
    }

    public long getLength(long blockId) {
        return savedLists.getLiveLength(blockId);
    }

    public BlockVersion getVersion(long blockId) {
        return new BlockVersion(blockId, blocks.getStamp(blockId), getLength(blockId));
    }

    /** Like {@link #getVersion}, with the length of the replicas, which a snapshot can keep above the live file's. */
    public BlockVersion getStoredVersion(long blockId) {
        return new BlockVersion(blockId, blocks.getStamp(blockId), blocks.getLength(blockId));
    }

    /** Returns whether a client's {@code block} has the id {@code blockId} and that block's committed stamp. */
    public boolean isVersionOf(BlockVersion block, long blockId) {
        return blockId != NO_BLOCK && block.blockId() == blockId && block.generation() == blocks.getStamp(blockId);
    }

    public long getLastIssuedGeneration(long blockId) {
        return blocks.getLastIssuedStamp(blockId);
    }

    public int[] getMembers(long blockId) {
        return blocks.getMembers(blockId);
    }

    /** Returns a copy of the list of reserved blocks. */
    public LongList getReservedBlocks() {
        return new LongArrayList(reservedBlockIds);
    }

    public void checkCapacity() throws ClientException {
        if (!blocks.hasFreeSlot()) {
            throw new ClientException(ErrorKind.IO, "The block table is full");
        }
    }

    public long peekNextBlockId() {
        return blocks.peekNextBlockId();
    }

    /** Returns whether the feature version of the last applied record has sealed blocks. */
    boolean supportsSeals() {
        return blocks.getFeatureVersion().isAtLeast(FeatureVersion.SEALED_BLOCKS);
    }

    /** Returns whether the pipelines of {@code clientName} may acknowledge packets before their sync. */
    public boolean permitsEarlyAcks(String clientName) {
        return ClientProfile.marksFlushes(clientName);
    }

    /** Returns whether the last applied record has at least {@code featureVersion}. */
    public boolean isAtLeast(int featureVersion) {
        return blocks.getFeatureVersion().isAtLeast(featureVersion);
    }

    /** See {@link BlockTable#isOfEarlierIncarnation}. */
    boolean isOfEarlierIncarnation(long blockId) {
        return blocks.isOfEarlierIncarnation(blockId);
    }

    /** Returns the number of accepted restores, or a higher one. Thread-safe. */
    public int getIncarnation() {
        return blocks.getStampCounter().getIncarnation();
    }

    long getLastStamp() {
        return blocks.getStampCounter().getLastStamp();
    }

    void restoreReservedBlocks(List<Long> blockIds) {
        reservedBlockIds.addAll(blockIds);
    }

    void appendOpenBlock(int file, long recordedBlockId, int[] members) {
        long blockId = allocateBlock(file, recordedBlockId, members);
        appendChain(file, blockId, blockId, 1, 0);
    }

    void reopenLastBlock(int file, int[] members) {
        blocks.reopen(getLastBlock(file), members);
    }

    void sealAtClose(int file) {
        blocks.sealAtClose(getLastBlock(file));
    }

    void pinStamp(int file) {
        blocks.pinStamp(getLastBlock(file));
    }

    long issueGeneration(long blockId) {
        return blocks.issueStamp(blockId);
    }

    void setOpenBlockLength(int file, long length) {
        inodes.setLength(file, getLastBlockOffset(file) + length);
        blocks.setOpenLength(getLastBlock(file), length);
    }

    void commitPipeline(int file, long generation, long length, int[] members) {
        inodes.setLength(file, getLastBlockOffset(file) + length);
        blocks.commitPipeline(getLastBlock(file), generation, length, members);
    }

    /** Closes the file's open block, if it has one, at {@code length}. An empty block is deleted instead. */
    void closeOpenBlock(int file, long length) {
        long blockId = findOpenBlock(file);
        if (blockId == NO_BLOCK) {
            return;
        }
        if (length == 0) {
            deleteBlocksBeyond(file, getLastBlockOffset(file));
        } else {
            inodes.setLength(file, getLastBlockOffset(file) + length);
            // An append must not put other bytes where a snapshot has lost some.
            if (savedLists.isLongerInSnapshot(file, inodes.getLength(file))) {
                blocks.sealAtClose(blockId);
            }
            blocks.close(blockId, blocks.getStamp(blockId), length);
        }
    }

    long reserveBlock(int file, long recordedBlockId, int[] members) {
        long blockId = allocateBlock(file, recordedBlockId, members);
        recordReservedBlocks();
        reservedBlockIds.add(blockId);
        return blockId;
    }

    void releaseReservedBlock(long blockId) {
        recordReservedBlocks();
        reservedBlockIds.rem(blockId);
        blocks.delete(blockId);
    }

    /** Shortens a closed file, and seals the block that {@code newLength} falls inside, if there is one. */
    void truncateFile(int file, long newLength) {
        long blockId = getFirstBlock(file);
        long remainingLength = newLength;
        int keptCount = 0;
        for (; getLength(blockId) <= remainingLength; keptCount++) {
            remainingLength -= getLength(blockId);
            blockId = blocks.getNext(blockId);
        }
        savedLists.retainBlocks(file, keptCount, newLength);
        if (remainingLength > 0 && !savedLists.tryCutBlock(blockId, remainingLength)) {
            blocks.sealPrefix(blockId, remainingLength);
        }
        deleteBlocksBeyond(file, newLength);
    }

    /** Shortens a closed file before feature version 4. A reserved block on {@code holders} replaces the block with the last surviving byte. */
    void truncateWithCopy(int file, long newLength, long reservedBlockId, int[] holders) {
        deleteBlocksBeyond(file, newLength - 1);
        long prefixLength = newLength - inodes.getLength(file);
        closeReservedBlock(file, reservedBlockId, prefixLength, holders);
        appendChain(file, reservedBlockId, reservedBlockId, 1, prefixLength);
    }

    /** Replaces a closed block with the reserved block on {@code holders}, which has the same bytes. */
    void replaceBlock(long blockId, long reservedBlockId, int[] holders) {
        int file = blocks.getOwner(blockId);
        closeReservedBlock(file, reservedBlockId, getLength(blockId), holders);
        blocks.link(reservedBlockId, blocks.getNext(blockId));
        long firstBlockId = getFirstBlock(file);
        if (firstBlockId == blockId) {
            firstBlockId = reservedBlockId;
        } else {
            long previousBlockId = firstBlockId;
            while (blocks.getNext(previousBlockId) != blockId) {
                previousBlockId = blocks.getNext(previousBlockId);
            }
            blocks.link(previousBlockId, reservedBlockId);
        }
        long lastBlockId = getLastBlock(file) == blockId ? reservedBlockId : getLastBlock(file);
        inodes.setBlocks(file, inodes.getBlockCount(file), BlockId.getSlot(firstBlockId), BlockId.getSlot(lastBlockId));
        if (!savedLists.tryKeepBlock(blockId)) {
            blocks.deleteReplacedBlock(blockId);
        }
    }

    /** Moves all blocks of {@code source}, which has some, to the end of {@code target}. */
    void moveBlocks(int source, int target) {
        savedLists.retainBlocks(source, 0, 0);
        adoptChain(target, getFirstBlock(source), ReplicationFloor.NONE);
        appendChain(
                target,
                getFirstBlock(source),
                getLastBlock(source),
                inodes.getBlockCount(source),
                inodes.getLength(source));
        inodes.setBlocks(source, 0, 0, 0);
        inodes.setLength(source, 0);
    }

    /** Releases the blocks of {@code target}, and gives it those of {@code source}, which has some. */
    void replaceBlocks(int source, int target) {
        deleteBlocksBeyond(target, 0);
        moveBlocks(source, target);
    }

    public void setReplication(int file, int replication) {
        inodes.setReplication(file, replication);
        adoptChain(file, getFirstBlock(file), savedLists.findReplicationFloor(file));
        savedLists.updateRetainedBytes(file);
    }

    /** Shortens a closed file to its first {@code blockCount} blocks. */
    void keepFirstBlocks(int file, int blockCount) {
        if (blockCount < inodes.getBlockCount(file)) {
            long length = 0;
            long blockId = getFirstBlock(file);
            for (int index = 0; index < blockCount; index++, blockId = blocks.getNext(blockId)) {
                length += getLength(blockId);
            }
            deleteBlocksBeyond(file, length);
        }
    }

    /** Deletes the first block of a discarded file, whose length no longer matters. */
    void deleteFirstBlock(int file) {
        long blockId = getFirstBlock(file);
        long nextBlockId = releaseBlock(blockId);
        savedLists.lowerReplication(LongList.of(blockId));
        int lastSlot = nextBlockId == NO_BLOCK ? 0 : inodes.getLastBlockSlot(file);
        inodes.setBlocks(file, inodes.getBlockCount(file) - 1, BlockId.getSlot(nextBlockId), lastSlot);
    }

    /** {@code recordedBlockId} is 0 in a record of feature version 1. */
    private long allocateBlock(int file, long recordedBlockId, int[] members) {
        if (recordedBlockId != NO_BLOCK) {
            blocks.selectNextBlockId(recordedBlockId);
        }
        return blocks.allocate(file, inodes.getReplication(file), NO_BLOCK, members);
    }

    /** Call it before the list of reserved blocks changes. */
    private void recordReservedBlocks() {
        LongList oldBlockIds = getReservedBlocks();
        blocks.getUndoLog().addAction(() -> {
            reservedBlockIds.clear();
            restoreReservedBlocks(oldBlockIds);
        });
    }

    private void closeReservedBlock(int file, long reservedBlockId, long length, int[] holders) {
        long generation = blocks.getStamp(reservedBlockId);
        recordReservedBlocks();
        reservedBlockIds.rem(reservedBlockId);
        adoptChain(file, reservedBlockId, ReplicationFloor.NONE);
        blocks.commitPipeline(reservedBlockId, generation, length, holders);
        blocks.close(reservedBlockId, generation, length);
    }

    /** Releases a block that its file no longer needs, and returns the block that followed it. Every delete, truncate and abandoned block ends here. */
    private long releaseBlock(long blockId) {
        long nextBlockId = blocks.getNext(blockId);
        if (!savedLists.tryKeepBlock(blockId)) {
            blocks.delete(blockId);
        }
        return nextBlockId;
    }

    /** Keeps only the closed blocks that end at or before {@code maxLength}. */
    private void deleteBlocksBeyond(int file, long maxLength) {
        int keptCount = 0;
        long keptLength = 0;
        long lastKeptId = NO_BLOCK;
        long blockId = getFirstBlock(file);
        while (blockId != NO_BLOCK && !isOpen(blockId) && keptLength + getLength(blockId) <= maxLength) {
            keptCount++;
            keptLength += getLength(blockId);
            lastKeptId = blockId;
            blockId = blocks.getNext(blockId);
        }
        savedLists.retainBlocks(file, keptCount, keptLength);
        LongList releasedBlockIds = new LongArrayList(0);
        while (blockId != NO_BLOCK) {
            releasedBlockIds.add(blockId);
            blockId = releaseBlock(blockId);
        }
        savedLists.lowerReplication(releasedBlockIds);
        if (keptCount > 0) {
            blocks.link(lastKeptId, NO_BLOCK);
        }
        inodes.setBlocks(
                file, keptCount, keptCount > 0 ? inodes.getFirstBlockSlot(file) : 0, BlockId.getSlot(lastKeptId));
        inodes.setLength(file, keptLength);
    }

    /** Gives the blocks from {@code firstBlockId} on the owner {@code file}, and its replication unless a snapshot needs more. */
    private void adoptChain(int file, long firstBlockId, ReplicationFloor floor) {
        int index = 0;
        for (long blockId = firstBlockId; blockId != NO_BLOCK; blockId = blocks.getNext(blockId)) {
            blocks.setOwner(blockId, file);
            int minReplication = Math.max(
                    index++ < floor.blockCount() ? floor.replication() : 0,
                    savedLists.isRetained(blockId) ? blocks.getReplication(blockId) : 0);
            blocks.setReplication(blockId, Math.max(inodes.getReplication(file), minReplication));
        }
    }

    private void appendChain(int file, long firstBlockId, long lastBlockId, int blockCount, long length) {
        int oldCount = inodes.getBlockCount(file);
        if (oldCount > 0) {
            blocks.link(getLastBlock(file), firstBlockId);
        }
        int firstSlot = oldCount > 0 ? inodes.getFirstBlockSlot(file) : BlockId.getSlot(firstBlockId);
        inodes.setBlocks(file, oldCount + blockCount, firstSlot, BlockId.getSlot(lastBlockId));
        inodes.setLength(file, inodes.getLength(file) + length);
    }

    private BlockVersion findLastViewBlock(int view) {
        List<BlockVersion> list = listViewBlocks(view);
        return list.isEmpty() ? NO_VERSION : list.getLast();
    }

    private long getBlockInSlot(int slot) {
        return slot == 0 ? NO_BLOCK : blocks.getBlockIdAt(slot);
    }
}
