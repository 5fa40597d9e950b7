package org.keelfs.metadata.namespace.location;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;

/**
 * Decides how long a request for locations waits for an unreported block. Thread-safe.
 *
 * <p>A Java reader must not end with a retryable error, which Spark takes for a corrupt file, and any attempt can be its last.
 * So its router repeats the call until the wait ends, and the reply then lists the block without locations. The stream opens its
 * file again a few times, each of those opens waits too, and it ends with {@code BlockMissingException}.
 */
final class UnreportedBlockWaits {
    /** Below the 60 s after which a client with Hadoop's defaults pings, which its router answers with a retryable error. */
    static final Duration DEFAULT_WAIT = Duration.ofSeconds(50);

    /** The wait of a client with a generated configuration, which retries the answers to its pings for longer than this. */
    static final Duration CONFIGURED_WAIT = Duration.ofMinutes(10);

    /**
     * The wait of such a client at a placeholder. It requests that block only once or twice, and its repeated opens wait only for
     * {@link #DEFAULT_WAIT}, because they can be another stream's.
     */
    static final Duration CONFIGURED_PLACEHOLDER_WAIT = Duration.ofMinutes(105);

    /** Ends a wait before the 12,000 retries of a generated configuration, which a shorter RPC timeout exhausts sooner. */
    private static final int MAX_CLIENT_RETRY_COUNT = 11_500;

    /** A router's repeats during {@link #DEFAULT_WAIT}. They keep a failover from starting that wait again. */
    private static final int DEFAULT_REPEAT_COUNT = 2000;

    /** The longest sleep of a stream with Hadoop's defaults before it opens its file again. */
    private static final Duration REOPEN_INTERVAL = Duration.ofSeconds(15);

    /** How often a stream with Hadoop's defaults opens its file again before it fails. */
    private static final int REOPEN_COUNT = 3;

    private record CallKey(long clientIdHigh, long clientIdLow, int callId) {}

    private record FileKey(long clientIdHigh, long clientIdLow, long fileId) {}

    /** A reply at {@code timeNanos} has left a stream without a location of {@code block}. */
    private record Miss(BlockVersion block, long timeNanos, int remainingReopenCount) {}

    /** What a call's first evaluation has found. A call can be evaluated any number of times. */
    private record CallStart(long timeNanos, @Nullable Miss precedingMiss) {}

    private final ReportProgress reports;
    private final Clock clock;
    private final SequencedMap<CallKey, CallStart> startsByCall = new LinkedHashMap<>();
    private final SequencedMap<FileKey, Miss> missesByFile = new LinkedHashMap<>();

    UnreportedBlockWaits(ReportProgress reports, Clock clock) {
        this.reports = reports;
        this.clock = clock;
    }

    /**
     * Throws a retryable error while {@code block}, which has no location, may be unreported. For a Java reader that ends after
     * {@code wait}.
     *
     * @return whether the wait has ended although the block may be unreported
     */
    boolean awaitBlock(CallContext context, long fileId, BlockVersion block, Duration wait) throws ClientException {
        if (!reports.mayBeUnreported(block)) {
            return false;
        }
        ClientException refusal = BlockLocator.createUnreportedError(block.blockId());
        if (!context.profile().needsBlockMissingException()) {
            throw refusal;
        }
        if (clock.nowNanos() - getStart(context, fileId).timeNanos() < wait.toNanos()
                && AttemptNumbers.getClientRetryCount(context.retryCount()) < MAX_CLIENT_RETRY_COUNT
                && (!wait.equals(DEFAULT_WAIT)
                        || AttemptNumbers.getRepeatCount(context.retryCount()) < DEFAULT_REPEAT_COUNT)) {
            throw new ClientException(
                    ErrorKind.RETRIABLE, AttemptNumbers.BOUNDED_WAIT_MESSAGE_PREFIX + refusal.getMessage());
        }
        return true;
    }

    /** Returns the block for which this open may be a stream's repeat, or null. No request identifies a stream. */
    @Nullable
    BlockVersion findMissedBlock(CallContext context, long fileId) {
        Miss miss = getStart(context, fileId).precedingMiss();
        return miss == null ? null : miss.block();
    }

    /** Records that the reply lists {@code block} without locations, so that the stream's next opens wait for it. */
    void recordMiss(CallContext context, long fileId, BlockVersion block) {
        putMiss(context, fileId, new Miss(block, clock.nowNanos(), REOPEN_COUNT));
    }

    /** Records that an open has waited in vain for the result of {@link #findMissedBlock}. */
    void recordRepeatedMiss(CallContext context, long fileId) {
        Miss miss = Objects.requireNonNull(getStart(context, fileId).precedingMiss());
        putMiss(context, fileId, new Miss(miss.block(), clock.nowNanos(), miss.remainingReopenCount() - 1));
    }

    private synchronized void putMiss(CallContext context, long fileId, Miss miss) {
        ReaderKey.putBounded(missesByFile, new FileKey(context.clientIdHigh(), context.clientIdLow(), fileId), miss);
    }

    private synchronized CallStart getStart(CallContext context, long fileId) {
        CallKey call = new CallKey(context.clientIdHigh(), context.clientIdLow(), context.callId());
        CallStart start = startsByCall.get(call);
        if (start == null) {
            long nowNanos = clock.nowNanos();
            Miss miss = missesByFile.get(new FileKey(context.clientIdHigh(), context.clientIdLow(), fileId));
            boolean repeated = miss != null
                    && miss.remainingReopenCount() > 0
                    && nowNanos - miss.timeNanos() <= REOPEN_INTERVAL.toNanos();
            start = new CallStart(nowNanos, repeated ? miss : null);
        }
        ReaderKey.putBounded(startsByCall, call, start);
        return start;
    }
}
