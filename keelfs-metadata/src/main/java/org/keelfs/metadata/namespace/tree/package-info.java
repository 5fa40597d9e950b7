/**
 * The off-heap directory tree: inode rows, names, and the indexes for lookup and sorted listing. It knows nothing of
 * calls, permissions or blocks. Everything here belongs to the apply thread.
 */
@NullMarked
package org.keelfs.metadata.namespace.tree;

import org.jspecify.annotations.NullMarked;
