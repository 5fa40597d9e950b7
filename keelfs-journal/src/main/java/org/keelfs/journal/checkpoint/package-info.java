/** Checkpoints on the journal nodes: the client that writes and fetches them, and each node's store. */
@NullMarked
package org.keelfs.journal.checkpoint;

import org.jspecify.annotations.NullMarked;
