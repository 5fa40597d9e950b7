package org.keelfs.metadata.block;

/** A reported replica, the node that holds it, and the verdict on it when it was read. */
public record ClassifiedReplica(Replica replica, int nodeIndex, Verdict verdict) {}
