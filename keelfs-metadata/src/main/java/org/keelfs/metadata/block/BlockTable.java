package org.keelfs.metadata.block;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.BlockId;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.checkpoint.DurableState;
import org.keelfs.metadata.proto.BlockTableSection;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;
import org.keelfs.metadata.table.UndoLog;

/**
 * The durable state of every block.
 *
 * <p>Mutators are called only while an edit record is applied, and are deterministic. Getters are exact on the apply
 * thread; on another thread they are safe, but can mix two states of a changing block. A method that takes a {@code
 * blockId} requires that the block {@link #exists}, unless it says otherwise.
 */
public final class BlockTable implements DurableState {
    /** The id of no block. Slot 0 is never allocated. */
    public static final long NO_BLOCK = 0;

    /** The largest block length in bytes. */
    public static final long MAX_LENGTH = BlockRows.MAX_LENGTH;

    /** The {@link #getReplicaBound} of a block that any number of nodes may hold. */
    public static final int UNKNOWN_BOUND = Integer.MAX_VALUE;

    /** A {@link #getReplicaBound} that allows a replica on every node. The previous release presumes less for an unknown one. */
    public static final int ALL_NODES_BOUND = 1 << 15;

    private static final int REUSE_MASK = (1 << BlockRows.REUSE_BITS) - 1;

    /** What only an open block has. */
    record Pipeline(long blockId, long lastIssuedStamp, int[] memberNodeIndexes) {}

    /** The stamp and length of a block from before a restore, when a copy with a new id replaced it. */
    private record ReplacedBlock(long blockId, long stamp, long length) {}

    private final FeatureVersion featureVersion;
    private final BlockRows rows;
    private final SealedBlocks sealedBlocks;
    private final HolderRules holders;
    private final ReplicaMap replicaMap;
    private final StampCounter stamps = new StampCounter();
    private final UndoLog undoLog = new UndoLog();
    private final Map<Integer, Pipeline> pipelinesBySlot = new ConcurrentHashMap<>();
    private final Map<Long, ReplacedBlock> replacedBlocksById = new ConcurrentHashMap<>();
    private final List<BlockListener> listeners = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Long> checkpointStamp = new CompletableFuture<>();

    private volatile int slotCount = 1;
    private volatile int checkpointSlotCount;

    /** The free list is a queue, so that a deleted block's replicas usually go before its slot is reused. */
    private int firstFreeSlot;

    private int lastFreeSlot;
    private long blockCount;
    private long expectedBlockCount;

    public BlockTable(TableMemory memory) {
        this(memory, FeatureVersion.createNewest());
    }

    /** {@code featureVersion} is that of the last applied record. */
    public BlockTable(TableMemory memory, FeatureVersion featureVersion) {
        this.featureVersion = featureVersion;
        rows = new BlockRows(memory);
        sealedBlocks = new SealedBlocks(rows, stamps, featureVersion);
        holders = new HolderRules(rows, stamps, featureVersion);
        replicaMap = new ReplicaMap(memory, rows, sealedBlocks);
        featureVersion.addListener(replicaMap::recountIrregularSlots);
    }

    public void addListener(BlockListener listener) {
        listeners.add(listener);
    }

    public void removeListener(BlockListener listener) {
        listeners.remove(listener);
    }

    /** Returns the undo log of this table and of all state that is built on it. */
    public UndoLog getUndoLog() {
        return undoLog;
    }

    /** Lets the undo log restore the counters to their present values. Call it at the start of a record. */
    public void saveCountersForUndo() {
        int oldSlotCount = slotCount;
        int oldFirstFreeSlot = firstFreeSlot;
        int oldLastFreeSlot = lastFreeSlot;
        long oldBlockCount = blockCount;
        long oldExpectedBlockCount = expectedBlockCount;
        long oldLastStamp = stamps.getLastStamp();
        undoLog.addAction(() -> {
            slotCount = oldSlotCount;
            firstFreeSlot = oldFirstFreeSlot;
            lastFreeSlot = oldLastFreeSlot;
            blockCount = oldBlockCount;
            expectedBlockCount = oldExpectedBlockCount;
            stamps.restoreLastStamp(oldLastStamp);
        });
    }

