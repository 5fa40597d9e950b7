package org.keelfs.metadata.namespace.location;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;

/**
 * Notices a program that uses the generated configuration, but has changed its prefetch size. With exact ranges its streams could
 * never read a replacement. Such a stream answers a placeholder token with the same request at once. This affects only whether a
 * read succeeds, never its bytes. Apply thread only.
 */
final class PrefetchOverrides {
    private record Range(long offset, long length) {}

    private record PrefetchSize(long client, long length) {}

    private final SequencedMap<ReaderKey, Range> lastRefusedRanges = new LinkedHashMap<>();
    private final SequencedMap<PrefetchSize, Boolean> overrides = new LinkedHashMap<>();

    /** Records that the later range {@code request} has got no tokens. */
    void recordRefusal(ReaderKey key, GetBlockLocations request) {
        Range range = new Range(request.offset(), request.length());
        if (range.equals(lastRefusedRanges.get(key))) {
            ReaderKey.putBounded(overrides, new PrefetchSize(key.client(), request.length()), true);
        }
        ReaderKey.putBounded(lastRefusedRanges, key, range);
    }

    /** Records a request from offset 0, and returns whether its length is the prefetch size of the client's streams. */
    boolean recordPrefix(ReaderKey key, GetBlockLocations request) {
        lastRefusedRanges.remove(key);
        return overrides.containsKey(new PrefetchSize(key.client(), request.length()));
    }
}
