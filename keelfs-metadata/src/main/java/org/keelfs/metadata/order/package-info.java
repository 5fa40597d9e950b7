/** Delivers the active server's orders to storage nodes: after commit, numbered, and fenced by epoch. */
@NullMarked
package org.keelfs.metadata.order;

import org.jspecify.annotations.NullMarked;
