package org.keelfs.bench.deployment;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How the Hadoop clients are configured. */
public enum ClientProfile {
    /** The configuration that KeelFS generates, with its short timeouts and retry intervals. */
    GENERATED,
    /** Hadoop's defaults for a highly available name service. */
    DEFAULT;

    private static final List<String> ADDRESS_KEY_PREFIXES = List.of(
            "fs.defaultFS",
            "dfs.nameservices",
            "dfs.ha.namenodes.",
            "dfs.namenode.rpc-address.",
            "dfs.client.failover.proxy.provider.");

    /** Returns the entries of the generated configuration that this profile uses. */
    public Map<String, String> selectSettings(Map<String, String> generatedSettings) {
        Map<String, String> settings = new HashMap<>(generatedSettings);
        if (this == DEFAULT) {
            settings.keySet().removeIf(key -> ADDRESS_KEY_PREFIXES.stream().noneMatch(key::startsWith));
        }
        return settings;
    }
}
