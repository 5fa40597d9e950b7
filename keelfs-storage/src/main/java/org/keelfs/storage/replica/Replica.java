package org.keelfs.storage.replica;

/**
 * One inventory entry. A node holds at most one replica of a block.
 *
 * @param length for an open replica, its length at its last change; writes alone are not changes
 */
public record Replica(long blockId, long generationStamp, long length, ReplicaState state, int volumeIndex) {}
