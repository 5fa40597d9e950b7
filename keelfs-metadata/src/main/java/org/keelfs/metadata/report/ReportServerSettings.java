package org.keelfs.metadata.report;

import java.util.List;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.core.report.SlotGroup;

/** How a metadata server receives block reports. */
public final class ReportServerSettings {
    public static final ConfigKey<Integer> CHUNK_WINDOW = ConfigKey.ofInt(
            "report.chunk-window",
            1,
            1,
            256,
            "The full report chunks, of about 50 kB each, that one storage node may send ahead of the server. A larger window costs heap and garbage collection pauses, and helps only on a slow network.");

    public static final ConfigKey<Long> SWEEP_MEMORY = ConfigKey.ofBytes(
            "report.sweep-memory",
            "4GiB",
            0,
            "The most native memory in which a starting metadata server buffers full reports, to apply them by slot range. They take about 2.1 bytes a replica, for a few seconds. The reports that do not fit are applied by volume, which takes several times as much processor time. 0 applies all that way.");

    public static final ConfigKey<Integer> SWEEP_RANGE_BITS = ConfigKey.ofInt(
            "report.sweep-range-bits",
            18,
            1,
            SlotGroup.MAX_RANGE_BITS,
            "Buffered reports are applied in ranges of 2^N block table slots. Each thread needs about 24 bytes of heap a slot. Smaller ranges make reports larger.");

    public static final List<ConfigKey<?>> KEYS = List.of(CHUNK_WINDOW, SWEEP_MEMORY, SWEEP_RANGE_BITS);

    private ReportServerSettings() {}
}
