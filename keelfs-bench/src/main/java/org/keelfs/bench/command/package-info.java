/** The benchmarks that run on either system: cold restart, failover and throughput. */
@NullMarked
package org.keelfs.bench.command;

import org.jspecify.annotations.NullMarked;
