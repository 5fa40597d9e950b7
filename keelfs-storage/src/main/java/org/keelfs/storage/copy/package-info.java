/** Copies finalized replicas between storage nodes for repair, within each node's bandwidth limit. */
@NullMarked
package org.keelfs.storage.copy;

import org.jspecify.annotations.NullMarked;
