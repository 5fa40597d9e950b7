package org.keelfs.metadata.api;

import java.util.List;

/**
 * One page of a directory, in signed byte order of the names.
 *
 * @param remainingCount the number of entries after this page
 */
public record DirectoryListing(List<FileStatus> entries, int remainingCount) {}
