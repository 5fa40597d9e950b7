package org.keelfs.storage.volume;

import java.time.Duration;
import java.util.List;
import org.keelfs.core.config.ConfigKey;

/** The settings of a storage node's volumes. */
public final class VolumeSettings {
    public static final ConfigKey<Long> RESERVED_BYTES = ConfigKey.ofBytes(
            "storage.reserved-space",
            "2GiB",
            0,
            "A volume with less free space than this, or than a tenth of its capacity if that is smaller, takes no"
                    + " new replicas. Below twice that amount it empties its trash, oldest first.");
    public static final ConfigKey<Duration> TRASH_RETENTION = ConfigKey.ofDuration(
            "storage.trash-retention", "24h", "How long a deleted replica can be restored, space permitting.");
    public static final ConfigKey<Duration> SCAN_TIMEOUT = ConfigKey.ofPositiveDuration(
            "storage.scan-timeout",
            "10m",
            "A volume whose start-up scan takes longer times out, and the node serves the others.");

    public static final ConfigKey<Duration> DISK_TIMEOUT = ConfigKey.ofPositiveDuration(
            "storage.disk-timeout",
            "10s",
            "A volume on which one operation takes longer is absent until that operation ends. After a tenth of this time"
                    + " it is slow, and new replicas go to other volumes.");

    public static final List<ConfigKey<?>> KEYS = List.of(RESERVED_BYTES, TRASH_RETENTION, SCAN_TIMEOUT, DISK_TIMEOUT);

    private VolumeSettings() {}
}
