/**
 * A cluster on one machine, with one process for each node. It serves the cluster and demo commands, tests and
 * benchmarks.
 */
@NullMarked
package org.keelfs.cli.cluster;

import org.jspecify.annotations.NullMarked;
