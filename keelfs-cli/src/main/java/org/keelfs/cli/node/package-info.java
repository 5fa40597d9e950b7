/**
 * Process wiring: the commands that format and run the three kinds of node.
 */
@NullMarked
package org.keelfs.cli.node;

import org.jspecify.annotations.NullMarked;
