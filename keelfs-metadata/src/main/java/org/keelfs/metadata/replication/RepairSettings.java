package org.keelfs.metadata.replication;

import java.util.List;
import org.keelfs.core.config.ConfigKey;

/** The settings of the repair scheduler. */
public final class RepairSettings {
    public static final ConfigKey<Integer> COPIES_PER_NODE = ConfigKey.ofInt(
            "repair.copies-per-node",
            4,
            1,
            8,
            "The repair copies of large blocks that a storage node sends at a time, and separately that it receives."
                    + " Smaller ones run up to 256 at a time.");

    public static final List<ConfigKey<?>> KEYS = List.of(COPIES_PER_NODE);

    private RepairSettings() {}
}
