package org.keelfs.bench.deployment;

import java.util.Map;
import org.keelfs.reference.client.ClientSettings;

/** How the Hadoop clients are configured. */
public enum ClientProfile {
    /** The configuration that KeelFS generates, with its short timeouts and retry intervals. */
    GENERATED,
    /** Hadoop's defaults for a highly available name service. */
    DEFAULT;

    /** Returns the entries of the generated configuration that this profile uses. */
    public Map<String, String> selectSettings(Map<String, String> generatedSettings) {
        return this == DEFAULT ? ClientSettings.selectAddressSettings(generatedSettings) : generatedSettings;
    }
}
