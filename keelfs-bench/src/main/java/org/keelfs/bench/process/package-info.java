/** Child JVMs that the benchmark driver controls through method calls, and measurements of processes. */
@NullMarked
package org.keelfs.bench.process;

import org.jspecify.annotations.NullMarked;