    public StampCounter getStampCounter() {
        return stamps;
    }

    /** Ends the current incarnation at its last stamp, which seals every closed block. */
    public void startIncarnation(int incarnation) {
        stamps.startIncarnation(incarnation);
        replicaMap.recountIrregularSlots();
    }

    /** Returns the number of open and closed blocks. */
    public long getBlockCount() {
        return blockCount;
    }

    /** Returns the number of closed blocks, with those that are declared lost. */
    public long getClosedBlockCount() {
        return blockCount - pipelinesBySlot.size();
    }

    /** Returns the number of closed blocks that no operator has declared lost. */
    public long getExpectedBlockCount() {
        return expectedBlockCount;
    }

    /** Returns an upper bound on the slots in use. Only an undo decreases it. */
    public int getSlotCount() {
        return slotCount;
    }

    /** Returns whether {@link #allocate} is possible. */
    public boolean hasFreeSlot() {
        return firstFreeSlot != 0 || slotCount < rows.getCapacity();
    }

    /** Returns the open or closed block in {@code slot}, or {@link #NO_BLOCK}. */
    public long getBlockIdAt(int slot) {
        int state = rows.getState(slot);
        return state == BlockRows.OPEN || state == BlockRows.CLOSED ? rows.getBlockId(slot) : NO_BLOCK;
    }

    /** Returns whether the block is open or closed. Accepts any value. */
    public boolean exists(long blockId) {
        int slot = BlockId.getSlot(blockId);
        return slot > 0 && slot < slotCount && getBlockIdAt(slot) == blockId;
    }

    public boolean isOpen(long blockId) {
        return rows.getState(BlockId.getSlot(blockId)) == BlockRows.OPEN;
    }

    /** Returns whether the block is closed, and no operator has declared it lost. */
    public boolean isExpected(long blockId) {
        return rows.isExpected(BlockId.getSlot(blockId));
    }

    /** Returns whether the block is never written again, so that any intact replica with at least its stamp and length is current. */
    public boolean isSealed(long blockId) {
        return sealedBlocks.isSealed(BlockId.getSlot(blockId));
    }

    /** Returns whether the block's id was allocated before a restore. Such a block is sealed whenever it is closed. */
    public boolean isOfEarlierIncarnation(long blockId) {
        return sealedBlocks.isOfEarlierIncarnation(BlockId.getSlot(blockId));
    }

    /**
     * Returns whether a replica with the block's stamp, or a later one, can have bytes beyond its length that are no part of the file:
     * those of an append that was declared lost, or that a restore has discarded.
     */
    public boolean mayHaveDivergentReplicas(long blockId) {
        return rows.hasSealFlag(BlockId.getSlot(blockId)) || isFromBeforeRestore(blockId);
    }

    /** Returns whether an open block is from before a restore, and no append of feature version 3 has reopened it since. */
    public boolean wasOpenAtBackup(long blockId) {
        return isFromBeforeRestore(blockId) && !rows.hasSealFlag(BlockId.getSlot(blockId));
    }

    /** Returns whether the block's committed stamp is of an earlier incarnation. */
    public boolean isFromBeforeRestore(long blockId) {
        return StampCounter.getIncarnation(getStamp(blockId)) != stamps.getIncarnation();
    }

    /**
     * Returns the {@link HolderDigest} of the nodes that may hold a current or corrupt replica of the block outside lost and failed
     * volumes. It decides only for which nodes repair waits: it locates no replica, and justifies no deletion.
     */
    public int getHolderDigest(long blockId) {
        return rows.getHolderDigest(BlockId.getSlot(blockId));
    }

    /** Returns on how many nodes at most the previous release expects the block, or {@link #UNKNOWN_BOUND}. Only for feature version 4. */
    public int getReplicaBound(long blockId) {
        return holders.getBound(BlockId.getSlot(blockId));
    }

