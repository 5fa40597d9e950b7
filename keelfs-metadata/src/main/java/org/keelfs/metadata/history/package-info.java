/** The ancestry of the namespace's changes, by which a server recognizes what storage nodes have seen. */
@NullMarked
package org.keelfs.metadata.history;

import org.jspecify.annotations.NullMarked;
