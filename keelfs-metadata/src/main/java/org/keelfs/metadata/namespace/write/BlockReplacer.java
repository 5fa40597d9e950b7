package org.keelfs.metadata.namespace.write;

import it.unimi.dsi.fastutil.ints.IntList;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.location.StorageCluster;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.ReplaceBlockEdit;

/** Replaces a block that has no current replica with a copy of the same bytes from a longer one. Apply thread only. */
public final class BlockReplacer {
    private final FileBlocks blocks;
    private final StorageCluster cluster;
    private final EditWriter edits;
    private final PrefixCopies copies;

    public BlockReplacer(CallSupport support, PrefixCopies copies) {
        this.blocks = support.state().getFileBlocks();
        this.cluster = support.cluster();
        this.edits = support.edits();
        this.copies = copies;
    }

    /** Returns whether {@code blockId}, which may be any value, is a file's closed block with no current replica. */
    public boolean isUnreadable(long blockId) {
        return blocks.findOwner(blockId) != 0
                && !blocks.isOpen(blockId)
                && cluster.getCurrentNodes(blockId).length == 0;
    }

    /**
     * Starts a copy from the replicas with {@code sourceStamp} on {@code nodeIndexes}. Returns false if the block is not
     * unreadable or the block table is full. Otherwise {@code callback} runs after the attempt, unless the epoch ends.
     */
    public boolean tryReplaceBlock(long blockId, long sourceStamp, int[] nodeIndexes, Runnable callback) {
        if (!isUnreadable(blockId)) {
            return false;
        }
        BlockVersion version = blocks.getVersion(blockId);
        BlockVersion prefix = new BlockVersion(blockId, sourceStamp, version.length());
        try {
            copies.startCopy(blocks.findOwner(blockId), prefix, nodeIndexes, copy -> {
                adoptCopy(version, copy);
                callback.run();
            });
            return true;
        } catch (ClientException blockTableFull) {
            return false;
        }
    }

    /** One holder is enough, because the block has none now. Repair adds the others. */
    private void adoptCopy(BlockVersion version, PrefixCopies.Copy copy) {
        long blockId = version.blockId();
        if (copy.holders().length > 0
                && isUnreadable(blockId)
                && blocks.getVersion(blockId).equals(version)) {
            edits.appendServerEdit(NamespaceEdit.newBuilder()
                    .setReplaceBlock(ReplaceBlockEdit.newBuilder()
                            .setBlockId(blockId)
                            .setReservedBlockId(copy.reservedBlockId())
                            .addAllMembers(IntList.of(copy.holders()))));
        }
    }
}