    /** Returns whether a seal makes the holder digest unknown, because an append of feature version 5 has kept the block's stamp. */
    public boolean hasShorterReplicasFlag(long blockId) {
        return rows.hasShorterReplicasFlag(BlockId.getSlot(blockId));
    }

    /** Returns the committed stamp. */
    public long getStamp(long blockId) {
        return rows.getStamp(BlockId.getSlot(blockId));
    }

    /** Returns the highest stamp issued for an open block, or the stamp of a closed one. */
    public long getLastIssuedStamp(long blockId) {
        Pipeline pipeline = pipelinesBySlot.get(BlockId.getSlot(blockId));
        return pipeline == null ? getStamp(blockId) : pipeline.lastIssuedStamp();
    }

    /** Returns the id of each open block. Thread-safe. */
    public Stream<Long> streamOpenBlockIds() {
        return pipelinesBySlot.keySet().stream().map(this::getBlockIdAt);
    }

    /** Returns the journaled pipeline members of an open block, in order, or none for a closed one. */
    public int[] getMembers(long blockId) {
        Pipeline pipeline = pipelinesBySlot.get(BlockId.getSlot(blockId));
        return pipeline == null ? new int[0] : pipeline.memberNodeIndexes().clone();
    }

    public long getLength(long blockId) {
        return rows.getLength(BlockId.getSlot(blockId));
    }

    public int getReplication(long blockId) {
        return rows.getReplication(BlockId.getSlot(blockId));
    }

    /** Returns the feature version of the last applied record. */
    public FeatureVersion getFeatureVersion() {
        return featureVersion;
    }

    /** Returns the inode slot of the block's file. */
    public int getOwner(long blockId) {
        return rows.getOwner(BlockId.getSlot(blockId));
    }

    /** Returns the block that follows in the file, or {@link #NO_BLOCK}. */
    public long getNext(long blockId) {
        int nextSlot = rows.getNextSlot(BlockId.getSlot(blockId));
        return nextSlot == 0 ? NO_BLOCK : rows.getBlockId(nextSlot);
    }

    /** Returns the id that the next {@link #allocate} issues. */
    public long peekNextBlockId() {
        int slot = firstFreeSlot != 0 ? firstFreeSlot : slotCount;
        return BlockId.of(slot, getNextReuseCount(slot));
    }

    /** Makes the next {@link #allocate} issue {@code blockId}, whatever the order of the free slots. */
    public void selectNextBlockId(long blockId) {
        int slot = BlockId.getSlot(blockId);
        if (peekNextBlockId() != blockId && slot > 0 && slot < rows.getCapacity()) {
            for (int unusedSlot = slotCount; unusedSlot <= slot; unusedSlot++) {
                addFreeSlot(unusedSlot);
                slotCount = unusedSlot + 1;
            }
            // Rotates the queue at most once.
            for (int endSlot = lastFreeSlot;
                    firstFreeSlot != 0 && firstFreeSlot != slot && firstFreeSlot != endSlot; ) {
                int skippedSlot = takeFreeSlot();
                rows.setNextSlot(skippedSlot, 0);
                addFreeSlot(skippedSlot);
            }
        }
        if (peekNextBlockId() != blockId) {
            throw new IllegalStateException("block id " + blockId + " is not the next id of a free slot");
        }
    }

    /** Creates an open, empty block with a new stamp, which follows {@code previousBlockId} unless that is none. */
    public long allocate(int ownerInodeSlot, int replication, long previousBlockId, int[] memberNodeIndexes) {
        int slot = takeFreeSlot();
        beginRowChange(slot);
        long stamp = stamps.issueStamp();
        rows.setReuseCount(slot, getNextReuseCount(slot));
        rows.setVersion(slot, BlockRows.OPEN, stamp, 0);
        rows.setReplication(slot, replication);
        holders.recordMembers(slot, memberNodeIndexes);
        rows.setOwner(slot, ownerInodeSlot);
        rows.setNextSlot(slot, 0);
        long blockId = rows.getBlockId(slot);
        pipelinesBySlot.put(slot, new Pipeline(blockId, stamp, memberNodeIndexes.clone()));
        endRowChange(slot);
        blockCount++;
        if (previousBlockId != NO_BLOCK) {
            link(previousBlockId, blockId);
        }
        notifyPipelineChanged(blockId, memberNodeIndexes);
        return blockId;
    }

