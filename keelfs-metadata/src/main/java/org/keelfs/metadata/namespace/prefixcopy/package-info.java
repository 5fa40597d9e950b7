/** Prefix copies, which only an unfinalized feature version 3 needs. Sealed blocks replace them. */
@NullMarked
package org.keelfs.metadata.namespace.prefixcopy;

import org.jspecify.annotations.NullMarked;
