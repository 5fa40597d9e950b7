package org.keelfs.storage.replica;

/** A deleted replica that can still be restored, with the wall-clock time of its deletion and its name in the trash. */
public record TrashedReplica(Replica replica, long deletedAtMillis, String fileName) {}
