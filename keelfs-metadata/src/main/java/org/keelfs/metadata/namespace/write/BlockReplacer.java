package org.keelfs.metadata.namespace.write;

import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.location.StorageCluster;

/** Replaces a block with a copy of the same bytes under a new id. Apply thread only. */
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
        return isClosed(blockId) && cluster.getCurrentNodes(blockId).length == 0;
    }

    /** Returns whether {@code blockId}, which may be any value, is a file's closed block. */
    public boolean isClosed(long blockId) {
        return blocks.findOwner(blockId) != 0 && !blocks.isOpen(blockId);
    }

    /** Like {@link #tryReplaceBlock}, for a block that has current replicas, which are the sources. */
    public boolean tryRenumberBlock(long blockId, Runnable callback) {
        return isClosed(blockId)
                && !isUnreadable(blockId)
                && tryStartCopy(
                        blockId, blocks.getVersion(blockId).generation(), cluster.getCurrentNodes(blockId), callback);
    }

    /**
     * Starts a copy from the replicas with {@code sourceStamp} on {@code nodeIndexes}. Returns false if the block is not
     * unreadable or the block table is full. Otherwise {@code callback} runs after the attempt, unless the epoch ends.
     */
    public boolean tryReplaceBlock(long blockId, long sourceStamp, int[] nodeIndexes, Runnable callback) {
        return isUnreadable(blockId) && tryStartCopy(blockId, sourceStamp, nodeIndexes, callback);
    }

    private boolean tryStartCopy(long blockId, long sourceStamp, int[] nodeIndexes, Runnable callback) {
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

    /** The copy needs as many holders as the block has now, and at least one, or the minimum replica count while a replica can be unreported. */
    private void adoptCopy(BlockVersion version, PrefixCopies.Copy copy) {
        long blockId = version.blockId();
        if (isClosed(blockId)
                && copy.holders().length
                        >= (cluster.hasUnaccountedVolume() ? blocks.getMinReplicaCount(blocks.findOwner(blockId)) : 1)
                && copy.holders().length >= cluster.getCurrentNodes(blockId).length
                && blocks.getVersion(blockId).equals(version)) {
            edits.appendServerEdit(copy.createReplaceEdit(blockId));
        } else {
            // The periodic release does not run in safe mode.
            copies.releaseBlock(copy.reservedBlockId());
        }
    }
}
