package org.keelfs.metadata.namespace.location;

import java.time.Duration;
import java.util.LinkedHashMap;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.api.BlockVersion;

/** Decides whether a block without a reported replica is only unreported (I8). Thread-safe, apart from {@link #refresh}. */
public final class ReportProgress {
    /** An incremental report can arrive after the record that closed its block, so a shortage gets this long to end. */
    private static final long INCREMENTAL_REPORT_TIMEOUT_NANOS =
            Duration.ofSeconds(5).toNanos();

    /** Full reports count as stalled when the coverage has not risen for this long. It spans two refreshes. */
    private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

    private static final int MAX_SHORTAGE_COUNT = 100_000;

    private final StorageCluster cluster;
    private final Clock clock;

    /** For blocks that a call found short of replicas, when that first happened; oldest first. */
    private final LinkedHashMap<BlockVersion, Long> shortageNanosByBlock = new LinkedHashMap<>();

    private long coveredBlockCount;
    private volatile long progressNanos;
    private volatile boolean unaccountedVolume = true;

    public ReportProgress(StorageCluster cluster, Clock clock) {
        this.cluster = cluster;
        this.clock = clock;
        coveredBlockCount = cluster.getCoveredBlockCount();
        progressNanos = clock.nowNanos();
    }

    /** Publishes the state of the reports. The apply thread calls it each second, and before it locates blocks. */
    public void refresh() {
        unaccountedVolume = cluster.hasUnaccountedVolume();
        long previousCount = coveredBlockCount;
        coveredBlockCount = cluster.getCoveredBlockCount();
        // Outside safe mode, new blocks raise the count too.
        if (coveredBlockCount > previousCount && cluster.findSafeModeReason() != null) {
            progressNanos = clock.nowNanos();
        }
    }

    /** Returns whether {@code block}, which is short of replicas, may have more than are reported. */
    boolean mayBeUnreported(BlockVersion block) {
        return unaccountedVolume || isRecentShortage(block);
    }

    /** Like {@link #mayBeUnreported}, but true only for a bounded time: while a report is likely to arrive soon. */
    boolean isReportImminent(BlockVersion block) {
        return unaccountedVolume ? areFullReportsArriving() : isRecentShortage(block);
    }

    /** Returns whether {@link #isReportImminent} is true for every block. */
    boolean areFullReportsArriving() {
        return unaccountedVolume && clock.nowNanos() - progressNanos < STALL_TIMEOUT_NANOS;
    }

    private synchronized boolean isRecentShortage(BlockVersion block) {
        if (shortageNanosByBlock.size() > MAX_SHORTAGE_COUNT) {
            shortageNanosByBlock.pollFirstEntry();
        }
        long nowNanos = clock.nowNanos();
        return nowNanos - shortageNanosByBlock.computeIfAbsent(block, _ -> nowNanos) < INCREMENTAL_REPORT_TIMEOUT_NANOS;
    }
}
