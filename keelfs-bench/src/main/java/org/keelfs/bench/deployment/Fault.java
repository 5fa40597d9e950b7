package org.keelfs.bench.deployment;

import java.util.Locale;

/** What happens to the active metadata server in a failover. */
public enum Fault {
    /** SIGKILL. */
    KILL,
    /** SIGSTOP, which is also how a server that has lost power looks to the others. */
    PAUSE,
    /** The server keeps running, but exchanges nothing with clients, journal nodes and storage nodes. */
    CUT_OFF,
    /** The operator hands the active role over. */
    PLANNED;

    /** Returns the name on the command line and in the results. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
