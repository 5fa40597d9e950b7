/** The protocol by which the active metadata server instructs storage nodes. */
@NullMarked
package org.keelfs.core.order;

import org.jspecify.annotations.NullMarked;
