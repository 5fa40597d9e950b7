package org.keelfs.metadata.membership;

import java.time.Duration;
import java.util.List;
import org.keelfs.core.config.ConfigKey;

/** How long storage nodes may stay away. */
public final class MembershipSettings {
    public static final ConfigKey<Duration> SILENCE_TIMEOUT = ConfigKey.ofPositiveDuration(
            "membership.silence-timeout",
            "10s",
            "A node without a heartbeat for this long is silent: it gets no new blocks and is listed last for reads.");

    public static final ConfigKey<Duration> ABSENCE_TIMEOUT = ConfigKey.ofPositiveDuration(
            "membership.absence-timeout",
            "10m",
            "A node or volume that is absent on its own for this long is declared lost, and its blocks are repaired.");

    public static final ConfigKey<Duration> CORRELATED_ABSENCE_TIMEOUT = ConfigKey.ofPositiveDuration(
            "membership.correlated-absence-timeout",
            "60m",
            "The timeout of nodes that are absent together, and of a node that heartbeats but has not reported.");

    public static final List<ConfigKey<?>> KEYS = List.of(SILENCE_TIMEOUT, ABSENCE_TIMEOUT, CORRELATED_ABSENCE_TIMEOUT);

    private MembershipSettings() {}
}
