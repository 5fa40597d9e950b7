package org.keelfs.metadata.replication;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.order.OrderSettings;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.metadata.block.BlockListener;
import org.keelfs.metadata.block.ReceiptListener;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.placement.BlockPlacement;

/**
 * Runs repair for one epoch. Events nominate single blocks, and a census nominates the rest after anything that affects
 * many. Nothing is ordered in safe mode. Called on the apply thread.
 */
public final class RepairManager implements AutoCloseable {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(50);

    /** A census follows a change after this multiple of the last one's duration at the earliest. */
    private static final int CHANGE_PAUSE_FACTOR = 3;

    /** The same for a census that only refreshes the findings of the last one. */
    private static final int REFRESH_PAUSE_FACTOR = 20;

    private static final long MIN_REFRESH_PAUSE_NANOS = Duration.ofMillis(400).toNanos();

    /** Caps the duration that those factors multiply, so that one stalled census cannot delay repair past its deadline. */
    private static final long MAX_CHARGED_CENSUS_NANOS = Duration.ofSeconds(2).toNanos();

    /** Catches what has no event, such as space that became free. */
    private static final long IDLE_CENSUS_PAUSE_NANOS = Duration.ofMinutes(1).toNanos();

    /**
     * A census takes a quarter of the processors, so the first one after a promotion or safe mode waits for the clients'
     * backlog to drain: this long for each slot, because a small table's census is over at once, and 3 s at most.
     */
    private static final long FIRST_CENSUS_DELAY_NANOS_PER_SLOT = 300;

    private static final long MAX_FIRST_CENSUS_DELAY_NANOS =
            Duration.ofSeconds(3).toNanos();

    private static final double DEADLINE_TRANSFER_FACTOR = 1.25;
    private static final Duration DEADLINE_SLACK = Duration.ofSeconds(10);

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final BlockPlacement placement;
    private final long bytesPerSecondPerNode;
    private final RepairQueue queue;
    private final CensusScanner scanner;
    private final ReceiptAuditor receiptAuditor;
    private final ObsoleteReplicaDeleter obsoleteReplicaDeleter;
    private final DrainMonitor drainMonitor;
    private final Events events = new Events();
    private final Cancellable tickTimer;
    private BlockCensus lastCensus = new BlockCensus(0, 0);
    private long earliestCensusNanos;
    private long censusEndNanos;
    private long censusDurationNanos;
    private boolean censusRunning;
    private boolean censusNeeded = true;
    private boolean neededCensusRunning;
    private boolean closed;

