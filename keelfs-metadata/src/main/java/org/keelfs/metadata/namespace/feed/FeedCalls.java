package org.keelfs.metadata.namespace.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.api.ChangeRange;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.ReadAllChanges;
import org.keelfs.metadata.api.ClientRequest.ReadChanges;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.feed.proto.ChangeEvent;
import org.keelfs.metadata.feed.proto.ReadChangesRequest;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.ResolvedPath;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.events.ChangeFeed;
import org.keelfs.metadata.table.RowBudget;

/** Reads the change feed. The first read of a path starts the recording of its events, which is the only edit of these queries. */
public final class FeedCalls {
    /** Shorter than the interval of a Java client's pings, each of which would cost it a retry. */
    static final Duration MAX_WAIT = Duration.ofMillis(400);

    static final int MAX_PAGE_EVENT_COUNT = 1000;
    private static final int MAX_PAGE_BYTES = 256 << 10;
    private static final int MAX_PATH_BYTES = 4096;
    private static final Set<String> INVALID_NAMES = Set.of(".", "..", ".snapshot");

    private final CallSupport support;
    private final ChangeFeed feed;
    private final WatchManager watches;
    private final WaitingReads waitingReads;

    public FeedCalls(CallSupport support, EventLoop loop, Clock clock) {
        this.support = support;
        feed = support.state().getChangeFeed();
        watches = new WatchManager(support, clock);
        waitingReads = new WaitingReads(feed, loop, clock);
    }

    /** Returns null if it holds the call. */
    public @Nullable ChangeRange readChanges(Call call, ReadChanges query) throws ClientException {
        ReadChangesRequest request = query.request();
        List<String> names = parsePath(request.getPath());
        checkReadable(call.getUser(), request);
        // Otherwise the next poll of a reader would restart the watch that an operator has stopped.
        if (request.hasAfterTxid() && feed.findCoveringWatches(names).isEmpty()) {
            return ChangeRange.UNWATCHED;
        }
        IntList watchIds = ensureWatch(call.getUser(), names);
        long afterTxid = request.hasAfterTxid() ? request.getAfterTxid() : feed.getNewestTxid();
        int watchId = chooseWatch(watchIds, afterTxid);
        long waitMillis = Math.min(Integer.toUnsignedLong(request.getMaxWaitMillis()), MAX_WAIT.toMillis());
        if (request.hasAfterTxid()
                && waitMillis > 0
                && afterTxid >= feed.getLastEventTxid(watchId)
                && afterTxid <= feed.getNewestTxid()
                && waitingReads.tryHold(call, watchId, afterTxid, Duration.ofMillis(waitMillis))) {
            return null;
        }
        return readRange(watchId, afterTxid, new EventFilter(call.getUser(), names)::filterEvent);
    }

    public ChangeRange readAllChanges(Call call, ReadAllChanges query) throws ClientException {
        if (!call.getUser().superuser()) {
            throw new ClientException(
                    ErrorKind.ACCESS_DENIED,
                    "Access denied for user " + call.getUser().name()
                            + ": inotify needs a superuser, while 'keelfs watch' needs only read permission");
        }
        int watchId = ensureWatch(call.getUser(), List.of()).getInt(0);
        return readRange(watchId, query.afterTxid().orElse(feed.getNewestTxid()), event -> event);
    }

    /** Stops the watch of exactly {@code path}, and returns false if there is none. */
    public boolean stopWatch(String path) throws ClientException {
        String watchedPath = joinPath(parsePath(path));
        String safeModeReason = support.cluster().replicas().findSafeModeReason();
        if (safeModeReason != null) {
            throw new ClientException(ErrorKind.IO, "No watch can be stopped in safe mode: " + safeModeReason);
        }
        return watches.stopWatch(watchedPath);
    }

    /** Not for safe mode. */
    public void runMaintenance() {
        watches.runMaintenance();
    }

    public void close() {
        waitingReads.close();
    }

