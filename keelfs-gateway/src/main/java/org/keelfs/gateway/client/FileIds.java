package org.keelfs.gateway.client;

import org.apache.hadoop.fs.Path;

/** Names files and directories by their ids. */
public final class FileIds {
    private FileIds() {}

    /** Returns a path that names {@code fileId} even after a rename. */
    public static Path getPath(long fileId) {
        return new Path("/.reserved/.inodes/" + fileId);
    }
}
