package org.keelfs.metadata.namespace.write;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Fsync;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.cluster.StorageCluster;
import org.keelfs.metadata.namespace.proto.FsyncEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * Records the flushed length of an open block. The call names no block, and carries a length of the previous one if another
 * thread of the client has just crossed the boundary, or started the new block of an append. So after a file's first block, the members confirm the length.
 * They always do for a writer with early acks, whose length can include another thread's unsynced bytes.
 */
public final class FsyncCalls {
    private final InodeTable inodes;
    private final FileBlocks blocks;
    private final StorageCluster cluster;
    private final LeaseManager leaseManager;
    private final EditWriter edits;

    /** For a call that is being resumed, the block that it asked about, with the confirmed length. */
    private final Map<Call, BlockVersion> confirmationsByCall = new HashMap<>();

    public FsyncCalls(CallSupport support, LeaseManager leaseManager) {
        this.inodes = support.state().getInodes();
        this.blocks = support.state().getFileBlocks();
        this.cluster = support.cluster();
        this.leaseManager = leaseManager;
        this.edits = support.edits();
    }

    /** Returns null while the call is held. */
    public @Nullable Done fsync(Call call, Fsync request) throws ClientException {
        int file = leaseManager.findWrittenInode(call.getUser(), request.path(), request.fileId());
        Lease lease = leaseManager.requireStreamLease(call.getUser(), file, request.clientName(), request.fileId());
        long blockId = blocks.findOpenBlock(file);
        long length = request.lastBlockLength();
        if (blockId == 0 || length <= blocks.getLength(blockId)) {
            return Done.INSTANCE;
        }
        PipelineCalls.checkBlockLength(lease, length);
        if (inodes.getBlockCount(file) > 1 || blocks.permitsEarlyAcks(lease.getClientName())) {
            BlockVersion confirmation = confirmationsByCall.get(call);
            if (confirmation == null) {
                holdForConfirmation(
                        call,
                        new BlockVersion(blockId, blocks.getVersion(blockId).generation(), length));
                return null;
            }
            length = confirmation.blockId() == blockId ? confirmation.length() : 0;
            if (length < 0) {
                throw new ClientException(
                        ErrorKind.RETRIABLE, "No member of block " + blockId + " has confirmed its length");
            }
        }
        if (length > blocks.getLength(blockId)) {
            FsyncEdit.Builder edit = FsyncEdit.newBuilder().setInode(file).setLastLength(length);
            edits.appendCallEdit(call, NamespaceEdit.newBuilder().setFsync(edit));
        }
        return Done.INSTANCE;
    }

    private void holdForConfirmation(Call call, BlockVersion block) {
        cluster.openBlocks().confirmLength(block, length -> {
            confirmationsByCall.put(call, new BlockVersion(block.blockId(), block.generation(), length));
            call.resume();
            confirmationsByCall.remove(call);
        });
    }
}
