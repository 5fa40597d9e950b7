package org.keelfs.hdfs.rpc;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An {@link RpcServer}'s open connections, and its totals over the calls that it has answered. */
public record RpcStatistics(
        int connectionCount,
        long errorCount,
        Map<String, Latencies> latenciesByMethod,
        Map<String, Long> callCountsByUser) {
    /** The name under which calls are counted once {@link #MAX_USER_COUNT} users have called. */
    static final String OTHER_USERS = "(others)";

    static final int MAX_USER_COUNT = 1000;

    private static final long[] BUCKET_BOUND_MICROS = {
        250, 500, 1000, 2500, 5000, 10_000, 20_000, 50_000, 100_000, 250_000, 1_000_000, 5_000_000
    };

    /** The calls of one method. {@code bucketCounts} is not cumulative, and matches {@link #getBucketBoundSeconds}. */
    public record Latencies(List<Long> bucketCounts, long totalNanos) {}

    /** Returns the upper bounds of the latency buckets, of which the last is infinite. */
    public static List<Double> getBucketBoundSeconds() {
        return Stream.concat(
                        Arrays.stream(BUCKET_BOUND_MICROS).mapToObj(micros -> micros / 1e6),
                        Stream.of(Double.POSITIVE_INFINITY))
                .toList();
    }

    public long callCount() {
        return callCountsByUser.values().stream().mapToLong(Long::longValue).sum();
    }

    public long totalCallNanos() {
        return latenciesByMethod.values().stream()
                .mapToLong(Latencies::totalNanos)
                .sum();
    }

    private static final class Histogram {
        private final List<LongAdder> bucketCounts = Stream.generate(LongAdder::new)
                .limit(BUCKET_BOUND_MICROS.length + 1)
                .toList();
        private final LongAdder totalNanos = new LongAdder();

        void recordDuration(long nanos) {
            int index = Arrays.binarySearch(BUCKET_BOUND_MICROS, Math.ceilDiv(nanos, 1000));
            bucketCounts.get(index >= 0 ? index : ~index).increment();
            totalNanos.add(nanos);
        }

        Latencies createSnapshot() {
            return new Latencies(bucketCounts.stream().map(LongAdder::sum).toList(), totalNanos.sum());
        }
    }

    /** The running totals, which all connections share. The Prometheus client is not used, to keep it out of the start. */
    static final class Counters {
        private final LongAdder errorCount = new LongAdder();
        private final Map<String, Histogram> histogramsByMethod = new ConcurrentHashMap<>(1024);
        private final Map<String, LongAdder> callCountsByUser = new ConcurrentHashMap<>();

        void recordCall(String methodName, String user, long durationNanos, boolean failed) {
            histogramsByMethod.computeIfAbsent(methodName, _ -> new Histogram()).recordDuration(durationNanos);
            LongAdder userCount = callCountsByUser.get(user);
            if (userCount == null) {
                userCount = callCountsByUser.computeIfAbsent(
                        callCountsByUser.size() < MAX_USER_COUNT ? user : OTHER_USERS, _ -> new LongAdder());
            }
            userCount.increment();
            if (failed) {
                errorCount.increment();
            }
        }

        RpcStatistics createSnapshot(int connectionCount) {
            return new RpcStatistics(
                    connectionCount,
                    errorCount.sum(),
                    histogramsByMethod.entrySet().stream()
                            .collect(Collectors.toMap(
                                    Map.Entry::getKey, entry -> entry.getValue().createSnapshot())),
                    callCountsByUser.entrySet().stream()
                            .collect(Collectors.toMap(
                                    Map.Entry::getKey, entry -> entry.getValue().sum())));
        }
    }
}
