package org.keelfs.metadata.namespace;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.namespace.cluster.NodeQueries;
import org.keelfs.metadata.namespace.cluster.OpenBlockOperations;
import org.keelfs.metadata.namespace.cluster.PipelinePlacement;
import org.keelfs.metadata.namespace.cluster.ReplicaQueries;
import org.keelfs.metadata.proto.ServiceState;
import org.keelfs.metadata.recovery.RecoveryOutcome;
import org.keelfs.metadata.recovery.RecoveryRequest;

/** Six storage nodes whose reports and answers the test supplies. */
final class FakeStorageCluster implements NodeQueries, ReplicaQueries, PipelinePlacement, OpenBlockOperations {
    static final int NODE_COUNT = 6;

    record Recovery(RecoveryRequest request, Consumer<RecoveryOutcome> callback) {}

    final Map<Long, int[]> nodesByBlock = new HashMap<>();
    final Set<Integer> silentNodes = new HashSet<>();
    final Set<Integer> suspectedNodes = new HashSet<>();
    final Deque<Recovery> recoveries = new ArrayDeque<>();
    final List<Integer> verifiedNodes = new ArrayList<>();
    final long[] processStartNanos = new long[NODE_COUNT];
    final List<Long> cancelledBlockIds = new ArrayList<>();
    int[] lastExcludedNodes = {};
    boolean safeMode;
    boolean rollbackPending;
    boolean unaccountedVolume;
    int reconnectingNodeCount;
    int writableNodeCount;
    boolean safeModeEndingSoon;

    /** The holders of every block that is not in {@link #nodesByBlock}. */
    int[] defaultNodes = {0, 1, 2};

    @Override
    public boolean isRollbackPending() {
        return rollbackPending;
    }

    @Override
    public String findSafeModeReason() {
        return safeMode ? "testing" : null;
    }

    @Override
    public List<ClassifiedReplica> findSurvivingReplicas(long blockId, int[] members) {
        return List.of();
    }

    @Override
    public boolean hasAwaitedNode(long blockId) {
        return false;
    }

    @Override
    public long sendProbe(int[] members) {
        return 0;
    }

    @Override
    public boolean haveAnsweredProbe(int[] members, long probeNumber) {
        return true;
    }

    @Override
    public boolean hasConnectedWriter(int nodeIndex, long blockId) {
        return false;
    }

    @Override
    public boolean needsRecoveryForReaders(long blockId, int[] members) {
        return false;
    }

    @Override
    public void recordSessions(int[] nodeIndexes) {}

    @Override
    public int getQueuedRecoveryCount() {
        return 0;
    }

    @Override
    public boolean hasUnaccountedVolume() {
        return unaccountedVolume;
    }

    @Override
    public ServiceState getServiceState(int nodeIndex) {
        return ServiceState.IN_SERVICE;
    }

    @Override
    public boolean isSafeModeEndingSoon() {
        return safeModeEndingSoon;
    }

    @Override
    public int findNode(String name) {
        return name.matches("[0-5]") ? Integer.parseInt(name) : -1;
    }

    @Override
    public NodeLocation getLocation(int nodeIndex) {
        return new NodeLocation(String.valueOf(nodeIndex), "host-" + nodeIndex, 1, 2, "/rack");
    }

    @Override
    public boolean isSuspected(int nodeIndex) {
        return suspectedNodes.contains(nodeIndex);
    }

    @Override
    public String getIpAddress(int nodeIndex) {
        return getLocation(nodeIndex).host();
    }

    @Override
    public void recordAbandonedPipeline(int[] members) {}

    @Override
    public void recordPipelineChange(int[] oldMembers, int[] newMembers) {}

    @Override
    public boolean isSilent(int nodeIndex) {
        return silentNodes.contains(nodeIndex);
    }

    @Override
    public long getProcessStartNanos(int nodeIndex) {
        return processStartNanos[nodeIndex];
    }

    @Override
    public int countReconnectingNodes() {
        return reconnectingNodeCount;
    }

    @Override
    public boolean isAnotherRackReconnecting(int[] members) {
        return false;
    }

    @Override
    public boolean mayReopenBlock(long blockId) {
        return true;
    }

    @Override
    public boolean tryHoldAppend(long blockId, Runnable callback) {
        return false;
    }

    @Override
    public IntList getDeletingNodes(long blockId) {
        return IntList.of();
    }

    @Override
    public int[] getCurrentNodes(long blockId) {
        return nodesByBlock.getOrDefault(blockId, defaultNodes).clone();
    }

    @Override
    public int[] sampleCurrentNodes(long blockId, int rotation, int maxCount) {
        int[] nodes = getCurrentNodes(blockId);
        return nodes.length <= maxCount
                ? nodes
                : IntStream.range(0, maxCount)
                        .map(index -> nodes[Math.floorMod((long) rotation + index, nodes.length)])
                        .toArray();
    }

    @Override
    public boolean isReplicaInService(long blockId, int nodeIndex) {
        return IntList.of(getCurrentNodes(blockId)).contains(nodeIndex);
    }

    @Override
    public int countFinalizedReplicas(BlockVersion block) {
        return getCurrentNodes(block.blockId()).length;
    }

    @Override
    public int[] chooseTargets(
            int count, long blockBytes, int[] existingNodes, int[] excludedNodes, String clientHost) {
        lastExcludedNodes = excludedNodes;
        return IntStream.range(0, NODE_COUNT)
                .filter(node -> !IntList.of(existingNodes).contains(node)
                        && !IntList.of(excludedNodes).contains(node))
                .limit(count)
                .toArray();
    }

    @Override
    public List<ClassifiedReplica> getReportedReplicas(long blockId) {
        return List.of();
    }

    @Override
    public int getWritableNodeCount() {
        return writableNodeCount;
    }

    @Override
    public void confirmLength(BlockVersion block, LongConsumer callback) {
        callback.accept(block.length());
    }

    @Override
    public void recoverBlock(RecoveryRequest request, Consumer<RecoveryOutcome> callback) {
        recoveries.add(new Recovery(request, callback));
    }

    @Override
    public void cancelRecovery(long blockId) {
        cancelledBlockIds.add(blockId);
        recoveries.removeIf(recovery -> recovery.request().blockId() == blockId);
    }

    @Override
    public void verifyReplica(BlockVersion block, int nodeIndex) {
        verifiedNodes.add(nodeIndex);
    }

    void finishRecovery(long length) {
        recoveries.remove().callback().accept(new RecoveryOutcome.Recovered(length, new int[] {0, 1}));
    }
}
