/**
 * What all call handlers share: the call in progress, the writer of its edit, and checks of whole subtrees. Apply
 * thread only.
 */
@NullMarked
package org.keelfs.metadata.namespace.call;

import org.jspecify.annotations.NullMarked;
