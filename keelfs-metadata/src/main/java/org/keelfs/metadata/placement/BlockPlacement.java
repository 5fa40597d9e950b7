package org.keelfs.metadata.placement;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.block.DistinctIntList;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.proto.ServiceState;

/**
 * Chooses nodes for new replicas. Each goes to a rack that has the fewest replicas of its block. Random probes find such
 * a node in constant time; a pass over the roster is the fallback. Active server only; called on the apply thread.
 *
 * <p>A suspected node is the last choice among equally well placed ones, so avoiding it never leaves a block to be copied to
 * another rack. Only a node on which the write would fail is avoided at that cost.
 */
public final class BlockPlacement implements AutoCloseable {
    /** The result of {@link #chooseRepairTarget} when no node can take the replica. */
    public static final int NO_NODE = -1;

    /** Bounds {@link #getLargestRacks}. */
    public static final int MAX_LARGEST_RACK_COUNT = 8;

    private static final int USUAL_REPLICATION = 3;
    private static final int MIN_PIPELINE_SIZE = 2;
    private static final int MAX_PROBE_COUNT = 24;
    private static final int COMPARED_NODE_COUNT = 2;
    private static final long TOPOLOGY_MAX_AGE_NANOS = Duration.ofMillis(100).toNanos();

    /** Differences below 5% of the capacity, or below 8 transfers, leave the choice to chance. */
    private static final int USAGE_STEP_COUNT = 20;

    private static final int TRANSFERS_PER_STEP = 8;
    private static final int OVERCOMMITTED_LOAD = 1 << 20;

    private final Clock clock;
    private final RandomGenerator random;
    private final Roster roster;
    private final Liveness liveness;
    private final VolumeAccounting accounting;
    private final NodeHealth health;
    private final SpaceReservations reservations;
    private final Runnable changeListener = this::invalidateTopology;
    private final RefreshThrottle topologyThrottle;
    private @Nullable Topology topology;
    private boolean topologyOutdated;

    /** The nodes that accepted new replicas at {@code createdNanos}. */
    private record Topology(
            long createdNanos,
            int nodeCount,
            IntSet rackIndexes,
            int smallestRackSize,
            List<WritableRack> largestRacks,
            Map<String, IntList> nodesByHost) {
        int rackCount() {
            return rackIndexes.size();
        }
    }

    public BlockPlacement(
            NodeRuntime runtime,
            Roster roster,
            Liveness liveness,
            VolumeAccounting accounting,
            NodeHealth health,
            SpaceReservations reservations) {
        this.health = health;
        this.reservations = reservations;
        this.roster = roster;
        this.liveness = liveness;
        this.accounting = accounting;
        clock = runtime.getClock();
        topologyThrottle = new RefreshThrottle(clock);
        random = runtime.createRandom();
        accounting.addListener(changeListener);
    }

    /**
     * Returns up to {@code count} further nodes for a client's pipeline, in pipeline order.
     *
     * @param clientHost a node on this host gets the first replica of a new block
     * @param existingNodes the nodes that already hold the block
     */
    public int[] chooseTargets(
            int count, long blockBytes, String clientHost, int[] existingNodes, int[] excludedNodes) {
        BlockHolders holders = new BlockHolders(roster, IntList.of(existingNodes));
        IntList excluded = DistinctIntList.copyOf(IntList.of(excludedNodes));
        IntPredicate isEligible = nodeIndex ->
                !holders.contains(nodeIndex) && !excluded.contains(nodeIndex) && isWritable(nodeIndex, blockBytes);
        IntPredicate isUsable = nodeIndex -> isEligible.test(nodeIndex) && !failsWrites(nodeIndex);
        IntPredicate hasSpace = nodeIndex -> hasUnreservedSpace(nodeIndex, blockBytes);
        IntList localNodes = getTopology().nodesByHost().get(clientHost);
        if (count > 0 && holders.size() == 0 && localNodes != null) {
            int nodeIndex = localNodes.getInt(random.nextInt(localNodes.size()));
            if (isUsable.test(nodeIndex) && !isSuspected(nodeIndex) && hasSpace.test(nodeIndex)) {
                holders.addNode(nodeIndex);
            }
        }
        boolean hasFirstMember = holders.size() > 0;
        int pipelineSize = existingNodes.length + count;
        // The members that a write needs have unreserved space. For the others, a better rack comes first.
        addNodes(holders, Math.min(pipelineSize, MIN_PIPELINE_SIZE), isUsable.and(hasSpace), this::getLoad);
        addNodes(
                holders,
                pipelineSize,
                isUsable,
                nodeIndex -> getLoad(nodeIndex) + (hasSpace.test(nodeIndex) ? 0 : OVERCOMMITTED_LOAD));
        if (!hasFirstMember) {
            moveLatestHeartbeatFirst(holders.getNodes());
        }
        // A suspicion can be wrong, so it is no reason to refuse a block.
        addNodes(holders, Math.min(pipelineSize, MIN_PIPELINE_SIZE), isEligible, this::getLoad);
        return holders.getNodes().subList(existingNodes.length, holders.size()).toIntArray();
    }

