package org.keelfs.core.token;

import org.jspecify.annotations.Nullable;

/**
 * What a block token grants.
 *
 * @param maxGenerationStamp the highest stamp that a writer may put on a replica
 * @param minReplicaCount the fewest members that a write pipeline may have
 * @param transferTarget the only {@code HOST:PORT} to which a writer may have the replica sent, or null for any
 * @param maxReadLength the number of bytes at the start of the replica that a reader may see
 */
public record BlockToken(
        long blockId,
        boolean readable,
        boolean writable,
        long maxGenerationStamp,
        int minReplicaCount,
        long expiryMillis,
        @Nullable String transferTarget,
        long maxReadLength) {
    /** Creates a token that does not limit the length of a read. */
    public BlockToken(
            long blockId,
            boolean readable,
            boolean writable,
            long maxGenerationStamp,
            int minReplicaCount,
            long expiryMillis,
            @Nullable String transferTarget) {
        this(
                blockId,
                readable,
                writable,
                maxGenerationStamp,
                minReplicaCount,
                expiryMillis,
                transferTarget,
                Long.MAX_VALUE);
    }

    public boolean permitsTransferTo(String address) {
        return transferTarget == null || transferTarget.equals(address);
    }
}