    public RepairManager(
            ClusterView cluster,
            Configuration configuration,
            RepairEvidence evidence,
            BlockPlacement placement,
            OrderSender orders,
            ReportBarrier barrier,
            EditLog editLog) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.placement = placement;
        bytesPerSecondPerNode = configuration.get(OrderSettings.REPAIR_BANDWIDTH);
        queue = new RepairQueue(cluster, evidence, placement, orders, barrier, configuration);
        scanner = new CensusScanner(cluster, evidence);
        receiptAuditor = new ReceiptAuditor(cluster, evidence, orders, queue::nominateBlock);
        obsoleteReplicaDeleter = new ObsoleteReplicaDeleter(cluster, orders);
        drainMonitor = new DrainMonitor(cluster, editLog);
        censusEndNanos = cluster.nowNanos();
        delayFirstCensus();
        cluster.blocks().addListener(events);
        cluster.locations().addReceiptListener(events);
        cluster.accounting().addListener(events);
        tickTimer = cluster.applyLoop().scheduleRepeating(TICK_INTERVAL, this::handleTick);
    }

    /** Returns the latest census, which is empty until safe mode has ended. */
    public BlockCensus getLastCensus() {
        return lastCensus;
    }

    /** Returns the number of blocks for which the gate allows a copy, including those nominated since the last census. */
    public long getUnderReplicatedBlockCount() {
        return Math.max(lastCensus.getUnderReplicatedBlockCount(), queue.getUnderReplicatedCount());
    }

    /** Returns whether the latest census predates an event that can affect many blocks. */
    public boolean isCensusOutdated() {
        return censusNeeded || neededCensusRunning;
    }

    public int getActiveCopyCount() {
        return queue.getCopies().getCopyCount();
    }

    /** Returns the stated time (P5) for copying {@code missingBytes}, once the gate allows it. */
    public Duration computeRepairTime(long missingBytes) {
        return computeRepairTime(missingBytes, bytesPerSecondPerNode * Math.max(1, placement.getRepairNodeCount()));
    }

    /** Returns the stated time for {@code missingBytes} at the repair bandwidth of a whole cluster. */
    public static Duration computeRepairTime(long missingBytes, long bytesPerSecond) {
        return DEADLINE_SLACK.plusMillis(
                (long) (DEADLINE_TRANSFER_FACTOR * 1000 * (double) missingBytes / (double) bytesPerSecond));
    }

    /** Takes a new census, also in safe mode, in which {@code presumedAbsentVolumes} count as absent. {@code callback} runs on the apply thread unless the epoch ends first. */
    public void takeCensus(BitSet presumedAbsentVolumes, int maxUnreadableCount, Consumer<BlockCensus> callback) {
        scanner.takeCensus(NodeCounts.take(cluster, placement), presumedAbsentVolumes, maxUnreadableCount, census -> {
            if (!closed) {
                callback.accept(census);
            }
        });
    }

    /** Returns why the block is or is not being copied or deleted, in sentences for an operator. Accepts any id. */
    public List<String> explainBlock(long blockId) {
        return new BlockExplainer(cluster, evidence, queue, NodeCounts.take(cluster, placement)).explainBlock(blockId);
    }

    @Override
    public void close() {
        closed = true;
        tickTimer.cancel();
        cluster.accounting().removeListener(events);
        cluster.locations().removeReceiptListener(events);
        cluster.blocks().removeListener(events);
        obsoleteReplicaDeleter.close();
        queue.close();
    }

    private void handleTick() {
        if (cluster.safeMode().isOn()) {
            censusNeeded = true;
            delayFirstCensus();
            return;
        }
        censusNeeded |= evidence.pollLossWitnessed();
        censusNeeded |= queue.pollOverflowed();
        receiptAuditor.auditOverdueReceipts();
        queue.getCopies().cancelNeedlessCopies(NodeCounts.take(cluster, placement));
        queue.resumeWork();
        List<RosterNode> drainingNodes = drainMonitor.findDrainingNodes();
        if (!censusRunning
                && cluster.nowNanos() - earliestCensusNanos >= 0
                && cluster.nowNanos() - censusEndNanos >= computeCensusPauseNanos(!drainingNodes.isEmpty())) {
            startCensus(drainingNodes);
        }
    }

    private void delayFirstCensus() {
        earliestCensusNanos = cluster.nowNanos()
                + Math.min(
                        cluster.blocks().getSlotCount() * FIRST_CENSUS_DELAY_NANOS_PER_SLOT,
                        MAX_FIRST_CENSUS_DELAY_NANOS);
    }

    private long computeCensusPauseNanos(boolean isDraining) {
        if (censusNeeded || queue.needsCandidates(lastCensus)) {
            return CHANGE_PAUSE_FACTOR * censusDurationNanos;
        }
        return isDraining || lastCensus.hasFindings()
                ? Math.max(MIN_REFRESH_PAUSE_NANOS, REFRESH_PAUSE_FACTOR * censusDurationNanos)
                : IDLE_CENSUS_PAUSE_NANOS;
    }

    private void startCensus(List<RosterNode> drainingNodes) {
        neededCensusRunning = censusNeeded;
        censusNeeded = false;
        censusRunning = true;
        long startNanos = cluster.nowNanos();
        takeCensus(new BitSet(0), 0, census -> {
            censusRunning = false;
            neededCensusRunning = false;
            censusEndNanos = cluster.nowNanos();
            censusDurationNanos = Math.min(censusEndNanos - startNanos, MAX_CHARGED_CENSUS_NANOS);
            lastCensus = census;
            queue.replaceCandidates(census);
            drainMonitor.applyCensus(census, drainingNodes);
        });
    }

    private final class Events implements BlockListener, ReceiptListener, Runnable {
        @Override
        public void onBlockClosed(long blockId, int[] memberNodeIndexes) {
            onReplicaChanged(blockId);
        }

        @Override
        public void onReplicationChanged(long blockId, int oldReplication, int newReplication) {
            queue.nominateBlock(blockId);
        }

        /** A block that awaits receipts is nominated by the last of them, or by the auditor. */
        @Override
        public void onReplicaChanged(long blockId) {
            if (evidence.getAwaitedNodes(blockId).length == 0) {
                queue.nominateBlock(blockId);
            }
        }

        @Override
        public void onSnapshotApplied(int volumeIndex) {
            censusNeeded = true;
        }

        /** The roster or a volume's report state has changed. */
        @Override
        public void run() {
            censusNeeded = true;
        }
    }
}
