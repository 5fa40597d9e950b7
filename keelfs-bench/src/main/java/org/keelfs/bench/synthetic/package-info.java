/** A ReplicaStore that holds the dataset's inventory without its data, and the child JVM that runs real KeelFS storage nodes on such stores. */
@NullMarked
package org.keelfs.bench.synthetic;

import org.jspecify.annotations.NullMarked;
