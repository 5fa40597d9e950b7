package org.keelfs.metadata.safemode;

import java.time.Duration;
import java.util.List;
import org.keelfs.core.config.ConfigKey;

/** When a starting server leaves safe mode. */
public final class SafeModeSettings {
    public static final ConfigKey<Double> THRESHOLD = ConfigKey.ofDouble(
            "safemode.threshold",
            0.999,
            0,
            1,
            "The fraction of closed blocks that must have a current replica reported before safe mode ends.");

    public static final ConfigKey<Duration> GRACE_PERIOD = ConfigKey.ofDuration(
            "safemode.grace-period",
            "2s",
            "How long safe mode lasts after the threshold is reached, while a volume has not reported. Safety does not depend on it.");

    public static final ConfigKey<Duration> SHORT_GRACE_PERIOD = ConfigKey.ofPositiveDuration(
            "safemode.short-grace-period",
            "200ms",
            "The grace period once every volume has reported or been declared lost, unless `safemode.grace-period` is shorter.");

    public static final List<ConfigKey<?>> KEYS = List.of(THRESHOLD, GRACE_PERIOD, SHORT_GRACE_PERIOD);

    private SafeModeSettings() {}
}
