package org.keelfs.metadata.namespace.location;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.placement.BlockPlacement;
import org.keelfs.metadata.placement.NodeHealth;
import org.keelfs.metadata.proto.ServiceState;
import org.keelfs.metadata.recovery.BlockRecovery;
import org.keelfs.metadata.recovery.PrefixCopier;
import org.keelfs.metadata.recovery.RecoveryOutcome;
import org.keelfs.metadata.recovery.RecoveryRequest;
import org.keelfs.metadata.recovery.ReplicaVerifier;
import org.keelfs.metadata.safemode.SafeMode;

/** The {@link StorageCluster} of a running, active server. */
public final class LiveStorageCluster implements StorageCluster {
    /** A location, valid for as long as the roster holds the same instance of the node. */
    private record CachedLocation(RosterNode node, NodeLocation location) {}

    private final Roster roster;
    private final Liveness liveness;
    private final VolumeAccounting accounting;
    private final SafeMode safeMode;
    private final ReplicaLocations locations;
    private final BlockPlacement placement;
    private final NodeHealth health;
    private final BlockRecovery recovery;
    private final LongFunction<IntList> deletingNodesByBlockId;
    private final LongPredicate awaitedBlocks;
    private final BiPredicate<Long, Runnable> appendHolder;
    private final PrefixCopier prefixCopier;
    private final ReplicaVerifier verifier;
    /** By node index. Threads race on it without harm: an entry is immutable, and a lost one is made again. */
    private volatile @Nullable CachedLocation[] cachedLocations = {};

    public LiveStorageCluster(
            Roster roster,
            Liveness liveness,
            VolumeAccounting accounting,
            SafeMode safeMode,
            ReplicaLocations locations,
            BlockPlacement placement,
            NodeHealth health,
            BlockRecovery recovery,
            LongFunction<IntList> deletingNodesByBlockId,
            LongPredicate awaitedBlocks,
            BiPredicate<Long, Runnable> appendHolder,
            PrefixCopier prefixCopier,
            ReplicaVerifier verifier) {
        this.roster = roster;
        this.liveness = liveness;
        this.accounting = accounting;
        this.safeMode = safeMode;
        this.locations = locations;
        this.placement = placement;
        this.health = health;
        this.recovery = recovery;
        this.deletingNodesByBlockId = deletingNodesByBlockId;
        this.awaitedBlocks = awaitedBlocks;
        this.appendHolder = appendHolder;
        this.prefixCopier = prefixCopier;
        this.verifier = verifier;
    }

    @Override
    public @Nullable String findSafeModeReason() {
        return safeMode.isOn() ? safeMode.getStatus().describe() : null;
    }

    @Override
    public boolean hasUnaccountedVolume() {
        return accounting.hasUnaccountedVolume();
    }

    @Override
    public ServiceState getServiceState(int nodeIndex) {
        return roster.getNode(nodeIndex).serviceState();
    }

    @Override
    public boolean isSafeModeEndingSoon() {
        return safeMode.isEndingSoon();
    }

    @Override
    public int findNode(String name) {
        RosterNode node = roster.findNode(name);
        return node == null ? -1 : node.index();
    }

    @Override
    public NodeLocation getLocation(int nodeIndex) {
        RosterNode node = roster.getNode(nodeIndex);
        @Nullable CachedLocation[] cache = cachedLocations;
        if (nodeIndex >= cache.length) {
            cache = Arrays.copyOf(cache, roster.getNodeCount());
            cachedLocations = cache;
        }
        CachedLocation cached = cache[nodeIndex];
        if (cached == null || cached.node() != node) {
            NodeAddress address = node.address();
            cached = new CachedLocation(
                    node,
                    new NodeLocation(
                            node.name(),
                            address.host(),
                            address.getPort(Port.MAIN),
                            address.getPort(Port.DATANODE_RPC),
                            node.rack()));
            cache[nodeIndex] = cached;
        }
        return cached.location();
    }

    @Override
    public boolean isSilent(int nodeIndex) {
        return !liveness.isResponsive(nodeIndex);
    }

    @Override
    public boolean isSuspected(int nodeIndex) {
        return health.findSuspicion(nodeIndex) != null;
    }

    @Override
    public String getIpAddress(int nodeIndex) {
        return health.getIpAddress(nodeIndex);
    }

    @Override
    public void recordAbandonedPipeline(int[] members) {
        health.recordAbandonedPipeline(members);
    }

    @Override
    public void recordPipelineChange(int[] oldMembers, int[] newMembers) {
        health.recordPipelineChange(oldMembers, newMembers);
    }

    @Override
    public long getProcessStartNanos(int nodeIndex) {
        return liveness.getProcessStartNanos(nodeIndex);
    }

