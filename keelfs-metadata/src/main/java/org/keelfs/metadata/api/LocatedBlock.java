package org.keelfs.metadata.api;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * A block, and the nodes to read it from or write it to in order of preference.
 *
 * @param offset the offset of the block's first byte in its file, or -1 where the call has none
 */
public record LocatedBlock(BlockVersion block, long offset, List<NodeLocation> nodes, BlockTokenSource tokenSource) {
    /** Signs and returns the block's access token, which is empty if the call grants no access. */
    public ByteString issueToken() {
        return tokenSource.issueToken(block);
    }
}
