/** Tells every metadata server that the node is alive and which replicas it holds, and receives the active server's verdict on them. */
@NullMarked
package org.keelfs.storage.report;

import org.jspecify.annotations.NullMarked;
