package org.keelfs.metadata.report;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.keelfs.core.report.FullReportChunkCodec;
import org.keelfs.core.report.ReplicaBatch;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.proto.FullReportChunk;
import org.keelfs.core.report.proto.VolumeDigest;

/** The marks of one full report in progress, which tell what to sweep when it ends. */
final class FullBlockReport {
    private final ReplicaDigest receivedDigest = new ReplicaDigest();

    /** The blocks with a change since the full report began, which outranks the full report's entry. */
    private final LongSet changedBlockIds = new LongOpenHashSet(0);

    /** Those of them that the volume holds after their latest change. */
    private final LongSet addedBlockIds = new LongOpenHashSet(0);

    /** Those of them that the full report may list: it was seen to, or the map had them before their first change. */
    private final LongSet outrankedBlockIds = new LongOpenHashSet(0);

    private final List<FullReportChunk> chunks = new ArrayList<>();
    private final boolean sweepable;

    /** Only a {@code sweepable} full report keeps its chunks. In a storm, keeping them all would promote gigabytes. */
    FullBlockReport(boolean sweepable) {
        this.sweepable = sweepable;
    }

    boolean isSweepable() {
        return sweepable;
    }

    LongSet getChangedBlockIds() {
        return changedBlockIds;
    }

    void markChange(long blockId, boolean wasMapped, boolean removed) {
        if (changedBlockIds.add(blockId) && wasMapped) {
            outrankedBlockIds.add(blockId);
        }
        if (removed) {
            addedBlockIds.remove(blockId);
        } else {
            addedBlockIds.add(blockId);
        }
    }

    void markChunk(FullReportChunk chunk, ReplicaBatch entries, ReplicaDigest chunkDigest) {
        receivedDigest.addAll(chunkDigest);
        for (int index = 0; !changedBlockIds.isEmpty() && index < entries.size(); index++) {
            if (changedBlockIds.contains(entries.getBlockId(index))) {
                outrankedBlockIds.add(entries.getBlockId(index));
            }
        }
        if (sweepable) {
            chunks.add(chunk);
        }
    }

    boolean matches(VolumeDigest digest) {
        return receivedDigest.matches(digest);
    }

    /** Returns whether the map, which has {@code mappedReplicaCount} replicas of the volume, may have unmarked ones. */
    boolean needsSweep(long mappedReplicaCount) {
        return mappedReplicaCount != receivedDigest.getReplicaCount() - outrankedBlockIds.size() + addedBlockIds.size();
    }

    /** Removes from {@code blockIds} every block that this sweepable full report or a later change mentions. */
    void removeMarkedBlocks(LongSet blockIds, ReplicaBatch buffer) {
        changedBlockIds.forEach((long blockId) -> blockIds.remove(blockId));
        for (FullReportChunk chunk : chunks) {
            FullReportChunkCodec.decode(chunk, buffer);
            for (int index = 0; index < buffer.size(); index++) {
                blockIds.remove(buffer.getBlockId(index));
            }
        }
    }
}
