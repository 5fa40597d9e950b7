package org.keelfs.hdfs.transfer;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.core.config.Configuration;

/** The settings of a storage node's data transfer port. */
public record TransferSettings(
        int maxConnections,
        int maxPipelines,
        long maxPacketBytes,
        Supplier<Duration> pipelineTimeoutSource,
        Supplier<Duration> idleTimeoutSource,
        boolean syncOnFlush) {
    public static final ConfigKey<Integer> MAX_CONNECTIONS = ConfigKey.ofInt(
            "transfer.max-connections",
            2048,
            1,
            65_536,
            "The reads that a storage node serves at once. At this limit it gets new blocks and reads last, and"
                    + " further reads wait for up to transfer.pipeline-timeout. Clients with few of them may use an eighth more.");
    public static final ConfigKey<Integer> MAX_PIPELINES = ConfigKey.ofInt(
            "transfer.max-pipelines",
            4096,
            1,
            65_536,
            "The blocks that a storage node writes at once, idle ones included. At this limit it gets new blocks and reads last, and"
                    + " further blocks wait for up to transfer.pipeline-timeout. Clients with few of them may use an eighth more.");
    public static final ConfigKey<Long> MAX_PACKET_BYTES = ConfigKey.ofBytes(
            "transfer.max-packet-size",
            "16MiB",
            128 << 10,
            "A larger packet fails its write. It must exceed every client's dfs.client-write-packet-size, and"
                    + " HBase's log sends up to 12 MiB.");
    public static final ConfigKey<Duration> PIPELINE_TIMEOUT = ConfigKey.ofPositiveDuration(
            "transfer.pipeline-timeout",
            "5s",
            "A pipeline member waits this long, and this long again for each member after it, for an answer from a"
                    + " busy next member; a silent one is dropped after 2 s. Clients wait 5 s for each member on top of"
                    + " dfs.client.socket-timeout.");
    public static final ConfigKey<Duration> IDLE_TIMEOUT = ConfigKey.ofPositiveDuration(
            "transfer.idle-timeout",
            "8m",
            "A read or write whose client neither sends nor receives for this long is ended.");

    public static final ConfigKey<Boolean> SYNC_ON_FLUSH = ClusterSettings.SYNC_ON_FLUSH;

    public static final List<ConfigKey<?>> KEYS =
            List.of(MAX_CONNECTIONS, MAX_PIPELINES, MAX_PACKET_BYTES, PIPELINE_TIMEOUT, IDLE_TIMEOUT, SYNC_ON_FLUSH);

    static TransferSettings from(Configuration configuration) {
        return new TransferSettings(
                configuration.get(MAX_CONNECTIONS),
                configuration.get(MAX_PIPELINES),
                configuration.get(MAX_PACKET_BYTES),
                configuration.watch(PIPELINE_TIMEOUT),
                configuration.watch(IDLE_TIMEOUT),
                configuration.get(SYNC_ON_FLUSH));
    }

    Duration pipelineTimeout() {
        return pipelineTimeoutSource.get();
    }

    Duration idleTimeout() {
        return idleTimeoutSource.get();
    }

    /** Members further upstream wait longer, so the member just before a silent one is the one that reports it. */
    Duration getDownstreamTimeout(int downstreamCount) {
        return Duration.ofMillis(pipelineTimeout().toMillis() * (downstreamCount + 1L));
    }
}
