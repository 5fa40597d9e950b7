/** The path of a change: applied at once, appended to the journal, and exposed only when committed. */
@NullMarked
package org.keelfs.metadata.editlog;

import org.jspecify.annotations.NullMarked;
