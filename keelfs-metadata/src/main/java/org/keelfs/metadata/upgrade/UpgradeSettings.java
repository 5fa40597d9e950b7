package org.keelfs.metadata.upgrade;

import java.util.List;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.core.version.FeatureVersion;

/** The version at which a file system starts. */
public final class UpgradeSettings {
    public static final ConfigKey<Integer> INITIAL_FEATURE_VERSION = ConfigKey.ofInt(
            "upgrade.initial-feature-version",
            FeatureVersion.NEWEST,
            FeatureVersion.OLDEST_RUNNING,
            FeatureVersion.NEWEST,
            "The feature version of a new file system. Lower it to rehearse an upgrade. It has no effect after the first start.");

    public static final List<ConfigKey<?>> KEYS = List.of(INITIAL_FEATURE_VERSION);

    private UpgradeSettings() {}
}
