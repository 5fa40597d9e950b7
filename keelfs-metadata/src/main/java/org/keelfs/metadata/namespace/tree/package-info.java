/**
 * The off-heap directory tree: inode rows, names, and the indexes for lookup and sorted listing. It knows nothing of
 * calls, permissions or blocks. Only the apply thread writes. A read on another thread terminates, but can throw or be wrong if it overlaps a write.
 */
@NullMarked
package org.keelfs.metadata.namespace.tree;

import org.jspecify.annotations.NullMarked;
