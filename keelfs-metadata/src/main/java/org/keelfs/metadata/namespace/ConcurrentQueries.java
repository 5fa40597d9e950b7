package org.keelfs.metadata.namespace;

import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.GetListing;

/**
 * Answers open, stat and list on the caller's thread, where their cache misses do not queue behind one another.
 * Thread-safe.
 *
 * <p>A query reads the tables without a lock, and its result counts only if no edit was applied meanwhile. What it runs
 * must therefore tolerate inconsistent rows: it may throw, but must terminate and change nothing that another call
 * reads. Every other case, and every error, is left to the apply thread.
 */
final class ConcurrentQueries {
    /** A second attempt finds its rows in the cache, so it is short and seldom collides again. */
    private static final int MAX_ATTEMPT_COUNT = 4;

    /** About as long as an ordinary edit takes. */
    private static final int MAX_SPIN_COUNT = 200;

    private final StampedLock editLock;
    private final QueryCalls queries;

    ConcurrentQueries(StampedLock editLock, QueryCalls queries) {
        this.editLock = editLock;
        this.queries = queries;
    }

    /** Returns the result of {@code request}, or null if it must run on the apply thread. */
    @Nullable
    Object tryQuery(User user, CallContext context, ClientRequest<?> request) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            long stamp = editLock.tryOptimisticRead();
            for (int spin = 0; stamp == 0 && spin < MAX_SPIN_COUNT; spin++) {
                Thread.onSpinWait();
                stamp = editLock.tryOptimisticRead();
            }
            if (stamp == 0) {
                return null;
            }
            Object result = runQuery(user, context, request);
            if (result == null || editLock.validate(stamp)) {
                return result;
            }
        }
        return null;
    }

    private @Nullable Object runQuery(User user, CallContext context, ClientRequest<?> request) {
        try {
            return switch (request) {
                case GetBlockLocations open -> queries.tryGetBlockLocations(user, context, open);
                case GetFileInfo stat when !stat.needTokens() -> queries.getFileInfo(user, context, stat);
                case GetListing list -> queries.getListing(user, context, list);
                default -> null;
            };
        } catch (ClientException | RuntimeException e) {
            // If the cause was not a concurrent edit, the apply thread meets it again.
            return null;
        }
    }
}
