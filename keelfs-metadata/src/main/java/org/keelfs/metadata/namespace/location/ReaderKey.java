package org.keelfs.metadata.namespace.location;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.SequencedMap;
import org.keelfs.metadata.api.CallContext;

/**
 * One client and one path, as hashes. All streams of a JVM share the client id. The hashes are journaled, so every release must
 * compute the same.
 */
public record ReaderKey(long client, long path) {
    /** Bounds each in-memory table of readers at about 10 MB (I14). */
    public static final int MAX_ENTRY_COUNT = 65_536;

    public static ReaderKey of(CallContext context, String path) {
        return new ReaderKey(
                HashCommon.murmurHash3(context.clientIdHigh() + HashCommon.murmurHash3(context.clientIdLow())),
                Hashing.murmur3_128().hashUnencodedChars(path).asLong());
    }

    /** Returns the key under which an open that lacks the location of its first block is recorded too. */
    ReaderKey toFirstBlockKey() {
        return new ReaderKey(client, ~path);
    }

    /** Adds an entry to {@code table}, and evicts the oldest if it is full. */
    static <K, V> void putBounded(SequencedMap<K, V> table, K key, V value) {
        table.putLast(key, value);
        if (table.size() > MAX_ENTRY_COUNT) {
            table.pollFirstEntry();
        }
    }
}
