package org.keelfs.metadata.namespace.cluster;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.recovery.ReplicaVerifier;
import org.keelfs.metadata.safemode.SafeMode;

/** The {@link ReplicaQueries} of a running, active server. */
public record LiveReplicaQueries(
        VolumeAccounting accounting,
        SafeMode safeMode,
        ReplicaLocations locations,
        LongFunction<IntList> deletingNodesByBlockId,
        LongPredicate awaitedBlocks,
        ReplicaVerifier verifier)
        implements ReplicaQueries {
    @Override
    public @Nullable String findSafeModeReason() {
        return safeMode.isOn() ? safeMode.getStatus().describe() : null;
    }

    @Override
    public boolean isRollbackPending() {
        return safeMode.isRollbackJournaled();
    }

    @Override
    public boolean hasUnaccountedVolume() {
        return accounting.hasUnaccountedVolume();
    }

    @Override
    public boolean isSafeModeEndingSoon() {
        return safeMode.isEndingSoon();
    }

    @Override
    public int[] getCurrentNodes(long blockId) {
        return locations.getCurrentNodes(blockId);
    }

    @Override
    public int[] sampleCurrentNodes(long blockId, int rotation, int maxCount) {
        return locations.sampleCurrentNodes(blockId, rotation, maxCount);
    }

    @Override
    public boolean isReplicaInService(long blockId, int nodeIndex) {
        return locations.getReplicas(blockId).stream()
                .anyMatch(classified -> classified.nodeIndex() == nodeIndex
                        && classified.verdict() == Verdict.CURRENT
                        && !accounting.isOutOfService(classified.replica().volumeIndex()));
    }

    @Override
    public IntList getDeletingNodes(long blockId) {
        return deletingNodesByBlockId.apply(blockId);
    }

    @Override
    public boolean hasAwaitedNode(long blockId) {
        return awaitedBlocks.test(blockId);
    }

    @Override
    public int countFinalizedReplicas(BlockVersion block) {
        return locations.countFinalizedNodes(block.blockId(), block.generation(), block.length());
    }

    @Override
    public List<ClassifiedReplica> getReportedReplicas(long blockId) {
        return locations.getReplicas(blockId);
    }

    @Override
    public void verifyReplica(BlockVersion block, int nodeIndex) {
        if (!safeMode.isOn()) {
            verifier.verifyReplica(block.toReplicaVersion(), nodeIndex);
        }
    }
}
