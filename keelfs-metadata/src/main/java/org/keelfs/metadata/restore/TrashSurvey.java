package org.keelfs.metadata.restore;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.keelfs.core.order.proto.ListTrashOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.RestoreTrashOrder;
import org.keelfs.core.order.proto.TrashPage;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.membership.VolumeAccounting.ReportState;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.replication.ClusterView;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one node's trash page by page, and restores the entries that {@link TrashSelector} selects. It runs again after a failure,
 * after a volume's return, and in each new incarnation. Apply thread only.
 */
final class TrashSurvey {
    private static final Logger LOG = LoggerFactory.getLogger(TrashSurvey.class);

    /** Each failure in a row doubles it, up to about an hour. */
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private static final int MAX_DOUBLING_COUNT = 12;

    private final RestoredBlocks restored;
    private final ClusterView cluster;
    private final OrderSender orders;
    private final TrashSelector selector;
    private final int nodeIndex;

    /** The volumes that have been streaming since the latest run started. */
    private final BitSet surveyedVolumes = new BitSet(0);

    /** The blocks whose entry the latest run could not restore. */
    private final LongSet failedBlockIds = new LongOpenHashSet(0);

    private int incarnation;
    private boolean running;
    private boolean wholeTrashListed;
    private int failureCount;
    private long retryNanos;
    private long restoredCount;

    TrashSurvey(RestoredBlocks restored, OrderSender orders, TrashSelector selector, int nodeIndex) {
        this.restored = restored;
        this.orders = orders;
        this.selector = selector;
        this.nodeIndex = nodeIndex;
        cluster = restored.cluster();
    }

    boolean isRunning() {
        return running;
    }

    /** Returns whether a run has listed the trash of each of the node's volumes that is not declared lost. */
    boolean isComplete() {
        return !running
                && getVolumes().stream()
                        .allMatch(
                                volume -> volume.isLost() || (wholeTrashListed && surveyedVolumes.get(volume.index())));
    }

    boolean hasFailed(long blockId) {
        return failedBlockIds.contains(blockId);
    }

    /** Call it after each change of a report state. A volume that was out of service may not have been listed. */
    void dropInterruptedVolumes() {
        for (int index = surveyedVolumes.nextSetBit(0); index >= 0; index = surveyedVolumes.nextSetBit(index + 1)) {
            surveyedVolumes.set(index, isStreaming(index));
        }
    }

    void startIfDue() {
        int currentIncarnation = cluster.blocks().getStampCounter().getIncarnation();
        int[] streamingVolumes = getVolumes().stream()
                .mapToInt(RosterVolume::index)
                .filter(this::isStreaming)
                .toArray();
        if (running || streamingVolumes.length == 0) {
            return;
        }
        boolean isDue =
                incarnation != currentIncarnation || (failureCount > 0 && restored.getNowNanos() - retryNanos >= 0);
        for (int volumeIndex : streamingVolumes) {
            isDue |= !surveyedVolumes.get(volumeIndex);
            surveyedVolumes.set(volumeIndex);
        }
        if (isDue) {
            incarnation = currentIncarnation;
            running = true;
            restoredCount = 0;
            failedBlockIds.clear();
            requestPage(0);
        }
    }

    private void requestPage(int startIndex) {
        ListTrashOrder.Builder order = ListTrashOrder.newBuilder()
                .setEndStamp(cluster.blocks().getStampCounter().getIncarnationStart())
                .setStartIndex(startIndex)
                .setIncludesCorrupt(true);
        orders.sendOrder(nodeIndex, Order.newBuilder().setListTrash(order), result -> {
            if (result.getOutcome() == Outcome.OUTCOME_DONE) {
                restorePage(startIndex, result.getTrashPage());
            } else {
                finishRun(result);
            }
        });
    }

    private void restorePage(int startIndex, TrashPage page) {
        List<RestoreTrashOrder.Item> items = selector.selectItems(nodeIndex, page);
        Runnable next = page.getLast()
                ? () -> finishRun(OrderResult.newBuilder()
                        .setOutcome(Outcome.OUTCOME_DONE)
                        .build())
                : () -> requestPage(startIndex + page.getReplicasCount() + page.getCorruptReplicasCount());
        if (items.isEmpty()) {
            next.run();
            return;
        }
        RestoreTrashOrder.Builder order = RestoreTrashOrder.newBuilder().addAllItems(items);
        orders.sendOrder(nodeIndex, Order.newBuilder().setRestoreTrash(order), result -> {
            if (result.getOutcome() != Outcome.OUTCOME_DONE) {
                selector.releaseItems(nodeIndex, items);
                finishRun(result);
                return;
            }
            restoredCount += result.getReplicaCount();
            failedBlockIds.addAll(result.getFailedBlockIdsList());
            restored.awaitReports(() -> areReported(items), () -> {
                selector.releaseItems(nodeIndex, items);
                next.run();
            });
        });
    }

    private boolean areReported(List<RestoreTrashOrder.Item> items) {
        return items.stream()
                .map(RestoreTrashOrder.Item::getReplica)
                .allMatch(version -> hasFailed(version.getBlockId()) || restored.isReported(nodeIndex, version));
    }

    private void finishRun(OrderResult lastResult) {
        running = false;
        wholeTrashListed = lastResult.getOutcome() == Outcome.OUTCOME_DONE;
        String nodeName = cluster.roster().getNode(nodeIndex).name();
        if (restoredCount > 0) {
            LOG.info("Restored {} replicas from the trash of {}", restoredCount, nodeName);
        }
        if (wholeTrashListed && failedBlockIds.isEmpty()) {
            failureCount = 0;
            return;
        }
        Duration delay = RETRY_DELAY.multipliedBy(1L << Math.min(failureCount++, MAX_DOUBLING_COUNT));
        retryNanos = restored.getNowNanos() + delay.toNanos();
        LOG.warn(
                "Restoring replicas from the trash of {} failed, and is repeated in {} s: {}",
                nodeName,
                delay.toSeconds(),
                wholeTrashListed ? "its log names " + failedBlockIds.size() + " blocks" : lastResult.getDetail());
    }

    private List<RosterVolume> getVolumes() {
        return cluster.roster()
                .streamVolumes(cluster.roster().getNode(nodeIndex))
                .toList();
    }

    private boolean isStreaming(int volumeIndex) {
        return cluster.accounting().getReportState(volumeIndex) == ReportState.STREAMING;
    }
}
