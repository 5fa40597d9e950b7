package org.keelfs.storage.replica;

/** A deleted replica that can still be restored, with the wall-clock time of its deletion. */
public record TrashedReplica(Replica replica, long deletedAtMillis) {}
