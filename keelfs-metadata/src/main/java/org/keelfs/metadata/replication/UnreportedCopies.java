package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.keelfs.core.BlockId;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.membership.RosterListener;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.table.TableMemory;

/**
 * Bounds the copies that earlier active servers may have made on the nodes that this one has not heard from since its
 * promotion (I8). Such a node can hold a copy only for a shortfall that arose while it could be a copy's target.
 *
 * <p>A logical clock orders the two. A new <b>period</b> begins at each promotion and demotion, and at a node's
 * absence unless this server is active with possible targets.
 * Each block stores the period of its latest loss, close or change of target, and its shortfall
 * before that period. Period 0 stands for an unknown time.
 *
 * <p>From feature version 3 on, the log names each copy's target, and {@link RepairEvidence} awaits it. For a witnessed
 * deficit, that leaves only the nodes whose reports this server lacks.
 *
 * <p>The queries and {@link #recordLoss} are thread-safe; the rest runs on the apply thread.
 */
final class UnreportedCopies implements RosterListener {
    private static final int SHORTFALL_BITS = 10;
    private static final int MAX_SHORTFALL = (1 << SHORTFALL_BITS) - 1;

    /** A node to which no earlier server has ordered a copy from {@code endPeriod} on. */
    private record PossibleTarget(int nodeIndex, int endPeriod, boolean hasOnlyJournaledCopies) {}

    private final ClusterView cluster;

    /** For each slot: {@code period << SHORTFALL_BITS | shortfall before that period}. */
    private final MemorySegment histories;

    private final Int2IntMap absencePeriodsByNode = new Int2IntOpenHashMap();
    private final Map<Integer, Integer> lossPeriodsByVolume = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> drainPeriodsByNode = new ConcurrentHashMap<>();

    /** For each node that has answered, the blocks that it was deleting for an earlier epoch. */
    private final Map<Integer, Set<Long>> deletedBlockIdsByNode = new ConcurrentHashMap<>();

    private volatile List<PossibleTarget> possibleTargets = List.of();
    private volatile int period;
    private volatile boolean hasAbsentNode;
    private volatile boolean active;

    /** Whether a deficit that this server has witnessed can have caused a copy that is neither journaled nor reported. */
    private volatile boolean mayHaveUnjournaledCopies;

    UnreportedCopies(ClusterView cluster, TableMemory memory) {
        this.cluster = cluster;
        histories = memory.reserve((long) Integer.MAX_VALUE * Integer.BYTES);
    }

    @Override
    public void onRosterChanged() {
        updateDrainPeriods();
        int nextPeriod = period + 1;
        for (RosterNode node : cluster.roster().getNodes()) {
            if (!cluster.roster().isAbsent(node.index())) {
                absencePeriodsByNode.remove(node.index());
            } else if (!absencePeriodsByNode.containsKey(node.index())) {
                absencePeriodsByNode.put(node.index(), nextPeriod);
                if (!active || !hasPossibleTarget()) {
                    period = nextPeriod;
                }
            }
        }
        hasAbsentNode = !absencePeriodsByNode.isEmpty();
    }

    @Override
    public void onVolumeLost(RosterVolume volume) {
        lossPeriodsByVolume.put(volume.index(), period);
    }

    /** Makes every node a possible target. */
    void beginEpoch() {
        updateDrainPeriods();
        int nextPeriod = period + 1;
        possibleTargets = cluster.roster().getNodes().stream()
                .map(node -> new PossibleTarget(
                        node.index(),
                        absencePeriodsByNode.getOrDefault(node.index(), nextPeriod),
                        !mayHaveUnjournaledCopies && cluster.accounting().isNodeAccounted(node.index())))
                .toList();
        period = nextPeriod;
        active = true;
    }

    void endEpoch() {
        int nextPeriod = period + 1;
        deletedBlockIdsByNode.clear();
        period = nextPeriod;
        active = false;
    }

    /** Records that the node's further reports describe changes after the promotion. */
    void recordAnswer(int nodeIndex, List<Long> deletedBlockIds) {
        deletedBlockIdsByNode.computeIfAbsent(nodeIndex, _ -> Set.copyOf(deletedBlockIds));
    }

    /** Returns whether another server's delete order can explain that the node now reports the block's removal. */
    boolean mayBeTrimmedByAnotherServer(long blockId, int nodeIndex) {
        Set<Long> deletedBlockIds = deletedBlockIdsByNode.get(nodeIndex);
        return deletedBlockIds == null
                || deletedBlockIds.contains(blockId)
                || getPossibleTargets().contains(nodeIndex);
    }

    /** Removes the possible targets that meet {@code nodeFilter}, and returns whether there were any. */
    boolean removePossibleTargets(IntPredicate nodeFilter) {
        int oldCount = possibleTargets.size();
        possibleTargets = possibleTargets.stream()
                .filter(target -> !nodeFilter.test(target.nodeIndex()))
                .toList();
        if (possibleTargets.isEmpty() && areCopiesJournaled()) {
            mayHaveUnjournaledCopies = false;
        }
        return possibleTargets.size() < oldCount;
    }

    boolean isActive() {
        return active;
    }

