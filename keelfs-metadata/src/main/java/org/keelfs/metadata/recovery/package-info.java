/** Protocols that the namespace runs on a block's storage nodes: block recovery after a writer has gone, the prefix copy of a truncation, and verification of a replica that a client found damaged. The namespace decides when they run and journals their outcome. */
@NullMarked
package org.keelfs.metadata.recovery;

import org.jspecify.annotations.NullMarked;
