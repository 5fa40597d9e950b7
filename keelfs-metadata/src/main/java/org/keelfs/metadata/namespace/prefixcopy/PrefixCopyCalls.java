package org.keelfs.metadata.namespace.prefixcopy;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.TruncateMarkers;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.change.XAttrCalls;
import org.keelfs.metadata.namespace.prefixcopy.AwaitedCopies.Prefix;
import org.keelfs.metadata.namespace.proto.TruncateEdit;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * What feature version 3 does instead of sealing a block: it holds the call while the holders copy the block's prefix to a
 * reserved block, which then replaces it. The file stays unchanged and unlocked, and the call is validated again when the copy ends.
 */
public final class PrefixCopyCalls {
    /** Identifies the contents of a closed file, because saved bytes never change. */
    private record FileVersion(long fileId, BlockVersion lastBlock, long length) {}

    private final InodeTable inodes;
    private final FileBlocks blocks;
    private final EditWriter edits;
    private final PrefixCopies copies;
    private final AwaitedCopies awaitedCopies;
    private final TruncateMarkers markers;

    /** For the truncate that is being resumed, the file for which it was held. */
    private final Map<Call, FileVersion> heldVersionsByCall = new HashMap<>();

    public PrefixCopyCalls(CallSupport support) {
        this.inodes = support.state().getInodes();
        this.blocks = support.state().getFileBlocks();
        this.edits = support.edits();
        this.copies = new PrefixCopies(support);
        this.awaitedCopies = new AwaitedCopies(support, copies);
        this.markers = new TruncateMarkers(support.state());
    }

    /** Fails if {@code call} is a resumed truncate that was held for other contents than those of {@code file}. */
    public void checkUnchangedWhileHeld(Call call, int file, String path) throws ClientException {
        FileVersion heldVersion = heldVersionsByCall.get(call);
        if (heldVersion != null && !heldVersion.equals(getFileVersion(file))) {
            // A caller can give up without closing its connection, and a router would repeat a retryable call.
            throw new ClientException(
                    ErrorKind.IO,
                    "File " + path + " has changed while its truncate was waiting, and was not truncated");
        }
    }

    /** Adds the copy of the last surviving block to {@code edit}, which the caller must append at once. Returns false while the call is held. */
    public boolean tryAddCopy(Call call, String path, TruncateEdit.Builder edit) throws ClientException {
        int file = edit.getInode();
        FileVersion version = getFileVersion(file);
        Prefix prefix = findPrefix(file, edit.getNewLength());
        // A stream notices a replaced first block without a marker.
        boolean needsMarker = prefix.blockId() != blocks.getFirstBlock(file);
        if (needsMarker) {
            XAttrCalls.checkReserve(inodes, file);
        }
        PrefixCopies.Copy copy =
                awaitedCopies.awaitCopy(file, prefix, "truncate " + path, () -> resumeCall(call, version));
        if (copy == null) {
            return false;
        }
        if (needsMarker) {
            edits.appendServerEdit(markers.createVersion3Edit(file));
        }
        edit.setReservedBlockId(copy.reservedBlockId()).addAllMembers(IntList.of(copy.holders()));
        return true;
    }

    /**
     * Replaces the last block by a copy with a new id, so that no divergent replica can pass for one of the append that follows. Returns
     * the holders of the copy, or null while the call is held.
     */
    public int @Nullable [] renumberLastBlock(Call call, int file, String path) throws ClientException {
        long blockId = blocks.getLastBlock(file);
        PrefixCopies.Copy copy = awaitedCopies.awaitCopy(
                file, new Prefix(blockId, blocks.getLength(blockId)), "append to " + path, call::resumeUnlessAbandoned);
        if (copy == null) {
            return null;
        }
        edits.appendServerEdit(copy.createReplaceEdit(blockId));
        return copy.holders();
    }

    /** Deletes the reserved blocks of copies that failed, were not needed, or were started by an earlier server. */
    public void releaseUnusedBlocks() {
        copies.releaseUnusedBlocks();
    }

    private FileVersion getFileVersion(int file) {
        return new FileVersion(
                inodes.getFileId(file), blocks.getVersion(blocks.getLastBlock(file)), inodes.getLength(file));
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
