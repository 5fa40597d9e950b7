package org.keelfs.bench.deployment;

/** What happens to the active metadata server in a failover. */
public enum Fault {
    /** SIGKILL. */
    KILL,
    /** SIGSTOP, which is also how a server that has lost power or its whole network looks to the others. */
    PAUSE,
    /** The operator hands the active role over. */
    PLANNED
}
