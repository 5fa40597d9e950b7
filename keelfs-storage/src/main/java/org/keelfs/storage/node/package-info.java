/** Wires a storage node's control plane over its replica store: heartbeats, reports, orders, copies and the scrubber. */
@NullMarked
package org.keelfs.storage.node;

import org.jspecify.annotations.NullMarked;