    boolean hasPossibleTarget() {
        return !possibleTargets.isEmpty();
    }

    IntList getPossibleTargets() {
        return IntArrayList.toList(possibleTargets.stream().mapToInt(PossibleTarget::nodeIndex));
    }

    /** Records that the record being applied closes the block at a new version, which has no earlier shortfall. */
    void recordClose(long blockId) {
        if (getHistory(blockId) != 0) {
            setHistory(blockId, 0, 0);
        }
        recordEvent(blockId, period, 0);
    }

    /** Records that the record being applied changes the block's target, or closes it unchanged. */
    void recordEdit(long blockId, int earlierShortfall) {
        recordEvent(blockId, period, earlierShortfall);
    }

    /**
     * Records that the block has lost its replica on {@code volumeIndex}. A report that precedes its node's answer describes
     * the period before the promotion.
     */
    void recordLoss(long blockId, int volumeIndex, int earlierShortfall) {
        recordRemoval(blockId, volumeIndex, earlierShortfall, active && hasPossibleTarget() ? period - 1 : period);
    }

    /** Records a removal that another server may have ordered, on account of a copy of unknown age. */
    void recordTrim(long blockId, int volumeIndex, int earlierShortfall) {
        recordRemoval(blockId, volumeIndex, earlierShortfall, 0);
    }

    /**
     * Returns how many of the assessed block's missing replicas may exist as unreported copies. Without {@code
     * includesJournaled}, it leaves out those that are awaited because of a record.
     */
    int countPossibleCopies(BlockAssessment block, boolean includesJournaled) {
        List<PossibleTarget> targets = possibleTargets;
        if (targets.isEmpty()) {
            return 0;
        }
        int history = getHistory(block.getBlockId());
        int earlierTargetCount = 0;
        int laterTargetCount = 0;
        for (int index = 0; index < targets.size() && laterTargetCount < block.getShortfall(); index++) {
            PossibleTarget target = targets.get(index);
            if (block.getCountedNodes().contains(target.nodeIndex())
                    || block.getLeavingNodes().contains(target.nodeIndex())
                    || (!includesJournaled
                            && target.hasOnlyJournaledCopies()
                            && !block.hasCorruptReplicaOn(target.nodeIndex()))) {
                continue;
            }
            if (target.endPeriod() > history >>> SHORTFALL_BITS) {
                laterTargetCount++;
            } else {
                earlierTargetCount++;
            }
        }
        return Math.min(block.getShortfall(), laterTargetCount + Math.min(earlierTargetCount, history & MAX_SHORTFALL));
    }

    /** The shortfall for a replica on a leaving node dates from the start of the drain. */
    private void recordRemoval(long blockId, int volumeIndex, int earlierShortfall, int unansweredPeriod) {
        RosterVolume volume = cluster.roster().getVolume(volumeIndex);
        int reportPeriod = deletedBlockIdsByNode.containsKey(volume.nodeIndex()) ? period : unansweredPeriod;
        int lossPeriod = volume.isLost() ? lossPeriodsByVolume.getOrDefault(volumeIndex, 0) : reportPeriod;
        int drainPeriod = drainPeriodsByNode.getOrDefault(volume.nodeIndex(), lossPeriod);
        // An event after the start of the drain has included that shortfall already.
        if (!drainPeriodsByNode.containsKey(volume.nodeIndex())
                || drainPeriod >= getHistory(blockId) >>> SHORTFALL_BITS) {
            recordEvent(blockId, Math.min(lossPeriod, drainPeriod), earlierShortfall);
        }
    }

    private void updateDrainPeriods() {
        for (RosterNode node : cluster.roster().getNodes()) {
            if (BlockAssessment.isLeaving(node)) {
                drainPeriodsByNode.putIfAbsent(node.index(), period);
            } else {
                drainPeriodsByNode.remove(node.index());
            }
        }
    }

    /** Touches no page unless some node's end period precedes the event, because an older history then means the same. */
    private void recordEvent(long blockId, int eventPeriod, int earlierShortfall) {
        if (!areCopiesJournaled()) {
            mayHaveUnjournaledCopies = true;
        }
        if (!hasAbsentNode && !(active && hasPossibleTarget())) {
            return;
        }
        int history = getHistory(blockId);
        if (eventPeriod > history >>> SHORTFALL_BITS) {
            setHistory(blockId, eventPeriod, earlierShortfall);
        } else if (eventPeriod < history >>> SHORTFALL_BITS) {
            setHistory(blockId, history >>> SHORTFALL_BITS, (history & MAX_SHORTFALL) + 1);
        }
    }

    private boolean areCopiesJournaled() {
        return cluster.blocks().getFeatureVersion().isAtLeast(FeatureVersion.V3);
    }

    private int getHistory(long blockId) {
        return histories.getAtIndex(ValueLayout.JAVA_INT, BlockId.getSlot(blockId));
    }

    private void setHistory(long blockId, int eventPeriod, int earlierShortfall) {
        histories.setAtIndex(
                ValueLayout.JAVA_INT,
                BlockId.getSlot(blockId),
                eventPeriod << SHORTFALL_BITS | Math.clamp(earlierShortfall, 0, MAX_SHORTFALL));
    }
}
