package org.keelfs.metadata.replication;

import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.metadata.membership.RosterVolume;

/** A copy of a block to {@code target}, after which a trim deletes its replica on {@code source}. */
record ReplicaMove(ReplicaVersion version, RosterVolume source, RosterVolume target) {}
