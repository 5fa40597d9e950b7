/**
 * The data path benchmark: unmodified Hadoop clients against real storage node processes, of KeelFS or of HDFS, on
 * this machine's disk.
 */
@NullMarked
package org.keelfs.bench.stream;

import org.jspecify.annotations.NullMarked;
