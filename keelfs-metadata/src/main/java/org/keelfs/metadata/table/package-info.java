/** Off-heap tables of fixed-width rows, with consistent snapshots that do not stop the writer. */
@NullMarked
package org.keelfs.metadata.table;

import org.jspecify.annotations.NullMarked;
