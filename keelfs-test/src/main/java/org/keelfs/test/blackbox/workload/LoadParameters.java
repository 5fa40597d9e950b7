package org.keelfs.test.blackbox.workload;

import java.time.Duration;
import java.util.List;

/**
 * The options of a {@link Workload}.
 *
 * @param maxThinkTime the longest pause between two calls of the fastest clients
 * @param replications of new files, for each Hadoop writer in turn
 * @param hasLargeFiles whether some files have 128 MiB blocks, and some a thousand blocks
 */
public record LoadParameters(long seed, Duration maxThinkTime, List<Short> replications, boolean hasLargeFiles) {}
