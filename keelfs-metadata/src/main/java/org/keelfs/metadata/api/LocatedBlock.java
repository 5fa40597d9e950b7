package org.keelfs.metadata.api;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A block, and the nodes to read it from or write it to in order of preference.
 *
 * @param offset the offset of the block's first byte in its file, or -1 where the call has none
 * @param encodingCache if several replies share this instance, where the front end keeps its encoding, token included
 */
public record LocatedBlock(
        BlockVersion block,
        long offset,
        List<NodeLocation> nodes,
        BlockTokenSource tokenSource,
        @Nullable AtomicReference<byte @Nullable []> encodingCache) {
    public LocatedBlock(BlockVersion block, long offset, List<NodeLocation> nodes, BlockTokenSource tokenSource) {
        this(block, offset, nodes, tokenSource, null);
    }

    /** Returns a copy for use in several replies. */
    public LocatedBlock toShared() {
        return new LocatedBlock(block, offset, nodes, tokenSource, new AtomicReference<>());
    }

    /** Signs and returns the block's access token, which is empty if the call grants no access. */
    public ByteString issueToken() {
        return tokenSource.issueToken(block);
    }
}
