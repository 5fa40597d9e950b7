/** The durable block table, and the soft map from blocks to reported replicas with the verdict on each. */
@NullMarked
package org.keelfs.metadata.block;

import org.jspecify.annotations.NullMarked;
