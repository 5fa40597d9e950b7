/** One journal node's copy of the log: checksummed frames in segment files, their index, and recovery after a crash. */
@NullMarked
package org.keelfs.journal.log;

import org.jspecify.annotations.NullMarked;
