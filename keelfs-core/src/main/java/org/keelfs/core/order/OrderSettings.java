package org.keelfs.core.order;

import java.util.List;
import org.keelfs.core.config.ConfigKey;

/** The settings that both ends of an order use. */
public final class OrderSettings {
    public static final ConfigKey<Long> REPAIR_BANDWIDTH = ConfigKey.ofBandwidth(
            "repair.bandwidth-per-node",
            "100MB",
            100_000,
            "The bytes per second that a storage node sends for repair. The same limit applies separately to"
                    + " what it receives, and to what it verifies before a replica is deleted.");

    public static final List<ConfigKey<?>> KEYS = List.of(REPAIR_BANDWIDTH);

    private OrderSettings() {}
}
