/** Chooses the storage nodes for new replicas: on distinct racks while racks last, and on the less loaded of two random nodes. */
@NullMarked
package org.keelfs.metadata.placement;

import org.jspecify.annotations.NullMarked;
