package org.keelfs.metadata.api;

import java.util.List;

/**
 * One page of a directory, in signed byte order of the names.
 *
 * @param remainingCount 0 on the last page; otherwise an upper bound on the entries that follow
 */
public record DirectoryListing(List<FileStatus> entries, int remainingCount) {}