    /** Makes {@code nextBlockId}, which may be {@link #NO_BLOCK}, follow {@code blockId} in its file. */
    public void link(long blockId, long nextBlockId) {
        rows.setNextSlot(requireSlot(blockId), BlockId.getSlot(nextBlockId));
    }

    public void setOwner(long blockId, int ownerInodeSlot) {
        rows.setOwner(requireSlot(blockId), ownerInodeSlot);
    }

    public void setReplication(long blockId, int replication) {
        int slot = requireSlot(blockId);
        int oldReplication = rows.getReplication(slot);
        if (replication != oldReplication) {
            holders.raiseBound(slot, 0);
            rows.setReplication(slot, replication);
            listeners.forEach(listener -> listener.onReplicationChanged(blockId, oldReplication, replication));
        }
    }

    /** Records how much of an open block its writer has flushed. */
    public void setOpenLength(long blockId, long length) {
        int slot = requireOpenSlot(blockId);
        beginRowChange(slot);
        holders.recordVersion(slot, rows.getStamp(slot), length, getMembers(blockId));
        setVersion(slot, BlockRows.OPEN, rows.getStamp(slot), length);
        endRowChange(slot);
    }

    /** Issues a new stamp for an open block, which invalidates no replica. */
    public long issueStamp(long blockId) {
        int slot = requireOpenSlot(blockId);
        beginRowChange(slot);
        long stamp = stamps.issueStamp();
        holders.raiseBound(slot, 0);
        pipelinesBySlot.put(slot, new Pipeline(blockId, stamp, getMembers(blockId)));
        endRowChange(slot);
        return stamp;
    }

    /** Commits an issued stamp and new members of an open block. Older replicas become stale. */
    public void commitPipeline(long blockId, long stamp, long length, int[] memberNodeIndexes) {
        int slot = requireOpenSlot(blockId);
        beginRowChange(slot);
        holders.recordPipeline(slot, getMembers(blockId), memberNodeIndexes);
        holders.recordVersion(slot, stamp, length, memberNodeIndexes);
        pipelinesBySlot.put(slot, new Pipeline(blockId, getLastIssuedStamp(blockId), memberNodeIndexes.clone()));
        setVersion(slot, BlockRows.OPEN, stamp, length);
        endRowChange(slot);
        notifyPipelineChanged(blockId, memberNodeIndexes);
    }

    /** Closes an open block. From now on, only finalized replicas with this stamp and length are current. */
    public void close(long blockId, long stamp, long length) {
        int slot = requireOpenSlot(blockId);
        int[] memberNodeIndexes = getMembers(blockId);
        beginRowChange(slot);
        pipelinesBySlot.remove(slot);
        holders.recordVersion(slot, stamp, length, memberNodeIndexes);
        setVersion(slot, BlockRows.CLOSED, stamp, length);
        if (sealedBlocks.isSealed(slot)) {
            // Replicas outside the pipeline are current too.
            holders.recordUnknownHolders(slot);
        }
        endRowChange(slot);
        for (BlockListener listener : listeners) {
            listener.onBlockClosed(blockId, memberNodeIndexes);
        }
    }

    /**
     * Makes an open block sealed once it is closed under its committed stamp. Its writers must be fenced. Before feature version 4
     * this only makes {@link #mayHaveDivergentReplicas} true, until the block commits a new stamp.
     */
    public void sealAtClose(long blockId) {
        int slot = requireOpenSlot(blockId);
        beginRowChange(slot);
        rows.setSealFlag(slot);
        endRowChange(slot);
    }

    /**
     * Makes only replicas with exactly the committed stamp current, once this open block of an earlier incarnation is closed. Its
     * length was taken from such a replica, and one with a later stamp can end with other bytes.
     */
    public void pinStamp(long blockId) {
        int slot = requireOpenSlot(blockId);
        beginRowChange(slot);
        rows.pinStamp(slot);
        endRowChange(slot);
    }

