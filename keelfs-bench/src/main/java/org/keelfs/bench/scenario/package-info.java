/** The three failures that show only at scale, run against real servers: the report storm, the late rack and stale replicas. */
@NullMarked
package org.keelfs.bench.scenario;

import org.jspecify.annotations.NullMarked;