    private static List<String> parsePath(String path) throws ClientException {
        Limits.checkRange(
                ErrorKind.INVALID_ARGUMENT,
                "The length of a watched path in bytes",
                path.getBytes(UTF_8).length,
                1,
                MAX_PATH_BYTES);
        List<String> names = ChangeFeed.splitPath(path);
        Limits.checkRange(
                ErrorKind.INVALID_ARGUMENT, "The depth of a watched path", names.size(), 0, Limits.MAX_PATH_DEPTH);
        if (!path.startsWith("/")
                || !Collections.disjoint(names, INVALID_NAMES)
                || (!names.isEmpty() && PathResolver.RESERVED_PATH.equals("/" + names.getFirst()))) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "A watched path must be absolute, and have none of the names ., .., .snapshot and /.reserved, got '"
                            + path + "'");
        }
        return names;
    }

    /** A reader with a position may go on while its path does not exist. */
    private void checkReadable(User user, ReadChangesRequest request) throws ClientException {
        PathResolver resolver = support.resolver();
        ResolvedPath path = resolver.walkPath(user, request.getPath());
        resolver.checkSearchable(user, path);
        int inode = request.hasAfterTxid() ? path.getInode() : resolver.requireInode(path);
        if (inode != 0) {
            boolean isDirectory = support.state().getInodes().isDirectory(inode);
            support.permissions().checkAccess(user, inode, Permissions.READ | (isDirectory ? Permissions.EXECUTE : 0));
        }
    }

    private static String joinPath(List<String> names) {
        return "/" + String.join("/", names);
    }

    /** Returns the watches that record the events of the path {@code names}, deepest first. There is at least one. */
    private IntList ensureWatch(User user, List<String> names) throws ClientException {
        String path = joinPath(names);
        IntList watchIds = feed.findCoveringWatches(names);
        if (!watchIds.isEmpty()
                && requireNonNull(feed.findWatch(watchIds.getInt(0))).getPath().equals(path)) {
            return watchIds;
        }
        if (names.isEmpty() && !user.superuser()) {
            throw new ClientException(
                    ErrorKind.ACCESS_DENIED,
                    "Access denied for user " + user.name()
                            + ": a watch of / records every change, so only a superuser can start it."
                            + " Watch a directory below it");
        }
        String safeModeReason = support.cluster().replicas().findSafeModeReason();
        if (safeModeReason == null) {
            watches.startWatch(user, path);
            return feed.findCoveringWatches(names);
        }
        if (watchIds.isEmpty()) {
            throw new ClientException(ErrorKind.RETRIABLE, "The metadata server is in safe mode: " + safeModeReason);
        }
        return watchIds;
    }

    /** Returns the first of {@code watchIds} that has every event after {@code afterTxid}, or else the one that lacks the fewest. */
    private int chooseWatch(IntList watchIds, long afterTxid) {
        int chosenId = watchIds.getInt(0);
        for (int watchId : watchIds) {
            if (feed.getCompleteAfterTxid(chosenId) > Math.max(afterTxid, feed.getCompleteAfterTxid(watchId))) {
                chosenId = watchId;
            }
        }
        watches.recordRead(watchIds.getInt(0));
        return chosenId;
    }

    private ChangeRange readRange(
            int watchId, long requestedTxid, Function<ChangeEvent, @Nullable ChangeEvent> filter) {
        watches.recordRead(watchId);
        long newestTxid = feed.getNewestTxid();
        long afterTxid = Math.clamp(requestedTxid, feed.getCompleteAfterTxid(watchId), newestTxid);
        long lastEventTxid = feed.getLastEventTxid(watchId);
        long txid = Math.max(afterTxid, feed.getOldestTxid() - 1);
        List<byte[]> events = new ArrayList<>();
        int byteCount = 0;
        try (RowBudget budget = RowBudget.openPage()) {
            while (txid < lastEventTxid
                    && events.size() < MAX_PAGE_EVENT_COUNT
                    && byteCount < MAX_PAGE_BYTES
                    && !budget.isExhausted()) {
                byte[] event = feed.findEvent(++txid, watchId);
                if (event != null) {
                    events.add(event);
                    byteCount += event.length;
                }
            }
        }
        return new ChangeRange(afterTxid, txid >= lastEventTxid ? newestTxid : txid, newestTxid, events, filter);
    }
}
