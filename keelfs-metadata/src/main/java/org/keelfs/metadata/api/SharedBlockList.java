package org.keelfs.metadata.api;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Blocks that several replies list, each with a location. The front end encodes them once. Thread-safe. */
public final class SharedBlockList {
    /** The encoded blocks, tokens included. Block {@code i} is {@code bytes[offsets[i], offsets[i + 1])}. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
    public record Encoding(byte[] bytes, int[] offsets) {}

    private final List<LocatedBlock> blocks;
    private @Nullable Encoding encoding;

    public SharedBlockList(List<LocatedBlock> blocks) {
        this.blocks = blocks;
    }

    public List<LocatedBlock> getBlocks() {
        return blocks;
    }

    /** Returns the encoding, which the first caller's {@code encoder} creates. */
    public synchronized Encoding getEncoding(Function<List<LocatedBlock>, Encoding> encoder) {
        if (encoding == null) {
            encoding = encoder.apply(blocks);
        }
        return encoding;
    }
}
