package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.placement.BlockPlacement;
import org.keelfs.metadata.proto.BalancerPolicy;
import org.keelfs.metadata.proto.BalancerStatus;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.OperatorAction;
import org.keelfs.metadata.proto.ServiceState;

/**
 * Evens out the used share of all volumes, in rounds, while the journaled {@link BalancerPolicy} says so. It ends the run
 * when a pass over every block finds no move. Lives for one epoch, and is called on the apply thread.
 */
public final class Balancer implements AutoCloseable {
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(500);
    private static final Duration SLICE_DELAY = Duration.ofMillis(2);
    private static final int MAX_ACTIVE_MOVE_COUNT = 1000;
    private static final int MAX_SLOTS_PER_ROUND = 1 << 20;

    private final ClusterView cluster;
    private final BlockPlacement placement;
    private final RepairQueue queue;
    private final BooleanSupplier isScanOutdated;
    private final BalancerState state;
    private final EditLog editLog;
    private final ActiveMoves activeMoves;
    private final MoveThrottle sending;
    private final MoveThrottle receiving;
    private final Executor worker;
    private int nextSlot;

    /** The slots that have been searched since a move was last found or prevented. */
    private long exhaustedSlotCount;

    /** Cleared once such moves are exhausted, because the rack rule can hold a whole rack above or below the mean. */
    private boolean acrossMeanOnly = true;

    private boolean closed;

    Balancer(
            ClusterView cluster,
            RepairEvidence evidence,
            BlockPlacement placement,
            RepairQueue queue,
            BooleanSupplier isScanOutdated,
            BalancerState state,
            EditLog editLog) {
        this.cluster = cluster;
        this.placement = placement;
        this.queue = queue;
        this.isScanOutdated = isScanOutdated;
        this.state = state;
        this.editLog = editLog;
        activeMoves = new ActiveMoves(cluster, evidence, placement, queue);
        activeMoves.setMovedBytes(state.getPolicy().getMovedBytes());
        state.getPolicy().getPendingMovesList().forEach(activeMoves::adoptMove);
        sending = new MoveThrottle(cluster);
        receiving = new MoveThrottle(cluster);
        worker = cluster.runtime().getBackgroundPool("balancer", 1);
        scheduleRound();
    }

    /** Appends {@code record} with {@code policy}. Moves that have started finish in any case. */
    public void setPolicy(BalancerPolicy policy, EditRecord.Builder record) {
        if (policy.getRunning() && !state.getPolicy().getRunning()) {
            activeMoves.setMovedBytes(0);
        }
        exhaustedSlotCount = 0;
        acrossMeanOnly = true;
        editLog.append(record.setBalancer(addProgress(policy, List.of())));
    }

    public BalancerPolicy getPolicy() {
        return state.getPolicy();
    }

    /** Calls {@code callback} on the apply thread, after a worker has read every volume's usage. */
    public void fetchStatus(Consumer<BalancerStatus> callback) {
        BalancerPolicy policy = state.getPolicy();
        BalancerStatus.Builder status = BalancerStatus.newBuilder()
                .setRunning(policy.getRunning())
                .setPauseReason(policy.getRunning() ? findPauseReason().orElse("") : "")
                .setThresholdPercent(policy.getThresholdPercent())
                .setBytesPerSecond(policy.getBytesPerSecond())
                .setMovedBytes(activeMoves.getMovedBytes())
                .setActiveMoveCount(activeMoves.getMoves().size());
        worker.execute(() -> {
            List<VolumeUsage> usages = VolumeUsage.listVolumes(cluster);
            double meanShare = VolumeUsage.computeMeanShare(usages);
            status.setMeanPercent(100 * meanShare)
                    .setLowestPercent(100
                            * usages.stream()
                                    .mapToDouble(VolumeUsage::getShare)
                                    .min()
                                    .orElse(0))
                    .setHighestPercent(100
                            * usages.stream()
                                    .mapToDouble(VolumeUsage::getShare)
                                    .max()
                                    .orElse(0))
                    .setExcessBytes(usages.stream()
                            .mapToLong(usage ->
                                    Math.max(0, usage.usedBytes - Math.round(meanShare * (double) usage.capacityBytes)))
                            .sum());
            cluster.applyLoop().execute(() -> callback.accept(status.build()));
        });
    }

    @Override
    public void close() {
        closed = true;
    }

    private BalancerPolicy addProgress(BalancerPolicy policy, List<ReplicaMove> plannedMoves) {

        BalancerPolicy.Builder progress =
                policy.toBuilder().setMovedBytes(activeMoves.getMovedBytes()).clearPendingMoves();
        Stream.concat(activeMoves.streamUnfinishedMoves(), plannedMoves.stream())
                .forEach(move -> progress.addPendingMovesBuilder()
                        .setBlockId(move.version().getBlockId())
                        .setSourceVolumeIndex(move.source().index())
                        .setTargetVolumeIndex(move.target().index()));
        return progress.build();
    }

    private void journalProgress(List<ReplicaMove> plannedMoves) {
        BalancerPolicy progress = addProgress(state.getPolicy(), plannedMoves);
        if (!progress.equals(state.getPolicy())) {
            editLog.append(EditRecord.newBuilder().setBalancer(progress));
        }
    }

    private void scheduleRound() {
        cluster.applyLoop().schedule(ROUND_INTERVAL, this::startRound);
    }

