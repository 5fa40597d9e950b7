/** Many storage nodes in a few child JVMs, independent of the system under test: the driver's handle on them, and what they count. */
@NullMarked
package org.keelfs.bench.fleet;

import org.jspecify.annotations.NullMarked;