    /** Seals a closed block at {@code length}, which is from 1 to its own. Its replicas stay current. */
    public void sealPrefix(long blockId, long length) {
        int slot = requireSlot(blockId);
        if (isOpen(blockId) || length < 1 || length > rows.getLength(slot)) {
            throw new IllegalStateException("block " + blockId + " is open, or has no prefix of length " + length);
        }
        beginRowChange(slot);
        rows.setSealFlag(slot);
        rows.setLength(slot, length);
        holders.recordSeal(slot);
        endRowChange(slot);
        listeners.forEach(listener -> listener.onPrefixSealed(blockId));
    }

    /** Opens a closed block for an append, with its stamp unchanged. */
    public void reopen(long blockId, int[] memberNodeIndexes) {
        int slot = requireSlot(blockId);
        if (sealedBlocks.isSealed(slot)) {
            throw new IllegalStateException("block " + blockId + " is sealed");
        }
        listeners.forEach(listener -> listener.onBlockReopening(blockId));
        beginRowChange(slot);
        pipelinesBySlot.put(slot, new Pipeline(blockId, getLastIssuedStamp(blockId), memberNodeIndexes.clone()));
        setVersion(slot, BlockRows.OPEN, rows.getStamp(slot), rows.getLength(slot));
        holders.recordReopening(slot);
        if (featureVersion.isAtLeast(FeatureVersion.V3) && isFromBeforeRestore(blockId)) {
            rows.setSealFlag(slot);
        }
        endRowChange(slot);
        notifyPipelineChanged(blockId, memberNodeIndexes);
    }

    /** Sets {@code holderDigest}, or raises the replica bound before feature version 5. Ignores a block that does not exist. */
    public void recordCopyOrder(long blockId, int holderDigest) {
        if (exists(blockId) && featureVersion.isAtLeast(FeatureVersion.HOLDER_DIGESTS)) {
            setHolderDigest(blockId, holderDigest);
        } else if (exists(blockId)) {
            holders.raiseBound(BlockId.getSlot(blockId), 1);
        }
    }

    public void setHolderDigest(long blockId, int digest) {
        rows.setHolderDigest(requireSlot(blockId), digest);
    }

    public void setReplicaBound(long blockId, int bound) {
        holders.setBound(requireSlot(blockId), bound);
    }

    /** Deletes a block. The caller reads {@link #getNext} first, and unlinks the block from its predecessor. */
    public void delete(long blockId) {
        int slot = requireSlot(blockId);
        beginRowChange(slot);
        if (isOpen(blockId)) {
            pipelinesBySlot.remove(slot);
        }
        setVersion(slot, BlockRows.DELETED, rows.getStamp(slot), rows.getLength(slot));
        endRowChange(slot);
        blockCount--;
        rows.setNextSlot(slot, 0);
        if ((rows.getReuseCount(slot) & REUSE_MASK) != REUSE_MASK) {
            addFreeSlot(slot);
        }
        for (BlockListener listener : listeners) {
            listener.onBlockDeleted(blockId);
        }
    }

    /** Like {@link #delete}, for a closed block that a copy has replaced. It leaves {@link #isExtendedAfterBackup} unchanged. */
    public void deleteReplacedBlock(long blockId) {
        if (featureVersion.isAtLeast(FeatureVersion.V3) && isFromBeforeRestore(blockId)) {
            replacedBlocksById.put(blockId, new ReplacedBlock(blockId, getStamp(blockId), getLength(blockId)));
            undoLog.addAction(() -> replacedBlocksById.remove(blockId));
        }
        delete(blockId);
    }

    /** Excludes a closed block from safe mode's threshold. Accepts any value, and ignores other blocks. */
    public void declareLost(long blockId) {
        int slot = BlockId.getSlot(blockId);
        if (exists(blockId) && rows.isExpected(slot)) {
            beginRowChange(slot);
            rows.setDeclaredLost(slot);
            endRowChange(slot);
            expectedBlockCount--;
        }
    }

