package org.keelfs.storage.replica;

/**
 * What block recovery learns from one pipeline member.
 *
 * @param replica the replica, with its exact checksum-valid length
 * @param restarted whether the start-up scan found the replica open and no writer has resumed it since, so
 *     that it may lack bytes that were acknowledged but not saved
 */
public record FencedReplica(Replica replica, boolean restarted) {}
