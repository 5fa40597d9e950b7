/** Admits the active server's orders by epoch and sequence number, and executes them on the replica store. */
@NullMarked
package org.keelfs.storage.order;

import org.jspecify.annotations.NullMarked;
