package org.keelfs.metadata.api;

/**
 * The limits on a directory's subtree, each of which may be {@link #UNLIMITED}.
 *
 * @param nameCount the most files and directories, including the directory itself
 * @param spaceBytes the most bytes of all replicas, with an open block counted as full
 */
public record Quota(long nameCount, long spaceBytes) {
    public static final long UNLIMITED = -1;
    public static final Quota NONE = new Quota(UNLIMITED, UNLIMITED);
}
