package org.keelfs.metadata.api;

import java.util.List;

/** One page of the files that are open for writing, in order of their inode rows. */
public record OpenFileListing(List<Entry> entries, boolean hasMore) {
    /** An open file and its writer. */
    public record Entry(long fileId, String path, String clientName, String clientHost) {}
}
