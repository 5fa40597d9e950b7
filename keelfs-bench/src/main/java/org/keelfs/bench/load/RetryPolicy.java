package org.keelfs.bench.load;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.keelfs.core.net.NodeAddress;

/**
 * The servers, timeout and retry delays that a Hadoop HA client takes from its configuration.
 *
 * @param timeoutNanos how long a connection with outstanding calls may be silent
 */
record RetryPolicy(List<NodeAddress> servers, long timeoutNanos, long baseDelayMillis, long maxDelayMillis) {
    static RetryPolicy fromSettings(Map<String, String> settings) {
        List<NodeAddress> servers = new TreeMap<>(settings)
                .entrySet().stream()
                        .filter(setting -> setting.getKey().startsWith("dfs.namenode.rpc-address."))
                        .map(setting -> NodeAddress.parse(setting.getValue()))
                        .toList();
        return new RetryPolicy(
                servers,
                Long.parseLong(settings.getOrDefault("ipc.client.rpc-timeout.ms", "120000")) * 1_000_000,
                Long.parseLong(settings.getOrDefault("dfs.client.failover.sleep.base.millis", "500")),
                Long.parseLong(settings.getOrDefault("dfs.client.failover.sleep.max.millis", "15000")));
    }

    /** Returns the delay before a retry that follows {@code earlierCount} others. The first is immediate. */
    long drawDelayMicros(int earlierCount, RandomGenerator random) {
        long millis = earlierCount == 0 ? 0 : Math.min(baseDelayMillis << Math.min(earlierCount, 30), maxDelayMillis);
        return (long) (millis * 1_000 * (0.5 + random.nextDouble()));
    }
}
