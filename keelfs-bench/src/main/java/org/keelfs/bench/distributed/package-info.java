/** The fleet and the load as commands of their own, for a cluster on separate machines. */
@NullMarked
package org.keelfs.bench.distributed;

import org.jspecify.annotations.NullMarked;
