/** Which storage nodes exist, which are heard, which have reported, and when an absent one is declared lost. */
@NullMarked
package org.keelfs.metadata.membership;

import org.jspecify.annotations.NullMarked;