    /**
     * Returns up to {@code count} nodes to add to a pipeline. Hadoop's client excludes every member that its stream has ever lost,
     * the latest one last, which after a rolling restart can be all other nodes. The earlier ones are then offered again.
     */
    public int[] chooseReplacements(int count, long blockBytes, int[] existingNodes, int[] excludedNodes) {
        int[] nodes = chooseTargets(count, blockBytes, "", existingNodes, excludedNodes);
        return nodes.length > 0 || excludedNodes.length < 2
                ? nodes
                : chooseTargets(
                        count, blockBytes, "", existingNodes, new int[] {excludedNodes[excludedNodes.length - 1]});
    }

    /**
     * Returns a node for a repair copy, or {@link #NO_NODE}. Its load is below {@code maxLoad} if that of any
     * equally well placed node is: a better rack is worth waiting for.
     */
    public int chooseRepairTarget(
            long blockBytes, IntList holderNodes, IntPredicate isExcluded, IntUnaryOperator loadByNode, int maxLoad) {
        BlockHolders holders = new BlockHolders(roster, holderNodes);
        IntPredicate isEligible = nodeIndex -> !holders.contains(nodeIndex)
                && !isExcluded.test(nodeIndex)
                && isWritable(nodeIndex, blockBytes)
                && !failsWrites(nodeIndex);
        int nodeIndex = probeNodes(
                holders,
                candidate -> loadByNode.applyAsInt(candidate) < maxLoad && isEligible.test(candidate),
                loadByNode);
        return nodeIndex != NO_NODE ? nodeIndex : searchNodes(holders, isEligible, loadByNode);
    }

    /** Returns whether the node should get work only if no other can do it. */
    public boolean isSuspected(int nodeIndex) {
        return health.findSuspicion(nodeIndex) != null;
    }

    /** Returns the number of nodes that accept new replicas. */
    public int getWritableNodeCount() {
        return getTopology().nodeCount();
    }

    /**
     * Returns the number of nodes that a repair is sure to spread over. Unless there are more racks than replicas, a lost
     * replica can have only one rack to go to.
     */
    public int getRepairNodeCount() {
        Topology writable = getTopology();
        return writable.rackCount() > USUAL_REPLICATION ? writable.nodeCount() : writable.smallestRackSize();
    }

    /** Returns the racks with a node that accepts new replicas, as an immutable set. */
    public IntSet getWritableRacks() {
        return getTopology().rackIndexes();
    }

    /** Returns the racks with the most nodes that accept new replicas, as an immutable list. */
    public List<WritableRack> getLargestRacks() {
        return getTopology().largestRacks();
    }

    /** Returns how many of {@code holders} are in the rack of {@code nodeIndex}. */
    public int countInSameRack(IntList holders, int nodeIndex) {
        int rackIndex = roster.getNode(nodeIndex).rackIndex();
        int count = 0;
        for (int position = 0; position < holders.size(); position++) {
            count += roster.getNode(holders.getInt(position)).rackIndex() == rackIndex ? 1 : 0;
        }
        return count;
    }

    /** Returns a rank that grows with the node's disk usage and its transfers. */
    public int getLoad(int nodeIndex) {
        NodeHeartbeat heartbeat = liveness.findHeartbeat(nodeIndex);
        if (heartbeat == null || heartbeat.capacityBytes() <= 0) {
            return USAGE_STEP_COUNT;
        }
        double usedFraction = 1 - (double) heartbeat.availableBytes() / (double) heartbeat.capacityBytes();
        return (int) (usedFraction * USAGE_STEP_COUNT) + heartbeat.message().getTransferCount() / TRANSFERS_PER_STEP;
    }

    @Override
    public void close() {
        accounting.removeListener(changeListener);
        reservations.close();
    }

    private boolean hasUnreservedSpace(int nodeIndex, long blockBytes) {
        NodeHeartbeat heartbeat = liveness.findHeartbeat(nodeIndex);
        return heartbeat != null && reservations.hasUnreservedSpace(nodeIndex, heartbeat, blockBytes);
    }

    private void addNodes(
            BlockHolders holders, int expectedCount, IntPredicate isEligible, IntUnaryOperator loadByNode) {
        while (holders.size() < expectedCount) {
            int nodeIndex = probeNodes(holders, isEligible, loadByNode);
            if (nodeIndex == NO_NODE) {
                nodeIndex = searchNodes(holders, isEligible, loadByNode);
            }
            if (nodeIndex == NO_NODE) {
                return;
            }
            holders.addNode(nodeIndex);
        }
    }

    /** Returns whether a write to the node would fail. A stopping node exits before the next evaluation, so its heartbeat is read directly. */
    public boolean failsWrites(int nodeIndex) {
        Suspicion suspicion = health.findSuspicion(nodeIndex);
        NodeHeartbeat heartbeat = liveness.findHeartbeat(nodeIndex);
        return (suspicion != null && suspicion.failsWrites())
                || (heartbeat != null && heartbeat.message().getDataPath().getStopping());
    }

