/** Small files with a format version and a checksum. */
@NullMarked
package org.keelfs.journal.disk;

import org.jspecify.annotations.NullMarked;