    private void startRound() {
        if (closed) {
            return;
        }
        activeMoves.removeFinishedMoves();
        journalProgress(List.of());
        BalancerPolicy policy = state.getPolicy();
        if (!mayStartMoves(policy)
                || findPauseReason().isPresent()
                || !queue.getBarrier().haveAllNodesAnswered()) {
            scheduleRound();
            return;
        }
        List<ReplicaMove> moves = activeMoves.getMoves();
        // Two volumes of one node exchange replicas only through a third, so each step gets half of the threshold.
        MovePlanner.Limits limits = new MovePlanner.Limits(
                policy.getThresholdPercent() / 100 / 2,
                acrossMeanOnly,
                MAX_ACTIVE_MOVE_COUNT - moves.size(),
                computeAllowances(sending),
                computeAllowances(receiving));
        boolean unconstrained = moves.isEmpty()
                && LongStream.concat(
                                limits.sendableBytes().values().longStream(),
                                limits.receivableBytes().values().longStream())
                        .allMatch(byteCount -> byteCount > 0);
        int firstSlot = nextSlot;
        worker.execute(() -> {
            MovePlanner.Plan plan = new MovePlanner(cluster, limits, moves).planMoves(firstSlot, MAX_SLOTS_PER_ROUND);
            cluster.applyLoop().execute(() -> applyPlan(policy, plan, unconstrained));
        });
    }

    private void applyPlan(BalancerPolicy policy, MovePlanner.Plan plan, boolean unconstrained) {
        if (!mayStartMoves(policy) || findPauseReason().isPresent()) {
            scheduleRound();
            return;
        }
        int slotCount = cluster.blocks().getSlotCount();
        nextSlot = (int) (((long) nextSlot + plan.visitedSlotCount()) % slotCount);
        exhaustedSlotCount = unconstrained && plan.moves().isEmpty() ? exhaustedSlotCount + plan.visitedSlotCount() : 0;
        if (exhaustedSlotCount >= slotCount && acrossMeanOnly) {
            exhaustedSlotCount = 0;
            acrossMeanOnly = false;
        } else if (exhaustedSlotCount >= slotCount) {
            setPolicy(
                    policy.toBuilder().setRunning(false).build(),
                    EditRecord.newBuilder()
                            .setOperatorAction(OperatorAction.newBuilder()
                                    .setUser("balancer")
                                    .setDescription("balancer finished")
                                    .setCoverage(cluster.safeMode().getStatus().getCoverage())));
        }
        journalProgress(plan.moves());
        startMoves(state.getPolicy(), plan.moves().iterator());
    }

    private void startMoves(BalancerPolicy policy, Iterator<ReplicaMove> moves) {
        SliceBudget budget = new SliceBudget(cluster);
        while (moves.hasNext() && mayStartMoves(policy)) {
            if (!budget.tryTakeBlock()) {
                queue.getCopies().sendOrders();
                cluster.applyLoop().schedule(SLICE_DELAY, () -> startMoves(policy, moves));
                return;
            }
            ReplicaMove move = moves.next();
            if (activeMoves.tryStartMove(move)) {
                sending.recordMove(move.source().nodeIndex(), move.version().getLength(), policy.getBytesPerSecond());
                receiving.recordMove(move.target().nodeIndex(), move.version().getLength(), policy.getBytesPerSecond());
            }
        }
        queue.getCopies().sendOrders();
        scheduleRound();
    }

    private boolean mayStartMoves(BalancerPolicy policy) {
        return !closed
                && policy.getRunning()
                && policy.equals(state.getPolicy())
                && !cluster.safeMode().isOn();
    }

    /** A node that is slow or saturated gets no allowance, which leaves it to the clients. */
    private Int2LongOpenHashMap computeAllowances(MoveThrottle throttle) {
        Int2LongOpenHashMap bytesByNode =
                new Int2LongOpenHashMap(cluster.roster().getNodeCount());
        for (int nodeIndex = 0; nodeIndex < cluster.roster().getNodeCount(); nodeIndex++) {
            bytesByNode.put(
                    nodeIndex,
                    placement.isSuspected(nodeIndex)
                            ? 0
                            : throttle.getAllowedBytes(
                                    nodeIndex, state.getPolicy().getBytesPerSecond()));
        }
        return bytesByNode;
    }

    private Optional<String> findPauseReason() {
        if (cluster.safeMode().isOn()) {
            return Optional.of("safe mode is on");
        }
        for (RosterNode node : cluster.roster().getNodes()) {
            if (node.serviceState() == ServiceState.MAINTENANCE) {
                return Optional.of(node.name() + " is in maintenance");
            }
            if (cluster.roster().hasVolume(node, this::isAwaited)) {
                return Optional.of("the reports of " + node.name() + " are incomplete");
            }
        }
        if (queue.getUnderReplicatedCount() > 0 || queue.getCopies().getCopyCount() > 0) {
            return Optional.of("blocks are being repaired");
        }
        return isScanOutdated.getAsBoolean() ? Optional.of("the replicas are being counted") : Optional.empty();
    }

    private boolean isAwaited(RosterVolume volume) {
        return volume.isAbsent()
                || (!volume.isLost()
                        && cluster.accounting().getReportState(volume.index())
                                != VolumeAccounting.ReportState.STREAMING);
    }
}