    /** A client takes longest to give up on a dead first member, and the latest heartbeat is the best sign of a live one. */
    private void moveLatestHeartbeatFirst(IntList members) {
        for (int position = 1; position < members.size(); position++) {
            if (getHeartbeatNanos(members.getInt(position)) > getHeartbeatNanos(members.getInt(0))) {
                Collections.swap(members, 0, position);
            }
        }
    }

    private long getHeartbeatNanos(int nodeIndex) {
        NodeHeartbeat heartbeat = liveness.findHeartbeat(nodeIndex);
        return heartbeat == null ? 0 : heartbeat.receivedNanos();
    }

    private int probeNodes(BlockHolders holders, IntPredicate isEligible, IntUnaryOperator loadByNode) {
        int rackCount = getTopology().rackCount();
        int bestNode = NO_NODE;
        int foundCount = 0;
        for (int probe = 0; rackCount > 0 && probe < MAX_PROBE_COUNT && foundCount < COMPARED_NODE_COUNT; probe++) {
            int nodeIndex = random.nextInt(roster.getNodeCount());
            if (holders.countInSameRack(nodeIndex) <= holders.size() / rackCount
                    && !isSuspected(nodeIndex)
                    && isEligible.test(nodeIndex)) {
                foundCount++;
                if (bestNode == NO_NODE
                        || rankNode(holders, nodeIndex, loadByNode) < rankNode(holders, bestNode, loadByNode)) {
                    bestNode = nodeIndex;
                }
            }
        }
        // An occupied rack is right only if no rack is empty, which the probes cannot tell.
        return bestNode != NO_NODE
                        && holders.countInSameRack(bestNode) > 0
                        && holders.countRacksAmong(getWritableRacks()) < rackCount
                ? NO_NODE
                : bestNode;
    }

    private int searchNodes(BlockHolders holders, IntPredicate isEligible, IntUnaryOperator loadByNode) {
        int nodeCount = roster.getNodeCount();
        int startIndex = random.nextInt(Math.max(1, nodeCount));
        int bestNode = NO_NODE;
        long bestRank = Long.MAX_VALUE;
        for (int offset = 0; offset < nodeCount; offset++) {
            int nodeIndex = (startIndex + offset) % nodeCount;
            long rank = rankNode(holders, nodeIndex, loadByNode);
            if (rank < bestRank && isEligible.test(nodeIndex)) {
                bestNode = nodeIndex;
                bestRank = rank;
            }
        }
        return bestNode;
    }

    private long rankNode(BlockHolders holders, int nodeIndex, IntUnaryOperator loadByNode) {
        long placementRank = 2L * holders.countInSameRack(nodeIndex) + (isSuspected(nodeIndex) ? 1 : 0);
        return (placementRank << Integer.SIZE) + loadByNode.applyAsInt(nodeIndex);
    }

    /** Returns whether the node accepts a replica. Without a report stream it does not: the incremental report would not arrive. */
    public boolean isWritable(int nodeIndex, long blockBytes) {
        RosterNode node = roster.getNode(nodeIndex);
        NodeHeartbeat heartbeat = liveness.findHeartbeat(nodeIndex);
        if (node.serviceState() != ServiceState.IN_SERVICE
                || heartbeat == null
                || heartbeat.largestAvailableBytes() < Math.max(1, blockBytes)
                || !liveness.isResponsive(nodeIndex)) {
            return false;
        }
        for (int position = 0; position < node.volumeIndexes().size(); position++) {
            if (accounting.getReportState(node.volumeIndexes().getInt(position))
                    == VolumeAccounting.ReportState.STREAMING) {
                return true;
            }
        }
        return false;
    }

    private void invalidateTopology() {
        topologyOutdated = true;
    }

    private Topology getTopology() {
        long nowNanos = clock.nowNanos();
        if (topology == null
                || nowNanos - topology.createdNanos() > TOPOLOGY_MAX_AGE_NANOS
                || (topologyOutdated && topologyThrottle.mayRefresh())) {
            topologyOutdated = false;
            Int2IntOpenHashMap sizesByRack = new Int2IntOpenHashMap();
            Map<String, IntList> nodesByHost = new HashMap<>();
            int nodeCount = 0;
            for (RosterNode node : roster.getNodes()) {
                if (isWritable(node.index(), 1)) {
                    nodeCount++;
                    sizesByRack.addTo(node.rackIndex(), 1);
                    nodesByHost
                            .computeIfAbsent(health.getIpAddress(node.index()), _ -> new IntArrayList(1))
                            .add(node.index());
                }
            }
            int smallestRackSize = sizesByRack.values().intStream().min().orElse(0);
            List<WritableRack> largestRacks = sizesByRack.int2IntEntrySet().stream()
                    .map(entry -> new WritableRack(entry.getIntKey(), entry.getIntValue()))
                    .sorted(Comparator.comparingInt(WritableRack::nodeCount).reversed())
                    .limit(MAX_LARGEST_RACK_COUNT)
                    .toList();
            topology = new Topology(
                    nowNanos,
                    nodeCount,
                    IntSet.of(sizesByRack.keySet().toIntArray()),
                    smallestRackSize,
                    largestRacks,
                    nodesByHost);
            topologyThrottle.recordRefresh(nowNanos);
        }
        return topology;
    }
}
