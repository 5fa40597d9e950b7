package org.keelfs.metadata.namespace.prefixcopy;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Consumer;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.cluster.StorageCluster;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.ReleaseBlockEdit;
import org.keelfs.metadata.namespace.proto.ReplaceBlockEdit;
import org.keelfs.metadata.namespace.proto.ReserveBlockEdit;

/**
 * Copies the start of a block to a reserved block on the same nodes. Saved bytes never change (I6), so the prefix is the
 * same under every later generation stamp. A reserved block that no edit adopts is released.
 */
final class PrefixCopies {
    /** A finished attempt. {@code holders} have the reserved block, and may be none. {@code interruptedCount} orders were lost. */
    record Copy(long reservedBlockId, int[] holders, int interruptedCount) {
        /** Returns the edit by which this copy replaces the closed block {@code blockId}. */
        NamespaceEdit.Builder createReplaceEdit(long blockId) {
            return NamespaceEdit.newBuilder()
                    .setReplaceBlock(ReplaceBlockEdit.newBuilder()
                            .setBlockId(blockId)
                            .setReservedBlockId(reservedBlockId)
                            .addAllMembers(IntList.of(holders)));
        }
    }

    private final FileBlocks blocks;
    private final StorageCluster cluster;
    private final EditWriter edits;
    private final LongSet runningBlockIds = new LongOpenHashSet();

    PrefixCopies(CallSupport support) {
        this.blocks = support.state().getFileBlocks();
        this.cluster = support.cluster();
        this.edits = support.edits();
    }

    /**
     * Has {@code nodeIndexes} copy the first {@code prefix.length()} bytes of their replicas with the id and stamp of
     * {@code prefix}. The copy can be adopted only within {@code callback}.
     */
    void startCopy(int file, BlockVersion prefix, int[] nodeIndexes, Consumer<Copy> callback) throws ClientException {
        blocks.checkCapacity();
        ReserveBlockEdit.Builder edit = ReserveBlockEdit.newBuilder()
                .setInode(file)
                .addAllMembers(IntList.of(nodeIndexes))
                .setBlockId(blocks.peekNextBlockId());
        long reservedBlockId = edits.appendServerEdit(NamespaceEdit.newBuilder().setReserveBlock(edit))
                .id();
        runningBlockIds.add(reservedBlockId);
        BlockVersion target = new BlockVersion(
                reservedBlockId, blocks.getVersion(reservedBlockId).generation(), prefix.length());
        cluster.openBlocks().copyPrefix(prefix, target, nodeIndexes, result -> {
            callback.accept(new Copy(reservedBlockId, result.holders(), result.interruptedCount()));
            runningBlockIds.remove(reservedBlockId);
        });
    }

    void releaseUnusedBlocks() {
        for (long blockId : blocks.getReservedBlocks()) {
            if (!runningBlockIds.contains(blockId)) {
                releaseBlock(blockId);
            }
        }
    }

    private void releaseBlock(long reservedBlockId) {
        edits.appendServerEdit(NamespaceEdit.newBuilder()
                .setReleaseBlock(ReleaseBlockEdit.newBuilder().setBlockId(reservedBlockId)));
    }
}
