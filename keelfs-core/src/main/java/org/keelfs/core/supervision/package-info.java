/** How the active metadata server probes a storage process, and has the kernel of its machine kill it. */
@NullMarked
package org.keelfs.core.supervision;

import org.jspecify.annotations.NullMarked;
