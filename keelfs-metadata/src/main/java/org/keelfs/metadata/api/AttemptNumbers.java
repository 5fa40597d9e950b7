package org.keelfs.metadata.api;

/**
 * Orders the attempts of one call: first by the client's retry count, then by a router's repeat count. So whatever a
 * paused router still sends ranks below the retry that its client has made elsewhere. The number travels in the retry
 * count of Hadoop RPC:
 *
 * <pre>
 * -2 - repeat                      routed, from a client that sends no retry count
 * -1                               direct, from such a client
 * retry                            direct; 0 also for the first routed attempt
 * 2^30 + retry * 4096 + repeat     routed
 * </pre>
 */
public final class AttemptNumbers {
    private static final int REPEAT_BITS = 12;
    private static final int ROUTED = 1 << 30;
    private static final int MAX_RETRY_COUNT = (ROUTED >> REPEAT_BITS) - 1;

    public static final int MAX_REPEAT_COUNT = (1 << REPEAT_BITS) - 1;

    /** Starts the message of a retryable error that only a higher retry count of the client avoids, if it sends one. */
    public static final String FENCED_MESSAGE_PREFIX = "The attempt is fenced: ";

    /** Starts the message of a retryable error after which an attempt of the call can still take effect. */
    public static final String UNKNOWN_OUTCOME_PREFIX = "The call may still take effect. ";

    /** Starts the message of a retryable error that the server ends by itself. A router repeats the call until then. */
    public static final String BOUNDED_WAIT_MESSAGE_PREFIX = "The read is waiting. ";

    private AttemptNumbers() {}

    /** Returns the number for a call that a router has already sent {@code repeatCount} times. */
    public static int createRoutedNumber(int clientRetryCount, int repeatCount) {
        if (clientRetryCount < 0) {
            return -2 - repeatCount;
        }
        int rank = Math.min(clientRetryCount, MAX_RETRY_COUNT) << REPEAT_BITS | repeatCount;
        return rank == 0 ? 0 : ROUTED + rank;
    }

    /** Returns whether the client or its router is known to have sent the call before. */
    public static boolean mayHaveDuplicate(int attemptNumber) {
        return getRank(attemptNumber) > 0;
    }

    /** Returns the retry count that the client sent, or -1 if it sent none. */
    public static int getClientRetryCount(int attemptNumber) {
        return attemptNumber < 0 ? -1 : getRank(attemptNumber) >> REPEAT_BITS;
    }

    /** Returns how often a router has sent the call before, since the client last sent it. */
    public static int getRepeatCount(int attemptNumber) {
        return Math.max(0, getRank(attemptNumber)) & MAX_REPEAT_COUNT;
    }

    public static boolean isLater(int attemptNumber, int otherNumber) {
        return getRank(attemptNumber) > getRank(otherNumber);
    }

    private static int getRank(int attemptNumber) {
        if (attemptNumber < 0) {
            return -2 - attemptNumber;
        }
        return attemptNumber >= ROUTED
                ? attemptNumber - ROUTED
                : Math.min(attemptNumber, MAX_RETRY_COUNT) << REPEAT_BITS;
    }
}
