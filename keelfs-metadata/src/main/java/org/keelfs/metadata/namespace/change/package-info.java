/**
 * The handlers of calls that change the tree or the attributes of an inode. Apply thread only.
 */
@NullMarked
package org.keelfs.metadata.namespace.change;

import org.jspecify.annotations.NullMarked;
