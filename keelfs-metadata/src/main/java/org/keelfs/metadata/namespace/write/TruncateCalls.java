package org.keelfs.metadata.namespace.write;

import static org.keelfs.metadata.namespace.access.Permissions.WRITE;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.TruncateMarkers;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.change.XAttrCalls;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.TruncateEdit;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.write.AwaitedCopies.Prefix;

/**
 * Truncates files. Saved bytes of a block never change (I6), so a cut that keeps any byte holds the call while the holders
 * copy the prefix to a reserved block, and one record then swaps the blocks. Until then the file is unchanged and
 * unlocked: the call is validated again when the copy ends.
 */
public final class TruncateCalls {
    /** Identifies the contents of a closed file, because saved bytes never change. */
    private record FileVersion(long fileId, BlockVersion lastBlock, long length) {}

    private final InodeTable inodes;
    private final FileBlocks blocks;
    private final PathResolver resolver;
    private final LeaseManager leaseManager;
    private final EditWriter edits;
    private final AwaitedCopies copies;
    private final TruncateMarkers markers;

    /** For the call that is being resumed, the file for which it was held. */
    private final Map<Call, FileVersion> heldVersionsByCall = new HashMap<>();

    public TruncateCalls(CallSupport support, LeaseManager leaseManager, AwaitedCopies copies) {
        this.inodes = support.state().getInodes();
        this.blocks = support.state().getFileBlocks();
        this.resolver = support.resolver();
        this.leaseManager = leaseManager;
        this.edits = support.edits();
        this.copies = copies;
        this.markers = new TruncateMarkers(support.state());
    }

    /** Returns null while the call is held. */
    @Nullable
    public Boolean truncate(Call call, Truncate request) throws ClientException {
        long newLength = request.newLength();
        Limits.checkRange(ErrorKind.INVALID_ARGUMENT, "The new length", newLength, 0, Long.MAX_VALUE);
        int file = resolver.resolveFile(call.getUser(), request.path(), WRITE);
        leaseManager.ensureClosed(file, request.clientName());
        Limits.checkRange(ErrorKind.INVALID_ARGUMENT, "The new length", newLength, 0, inodes.getLength(file));
        if (newLength == inodes.getLength(file)) {
            return true;
        }
        FileVersion version = new FileVersion(
                inodes.getFileId(file), blocks.getVersion(blocks.getLastBlock(file)), inodes.getLength(file));
        if (!heldVersionsByCall.getOrDefault(call, version).equals(version)) {
            // A caller can give up without closing its connection, and a router would repeat a retryable call.
            throw new ClientException(
                    ErrorKind.IO,
                    "File " + request.path() + " has changed while its truncate was waiting, and was not truncated");
        }
        TruncateEdit.Builder edit = TruncateEdit.newBuilder().setInode(file).setNewLength(newLength);
        Prefix prefix = findPrefix(file, newLength);
        if (prefix.length() > 0) {
            // A stream notices a replaced first block without a marker.
            boolean needsMarker = prefix.blockId() != blocks.getFirstBlock(file);
            if (needsMarker) {
                XAttrCalls.checkCapacity(inodes, file);
            }
            PrefixCopies.Copy copy =
                    copies.awaitCopy(file, prefix, "truncate " + request.path(), () -> resumeCall(call, version));
            if (copy == null) {
                return null;
            }
            if (needsMarker) {
                edits.appendServerEdit(markers.createEdit(file));
            }
            edit.setReservedBlockId(copy.reservedBlockId()).addAllMembers(IntList.of(copy.holders()));
        }
        edits.appendCallEdit(call, NamespaceEdit.newBuilder().setTruncate(edit));
        return true;
    }

    private void resumeCall(Call call, FileVersion heldVersion) {
        heldVersionsByCall.put(call, heldVersion);
        call.resumeUnlessAbandoned();
        heldVersionsByCall.remove(call);
    }

    /**
     * Returns the part before {@code newLength} of the block with the last surviving byte. That block is replaced
     * even if it survives whole: a Java stream would accept a prefix of its block list as its unchanged file.
     */
    private Prefix findPrefix(int file, long newLength) {
        long blockId = blocks.getFirstBlock(file);
        long remainingLength = newLength;
        while (blocks.getLength(blockId) < remainingLength) {
            remainingLength -= blocks.getLength(blockId);
            blockId = blocks.getNextBlock(blockId);
        }
        return new Prefix(blockId, remainingLength);
    }
}
