package org.keelfs.metadata.namespace.prefixcopy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.cluster.StorageCluster;
import org.keelfs.metadata.namespace.location.BlockLocator;

/** Holds calls while the holders of a closed block copy its prefix to a reserved block. The file stays unchanged and unlocked. */
final class AwaitedCopies {
    /** The first {@code length} bytes of a block, which are the same under every generation stamp. */
    record Prefix(long blockId, long length) {}

    /** A copy of a prefix, shared by every call that needs it. */
    private static final class SharedCopy {
        final List<Runnable> resumeActions = new ArrayList<>();
        int orderCount;
        PrefixCopies.@Nullable Copy result;
    }

    private final FileBlocks blocks;
    private final StorageCluster cluster;
    private final BlockLocator locator;
    private final PrefixCopies copies;
    private final Map<Prefix, SharedCopy> copiesByPrefix = new HashMap<>();

    AwaitedCopies(CallSupport support, PrefixCopies copies) {
        this.blocks = support.state().getFileBlocks();
        this.cluster = support.cluster();
        this.locator = support.locator();
        this.copies = copies;
    }

    /**
     * Returns a copy with the minimum replica count of {@code file}, which the caller must adopt at once. Returns null if the call is
     * held until the copy ends, when {@code resumeAction} runs. {@code operation} names the call in errors.
     */
    PrefixCopies.@Nullable Copy awaitCopy(int file, Prefix prefix, String operation, Runnable resumeAction)
            throws ClientException {
        SharedCopy shared = copiesByPrefix.get(prefix);
        if (shared == null) {
            shared = startCopy(file, prefix);
        }
        PrefixCopies.Copy copy = shared.result;
        if (copy == null) {
            shared.resumeActions.add(resumeAction);
        } else if (copy.holders().length < blocks.getMinReplicaCount(file)) {
            checkHoldersResponsive(file, cluster.replicas().getCurrentNodes(prefix.blockId()));
            // After an order that failed on its node, each retry would only add a copy to the trash of the other
            // holders.
            if (copy.interruptedCount() > 0 && copy.holders().length + copy.interruptedCount() == shared.orderCount) {
                throw new ClientException(
                        ErrorKind.RETRIABLE,
                        "Cannot " + operation + " yet: a holder of block " + prefix.blockId()
                                + " did not answer the order to copy it");
            }
            throw new ClientException(
                    ErrorKind.IO,
                    "Cannot " + operation + ": only " + copy.holders().length
                            + " storage nodes copied the start of block " + prefix.blockId() + ". Each needs "
                            + prefix.length()
                            + " bytes of free space; if they are full, repeat the call after a few seconds, or delete a file");
        }
        return copy;
    }

    /** Makes the client retry while too few holders can copy, until the others return or are declared lost. */
    private void checkHoldersResponsive(int file, int[] holders) throws ClientException {
        long responsiveCount = Arrays.stream(holders)
                .filter(node -> !cluster.nodes().isSilent(node))
                .count();
        if (responsiveCount < holders.length && responsiveCount < blocks.getMinReplicaCount(file)) {
            throw new ClientException(
                    ErrorKind.RETRIABLE,
                    "Only " + responsiveCount + " of the " + holders.length + " holders of the block to copy respond");
        }
    }

    private SharedCopy startCopy(int file, Prefix prefix) throws ClientException {
        int[] holders = locator.getHoldersForChange(prefix.blockId(), blocks.getMinReplicaCount(file));
        checkHoldersResponsive(file, holders);
        SharedCopy shared = new SharedCopy();
        shared.orderCount = holders.length;
        long stamp = blocks.getVersion(prefix.blockId()).generation();
        copies.startCopy(file, new BlockVersion(prefix.blockId(), stamp, prefix.length()), holders, copy -> {
            shared.result = copy;
            shared.resumeActions.forEach(Runnable::run);
            copiesByPrefix.remove(prefix);
        });
        copiesByPrefix.put(prefix, shared);
        return shared;
    }
}
