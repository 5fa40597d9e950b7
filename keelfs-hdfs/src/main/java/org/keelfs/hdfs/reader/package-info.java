/** Relates a reader's calls, which name a file only by its path, so that they do not mix two files. */
@NullMarked
package org.keelfs.hdfs.reader;

import org.jspecify.annotations.NullMarked;
