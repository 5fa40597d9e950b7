package org.keelfs.journal.checkpoint;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * A checkpoint as the journal nodes store it. A chunk key must always name the same bytes, whichever server writes it,
 * so it should contain a hash of them. Checkpoints share the chunks whose keys are equal.
 *
 * @param transactionId the last transaction that the checkpoint includes, which must be committed
 * @param manifest opaque to the journal; with the keys, at most {@link CheckpointClient#MAX_CHUNK_BYTES}
 * @param chunkKeys each of 1 to 128 characters from {@code a-z 0-9 _ -}; repeats are allowed
 */
public record Checkpoint(long transactionId, ByteString manifest, List<String> chunkKeys) {
    public Checkpoint {
        chunkKeys = List.copyOf(chunkKeys);
    }
}
