/**
 * The demo command: checked load from unmodified Hadoop clients, through a failover and a cold restart of a local
 * cluster.
 */
@NullMarked
package org.keelfs.cli.demo;

import org.jspecify.annotations.NullMarked;
