/** The view that client calls have of the storage nodes. */
@NullMarked
package org.keelfs.metadata.namespace.cluster;

import org.jspecify.annotations.NullMarked;
