package org.keelfs.hdfs.router;

import static org.keelfs.metadata.api.CallOrigin.NO_POSITION;

import java.util.Arrays;

/**
 * Bounds how long a call has waited in its socket, in positions of the retry cache instead of time (I2). A router that resumes
 * from a pause can hear the current position before it reads an old call. So a position is used only after the thread has run
 * {@link #LAG_CHECK_COUNT} further checks, between which it has polled and emptied every socket that it reads.
 */
final class ArrivalPositions {
    /** One poll reads up to 256 KiB of a socket, so these polls empty a receive buffer of 6 MiB, which is Linux's largest by default. */
    static final int LAG_CHECK_COUNT = 24;

    /** The bound of one socket, which does not advance while the router leaves that socket unread. */
    final class SocketPosition {
        private long frozenPosition = NO_POSITION;
        private long frozenUntilCheck;

        /** Returns a position that was reached before the socket's next call arrived, or {@code NO_POSITION}. */
        long getPosition() {
            return checkCount < frozenUntilCheck ? frozenPosition : positions[getOldestIndex()];
        }

        /** Must be called at each check at which the socket is not read. */
        void freezePosition() {
            frozenPosition = getPosition();
            frozenUntilCheck = checkCount + LAG_CHECK_COUNT;
        }
    }

    private final long[] positions = new long[LAG_CHECK_COUNT];
    private long lastPosition = NO_POSITION;
    private long checkCount;

    ArrivalPositions() {
        Arrays.fill(positions, NO_POSITION);
    }

    /** Takes the active server's position, or {@code NO_POSITION}, once for each check of the thread. */
    void recordCheck(long position) {
        if (position != NO_POSITION) {
            lastPosition = position;
        }
        positions[getOldestIndex()] = lastPosition;
        checkCount++;
    }

    private int getOldestIndex() {
        return (int) (checkCount % LAG_CHECK_COUNT);
    }
}
