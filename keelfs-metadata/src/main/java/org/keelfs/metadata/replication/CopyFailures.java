package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import org.keelfs.core.runtime.Clock;

/** The pairs of nodes between which a copy has failed recently. One failure does not show which end is at fault. */
final class CopyFailures {
    private static final long EXPIRY_NANOS = Duration.ofSeconds(30).toNanos();

    /** A target is avoided for every block after consecutive failures from this many sources. */
    private static final int MIN_FAILED_SOURCE_COUNT = 2;

    private static final class TargetFailures {
        final Int2LongMap failureNanosBySource = new Int2LongOpenHashMap();
        final IntSet sourcesSinceSuccess = new IntOpenHashSet();
    }

    private final Clock clock;
    private final Int2ObjectMap<TargetFailures> failuresByTarget = new Int2ObjectOpenHashMap<>();

    CopyFailures(Clock clock) {
        this.clock = clock;
    }

    void recordFailure(int sourceNode, int targetNode) {
        TargetFailures failures = failuresByTarget.computeIfAbsent(targetNode, _ -> new TargetFailures());
        failures.failureNanosBySource.put(sourceNode, clock.nowNanos());
        failures.sourcesSinceSuccess.add(sourceNode);
    }

    void recordSuccess(int sourceNode, int targetNode) {
        TargetFailures failures = failuresByTarget.get(targetNode);
        if (failures != null) {
            failures.failureNanosBySource.remove(sourceNode);
            failures.sourcesSinceSuccess.clear();
        }
    }

    void removeExpiredFailures() {
        long nowNanos = clock.nowNanos();
        failuresByTarget.values().removeIf(failures -> {
            failures.failureNanosBySource.values().removeIf((long nanos) -> nowNanos - nanos >= EXPIRY_NANOS);
            failures.sourcesSinceSuccess.retainAll(failures.failureNanosBySource.keySet());
            return failures.failureNanosBySource.isEmpty();
        });
    }

    boolean hasFailed(int sourceNode, int targetNode) {
        TargetFailures failures = failuresByTarget.get(targetNode);
        return failures != null && failures.failureNanosBySource.containsKey(sourceNode);
    }

    /** Returns whether a copy to {@code targetNode} is likely to fail from each of {@code sourceNodes}. */
    boolean isFailingTarget(IntList sourceNodes, int targetNode) {
        TargetFailures failures = failuresByTarget.get(targetNode);
        return failures != null
                && (failures.sourcesSinceSuccess.size() >= MIN_FAILED_SOURCE_COUNT
                        || failures.failureNanosBySource.keySet().containsAll(sourceNodes));
    }
}
