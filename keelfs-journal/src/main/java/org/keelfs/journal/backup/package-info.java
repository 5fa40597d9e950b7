/** A backup of the metadata: one checkpoint and the committed log after it, in a directory of their own. */
@NullMarked
package org.keelfs.journal.backup;

import org.jspecify.annotations.NullMarked;
