package org.keelfs.metadata.namespace.write;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.lease.LeaseRenewals;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.cluster.StorageCluster;

/**
 * Finds open blocks whose writers do not replace lost members. Repair skips open blocks, so they must be closed. A stream
 * has no pipeline before an append's first byte and at a block boundary, Rust replaces a member only when it writes, and Go never.
 * It also finds appends that stay unreadable until their recovery.
 */
final class IdleBlockMonitor {
    /** Outlasts the delay between the incremental reports of a block's members. */
    private static final long MIN_DURATION_NANOS = Duration.ofSeconds(5).toNanos();

    /** The same for the open replicas of a Go writer. It has a margin for reports that lag. */
    private static final long MIN_FAILED_DURATION_NANOS = Duration.ofSeconds(20).toNanos();

    /** The same for other open replicas. It outlasts the 30 s between an idle Java stream's heartbeats, and its pipeline recovery. */
    private static final long MIN_OPEN_DURATION_NANOS = Duration.ofMinutes(2).toNanos();

    private final FileBlocks blocks;
    private final StorageCluster cluster;
    private final LeaseRenewals renewals;
    private final Clock clock;
    private final Long2LongMap firstSeenNanosByBlockId = new Long2LongOpenHashMap();

    /** The last issued stamp of each of those blocks. A writer that gets another is replacing the member, and its timeout starts again. */
    private final Long2LongMap issuedStampsByBlockId = new Long2LongOpenHashMap();

    /** The first probe of the members after each block's timeout. */
    private final Long2LongMap probeNumbersByBlockId = new Long2LongOpenHashMap();

    IdleBlockMonitor(FileBlocks blocks, StorageCluster cluster, LeaseRenewals renewals, Clock clock) {
        this.blocks = blocks;
        this.cluster = cluster;
        this.renewals = renewals;
        this.clock = clock;
    }

    /** Examines the open block of {@code lease}, and returns whether it must be closed: by a lease recovery, unless it has {@link #findIdleLength}. */
    boolean checkNeedsRecovery(Lease lease) {
        long blockId = blocks.findOpenBlock(lease.getInode());
        OptionalLong timeoutNanos = blockId == 0 ? OptionalLong.empty() : findTimeoutNanos(lease, blockId);
        if (timeoutNanos.isEmpty()) {
            forgetBlock(blockId);
            return false;
        }
        long nowNanos = clock.nowNanos();
        long issuedStamp = blocks.getLastIssuedGeneration(blockId);
        if (issuedStampsByBlockId.put(blockId, issuedStamp) != issuedStamp) {
            firstSeenNanosByBlockId.put(blockId, nowNanos);
        }
        // A writer can replace a member only while the server takes its calls.
        long elapsedNanos = Math.min(nowNanos - firstSeenNanosByBlockId.get(blockId), renewals.getAvailableNanos());
        if (elapsedNanos < timeoutNanos.getAsLong()) {
            probeNumbersByBlockId.remove(blockId);
            return false;
        }
        return confirmReports(blockId);
    }

    /**
     * Returns the length at which the open block can be closed without the loss of its lease, or 0. Hadoop's client is done with a full
     * block, and asks for a new stamp before it appends to another. A stamp that is issued already could still reach the replicas.
     */
    long findIdleLength(Lease lease, long blockSize) {
        long blockId = blocks.findOpenBlock(lease.getInode());
        long stamp = blocks.getVersion(blockId).generation();
        List<ClassifiedReplica> survivors =
                cluster.openBlocks().findSurvivingReplicas(blockId, blocks.getMembers(blockId));
        if (!ClientProfile.identifyWriter(lease.getClientName()).usesHadoopLibrary()
                || blocks.getLastIssuedGeneration(blockId) != stamp
                || blocks.wasOpenAtBackup(blockId)
                || survivors.size() < Math.max(2, lease.getMinReplicaCount())) {
            return 0;
        }
        long length = survivors.getFirst().replica().length();
        boolean isUnusedAppend = length == lease.getSavedBlockLength() && length == blocks.getLength(blockId);
        boolean areFinalized = survivors.stream()
                .map(ClassifiedReplica::replica)
                .allMatch(replica -> replica.isFinalized() && replica.stamp() == stamp && replica.length() == length);
        return areFinalized && (isUnusedAppend || (length == blockSize && length >= blocks.getLength(blockId)))
                ? length
                : 0;
    }

