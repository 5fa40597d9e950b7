/** Writes the durable state as checksummed chunks to the journal nodes and a local cache, and loads it in parallel. */
@NullMarked
package org.keelfs.metadata.checkpoint;

import org.jspecify.annotations.NullMarked;
