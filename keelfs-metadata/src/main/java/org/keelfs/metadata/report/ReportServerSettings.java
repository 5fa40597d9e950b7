package org.keelfs.metadata.report;

import java.util.List;
import org.keelfs.core.config.ConfigKey;

/** How a metadata server receives block reports. */
public final class ReportServerSettings {
    public static final ConfigKey<Integer> CHUNK_WINDOW = ConfigKey.ofInt(
            "report.chunk-window",
            1,
            1,
            256,
            "The full report chunks, of about 50 kB each, that one storage node may send ahead of the server. A larger window costs heap and garbage collection pauses, and helps only on a slow network.");

    public static final List<ConfigKey<?>> KEYS = List.of(CHUNK_WINDOW);

    private ReportServerSettings() {}
}
