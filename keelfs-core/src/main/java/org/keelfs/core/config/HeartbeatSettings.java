package org.keelfs.core.config;

import java.time.Duration;

/** The heartbeat settings that both storage nodes and metadata servers read. */
public final class HeartbeatSettings {
    public static final ConfigKey<Duration> INTERVAL = ConfigKey.ofPositiveDuration(
            "storage.heartbeat-interval", "1s", "The time between heartbeats to each metadata server.");

    private HeartbeatSettings() {}
}
