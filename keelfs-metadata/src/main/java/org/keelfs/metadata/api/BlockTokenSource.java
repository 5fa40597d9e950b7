package org.keelfs.metadata.api;

import com.google.protobuf.ByteString;

/** Signs block tokens on demand, so that the cost falls on the thread that encodes a reply. Thread-safe. */
@FunctionalInterface
public interface BlockTokenSource {
    /** Grants no access. */
    BlockTokenSource NONE = block -> ByteString.EMPTY;

    ByteString issueToken(BlockVersion block);
}