    @Override
    public void recordSessions(int[] nodeIndexes) {
        Arrays.stream(nodeIndexes).forEach(recovery.getSessions()::recordSession);
    }

    @Override
    public int countReconnectingNodes() {
        if (IntStream.range(0, roster.getNodeCount()).noneMatch(liveness::isResponsive)) {
            // The fault is more likely this server's own network, which a handover or its repair ends.
            return (int) IntStream.range(0, roster.getNodeCount())
                    .filter(nodeIndex -> !roster.isLost(nodeIndex))
                    .count();
        }
        return liveness.countReconnectingNodes(accounting);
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
    public boolean tryHoldAppend(long blockId, Runnable callback) {
        return appendHolder.test(blockId, callback);
    }

    @Override
    public int[] getCurrentNodes(long blockId) {
        return locations.getCurrentNodes(blockId);
    }

    @Override
    public int countFinalizedReplicas(BlockVersion block) {
        return locations.countFinalizedNodes(block.blockId(), block.generation(), block.length());
    }

    @Override
    public int[] chooseTargets(
            int count, long blockBytes, int[] existingNodes, int[] excludedNodes, String clientHost) {
        if (existingNodes.length > 0) {
            return placement.chooseReplacements(count, blockBytes, existingNodes, excludedNodes);
        }
        health.recordExclusions(excludedNodes);
        int[] nodes = placement.chooseTargets(count, blockBytes, clientHost, existingNodes, excludedNodes);

        // A client excludes a node long after it has recovered, HBase for six hours.
        int missingCount = FileBlocks.computeMinReplicaCount(count) - nodes.length;
        return missingCount <= 0 || excludedNodes.length == 0
                ? nodes
                : Ints.concat(nodes, placement.chooseTargets(missingCount, blockBytes, clientHost, nodes, new int[0]));
    }

    @Override
    public List<ClassifiedReplica> getReportedReplicas(long blockId) {
        return locations.getReplicas(blockId);
    }

    @Override
    public List<ClassifiedReplica> findSurvivingReplicas(long blockId, int[] members) {
        List<ClassifiedReplica> current = locations.getReplicas(blockId).stream()
                .filter(reported -> reported.verdict() == Verdict.CURRENT)
                .toList();
        boolean repairable = current.size() < members.length
                && areReportedOrLost(members)
                && placement.getWritableNodeCount() > current.size();
        return repairable ? current : List.of();
    }

    @Override
    public boolean hasConnectedWriter(int nodeIndex, long blockId) {
        NodeHeartbeat heartbeat = liveness.findHeartbeat(nodeIndex);
        return heartbeat != null
                && heartbeat.message().getDataPath().getWrittenBlockIdsList().contains(blockId);
    }

    @Override
    public boolean needsRecoveryForReaders(long blockId, int[] members) {
        return areReportedOrLost(members)
                && Arrays.stream(members).noneMatch(node -> hasConnectedWriter(node, blockId))
                && recovery.getLengths().needsRecoveryForReaders(blockId);
    }

    private boolean areReportedOrLost(int[] nodeIndexes) {
        return Arrays.stream(nodeIndexes).allMatch(node -> roster.isLost(node) || liveness.isResponsive(node))
                && Arrays.stream(nodeIndexes).noneMatch(accounting::isPossibleHolder);
    }

    @Override
    public int getWritableNodeCount() {
        return placement.getWritableNodeCount();
    }

    @Override
    public void confirmLength(BlockVersion block, LongConsumer callback) {
        recovery.getLengths().confirmLength(block.blockId(), block.length(), callback);
    }

    @Override
    public int getQueuedRecoveryCount() {
        return recovery.getQueuedAttemptCount();
    }

    @Override
    public void recoverBlock(RecoveryRequest request, Consumer<RecoveryOutcome> callback) {
        recovery.recoverBlock(request, callback);
    }

    @Override
    public void cancelRecovery(long blockId) {
        recovery.cancelRecovery(blockId);
    }

    @Override
    public void copyPrefix(
            BlockVersion source, BlockVersion target, int[] nodeIndexes, Consumer<PrefixCopier.Result> callback) {
        prefixCopier.copyPrefix(toReplicaVersion(source), toReplicaVersion(target), nodeIndexes, callback);
    }

    @Override
    public void verifyReplica(BlockVersion block, int nodeIndex) {
        if (!safeMode.isOn()) {
            verifier.verifyReplica(toReplicaVersion(block), nodeIndex);
        }
    }

    private static ReplicaVersion toReplicaVersion(BlockVersion block) {
        return OrderProtocol.createVersion(block.blockId(), block.generation(), block.length());
    }
}
