package org.keelfs.metadata.namespace.cluster;

/**
 * What client calls need to know about the storage nodes, and to ask of them. Nodes are named by roster index. Unless a method is
 * called thread-safe, it and its callback run on the apply thread. No callback runs within the call that it was passed to.
 */
public record StorageCluster(
        NodeQueries nodes, ReplicaQueries replicas, PipelinePlacement placement, OpenBlockOperations openBlocks) {}
