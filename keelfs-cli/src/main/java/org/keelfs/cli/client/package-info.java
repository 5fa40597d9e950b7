/**
 * A blocking client for operator calls, used by commands, tests and benchmarks.
 */
@NullMarked
package org.keelfs.cli.client;

import org.jspecify.annotations.NullMarked;
