package org.keelfs.hdfs.rpc;

import java.util.concurrent.atomic.LongAdder;

/** An {@link RpcServer}'s open connections, and its totals over the calls that it has answered. */
public record RpcStatistics(int connectionCount, long callCount, long errorCount, long totalCallNanos) {
    /** The running totals, which all connections share. */
    static final class Counters {
        private final LongAdder callCount = new LongAdder();
        private final LongAdder errorCount = new LongAdder();
        private final LongAdder totalCallNanos = new LongAdder();

        void recordCall(long durationNanos) {
            callCount.increment();
            totalCallNanos.add(durationNanos);
        }

        void recordError() {
            errorCount.increment();
        }

        RpcStatistics createSnapshot(int connectionCount) {
            return new RpcStatistics(connectionCount, callCount.sum(), errorCount.sum(), totalCallNanos.sum());
        }
    }
}
