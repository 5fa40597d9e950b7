/**
 * The benchmark dataset as a pure function of a seed and a block count. It is independent of the
 * system under test, so that KeelFS and HDFS get the same files and the same replica placement, and
 * so that the load can compute the expected answer of every read.
 */
@NullMarked
package org.keelfs.bench.dataset;

import org.jspecify.annotations.NullMarked;
