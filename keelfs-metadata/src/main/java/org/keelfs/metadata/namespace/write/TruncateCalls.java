package org.keelfs.metadata.namespace.write;

import static org.keelfs.metadata.namespace.access.Permissions.WRITE;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.location.BlockLocator;
import org.keelfs.metadata.namespace.location.StorageCluster;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.TruncateEdit;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * Truncates files. Saved bytes of a block never change (I6), so a cut inside a block holds the call while the holders
 * copy the prefix to a reserved block, and one record then swaps the blocks. Until then the file is unchanged and
 * unlocked: the call is validated again when the copy ends.
 */
public final class TruncateCalls {
    /** The first {@code length} bytes of a block, which are the same under every generation stamp. */
    private record Prefix(long blockId, long length) {}

    /** A copy of a prefix, shared by every call that needs it. */
    private static final class SharedCopy {
        final List<Call> heldCalls = new ArrayList<>();
        PrefixCopies.@Nullable Copy result;
    }

    private final InodeTable inodes;
    private final FileBlocks blocks;
    private final StorageCluster cluster;
    private final PathResolver resolver;
    private final BlockLocator locator;
    private final LeaseManager leaseManager;
    private final EditWriter edits;
    private final PrefixCopies copies;
    private final Map<Prefix, SharedCopy> copiesByPrefix = new HashMap<>();

    public TruncateCalls(CallSupport support, LeaseManager leaseManager, PrefixCopies copies) {
        this.inodes = support.state().getInodes();
        this.blocks = support.state().getFileBlocks();
        this.cluster = support.cluster();
        this.resolver = support.resolver();
        this.locator = support.locator();
        this.leaseManager = leaseManager;
        this.edits = support.edits();
        this.copies = copies;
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
        TruncateEdit.Builder edit = TruncateEdit.newBuilder().setInode(file).setNewLength(newLength);
        Prefix prefix = findPrefix(file, newLength);
        if (prefix.length() > 0) {
            SharedCopy shared = copiesByPrefix.get(prefix);
            if (shared == null) {
                shared = startCopy(file, prefix);
            }
            PrefixCopies.Copy copy = shared.result;
            if (copy == null) {
                shared.heldCalls.add(call);
                return null;
            }
            if (copy.holders().length < blocks.getMinReplicaCount(file)) {
                checkHoldersResponsive(file, cluster.getCurrentNodes(prefix.blockId()));
                throw new ClientException(
                        ErrorKind.IO,
                        "Cannot truncate " + request.path() + ": only " + copy.holders().length
                                + " storage nodes copied the start of block " + prefix.blockId());
            }
            edit.setReservedBlockId(copy.reservedBlockId()).addAllMembers(IntList.of(copy.holders()));
        }
        edits.appendCallEdit(call, NamespaceEdit.newBuilder().setTruncate(edit));
        return true;
    }

    /** Returns the part before {@code newLength} of the first block that does not survive whole. */
    private Prefix findPrefix(int file, long newLength) {
        long blockId = blocks.getFirstBlock(file);
        long remainingLength = newLength;
        while (blocks.getLength(blockId) <= remainingLength) {
            remainingLength -= blocks.getLength(blockId);
            blockId = blocks.getNextBlock(blockId);
        }
        return new Prefix(blockId, remainingLength);
    }

    /** Makes the client retry while too few holders can copy, until the others return or are declared lost. */
    private void checkHoldersResponsive(int file, int[] holders) throws ClientException {
        long responsiveCount =
                Arrays.stream(holders).filter(node -> !cluster.isSilent(node)).count();
        if (responsiveCount < holders.length && responsiveCount < blocks.getMinReplicaCount(file)) {
            throw new ClientException(
                    ErrorKind.RETRIABLE,
                    "Only " + responsiveCount + " of the " + holders.length
                            + " holders of the block to truncate respond");
        }
    }

    private SharedCopy startCopy(int file, Prefix prefix) throws ClientException {
        int[] holders = locator.getHoldersForChange(prefix.blockId(), blocks.getMinReplicaCount(file));
        checkHoldersResponsive(file, holders);
        SharedCopy shared = new SharedCopy();
        long stamp = blocks.getVersion(prefix.blockId()).generation();
        copies.startCopy(file, new BlockVersion(prefix.blockId(), stamp, prefix.length()), holders, copy -> {
            shared.result = copy;
            shared.heldCalls.forEach(Call::resume);
            copiesByPrefix.remove(prefix);
        });
        copiesByPrefix.put(prefix, shared);
        return shared;
    }
}
