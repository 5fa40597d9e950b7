/** What the benchmarks need from a system under test, and their common options and output. */
@NullMarked
package org.keelfs.bench.deployment;

import org.jspecify.annotations.NullMarked;
