/** Brings every closed block to its target: the repair gate, the copy scheduler and the delete protocol. Scans and events only enqueue blocks; each order is decided on the apply thread from the block's state at that moment. */
@NullMarked
package org.keelfs.metadata.replication;

import org.jspecify.annotations.NullMarked;