    /** Reverts {@link #declareLost}. Accepts any value, and ignores other blocks. */
    public void withdrawDeclaredLoss(long blockId) {
        int slot = BlockId.getSlot(blockId);
        if (exists(blockId) && !isOpen(blockId)) {
            beginRowChange(slot);
            setVersion(slot, BlockRows.CLOSED, rows.getStamp(slot), rows.getLength(slot));
            endRowChange(slot);
        }
    }

    @Override
    public String getName() {
        return "blocks";
    }

    @Override
    public List<RowTable> getTables() {
        return List.of(rows.getTable());
    }

    @Override
    public ByteString saveSection() {
        return captureSection().get();
    }

    @Override
    public Supplier<ByteString> captureSection() {
        BlockTableSection.Builder section = BlockTableSection.newBuilder()
                .setSlotCount(slotCount)
                .setFirstFreeSlot(firstFreeSlot)
                .setLastFreeSlot(lastFreeSlot)
                .setBlockCount(blockCount)
                .setExpectedBlockCount(expectedBlockCount)
                .addAllLastStamps(stamps.save())
                .setFirstContinuedIncarnation(stamps.getFirstContinuedIncarnation())
                .setHistoryDiscarded(stamps.isHistoryDiscarded());
        List<Pipeline> pipelines = new ArrayList<>(pipelinesBySlot.values());
        List<ReplacedBlock> replacedBlocks = new ArrayList<>(replacedBlocksById.values());
        return () -> {
            replacedBlocks.sort(Comparator.comparingLong(ReplacedBlock::blockId));
            for (ReplacedBlock block : replacedBlocks) {
                section.addReplacedBlocks(BlockTableSection.ReplacedBlock.newBuilder()
                        .setBlockId(block.blockId())
                        .setStamp(block.stamp())
                        .setLength(block.length()));
            }
            pipelines.sort(Comparator.comparingInt(pipeline -> BlockId.getSlot(pipeline.blockId())));
            for (Pipeline pipeline : pipelines) {
                section.addOpenBlocks(BlockTableSection.OpenBlock.newBuilder()
                        .setBlockId(pipeline.blockId())
                        .setLastIssuedStamp(pipeline.lastIssuedStamp())
                        .addAllMemberNodeIndexes(IntArrayList.wrap(pipeline.memberNodeIndexes())));
            }
            return section.build().toByteString();
        };
    }

    /** Returns a future for the last stamp of the checkpoint that is being loaded. It completes before the rows are loaded, if at all. */
    public CompletableFuture<Long> getCheckpointStamp() {
        return checkpointStamp;
    }

    @Override
    public void previewSection(ByteString bytes) throws InvalidProtocolBufferException {
        BlockTableSection section = BlockTableSection.parseFrom(bytes);
        checkpointSlotCount = Math.min(section.getSlotCount(), rows.getCapacity());
        checkpointStamp.complete(section.getLastStampsList().getLast());
    }

    @Override
    public void loadSection(ByteString bytes) throws InvalidProtocolBufferException {
        BlockTableSection section = BlockTableSection.parseFrom(bytes);
        slotCount = section.getSlotCount();
        firstFreeSlot = section.getFirstFreeSlot();
        lastFreeSlot = section.getLastFreeSlot();
        blockCount = section.getBlockCount();
        expectedBlockCount = section.getExpectedBlockCount();
        stamps.load(section.getLastStampsList());
        stamps.setFirstContinuedIncarnation(section.getFirstContinuedIncarnation());
        if (section.getHistoryDiscarded()) {
            stamps.discardHistory();
        }
        for (BlockTableSection.ReplacedBlock block : section.getReplacedBlocksList()) {
            replacedBlocksById.put(
                    block.getBlockId(), new ReplacedBlock(block.getBlockId(), block.getStamp(), block.getLength()));
        }
        for (BlockTableSection.OpenBlock block : section.getOpenBlocksList()) {
            int[] memberNodeIndexes = new IntArrayList(block.getMemberNodeIndexesList()).toIntArray();
            pipelinesBySlot.put(
                    BlockId.getSlot(block.getBlockId()),
                    new Pipeline(block.getBlockId(), block.getLastIssuedStamp(), memberNodeIndexes));
        }
    }

