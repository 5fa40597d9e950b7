package org.keelfs.metadata.report;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongPredicate;
import org.keelfs.core.report.ReplicaBatch;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.proto.VolumeDigest;

/** The marks of one snapshot in progress, which tell what to sweep when it ends. */
final class Snapshot {
    private final ReplicaDigest receivedDigest = new ReplicaDigest();

    /** The blocks with a change since the snapshot began, which outranks the snapshot's entry. */
    private final LongSet changedBlockIds = new LongOpenHashSet(0);

    /** Those of them that the volume holds after their latest change. */
    private final LongSet addedBlockIds = new LongOpenHashSet(0);

    /** The entries' ids, kept only if the map had older replicas of the volume, which is not so in a cold start. */
    private final LongArrayList markedBlockIds = new LongArrayList(0);

    private final boolean replacesOlderReplicas;

    Snapshot(boolean replacesOlderReplicas) {
        this.replacesOlderReplicas = replacesOlderReplicas;
    }

    LongSet getChangedBlockIds() {
        return changedBlockIds;
    }

    void markChange(long blockId, boolean removed) {
        changedBlockIds.add(blockId);
        if (removed) {
            addedBlockIds.remove(blockId);
        } else {
            addedBlockIds.add(blockId);
        }
    }

    void markChunk(ReplicaBatch batch, ReplicaDigest batchDigest) {
        receivedDigest.addAll(batchDigest);
        for (int index = 0; replacesOlderReplicas && index < batch.size(); index++) {
            markedBlockIds.add(batch.getBlockId(index));
        }
    }

    boolean matches(VolumeDigest digest) {
        return receivedDigest.matches(digest);
    }

    /** Returns whether the map, which has {@code mappedReplicaCount} replicas of the volume, has any unmarked one. */
    boolean needsSweep(long mappedReplicaCount) {
        return replacesOlderReplicas
                && mappedReplicaCount
                        != addedBlockIds.size()
                                + markedBlockIds
                                        .longStream()
                                        .filter(blockId -> !changedBlockIds.contains(blockId))
                                        .count();
    }

    /** Returns the test for a block that neither the snapshot nor a later change mentions. */
    LongPredicate createUnmarkedFilter() {
        LongSet marked = new LongOpenHashSet(markedBlockIds);
        return blockId -> !marked.contains(blockId) && !changedBlockIds.contains(blockId);
    }
}
