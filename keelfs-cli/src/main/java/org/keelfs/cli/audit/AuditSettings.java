package org.keelfs.cli.audit;

import java.util.List;
import org.keelfs.core.config.ConfigKey;

/** The settings of the file audit log. */
public final class AuditSettings {
    public static final ConfigKey<Long> MAX_SIZE = ConfigKey.ofBytes(
            "audit.max-size",
            "2GiB",
            0,
            "The disk space of a metadata server's file audit log, beyond which its oldest files are deleted. 0 turns the log off.");

    /**
     * Shows who read what. It is off because reads are nine tenths of all calls, and would shorten the history of changes
     * tenfold. Turn it on where access to data must be accounted for (journal/0492).
     */
    static final ConfigKey<Boolean> READS = ConfigKey.ofBoolean(
            "audit.reads",
            false,
            "Whether the file audit log also records successful opens, listings and stats. Changes and denials need no setting.");

    public static final List<ConfigKey<?>> KEYS = List.of(MAX_SIZE, READS);

    private AuditSettings() {}
}
