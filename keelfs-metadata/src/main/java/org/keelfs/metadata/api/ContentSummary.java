package org.keelfs.metadata.api;

/**
 * Totals over a subtree, including its root.
 *
 * @param spaceConsumed the bytes of all replicas that the files should have
 */
public record ContentSummary(long length, long fileCount, long directoryCount, long spaceConsumed, Quota quota) {}
