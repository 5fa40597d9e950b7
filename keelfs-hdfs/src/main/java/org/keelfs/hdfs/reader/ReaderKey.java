package org.keelfs.hdfs.reader;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import java.util.concurrent.ConcurrentMap;
import org.keelfs.metadata.api.CallContext;

/** One client and one path. The path is hashed, so that every key has the same size. */
record ReaderKey(long clientIdHigh, long clientIdLow, long pathHash) {
    /** About 10 MB for each table (I14). */
    private static final int MAX_ENTRY_COUNT = 65_536;

    static ReaderKey of(CallContext context, String path) {
        return new ReaderKey(
                context.clientIdHigh(),
                context.clientIdLow(),
                Hashing.murmur3_128().hashUnencodedChars(path).asLong());
    }

    /** Returns a map that evicts its least recently used entries. */
    static <K, V> ConcurrentMap<K, V> createTable() {
        return CacheBuilder.newBuilder()
                .maximumSize(MAX_ENTRY_COUNT)
                .<K, V>build()
                .asMap();
    }
}
