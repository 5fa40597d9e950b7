package org.keelfs.metadata.replication;

/** The order in which blocks are worked on. */
enum RepairPriority {
    ONE_REPLICA,
    TWO_REPLICAS,
    MORE_REPLICAS,
    /** The block has its target, and needs another rack or has replicas to delete. */
    CLEANUP;

    static RepairPriority ofReplicaCount(int replicaCount) {
        return replicaCount <= 1 ? ONE_REPLICA : replicaCount == 2 ? TWO_REPLICAS : MORE_REPLICAS;
    }
}
