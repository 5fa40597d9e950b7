/** What every user of the log protocol needs: log positions, high-water marks, and connections to the journal nodes. */
@NullMarked
package org.keelfs.journal.protocol;

import org.jspecify.annotations.NullMarked;