    /** No timeout can tell a lost replica from a stalled report stream, so this returns true only once the members have answered a probe. */
    private boolean confirmReports(long blockId) {
        int[] members = blocks.getMembers(blockId);
        if (probeNumbersByBlockId.containsKey(blockId)
                && cluster.openBlocks().haveAnsweredProbe(members, probeNumbersByBlockId.get(blockId))) {
            return true;
        }
        // The probe is repeated, because the members can change.
        probeNumbersByBlockId.putIfAbsent(blockId, cluster.openBlocks().sendProbe(members));
        return false;
    }

    private void forgetBlock(long blockId) {
        firstSeenNanosByBlockId.remove(blockId);
        issuedStampsByBlockId.remove(blockId);
        probeNumbersByBlockId.remove(blockId);
    }

    void restartTimeouts() {
        firstSeenNanosByBlockId.clear();
        issuedStampsByBlockId.clear();
        probeNumbersByBlockId.clear();
    }

    long[] getBlockIds() {
        return firstSeenNanosByBlockId.keySet().toLongArray();
    }

    void removeIfClosed(long blockId) {
        if (blocks.findWrittenFile(blockId) == 0) {
            forgetBlock(blockId);
        }
    }

    /** Returns how long the block's state must last before it is closed, or nothing if that state needs no recovery. */
    private OptionalLong findTimeoutNanos(Lease lease, long blockId) {
        int[] members = blocks.getMembers(blockId);
        List<ClassifiedReplica> survivors = cluster.openBlocks().findSurvivingReplicas(blockId, members);
        if (!survivors.isEmpty() && isPipelineWorking(blockId, members, survivors)) {
            return OptionalLong.empty();
        }
        boolean finalized =
                survivors.stream().allMatch(survivor -> survivor.replica().isFinalized());
        if (finalized && survivors.size() == 1) {
            return OptionalLong.of(MIN_DURATION_NANOS);
        }
        ClientProfile profile = ClientProfile.identifyWriter(lease.getClientName());
        boolean mustStayOpen = finalized && profile.usesHadoopLibrary() && needsOpenBlock(lease, blockId);
        if ((!survivors.isEmpty() && !mustStayOpen)
                || (lease.getSavedBlockLength() > 0
                        && profile.mayAppendWithoutNewStamp()
                        && cluster.openBlocks().needsRecoveryForReaders(blockId, members))) {
            return OptionalLong.of(profile.canRecoverPipeline() ? MIN_OPEN_DURATION_NANOS : MIN_FAILED_DURATION_NANOS);
        }
        return OptionalLong.empty();
    }

    /** Returns whether a Java stream without a pipeline may be healthy, and would lose its lease if its block were closed. */
    private boolean needsOpenBlock(Lease lease, long blockId) {
        return !blocks.isAtLeast(FeatureVersion.IDLE_BLOCK_CLOSES)
                || (blocks.getLastIssuedGeneration(blockId)
                                == blocks.getVersion(blockId).generation()
                        && findIdleLength(lease, blocks.getBlockSize(lease.getInode())) == 0);
    }

    /** A member that is cut off only from the metadata servers can be declared lost, and still store every packet. */
    private boolean isPipelineWorking(long blockId, int[] members, List<ClassifiedReplica> survivors) {
        return Arrays.stream(members)
                .allMatch(node -> survivors.stream().anyMatch(survivor -> survivor.nodeIndex() == node)
                        ? cluster.openBlocks().hasConnectedWriter(node, blockId)
                        : cluster.nodes().isSilent(node));
    }
}
