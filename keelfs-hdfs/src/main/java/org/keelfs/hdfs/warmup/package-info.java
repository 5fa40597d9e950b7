/** A Hadoop RPC client whose calls get a metadata server's code compiled before real clients arrive. */
@NullMarked
package org.keelfs.hdfs.warmup;

import org.jspecify.annotations.NullMarked;
