/** Apache HDFS as the system under test: unmodified NameNodes and JournalNodes on an fsimage of the dataset, and simulated DataNodes. The classes that use Hadoop's server code run only in child JVMs that have its jars. */
@NullMarked
package org.keelfs.bench.hdfs;

import org.jspecify.annotations.NullMarked;
