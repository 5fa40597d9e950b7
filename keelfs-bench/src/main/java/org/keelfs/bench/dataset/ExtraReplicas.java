package org.keelfs.bench.dataset;

/** The replicas that a dataset has beyond the usual three of each block. */
public enum ExtraReplicas {
    NONE,

    /** Each replica in the first {@link #COPIED_RACK_COUNT} racks has a copy in another rack, as after their repair. */
    RACK_COPIES,

    /** A tenth of the files have replication 10. */
    REPLICATION_10;

    public static final int COPIED_RACK_COUNT = 3;

    /** The racks that ten replicas of a block need. */
    static final int MIN_RACK_COUNT = 10;
}
