/** The production runtime: real threads, the local disk, and Netty's epoll transport. */
@NullMarked
package org.keelfs.core.netty;

import org.jspecify.annotations.NullMarked;
