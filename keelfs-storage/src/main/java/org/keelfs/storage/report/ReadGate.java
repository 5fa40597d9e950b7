package org.keelfs.storage.report;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.BitSet;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.core.report.proto.FullReportVerdict;
import org.keelfs.core.report.proto.RecheckRequest;
import org.keelfs.core.report.proto.RecheckResult;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaState;

/**
 * Decides which replicas clients may read. A node cannot know what changed while it was away, so a volume is closed
 * until an active server has validated its report, and the replicas that the server rejected stay closed (P4).
 *
 * <p>A rejection can be outdated, or come from a server with old metadata. So each refused read has the active server
 * check the replica again. Thread-safe.
 */
public final class ReadGate {
    private final BitSet validatedVolumes = new BitSet();
    private final Long2LongOpenHashMap rejectedStampsByBlockId = new Long2LongOpenHashMap(0);

    private final LongLinkedOpenHashSet recheckBlockIds = new LongLinkedOpenHashSet(0);
    /** For each volume that is not validated, the stamps of the replicas that this process has finalized, by block id. */
    private final Int2ObjectMap<Long2LongMap> finalizedStampsByVolume = new Int2ObjectOpenHashMap<>(0);

    private Runnable recheckScheduler = () -> {};

    public synchronized boolean isReadable(Replica replica) {
        if (!validatedVolumes.get(replica.volumeIndex())) {
            return replica.state() == ReplicaState.FINALIZED
                    && isExempt(replica.volumeIndex(), replica.blockId(), replica.generationStamp());
        }
        if (rejectedStampsByBlockId.getOrDefault(replica.blockId(), -1) != replica.generationStamp()) {
            return true;
        }
        if (recheckBlockIds.isEmpty()) {
            recheckScheduler.run();
        }
        if (recheckBlockIds.size() < ReportProtocols.MAX_MESSAGE_CHANGE_COUNT) {
            recheckBlockIds.add(replica.blockId());
        }
        return false;
    }

    /** Sets what arranges a later call of {@link #takeRecheckRequest}. */
    synchronized void setRecheckScheduler(Runnable scheduler) {
        recheckScheduler = scheduler;
    }

    /** Has every rejected replica checked again. An accepted restore makes some of them current. */
    public synchronized void recheckAllRejections() {
        if (recheckBlockIds.isEmpty() && !rejectedStampsByBlockId.isEmpty()) {
            recheckScheduler.run();
        }
        recheckBlockIds.addAll(rejectedStampsByBlockId.keySet());
    }

    synchronized RecheckRequest takeRecheckRequest() {
        RecheckRequest.Builder request = RecheckRequest.newBuilder();
        while (!recheckBlockIds.isEmpty() && request.getBlockIdsCount() < ReportProtocols.MAX_MESSAGE_CHANGE_COUNT) {
            request.addBlockIds(recheckBlockIds.removeFirstLong());
        }
        if (!recheckBlockIds.isEmpty()) {
            recheckScheduler.run();
        }
        return request.build();
    }

    synchronized void applyRecheckResult(RecheckResult result) {
        if (result.getCurrentBlockIdsCount() != result.getCurrentStampsCount()) {
            throw new ProtocolViolationException("recheck result has " + result.getCurrentBlockIdsCount()
                    + " current_block_ids but " + result.getCurrentStampsCount() + " current_stamps");
        }
        for (int index = 0; index < result.getCurrentBlockIdsCount(); index++) {
            rejectedStampsByBlockId.remove(result.getCurrentBlockIds(index), result.getCurrentStamps(index));
        }
    }

    public synchronized boolean isValidated(int volumeIndex) {
        return validatedVolumes.get(volumeIndex);
    }

    synchronized void markValidated(int volumeIndex) {
        validatedVolumes.set(volumeIndex);
        finalizedStampsByVolume.remove(volumeIndex);
    }

    synchronized void closeVolume(int volumeIndex) {
        validatedVolumes.clear(volumeIndex);
        finalizedStampsByVolume.remove(volumeIndex);
    }

    /** Applies one part of a verdict. Only the first complete verdict since a volume's scan counts. */
    synchronized void applyVerdict(int volumeIndex, FullReportVerdict verdict) {
        if (verdict.getRejectedBlockIdsCount() != verdict.getRejectedStampsCount()) {
            throw new ProtocolViolationException("verdict has " + verdict.getRejectedBlockIdsCount()
                    + " rejected_block_ids but " + verdict.getRejectedStampsCount() + " rejected_stamps");
        }
        if (validatedVolumes.get(volumeIndex)) {
            return;
        }
        for (int index = 0; index < verdict.getRejectedBlockIdsCount(); index++) {
            long blockId = verdict.getRejectedBlockIds(index);
            if (!isExempt(volumeIndex, blockId, verdict.getRejectedStamps(index))) {
                rejectedStampsByBlockId.put(blockId, verdict.getRejectedStamps(index));
            }
        }
        if (verdict.getLast()) {
            markValidated(volumeIndex);
        }
    }

    /**
     * Exempts {@code replica} from its volume's verdict, for which the server may still see it as open. It was written during this
     * process, like one that is finalized after the verdict. So it is served without waiting for the verdict.
     */
    synchronized void recordFinalization(Replica replica) {
        if (!validatedVolumes.get(replica.volumeIndex())) {
            finalizedStampsByVolume
                    .computeIfAbsent(replica.volumeIndex(), _ -> new Long2LongOpenHashMap())
                    .put(replica.blockId(), replica.generationStamp());
        }
    }

    private boolean isExempt(int volumeIndex, long blockId, long stamp) {
        Long2LongMap finalizedStamps = finalizedStampsByVolume.getOrDefault(volumeIndex, Long2LongMaps.EMPTY_MAP);
        return finalizedStamps.getOrDefault(blockId, -1) == stamp;
    }

    /** Drops the verdict on a replica that has been deleted or replaced. */
    synchronized void clearRejection(long blockId) {
        rejectedStampsByBlockId.remove(blockId);
    }
}
