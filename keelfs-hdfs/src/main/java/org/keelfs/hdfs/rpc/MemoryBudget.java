package org.keelfs.hdfs.rpc;

/**
 * Shares a number of bytes between users. A user may take more while it holds less than what is free, so one user gets
 * at most half, two get a third each, and some is always left for the next. Used on one network thread.
 */
final class MemoryBudget {
    private long freeBytes;

    MemoryBudget(long totalBytes) {
        freeBytes = totalBytes;
    }

    Share createShare() {
        return new Share();
    }

    /** What one user holds. */
    final class Share {
        private long heldBytes;

        /** Accounts for {@code deltaBytes}, which is negative for a release, even beyond the share. */
        void addBytes(long deltaBytes) {
            heldBytes += deltaBytes;
            freeBytes -= deltaBytes;
        }

        boolean isExhausted() {
            return heldBytes >= freeBytes;
        }
    }
}