    /** Returns the pipeline of the open block in {@code slot}. Each change replaces the instance. */
    @Nullable
    Pipeline findPipeline(int slot) {
        return rows.getState(slot) == BlockRows.OPEN ? pipelinesBySlot.get(slot) : null;
    }

    /**
     * Returns whether {@code replica} has the stamp and exceeds the length of a closed or replaced block from before a restore. A
     * newer backup may need its bytes. It is false before feature version 3, whose checkpoints cannot list the replaced blocks.
     */
    boolean isExtendedAfterBackup(Replica replica) {
        long blockId = replica.blockId();
        if (StampCounter.getIncarnation(replica.stamp()) == stamps.getIncarnation()
                || !featureVersion.isAtLeast(FeatureVersion.V3)) {
            return false;
        }
        if (exists(blockId)) {
            return !isOpen(blockId) && replica.stamp() == getStamp(blockId) && replica.length() > getLength(blockId);
        }
        ReplacedBlock replaced = replacedBlocksById.get(blockId);
        return replaced != null && replica.stamp() == replaced.stamp() && replica.length() > replaced.length();
    }

    /** Returns the slot count of the checkpoint that is being loaded, or 0 before {@link #getCheckpointStamp} has completed. */
    int getCheckpointSlotCount() {
        return checkpointSlotCount;
    }

    BlockRows getRows() {
        return rows;
    }

    SealedBlocks getSealedBlocks() {
        return sealedBlocks;
    }

    ReplicaMap getReplicaMap() {
        return replicaMap;
    }

    List<BlockListener> getListeners() {
        return listeners;
    }

    private void notifyPipelineChanged(long blockId, int[] memberNodeIndexes) {
        for (BlockListener listener : listeners) {
            listener.onPipelineChanged(blockId, memberNodeIndexes);
        }
    }

    /** An undo runs backwards, so it takes the slot's lock where the change released it, and keeps every reported replica. */
    private void beginRowChange(int slot) {
        replicaMap.beginRowChange(slot);
        if (undoLog.isRecording()) {
            Pipeline oldPipeline = findPipeline(slot);
            undoLog.addAction(() -> {
                pipelinesBySlot.compute(slot, (_, _) -> oldPipeline);
                replicaMap.endRowChange(slot);
            });
        }
    }

    private void endRowChange(int slot) {
        replicaMap.endRowChange(slot);
        if (undoLog.isRecording()) {
            undoLog.addAction(() -> replicaMap.beginRowChange(slot));
        }
    }

    private void setVersion(int slot, int state, long stamp, long length) {
        expectedBlockCount += (state == BlockRows.CLOSED ? 1 : 0) - (rows.isExpected(slot) ? 1 : 0);
        rows.setVersion(slot, state, stamp, length);
    }

    private int getNextReuseCount(int slot) {
        int reuseCount = rows.getState(slot) == BlockRows.UNUSED ? 0 : rows.getReuseCount(slot) + 1;
        return Math.max(reuseCount, stamps.getIncarnation() << BlockRows.REUSE_BITS);
    }

    private int takeFreeSlot() {
        int slot = firstFreeSlot;
        if (slot == 0) {
            slot = slotCount;
            slotCount = slot + 1;
        } else {
            firstFreeSlot = rows.getNextSlot(slot);
        }
        return slot;
    }

    private void addFreeSlot(int slot) {
        if (firstFreeSlot == 0) {
            firstFreeSlot = slot;
        } else {
            rows.setNextSlot(lastFreeSlot, slot);
        }
        lastFreeSlot = slot;
    }

    private int requireSlot(long blockId) {
        if (!exists(blockId)) {
            throw new IllegalStateException("block " + blockId + " does not exist");
        }
        return BlockId.getSlot(blockId);
    }

    private int requireOpenSlot(long blockId) {
        int slot = requireSlot(blockId);
        if (!isOpen(blockId)) {
            throw new IllegalStateException("block " + blockId + " is not open");
        }
        return slot;
    }
}
