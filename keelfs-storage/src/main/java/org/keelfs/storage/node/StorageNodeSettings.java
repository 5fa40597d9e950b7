package org.keelfs.storage.node;

import java.time.Duration;
import java.util.List;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.core.config.HeartbeatSettings;

/** The settings of a storage node's control plane. */
public final class StorageNodeSettings {
    public static final ConfigKey<Duration> HEARTBEAT_INTERVAL = HeartbeatSettings.INTERVAL;

    public static final ConfigKey<Duration> DIGEST_INTERVAL = ConfigKey.ofPositiveDuration(
            "storage.digest-interval",
            "10m",
            "The time between comparisons of a volume's inventory with each metadata server's view of it.");

    public static final ConfigKey<Duration> SCRUB_INTERVAL = ConfigKey.ofPositiveDuration(
            "storage.scrub-interval",
            "7d",
            "The pause between two passes of the scrubber, which verifies the checksums of every replica.");

    public static final ConfigKey<Long> SCRUB_BANDWIDTH = ConfigKey.ofBandwidth(
            "storage.scrub-bandwidth", "24MB", 1_000, "The bytes per second that a node's scrubber reads.");

    public static final ConfigKey<Boolean> LOG_REPLICA_CHANGES = ConfigKey.ofBoolean(
            "storage.log-replica-changes",
            false,
            "Logs the whole inventory at start and every change to it, for checking a run afterwards. It is off"
                    + " because it writes a line for each replica.");

    public static final List<ConfigKey<?>> KEYS =
            List.of(HEARTBEAT_INTERVAL, DIGEST_INTERVAL, SCRUB_INTERVAL, SCRUB_BANDWIDTH, LOG_REPLICA_CHANGES);

    private StorageNodeSettings() {}
}
