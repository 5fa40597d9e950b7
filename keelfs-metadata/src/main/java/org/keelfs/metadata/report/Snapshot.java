package org.keelfs.metadata.report;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.keelfs.core.report.ReplicaBatch;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.SnapshotChunkCodec;
import org.keelfs.core.report.proto.SnapshotChunk;
import org.keelfs.core.report.proto.VolumeDigest;

/** The marks of one snapshot in progress, which tell what to sweep when it ends. */
final class Snapshot {
    private final ReplicaDigest receivedDigest = new ReplicaDigest();

    /** The blocks with a change since the snapshot began, which outranks the snapshot's entry. */
    private final LongSet changedBlockIds = new LongOpenHashSet(0);

    /** Those of them that the volume holds after their latest change. */
    private final LongSet addedBlockIds = new LongOpenHashSet(0);

    /** Kept only if the map had older replicas of the volume, which is not so in a cold start. */
    private final List<SnapshotChunk> chunks = new ArrayList<>();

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

    void markChunk(SnapshotChunk chunk, ReplicaDigest chunkDigest) {
        receivedDigest.addAll(chunkDigest);
        if (replacesOlderReplicas) {
            chunks.add(chunk);
        }
    }

    boolean matches(VolumeDigest digest) {
        return receivedDigest.matches(digest);
    }

    /** Returns whether the map, which has {@code mappedReplicaCount} replicas of the volume, has any unmarked one. */
    boolean needsSweep(long mappedReplicaCount, ReplicaBatch buffer) {
        if (!replacesOlderReplicas) {
            return false;
        }
        LongSet outrankedBlockIds = new LongOpenHashSet(0);
        if (!changedBlockIds.isEmpty()) {
            visitEntries(buffer, blockId -> {
                if (changedBlockIds.contains(blockId)) {
                    outrankedBlockIds.add(blockId);
                }
            });
        }
        return mappedReplicaCount != receivedDigest.getReplicaCount() - outrankedBlockIds.size() + addedBlockIds.size();
    }

    /** Removes from {@code blockIds} every block that the snapshot or a later change mentions. */
    void removeMarkedBlocks(LongSet blockIds, ReplicaBatch buffer) {
        changedBlockIds.forEach((long blockId) -> blockIds.remove(blockId));
        visitEntries(buffer, blockIds::remove);
    }

    private void visitEntries(ReplicaBatch buffer, LongConsumer visitor) {
        for (SnapshotChunk chunk : chunks) {
            SnapshotChunkCodec.decode(chunk, buffer);
            for (int index = 0; index < buffer.size(); index++) {
                visitor.accept(buffer.getBlockId(index));
            }
        }
    }
}
