/** Block tokens, by which a metadata server grants a client access to one block on storage nodes. */
@NullMarked
package org.keelfs.core.token;

import org.jspecify.annotations.NullMarked;
