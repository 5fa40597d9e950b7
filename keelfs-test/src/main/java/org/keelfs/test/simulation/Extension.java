package org.keelfs.test.simulation;

/** An optional workload of a seed. Any of them can be combined. */
enum Extension {
    /** Journal nodes and metadata servers join and leave. */
    MEMBERS,
    /** Clients and schedules take, read and delete snapshots. */
    SNAPSHOTS,
    /** Gateways compact objects that other clients read and change. */
    COMPACTIONS
}
