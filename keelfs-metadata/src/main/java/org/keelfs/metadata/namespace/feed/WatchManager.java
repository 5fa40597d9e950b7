package org.keelfs.metadata.namespace.feed;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.call.ServingClock;
import org.keelfs.metadata.namespace.events.ChangeFeed;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.UpdateWatchesEdit;
import org.keelfs.metadata.namespace.proto.Watch;

/** Starts a watch for its first reader, and stops it when it has had none for {@code feed.idle-timeout} of serving time. */
final class WatchManager {
    static final int MAX_WATCHES_PER_USER = 512;

    /** A watch that was read this recently has a reader. */
    static final Duration READER_TIMEOUT = Duration.ofMinutes(1);

    /** The journaled time of a watch's last read lags by at most this fraction of the idle timeout. */
    private static final int RENEWALS_PER_IDLE_TIMEOUT = 64;

    /** Bounds the size of one record. */
    private static final int MAX_RENEWALS_PER_EDIT = 64;

    private final ChangeFeed feed;
    private final EditWriter edits;
    private final Clock clock;
    private final ServingClock servingClock;
    private final long idleTimeoutMillis;
    private final long capacityBytes;

    /** A watch that is not in it counts as read when this server became active. */
    private final Int2LongMap readNanosByWatchId = new Int2LongOpenHashMap();

    /** The serving time of each watch's last read. It is negative for one before this server became active. */
    private final Int2LongMap readServingMillisByWatchId = new Int2LongOpenHashMap();

    WatchManager(CallSupport support, Clock clock) {
        this.clock = clock;
        feed = support.state().getChangeFeed();
        edits = support.edits();
        idleTimeoutMillis =
                support.configuration().get(FeedSettings.IDLE_TIMEOUT).toMillis();
        capacityBytes = Math.min(support.configuration().get(FeedSettings.BUFFER_SIZE), feed.getMaxCapacityBytes());
        readNanosByWatchId.defaultReturnValue(clock.nowNanos());
        servingClock = support.servingClock();
        feed.getWatches().forEach(watch -> readServingMillisByWatchId.put(watch.getId(), -watch.getIdleMillis()));
    }

    void recordRead(int watchId) {
        readNanosByWatchId.put(watchId, clock.nowNanos());
        readServingMillisByWatchId.put(watchId, servingClock.getServingMillis());
    }

    /** Starts a watch of {@code path}. At a limit, it replaces the user's watch that has been without a reader longest. */
    void startWatch(User user, String path) throws ClientException {
        UpdateWatchesEdit.Builder edit = UpdateWatchesEdit.newBuilder().setCapacityBytes(capacityBytes);
        List<Watch> ownWatches = feed.getWatches().stream()
                .filter(watch -> watch.getUser().equals(user.getAccountingKey()))
                .toList();
        int watchId = feed.findFreeWatchId();
        if (ownWatches.size() >= MAX_WATCHES_PER_USER || watchId == ChangeFeed.MAX_WATCH_COUNT) {
            watchId = (ownWatches.isEmpty() ? feed.getWatches() : ownWatches)
                    .stream()
                            .filter(watch -> !hasReader(watch))
                            .min(Comparator.<Watch>comparingLong(
                                            watch -> readNanosByWatchId.get(watch.getId()) - clock.nowNanos())
                                    .thenComparingLong(Watch::getReadTimeMillis))
                            .orElseThrow(() -> new ClientException(
                                    ErrorKind.IO,
                                    "Cannot watch " + path + ": user " + user.name() + " watches " + ownWatches.size()
                                            + " of at most " + MAX_WATCHES_PER_USER + " paths, and all users "
                                            + feed.getWatches().size() + " of " + ChangeFeed.MAX_WATCH_COUNT
                                            + ". Watch a common ancestor instead"))
                            .getId();
            edit.addStoppedIds(watchId);
        }
        edit.addWatchesBuilder()
                .setId(watchId)
                .setPath(path)
                .setUser(user.getAccountingKey())
                .setReadTimeMillis(clock.wallTimeMillis());
        edits.appendServerEdit(NamespaceEdit.newBuilder().setUpdateWatches(edit));
        recordRead(watchId);
    }

    boolean stopWatch(String path) {
        for (Watch watch : feed.getWatches()) {
            if (watch.getPath().equals(path)) {
                edits.appendServerEdit(NamespaceEdit.newBuilder()
                        .setUpdateWatches(UpdateWatchesEdit.newBuilder().addStoppedIds(watch.getId())));
                return true;
            }
        }
        return false;
    }

    /** Journals when watches last had readers, and stops the idle ones. Not for safe mode. */
    void runMaintenance() {
        UpdateWatchesEdit.Builder edit = UpdateWatchesEdit.newBuilder();
        long nowMillis = clock.wallTimeMillis();
        long renewalIntervalMillis = Math.ceilDiv(idleTimeoutMillis, RENEWALS_PER_IDLE_TIMEOUT);
        for (Watch watch : feed.getWatches()) {
            long idleMillis = servingClock.getServingMillis() - readServingMillisByWatchId.get(watch.getId());
            Watch.Builder renewed = watch.toBuilder();
            if (edits.isAtLeast(FeatureVersion.WATCH_IDLE_TIMES)
                    && (idleMillis < watch.getIdleMillis()
                            || idleMillis - watch.getIdleMillis() > renewalIntervalMillis)) {
                renewed.setIdleMillis(idleMillis - idleMillis % renewalIntervalMillis);
            }
            if (hasReader(watch)
                    && readNanosByWatchId.containsKey(watch.getId())
                    && Math.abs(nowMillis - watch.getReadTimeMillis()) > renewalIntervalMillis) {
                renewed.setReadTimeMillis(nowMillis);
            }
            if (!hasReader(watch) && idleMillis > idleTimeoutMillis) {
                edit.addStoppedIds(watch.getId());
            } else if (edit.getWatchesCount() < MAX_RENEWALS_PER_EDIT
                    && !renewed.build().equals(watch)) {
                edit.addWatches(renewed);
            }
        }
        if (edit.getWatchesCount() + edit.getStoppedIdsCount() > 0) {
            edits.appendServerEdit(NamespaceEdit.newBuilder().setUpdateWatches(edit));
        }
    }

    private boolean hasReader(Watch watch) {
        return clock.nowNanos() - readNanosByWatchId.get(watch.getId()) < READER_TIMEOUT.toNanos();
    }
}
