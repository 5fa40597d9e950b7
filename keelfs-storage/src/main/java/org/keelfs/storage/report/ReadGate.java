package org.keelfs.storage.report;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.BitSet;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.report.proto.SnapshotVerdict;
import org.keelfs.storage.replica.Replica;

/**
 * Decides which replicas clients may read. A node cannot know what changed while it was away, so a volume is closed
 * until an active server has judged its report, and the replicas that the server rejected stay closed (P4). Thread-safe.
 */
public final class ReadGate {
    private final BitSet judgedVolumes = new BitSet();
    private final Long2LongOpenHashMap rejectedStampsByBlockId = new Long2LongOpenHashMap(0);

    public synchronized boolean isReadable(Replica replica) {
        return judgedVolumes.get(replica.volumeIndex())
                && rejectedStampsByBlockId.getOrDefault(replica.blockId(), -1) != replica.generationStamp();
    }

    synchronized boolean isJudged(int volumeIndex) {
        return judgedVolumes.get(volumeIndex);
    }

    synchronized void markJudged(int volumeIndex) {
        judgedVolumes.set(volumeIndex);
    }

    /** Applies one part of a verdict. Only the first complete verdict on a volume counts. */
    synchronized void applyVerdict(int volumeIndex, SnapshotVerdict verdict) {
        if (verdict.getRejectedBlockIdsCount() != verdict.getRejectedStampsCount()) {
            throw new ProtocolViolationException("verdict has " + verdict.getRejectedBlockIdsCount()
                    + " rejected_block_ids but " + verdict.getRejectedStampsCount() + " rejected_stamps");
        }
        if (judgedVolumes.get(volumeIndex)) {
            return;
        }
        for (int index = 0; index < verdict.getRejectedBlockIdsCount(); index++) {
            rejectedStampsByBlockId.put(verdict.getRejectedBlockIds(index), verdict.getRejectedStamps(index));
        }
        judgedVolumes.set(volumeIndex, verdict.getLast());
    }

    /** Drops the verdict on a replica that has been deleted or replaced. */
    synchronized void clearRejection(long blockId) {
        rejectedStampsByBlockId.remove(blockId);
    }
}
