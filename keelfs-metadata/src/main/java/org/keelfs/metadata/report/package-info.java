/** Receives the storage nodes' report streams and applies them to the replica map, on all cores. */
@NullMarked
package org.keelfs.metadata.report;

import org.jspecify.annotations.NullMarked;
