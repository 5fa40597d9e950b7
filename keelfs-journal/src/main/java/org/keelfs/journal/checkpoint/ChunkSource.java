package org.keelfs.journal.checkpoint;

import com.google.protobuf.ByteString;
import java.io.IOException;

/** Supplies the chunks of a checkpoint that is being written. */
public interface ChunkSource {
    /**
     * Returns the bytes of chunk {@code key}. Calls come from one worker thread, once for each node that lacks the
     * chunk, and never after the write has completed. The result is used after that, so it must not change.
     */
    ByteString readChunk(String key) throws IOException;
}
