/** When a server refuses changes: until enough blocks are reported, by an operator's decision, or after a rollback. */
@NullMarked
package org.keelfs.metadata.safemode;

import org.jspecify.annotations.NullMarked;
