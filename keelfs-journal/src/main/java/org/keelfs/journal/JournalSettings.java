package org.keelfs.journal;

import java.time.Duration;
import java.util.List;
import org.keelfs.core.config.ConfigKey;

/** The settings of journal nodes and of their clients. */
public final class JournalSettings {
    public static final ConfigKey<Duration> ELECTION_TIMEOUT = ConfigKey.ofPositiveDuration(
            "journal.election-timeout",
            "250ms",
            "How long the active metadata server, or one of its threads, may hang before another takes over."
                    + " Heartbeats are sent five times as often. Must be equal on all nodes.");

    public static final ConfigKey<Long> SEGMENT_SIZE = ConfigKey.ofBytes(
            "journal.segment-size", "16MiB", 1024, "The size at which a journal node starts a new log file.");

    public static final ConfigKey<Long> CHECKPOINT_BANDWIDTH = ConfigKey.ofBandwidth(
            "journal.checkpoint-bandwidth",
            "100MB",
            1024,
            "The checkpoint bytes per second that are written to each journal node. More delays its log syncs.");

    public static final List<ConfigKey<?>> KEYS = List.of(ELECTION_TIMEOUT, SEGMENT_SIZE, CHECKPOINT_BANDWIDTH);

    private JournalSettings() {}
}
