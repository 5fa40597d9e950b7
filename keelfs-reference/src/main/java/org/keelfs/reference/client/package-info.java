/**
 * Drives unmodified HDFS clients, written in Java, Go and Rust, through one interface. Each runs in a child process with
 * nothing of KeelFS on its path.
 */
@NullMarked
package org.keelfs.reference.client;

import org.jspecify.annotations.NullMarked;
