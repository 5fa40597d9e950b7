package org.keelfs.metadata.replication;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.BlockId;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.order.OrderSettings;
import org.keelfs.core.report.proto.RunningOrders;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.metadata.block.BlockListener;
import org.keelfs.metadata.block.BlockReportListener;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.UncountedVolumes;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.placement.BlockPlacement;
import org.keelfs.metadata.proto.BlocksDeclaredLost;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.SafeModeEdit;

/**
 * Runs repair for one epoch. Events enqueue single blocks, and a scan enqueues the rest after anything that affects
 * many. Nothing is ordered in safe mode. Called on the apply thread.
 */
public final class RepairManager implements AutoCloseable {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(50);

    /** A scan follows a change after this multiple of the last one's duration at the earliest. */
    private static final int CHANGE_PAUSE_FACTOR = 3;

    /** The same for a scan that only refreshes the findings of the last one. */
    private static final int REFRESH_PAUSE_FACTOR = 20;

    private static final long MIN_REFRESH_PAUSE_NANOS = Duration.ofMillis(400).toNanos();

    /** Caps the duration that those factors multiply, so that one stalled scan cannot delay repair past its deadline. */
    private static final long MAX_CHARGED_SCAN_NANOS = Duration.ofSeconds(2).toNanos();

    /** Catches what has no event, such as space that became free. */
    private static final long IDLE_SCAN_PAUSE_NANOS = Duration.ofMinutes(1).toNanos();

    /**
     * A scan takes a quarter of the processors, so the first one after a promotion or safe mode waits for the clients'
     * backlog to drain: this long for each slot, because a small table's scan is over at once, and 5 s at most.
     */
    private static final long FIRST_SCAN_DELAY_NANOS_PER_SLOT = 300;

    private static final long MAX_FIRST_SCAN_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

    /** A copy creates a file and syncs it, which takes as long as this many bytes would. */
    private static final long MIN_CHARGED_BYTES = 256 << 10;

    private static final double DEADLINE_TRANSFER_FACTOR = 1.25;
    private static final double BUSIEST_NODE_FACTOR = 1.1;
    private static final Duration DEADLINE_SLACK = Duration.ofSeconds(10);

    /** How far the replicas of returning volumes have been added to the holder digests. */
    private enum CountPhase {
        IDLE,
        SCANNING,
        JOURNALING
    }

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final BlockPlacement placement;
    private final EditLog editLog;
    private final Supplier<Long> bytesPerSecondPerNode;
    private final ReportBarrier barrier;
    private final NodeCounter nodeCounter;
    private final RepairQueue queue;
    private final ReplicationScanner scanner;
    private final PendingReplicaAuditor pendingReplicaAuditor;
    private final ObsoleteReplicaDeleter obsoleteReplicaDeleter;
    private final DrainMonitor drainMonitor;
    private final AppendHolds appendHolds;
    private final LateReportHolds lateReportHolds;
    private final Balancer balancer;
    private final Events events = new Events();
    private final Cancellable tickTimer;
    private ReplicationScan lastScan = new ReplicationScan(0);
    private long earliestScanNanos;
    private long scanEndNanos;
    private long scanDurationNanos;
    private boolean scanRunning;
    private boolean scanNeeded = true;

    /** A scan that precedes a purge finds nothing to repair, so the next one does not wait. */
    private boolean purgedSinceScanStart;

    private boolean refreshNeeded;
    private boolean neededScanRunning;
    private CountPhase countPhase = CountPhase.IDLE;
    private int featureVersionNumber;
    private boolean closed;

