/** The WebHDFS front end, and plain downloads with its users and errors. */
@NullMarked
package org.keelfs.gateway.webhdfs;

import org.jspecify.annotations.NullMarked;
