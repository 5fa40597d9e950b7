package org.keelfs.core.token;

/**
 * What a block token grants.
 *
 * @param writable whether it also permits writing; every token permits reading
 * @param maxGenerationStamp the highest stamp that a writer may put on a replica
 * @param minReplicaCount the fewest members that a write pipeline may have
 */
public record BlockToken(
        long blockId, boolean writable, long maxGenerationStamp, int minReplicaCount, long expiryMillis) {}
