package org.keelfs.metadata.namespace.access;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * A path, resolved as far as it exists.
 *
 * @param deepestInode the inode of the longest prefix that exists
 * @param deepestParent the parent of {@code deepestInode}, or 0 for the root
 * @param missingNames the components after that prefix
 * @param untraversableDirectory the first directory on the way that the user may not search, or 0
 */
public record ResolvedPath(
        String text, int deepestInode, int deepestParent, List<ByteString> missingNames, int untraversableDirectory) {

    /** Returns the inode that the path names, or 0. */
    public int getInode() {
        return missingNames.isEmpty() ? deepestInode : 0;
    }

    /** Returns the inode that the path's parent names, or 0. */
    public int getParent() {
        return missingNames.size() <= 1 ? getExistingAncestor() : 0;
    }

    /** Returns the closest ancestor that exists, or 0 for the root. */
    public int getExistingAncestor() {
        return missingNames.isEmpty() ? deepestParent : deepestInode;
    }
}
