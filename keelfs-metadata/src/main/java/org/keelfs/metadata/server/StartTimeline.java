package org.keelfs.metadata.server;

import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records and logs when a start first reached each milestone. Used on the apply thread. */
public final class StartTimeline {
    private static final Logger LOG = LoggerFactory.getLogger(StartTimeline.class);

    /** The milestones, in their usual order. */
    public enum Milestone {
        JVM_STARTED,
        BLOCKS_LOADED,
        CHECKPOINT_LOADED,
        LOG_REPLAYED,
        ELECTED,
        COVERAGE_REACHED,
        SAFE_MODE_ENDED,
        FIRST_WRITE,
        WARMED_UP;

        public String getLabel() {
            return name().toLowerCase(Locale.ROOT).replace('_', ' ');
        }

        public boolean isReachedIn(ServerStatus status) {
            return status.getTimelineList().stream()
                    .anyMatch(phase -> phase.getName().equals(getLabel()));
        }
    }

    private final Clock clock;
    private final long startNanos;
    private final Map<Milestone, CompletableFuture<Duration>> futuresByMilestone = new ConcurrentHashMap<>();
    private final Map<Milestone, Duration> elapsedByMilestone = new EnumMap<>(Milestone.class);

    StartTimeline(Clock clock, Duration processAge) {
        this.clock = clock;
        startNanos = clock.nowNanos() - processAge.toNanos();
    }

    /** Returns the time from the start of the process to each milestone reached so far. */
    public Map<Milestone, Duration> getMilestones() {
        return Collections.unmodifiableMap(elapsedByMilestone);
    }

    /** Returns a future that completes on the apply thread when {@code milestone} is reached. Thread-safe. */
    public CompletableFuture<Duration> awaitMilestone(Milestone milestone) {
        return futuresByMilestone.computeIfAbsent(milestone, _ -> new CompletableFuture<>());
    }

    Duration getProcessAge() {
        return Duration.ofNanos(clock.nowNanos() - startNanos);
    }

    public void recordMilestone(Milestone milestone) {
        if (!elapsedByMilestone.containsKey(milestone)) {
            Duration elapsed = getProcessAge();
            elapsedByMilestone.put(milestone, elapsed);
            LOG.info("Start timeline: {} after {} ms", milestone.getLabel(), elapsed.toMillis());
            awaitMilestone(milestone).complete(elapsed);
        }
    }
}
