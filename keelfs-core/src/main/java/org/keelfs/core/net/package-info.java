/** Authenticated, ordered connections that carry protobuf messages between nodes. */
@NullMarked
package org.keelfs.core.net;

import org.jspecify.annotations.NullMarked;
