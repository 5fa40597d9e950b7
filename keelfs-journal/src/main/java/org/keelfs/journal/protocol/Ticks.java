package org.keelfs.journal.protocol;

import java.time.Duration;
import org.keelfs.core.config.Configuration;
import org.keelfs.journal.JournalSettings;

/**
 * The unit of the journal's timeouts. A process counts its own ticks instead of reading a clock, so time in which it
 * was paused does not count as another node's silence.
 */
public final class Ticks {
    /** How long a journal node waits for a silent writer. */
    public static final int PER_ELECTION_TIMEOUT = 5;

    /** How long a server waits for a silent node. It is longer, because no other server gains from its giving up. */
    public static final int PER_LINK_TIMEOUT = 2 * PER_ELECTION_TIMEOUT;

    private Ticks() {}

    public static Duration getInterval(Configuration configuration) {
        return configuration.get(JournalSettings.ELECTION_TIMEOUT).dividedBy(PER_ELECTION_TIMEOUT);
    }
}
