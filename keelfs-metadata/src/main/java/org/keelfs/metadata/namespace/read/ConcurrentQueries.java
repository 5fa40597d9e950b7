package org.keelfs.metadata.namespace.read;

import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.GetListing;
import org.keelfs.metadata.api.DirectoryListing;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.namespace.InodeVersions;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.ReadPathResolver;
import org.keelfs.metadata.namespace.access.ResolvedPath;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.CallSupport;

/**
 * Answers open, stat and list on the caller's thread, where their cache misses do not queue behind one another.
 * Thread-safe.
 *
 * <p>A query reads the tables without a lock, and its result counts only if no edit that can disturb it was applied
 * meanwhile. What it runs must therefore tolerate inconsistent rows: it may throw, but must terminate and change nothing
 * that another call reads. Every other case, and every error, is left to the apply thread.
 */
public final class ConcurrentQueries {
    /** A second attempt finds its rows in the cache, so it is short and seldom collides again. */
    private static final int MAX_ATTEMPT_COUNT = 8;

    /** Several times as long as an ordinary edit takes. */
    private static final int MAX_SPIN_COUNT = 2000;

    private final StampedLock editLock;
    private final InodeVersions versions;
    private final ReadPathResolver resolver;
    private final QueryCalls queries;

    public ConcurrentQueries(CallSupport support, QueryCalls queries) {
        this.editLock = support.state().getEditLock();
        this.versions = support.edits().getVersions();
        this.resolver = new ReadPathResolver(support.state(), support.resolver(), support.permissions());
        this.queries = queries;
    }

    /** Returns the result of {@code request}, or null if it must run on the apply thread. */
    @Nullable
    public QueryResult<?> tryQuery(User user, CallContext context, ClientRequest<?> request) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            // The edit in progress seldom concerns this query, so the first attempt does not wait for it.
            long stamp = attempt == 0 ? editLock.tryOptimisticRead() : spinUntilUnlocked();
            if (attempt > 0 && stamp == 0) {
                return null;
            }
            long firstOverlappingId = versions.getLastVersion();
            QueryResult<?> result = runQuery(user, context, request);
            if (result == null
                    || (result.transactionId() < firstOverlappingId && readsOnlyOwnRows(request, result))
                    || editLock.validate(stamp)) {
                return result;
            }
        }
        return null;
    }

    /** Returns a stamp for an optimistic read, or 0 if an edit is still being applied. */
    private long spinUntilUnlocked() {
        long stamp = editLock.tryOptimisticRead();
        for (int spin = 0; stamp == 0 && spin < MAX_SPIN_COUNT; spin++) {
            Thread.onSpinWait();
            stamp = editLock.tryOptimisticRead();
        }
        return stamp;
    }

    /**
     * Returns whether edits of other inodes cannot have disturbed the query. They can make a lookup in the name index
     * miss, and can cut the path of a file id short. Leases and open blocks are in concurrent maps.
     */
    private static boolean readsOnlyOwnRows(ClientRequest<?> request, QueryResult<?> result) {
        String path = switch (request) {
            case GetBlockLocations open -> open.path();
            case GetFileInfo stat -> stat.path();
            case GetListing list -> list.path();
            default -> PathResolver.RESERVED_PATH;
        };
        return !path.startsWith(PathResolver.RESERVED_PATH)
                && !(result.value() instanceof Optional<?> optional && optional.isEmpty());
    }

    private @Nullable QueryResult<?> runQuery(User user, CallContext context, ClientRequest<?> request) {
        try {
            return switch (request) {
                case GetBlockLocations open -> {
                    ResolvedPath path = resolver.walkPath(user, open.path());
                    LocatedBlocks located = queries.tryGetBlockLocations(user, context, open, path);
                    yield located == null ? null : createResult(located, path);
                }
                // A grant of tokens can need a record.
                case GetFileInfo stat
                when !stat.needTokens() -> {
                    ResolvedPath path = resolver.walkPath(user, stat.path());
                    yield createResult(queries.getFileInfo(user, context, stat, path), path);
                }
                case GetListing list -> runListing(user, context, list);
                default -> null;
            };
        } catch (ClientException | RuntimeException e) {
            // If the cause was not a concurrent edit, the apply thread meets it again.
            return null;
        }
    }

    private @Nullable QueryResult<?> runListing(User user, CallContext context, GetListing request)
            throws ClientException {
        ResolvedPath path = resolver.walkPath(user, request.path());
        Optional<DirectoryListing> listing = queries.getListing(user, context, request, path, null);
        if (listing.filter(QueryCalls::lacksRemainingCount).isPresent()) {
            return null;
        }
        long version = findVersion(path);
        for (FileStatus entry : listing.map(DirectoryListing::entries).orElse(List.of())) {
            version = Math.max(version, versions.getVersion((int) entry.fileId()));
        }
        return new QueryResult<>(listing, version);
    }

    private QueryResult<?> createResult(Object value, ResolvedPath path) {
        return new QueryResult<>(value, findVersion(path));
    }

    /** Edits outside of a path can change the rows through which it leads in a snapshot, so its result depends on all of them. */
    private long findVersion(ResolvedPath path) {
        if (!path.isInSnapshots()) {
            return versions.findPathVersion(path.deepestInode());
        }
        VarHandle.acquireFence();
        return versions.getLastVersion();
    }
}
