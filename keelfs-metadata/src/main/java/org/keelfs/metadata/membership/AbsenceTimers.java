package org.keelfs.metadata.membership;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.keelfs.core.runtime.Clock;

/** The active server's roster clock, and the times that it keeps outside the journal. Used on the apply thread only. */
final class AbsenceTimers {
    private final Clock clock;
    private final Liveness liveness;
    private final Map<Long, Long> endClockMillisByWallTime = new HashMap<>();

    /** For each absent volume, the listening time at which the first process that heartbeated in the absence started. */
    private final Int2LongMap returnNanosByVolume = new Int2LongOpenHashMap();

    private long clockNanos;
    private long lastAdvanceNanos;

    AbsenceTimers(Clock clock, Liveness liveness) {
        this.clock = clock;
        this.liveness = liveness;
    }

    void startClock(long journaledClockMillis) {
        clockNanos = Duration.ofMillis(journaledClockMillis).toNanos();
        lastAdvanceNanos = liveness.getListeningNanos();
    }

    /** Adds the listening time since the last call to the roster clock, unless it was {@code paused}. */
    void advanceClock(boolean paused) {
        long nowNanos = liveness.getListeningNanos();
        clockNanos += paused ? 0 : nowNanos - lastAdvanceNanos;
        lastAdvanceNanos = nowNanos;
    }

    long getClockMillis() {
        return Duration.ofNanos(clockNanos).toMillis();
    }

    /** Returns the roster clock at which the node's maintenance window ends. A wall time is converted only once. */
    long getMaintenanceEndClockMillis(RosterNode node) {
        return node.maintenanceEndClockMillis() != 0
                ? node.maintenanceEndClockMillis()
                : endClockMillisByWallTime.computeIfAbsent(node.maintenanceEndMillis(), this::convertWallTime);
    }

    void clearMaintenanceWindows() {
        endClockMillisByWallTime.clear();
    }

    /** Records the first return of the volume's node in each absence, so that a crash loop resets no timer. */
    void updateReturn(RosterVolume volume) {
        if (!volume.isAbsent()) {
            returnNanosByVolume.remove(volume.index());
        } else if (liveness.isResponsive(volume.nodeIndex())) {
            returnNanosByVolume.putIfAbsent(volume.index(), liveness.getProcessStartNanos(volume.nodeIndex()));
        }
    }

    /** Returns the time since the absent volume's node returned, or Long.MAX_VALUE without any heartbeat. */
    long getMillisSinceReturn(RosterVolume volume) {
        long returnNanos =
                returnNanosByVolume.getOrDefault(volume.index(), liveness.getProcessStartNanos(volume.nodeIndex()));
        return returnNanos == Long.MAX_VALUE
                ? Long.MAX_VALUE
                : Duration.ofNanos(liveness.getListeningNanos() - returnNanos).toMillis();
    }

    private long convertWallTime(long wallTimeMillis) {
        long nowMillis = Duration.ofNanos(clockNanos + liveness.getListeningNanos() - lastAdvanceNanos)
                .toMillis();
        return nowMillis + wallTimeMillis - clock.wallTimeMillis();
    }
}
