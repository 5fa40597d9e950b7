/**
 * The read-only HTTP endpoints of every node: health, readiness, Prometheus metrics, and a metadata server's status
 * page.
 */
@NullMarked
package org.keelfs.cli.http;

import org.jspecify.annotations.NullMarked;
