package org.keelfs.hdfs.rpc;

import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.time.Duration;
import java.util.List;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.core.config.Configuration;

/** The settings of the listeners that clients reach without the cluster secret. */
public final class RpcSettings {
    public static final ConfigKey<List<IpSubnetFilterRule>> TRUSTED_NETWORKS = ConfigKey.ofList(
            "access.trusted-networks",
            "",
            "The networks from which clients may use Hadoop RPC and HTTP, besides loopback. Hadoop's simple"
                    + " authentication trusts the user name that a client states, so a node refuses to start on a"
                    + " non-loopback address while this is empty.",
            "networks such as 10.1.0.0/16",
            TrustedNetworks::parseNetwork);

    static final ConfigKey<Long> MAX_REQUEST_SIZE = ConfigKey.ofBytes(
            "rpc.max-request-size", "2MiB", 1024, "A larger Hadoop RPC request closes its connection.");

    static final ConfigKey<Integer> MAX_CALLS_PER_CONNECTION = ConfigKey.ofInt(
            "rpc.max-calls-per-connection",
            64,
            1,
            100_000,
            "A connection with this many unanswered calls is not read, so that one client cannot starve the others.");

    static final ConfigKey<Duration> WAITING_CALL_DELAY = ConfigKey.ofPositiveDuration(
            "rpc.waiting-call-delay",
            "200ms",
            "If a connection at rpc.max-calls-per-connection gets no answer for this long, its calls wait for another"
                    + " process, and no longer count towards that limit.");

    static final ConfigKey<Integer> MAX_CONNECTIONS = ConfigKey.ofInt(
            "rpc.max-connections", 30_000, 1, 1_000_000, "Further Hadoop RPC connections are closed at once.");

    static final ConfigKey<Duration> HANDSHAKE_TIMEOUT = ConfigKey.ofPositiveDuration(
            "rpc.handshake-timeout", "30s", "A Hadoop RPC connection that has not named its user by then is closed.");

    static final ConfigKey<Long> BUFFER_MEMORY = ConfigKey.ofBytes(
            "rpc.buffer-memory",
            "512MiB",
            1 << 20,
            "The memory for unanswered Hadoop RPC requests and unsent responses. One user gets at most half of it, and"
                    + " then waits.");
    static final ConfigKey<Duration> STALL_TIMEOUT = ConfigKey.ofPositiveDuration(
            "rpc.stall-timeout",
            "2s",
            "While a user waits for buffer memory, its connections that take no response for this long are closed.");
    static final ConfigKey<Integer> THREADS = ConfigKey.ofInt(
            "rpc.threads",
            0,
            0,
            1024,
            "The network threads of a metadata server's Hadoop RPC; 0 means a third of the processors, or half of them up to 4.");

    public static final List<ConfigKey<?>> KEYS = List.of(
            TRUSTED_NETWORKS,
            THREADS,
            MAX_REQUEST_SIZE,
            MAX_CALLS_PER_CONNECTION,
            WAITING_CALL_DELAY,
            MAX_CONNECTIONS,
            HANDSHAKE_TIMEOUT,
            BUFFER_MEMORY,
            STALL_TIMEOUT);

    private RpcSettings() {}

    public static RpcLimits getLimits(Configuration configuration) {
        return new RpcLimits(
                (int) Math.min(configuration.get(MAX_REQUEST_SIZE), 1 << 30),
                configuration.get(MAX_CALLS_PER_CONNECTION),
                configuration.get(WAITING_CALL_DELAY),
                configuration.get(MAX_CONNECTIONS),
                configuration.get(HANDSHAKE_TIMEOUT),
                configuration.get(BUFFER_MEMORY),
                configuration.get(STALL_TIMEOUT));
    }

    public static int getThreadCount(Configuration configuration, int processorCount) {
        int configuredCount = configuration.get(THREADS);
        return configuredCount > 0
                ? configuredCount
                : Math.max(Math.ceilDiv(processorCount, 3), Math.min(4, processorCount / 2));
    }
}
