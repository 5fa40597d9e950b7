package org.keelfs.journal;

import java.time.Duration;
import java.util.List;
import org.keelfs.core.config.ConfigKey;

/** The settings of journal nodes and of their clients. */
public final class JournalSettings {
    public static final ConfigKey<Duration> ELECTION_TIMEOUT = ConfigKey.ofPositiveDuration(
            "journal.election-timeout",
            "500ms",
            "How long the active metadata server may be silent before an election starts. Heartbeats are sent ten"
                    + " times as often. Must be equal on all nodes.");

    public static final ConfigKey<Duration> ADMISSION_TIMEOUT = ConfigKey.ofPositiveDuration(
            "journal.admission-timeout",
            "1s",
            "How long a restarted journal node waits to be compared with the others, if one of them is unreachable,"
                    + " before its own disk and the high-water marks are trusted.");

    public static final ConfigKey<Long> SEGMENT_SIZE = ConfigKey.ofBytes(
            "journal.segment-size", "16MiB", 1024, "The size at which a journal node starts a new log file.");

    public static final ConfigKey<Long> CHECKPOINT_BANDWIDTH = ConfigKey.ofBytes(
            "journal.checkpoint-bandwidth",
            "200MB",
            1024,
            "The checkpoint bytes per second that are written to each journal node.");

    public static final List<ConfigKey<?>> KEYS =
            List.of(ELECTION_TIMEOUT, ADMISSION_TIMEOUT, SEGMENT_SIZE, CHECKPOINT_BANDWIDTH);

    private JournalSettings() {}
}
