/**
 * Runs unmodified Apache HDFS, the reference that tests and benchmarks compare KeelFS with. HDFS
 * runs in child processes with the dependency versions that Hadoop itself declares, so none of its
 * server code is on any KeelFS class path.
 */
@NullMarked
package org.keelfs.reference;

import org.jspecify.annotations.NullMarked;
