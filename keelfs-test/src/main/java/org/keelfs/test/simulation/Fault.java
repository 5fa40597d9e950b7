package org.keelfs.test.simulation;

/** The kinds of fault and operator action. Each seed's {@link Profile} enables a random subset. */
enum Fault {
    CRASH,
    CRASH_ACTIVE_SERVER,
    CRASH_ALL_SERVERS,
    CRASH_DURING_WRITE,
    POWER_LOSS,
    POWER_LOSS_DURING_WRITE,
    POWER_LOSS_OF_JOURNAL,
    POWER_LOSS_EVERYWHERE,
    PAUSE,
    PAUSE_ACTIVE_SERVER,
    /** The active is replaced during a pause, and then runs without hearing of it. */
    PAUSE_PAST_FAILOVER,
    ISOLATION,
    ISOLATION_FROM_JOURNAL,
    ISOLATION_FROM_SERVERS,
    /** A storage node heartbeats, but no client reaches it. */
    DATA_PATH_CUT,
    ONE_WAY_PARTITION,
    /** The active cannot reach some storage nodes, and is then replaced. */
    DELAYED_ORDERS,
    /** The active cannot reach some journal nodes, and is then replaced. */
    DELAYED_APPENDS,
    /** Several storage nodes fail at once, in different ways, and their writers' leases end meanwhile. */
    STORAGE_OUTAGE,
    /** One member of an open block's pipeline loses its replica, and the others fail in different ways. */
    PIPELINE_OUTAGE,
    CONNECTION_RESET,
    /** Some of a node's connections stall in one direction, while the others work. */
    STALLED_CONNECTIONS,
    /** Some of a process's threads stall, while the others run. */
    STALLED_THREADS,
    /** The same on every metadata server, each with its own threads. */
    STALLED_SERVER_THREADS,
    /** One of the active's threads is stuck. */
    STUCK_ACTIVE_THREAD,
    /** The active is cut off from the storage nodes only, or from the clients only. */
    PARTIAL_ISOLATION_OF_ACTIVE,
    /** Every packet of the active is delayed. */
    SLOW_LINK_OF_ACTIVE,
    SLOW_PROCESSOR,
    SLOW_DISK,
    CLOCK_JUMP,
    FULL_DISK,
    EXHAUSTED_DESCRIPTORS,
    FAILED_VOLUME,
    /** Operations on one volume time out, at any point of a replica's update. */
    HUNG_VOLUME,
    /** A replica fails one verification, although its file is intact afterwards. */
    TRANSIENT_REPLICA_DAMAGE,
    CORRUPT_REPLICA,
    EMPTY_STORAGE_DISK,
    OLD_STORAGE_DISK,
    EMPTY_JOURNAL_DISK,
    OLD_JOURNAL_DISK,
    /** A journal node loses its disk while one peer lags, and the peer that does not is then cut off. */
    EMPTY_JOURNAL_DISK_WITH_LAGGING_PEER,
    /** The same with a disk that is a moment old, so that no high-water mark reveals it. */
    OLD_JOURNAL_DISK_WITH_LAGGING_PEER,
    CORRUPT_JOURNAL_DISK,
    EMPTY_SERVER_DISK,
    OLD_SERVER_DISK,
    CORRUPT_SERVER_DISK,
    PLANNED_FAILOVER,
    DECOMMISSION,
    DECLARED_LOSS,
    MAINTENANCE,
    TRASH_RESTORE,
    BALANCER,
    MANUAL_SAFE_MODE,
    /** Every server restarts while a storage node is cut off, and the operator ends their safe mode. */
    MANUAL_SAFE_MODE_LEAVE
}
