package org.keelfs.bench.load;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.reference.client.ClientSettings;

/**
 * The servers, timeout and retry delays that a Hadoop HA client takes from its configuration.
 *
 * @param timeoutNanos how long a connection with outstanding calls may be silent
 */
record RetryPolicy(
        List<NodeAddress> servers,
        long timeoutNanos,
        long connectTimeoutNanos,
        long baseDelayMillis,
        long maxDelayMillis,
        int maxFailoverCount,
        int maxRetryCount) {
    static RetryPolicy fromSettings(Map<String, String> settings) {
        List<NodeAddress> servers = ClientSettings.getAddresses(settings).stream()
                .map(NodeAddress::parse)
                .toList();
        return new RetryPolicy(
                servers,
                Long.parseLong(settings.getOrDefault("ipc.client.rpc-timeout.ms", "120000")) * 1_000_000,
                Long.parseLong(settings.getOrDefault("ipc.client.connect.timeout", "20000")) * 1_000_000,
                Long.parseLong(settings.getOrDefault("dfs.client.failover.sleep.base.millis", "500")),
                Long.parseLong(settings.getOrDefault("dfs.client.failover.sleep.max.millis", "15000")),
                Integer.parseInt(settings.getOrDefault("dfs.client.failover.max.attempts", "15")),
                Integer.parseInt(settings.getOrDefault("dfs.client.retry.max.attempts", "10")));
    }

    /** Returns the delay before a retry that follows {@code earlierCount} others. The first is immediate. */
    long drawDelayMicros(int earlierCount, RandomGenerator random) {
        long millis = earlierCount == 0 ? 0 : Math.min(baseDelayMillis << Math.min(earlierCount, 30), maxDelayMillis);
        return (long) (millis * 1_000 * (0.5 + random.nextDouble()));
    }
}