    public RepairManager(
            ClusterView cluster,
            Configuration configuration,
            RepairEvidence evidence,
            BlockPlacement placement,
            OrderSender orders,
            Consumer<RosterNode> reportResetter,
            BiConsumer<RosterNode, Consumer<RunningOrders>> orderResetter,
            BalancerState balancerState,
            EditLog editLog) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.placement = placement;
        this.editLog = editLog;
        bytesPerSecondPerNode = configuration.watch(OrderSettings.REPAIR_BANDWIDTH);
        barrier = new ReportBarrier(cluster, evidence, orders, editLog.getEpoch());
        nodeCounter = new NodeCounter(cluster, placement, barrier, configuration);
        queue = new RepairQueue(cluster, evidence, placement, nodeCounter, orders, editLog, barrier, configuration);
        scanner = new ReplicationScanner(cluster, evidence);
        pendingReplicaAuditor = new PendingReplicaAuditor(
                cluster,
                evidence,
                orders,
                queue.getCopies(),
                queue::enqueueBlock,
                reportResetter,
                (node, callback) -> orderResetter.accept(node, runningOrders -> {
                    if (!closed) {
                        callback.accept(runningOrders);
                    }
                }));
        obsoleteReplicaDeleter =
                new ObsoleteReplicaDeleter(cluster, orders, new SealedPrefixSalvager(cluster, orders)::salvageBlock);
        drainMonitor = new DrainMonitor(cluster, evidence, editLog);
        appendHolds = new AppendHolds(cluster, evidence, queue.getCopies());
        lateReportHolds = new LateReportHolds(cluster, evidence, nodeCounter);
        balancer = new Balancer(cluster, evidence, placement, queue, this::isScanOutdated, balancerState, editLog);
        scanEndNanos = cluster.nowNanos();
        delayFirstScan();
        cluster.blocks().addListener(events);
        cluster.locations().addBlockReportListener(events);
        cluster.accounting().addListener(events);
        tickTimer = cluster.applyLoop().scheduleRepeating(TICK_INTERVAL, this::handleTick);
    }

    /** Returns the latest scan, which is empty until safe mode has ended. */
    public ReplicationScan getLastScan() {
        return lastScan;
    }

    /** Returns the number of blocks for which the gate allows a copy, including those enqueued since the last scan. */
    public long getUnderReplicatedBlockCount() {
        return Math.max(lastScan.getUnderReplicatedBlockCount(), queue.getUnderReplicatedCount());
    }

    /** Returns whether the latest scan predates an event that can affect many blocks. */
    public boolean isScanOutdated() {
        return scanNeeded || neededScanRunning;
    }

    /** Returns whether this server knows what the orders of earlier epochs have done, and can still do, on the node. */
    public boolean hasNodeAnswered(int nodeIndex) {
        return barrier.getAnsweredNodes().get(nodeIndex);
    }

    /** Returns whether an append to the closed block must wait. If so, a later task runs {@code callback} unless the epoch ends. */
    public boolean tryHoldAppend(long blockId, Runnable callback) {
        return appendHolds.tryHoldAppend(blockId, callback) || lateReportHolds.tryHoldAppend(blockId, callback);
    }

    /** Returns false if an append must start a new block, so that the repair of the closed block can finish. */
    public boolean mayReopenBlock(long blockId) {
        return appendHolds.mayReopenBlock(blockId);
    }

    public Balancer getBalancer() {
        return balancer;
    }

    public long getCorruptBlockCount() {
        return obsoleteReplicaDeleter.getCorruptBlockCount();
    }

    public long getPendingDeletionCount() {
        return obsoleteReplicaDeleter.getObsoleteReplicaCount()
                + evidence.getPendingDeletions().getBlockCount();
    }

    /** Returns the copies of this epoch that have only served the rack rule. */
    public long getRackMoveCount() {
        return queue.getRackMoveCount();
    }

    public int getActiveCopyCount() {
        return queue.getCopies().getCopyCount();
    }

    /** Returns the bytes for which a missing replica of {@code blockLength} bytes counts in the stated time (P5). */
    public static long getChargedBytes(long blockLength) {
        return Math.max(blockLength, MIN_CHARGED_BYTES);
    }

    /** Returns the stated time for the missing and the held replicas of {@code scan}. */
    public Duration computeRepairTime(ReplicationScan scan) {
        return computeRepairTime(scan, scan.getChargedBytes(), placement.getRepairNodeCount());
    }

    private Duration computeRepairTime(ReplicationScan scan, long chargedBytes, int nodeCount) {
        return Comparators.max(
                computeRepairTime(chargedBytes, bytesPerSecondPerNode.get() * Math.max(1, nodeCount)),
                DEADLINE_SLACK.plus(computeNodeTime(scan.getBusiestNodeBytes())));
    }

    private Duration computeNodeTime(long byteCount) {
        double seconds = (double) byteCount / (double) bytesPerSecondPerNode.get();
        return Duration.ofMillis((long) (BUSIEST_NODE_FACTOR * 1000 * seconds));
    }

    /** Returns whether no schedule that obeys the rack rule ends half of {@link #DEADLINE_SLACK} before the stated time. */
    private boolean isLimitedByRacks(ReplicationScan scan, NodeCounts counts) {
        RackDemand demand = scan.getRackDemand();
        Duration statedTime = computeRepairTime(scan, demand.getTotalBytes(), counts.writableNodeCount());
        return computeNodeTime(demand.computeBusiestTargetBytes(counts))
                        .compareTo(statedTime.minus(DEADLINE_SLACK.dividedBy(2)))
                > 0;
    }

    /** Returns the stated time for {@code chargedBytes} at the repair bandwidth of a whole cluster. */
    public static Duration computeRepairTime(long chargedBytes, long bytesPerSecond) {
        return DEADLINE_SLACK.plusMillis(
                (long) (DEADLINE_TRANSFER_FACTOR * 1000 * (double) chargedBytes / (double) bytesPerSecond));
    }

    /**
     * Scans every block, also in safe mode, with {@code presumedAbsentVolumes} counted as absent. {@code callback} runs on
     * the apply thread unless the epoch ends first.
     */
    public void scanBlocks(BitSet presumedAbsentVolumes, int maxListedCount, Consumer<ReplicationScan> callback) {
        scanBlocks(nodeCounter.countNodes(), presumedAbsentVolumes, maxListedCount, null, callback);
    }

    private void scanBlocks(
            NodeCounts counts,
            BitSet presumedAbsentVolumes,
            int maxListedCount,
            @Nullable QueuedSlots queuedSlots,
            Consumer<ReplicationScan> callback) {
        scanner.scanBlocks(counts, presumedAbsentVolumes, maxListedCount, queuedSlots, scan -> {
            if (!closed) {
                callback.accept(scan);
            }
        });
    }

    /** Returns a counter that assesses selected blocks as {@link #scanBlocks} does. */
    public BlockCounter createBlockCounter(BitSet presumedAbsentVolumes, int maxListedCount) {
        return new BlockCounter(cluster, evidence, nodeCounter.countNodes(), presumedAbsentVolumes, maxListedCount);
    }

    /** Returns why the block is or is not being copied or deleted, in sentences for an operator. Accepts any id. */
    public List<String> explainBlock(long blockId) {
        return new BlockExplainer(cluster, evidence, queue, nodeCounter.countNodes()).explainBlock(blockId);
    }

    @Override
    public void close() {
        closed = true;
        tickTimer.cancel();
        cluster.accounting().removeListener(events);
        cluster.locations().removeBlockReportListener(events);
        cluster.blocks().removeListener(events);
        obsoleteReplicaDeleter.close();
        balancer.close();
        queue.close();
        barrier.close();
    }

    private void handleTick() {
        scanNeeded |= barrier.collectAnswers();
        // After a finalization, the scan gives the older blocks their holder digests.
        scanNeeded |=
                featureVersionNumber != cluster.blocks().getFeatureVersion().getNumber();
        featureVersionNumber = cluster.blocks().getFeatureVersion().getNumber();

        countReturningVolumes();
        queue.getDigests().resumeWork();
        appendHolds.releaseAppends();
        lateReportHolds.releaseAppends();
        if (cluster.safeMode().isOn()) {
            scanNeeded = true;
            delayFirstScan();
            return;
        }
        scanNeeded |= evidence.pollLossWitnessed();
        scanNeeded |= nodeCounter.pollRackChangeEnd();
        scanNeeded |= queue.getPostponedCopies().pollNodeRecovery();
        refreshNeeded |= getActiveCopyCount() > 0 || !queue.getPostponedCopies().isEmpty();
        queue.getCopies().growTotalWindow();
        queue.getCopies().removeExpiredFailures();
        queue.getCopies().sendOrders();
        pendingReplicaAuditor.auditOverdueReplicas();
        queue.getCopies().cancelNeedlessCopies(nodeCounter.countNodes());
        queue.resumeWork();
        drainMonitor.drainReusedNodes();
        if (!scanRunning
                && cluster.nowNanos() - earliestScanNanos >= 0
                && cluster.nowNanos() - scanEndNanos >= computeScanPauseNanos(drainMonitor.hasDrainingNode())) {
            startScan();
        }
    }

    /** A scan marks the digests that lack their replicas. It also runs in safe mode, because the journaled return waits for it. */
    private void countReturningVolumes() {
        UncountedVolumes volumes = cluster.accounting().getUncountedVolumes();
        if (countPhase == CountPhase.JOURNALING && queue.getDigests().isPassComplete()) {
            volumes.finishCount();
            countPhase = CountPhase.IDLE;
        }
        if (countPhase == CountPhase.IDLE
                && !volumes.beginCount(cluster.accounting()).isEmpty()) {
            countPhase = CountPhase.SCANNING;
            scanner.scanBlocks(nodeCounter.countNodes(), new BitSet(0), 0, null, _ -> {
                queue.getDigests().beginPass();
                countPhase = CountPhase.JOURNALING;
            });
        }
    }

    private void delayFirstScan() {
        earliestScanNanos = cluster.nowNanos()
                + Math.min(
                        cluster.blocks().getSlotCount() * FIRST_SCAN_DELAY_NANOS_PER_SLOT, MAX_FIRST_SCAN_DELAY_NANOS);
    }

    private long computeScanPauseNanos(boolean isDraining) {
        if (scanNeeded) {
            return purgedSinceScanStart ? 0 : CHANGE_PAUSE_FACTOR * scanDurationNanos;
        }
        return isDraining || refreshNeeded || lastScan.hasFindings()
                ? Math.max(MIN_REFRESH_PAUSE_NANOS, REFRESH_PAUSE_FACTOR * scanDurationNanos)
                : IDLE_SCAN_PAUSE_NANOS;
    }

    private void startScan() {
        drainMonitor.beginScan();
        queue.getPostponedCopies().clear();
        neededScanRunning = scanNeeded;
        scanNeeded = false;
        purgedSinceScanStart = false;
        refreshNeeded = false;
        scanRunning = true;
        long startNanos = cluster.nowNanos();
        NodeCounts counts = nodeCounter.countNodes();
        scanBlocks(counts, new BitSet(0), 0, evidence.getQueuedSlots(), scan -> {
            scanRunning = false;
            neededScanRunning = false;
            scanEndNanos = cluster.nowNanos();
            scanDurationNanos = Math.min(scanEndNanos - startNanos, MAX_CHARGED_SCAN_NANOS);
            lastScan = scan;
            queue.setLimitedByRacks(isLimitedByRacks(scan, counts));
            queue.resumeWork();
            drainMonitor.finishScan(scan);
            withdrawDeclaredLosses(scan);
        });
    }

    private void withdrawDeclaredLosses(ReplicationScan scan) {
        List<Long> blockIds =
                scan.getReturnedBlockIds().stream().filter(this::hasReturned).toList();
        if (!blockIds.isEmpty()) {
            editLog.append(EditRecord.newBuilder()
                    .setSafeMode(SafeModeEdit.newBuilder()
                            .setDeclaredLossWithdrawn(
                                    BlocksDeclaredLost.newBuilder().addAllBlockIds(blockIds))));
        }
    }

    private boolean hasReturned(long blockId) {
        return cluster.isClosed(blockId)
                && !cluster.blocks().isExpected(blockId)
                && cluster.locations().getCurrentNodes(blockId).length > 0;
    }

    private final class Events implements BlockListener, BlockReportListener, Runnable {
        @Override
        public void onBlockReopening(long blockId) {
            appendHolds.recordReopening(blockId);
        }

        @Override
        public void onPipelineChanged(long blockId, int[] memberNodeIndexes) {
            drainMonitor.recordPipeline(memberNodeIndexes);
        }

        @Override
        public void onBlockClosed(long blockId, int[] memberNodeIndexes) {
            drainMonitor.recordPipeline(memberNodeIndexes);
            enqueueUnlessAwaited(blockId);
        }

        @Override
        public void onReplicationChanged(long blockId, int oldReplication, int newReplication) {
            refreshNeeded |= newReplication > oldReplication;
            queue.enqueueBlock(blockId);
        }

        @Override
        public void onPrefixSealed(long blockId) {
            queue.getDigests().markOutdated(blockId);
        }

        /** No scan runs in safe mode. */
        @Override
        public void onCurrentReplicaLost(long blockId) {
            if (cluster.isClosed(blockId)) {
                evidence.getOutdatedSlots().add(BlockId.getSlot(blockId));
            }
        }

        /** Before the node has answered, an earlier epoch can have copied the block to it after this removal. */
        @Override
        public void onReplicaRemoved(long blockId, int nodeIndex) {
            if (cluster.isClosed(blockId) && hasNodeAnswered(nodeIndex)) {
                queue.getHolderTracker().recordDenial(blockId, nodeIndex);
            }
        }

        @Override
        public void onBlockDeleted(long blockId) {
            queue.getHolderTracker().removeDenials(blockId);
        }

        @Override
        public void onReplicaChanged(long blockId) {
            enqueueUnlessAwaited(blockId);
            lateReportHolds.releaseAppends(blockId);
        }

        /** A block that awaits incremental reports is enqueued by the last of them, or by the auditor. */
        private void enqueueUnlessAwaited(long blockId) {
            refreshNeeded |= hasReturned(blockId);
            if (evidence.getAwaitedNodes(blockId).length == 0) {
                queue.enqueueBlock(blockId);
            }
        }

        @Override
        public void onFullReportApplied(int volumeIndex) {
            scanNeeded = true;
        }

        @Override
        public void onVolumePurged() {
            scanNeeded = true;
            purgedSinceScanStart = true;
        }

        /** The roster or a volume's report state has changed. */
        @Override
        public void run() {
            nodeCounter.invalidate();
            scanNeeded = true;
        }
    }
}
