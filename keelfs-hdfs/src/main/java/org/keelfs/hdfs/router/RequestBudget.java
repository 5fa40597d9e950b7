package org.keelfs.hdfs.router;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the memory of the requests that one router thread keeps, in total, for each user and for each connection (I14).
 * A connection that gets no memory is not read.
 */
final class RequestBudget {
    /** The objects that the router keeps for a call, besides its bytes. */
    private static final int CALL_OVERHEAD_BYTES = 160;
    /** Thousands of ordinary calls, so that held changes do not block the reads and lease renewals behind them. */
    private static final long MAX_CONNECTION_BYTES = 2 << 20;
    /** Each connection may use this much whatever the others use. */
    private static final long GUARANTEED_BYTES = 2 << 10;

    private static final class UserUsage {
        long usedBytes;
        int accountCount;
    }

    /** The share of one connection. */
    final class Account {
        private final String user;
        private final UserUsage userUsage;
        private long accountBytes;

        private Account(String user) {
            this.user = user;
            userUsage = usageByUser.computeIfAbsent(user, _ -> new UserUsage());
            userUsage.accountCount++;
        }

        /** Each limit can be exceeded by one message, so that a message of any size fits. */
        boolean tryReserve(int messageBytes) {
            long bytes = (long) messageBytes + CALL_OVERHEAD_BYTES;
            // A user may take as much as remains free, which is half if there is no other.
            boolean allowed = accountBytes + bytes <= GUARANTEED_BYTES
                    || (accountBytes < MAX_CONNECTION_BYTES && userUsage.usedBytes < maxBytes - usedBytes);
            if (allowed) {
                addBytes(bytes);
            }
            return allowed;
        }

        void release(int messageBytes) {
            addBytes(-(long) messageBytes - CALL_OVERHEAD_BYTES);
        }

        /** Releases everything. */
        void close() {
            addBytes(-accountBytes);
            if (--userUsage.accountCount == 0) {
                usageByUser.remove(user);
            }
        }

        private void addBytes(long bytes) {
            accountBytes += bytes;
            userUsage.usedBytes += bytes;
            usedBytes += bytes;
        }
    }

    private final long maxBytes;
    private final Map<String, UserUsage> usageByUser = new HashMap<>();
    private long usedBytes;

    RequestBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    Account openAccount(String user) {
        return new Account(user);
    }

    long getUsedBytes() {
        return usedBytes;
    }
}
