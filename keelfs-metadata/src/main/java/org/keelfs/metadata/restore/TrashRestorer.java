package org.keelfs.metadata.restore;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.replication.ClusterView;

/** Runs a {@link TrashSurvey} of each storage node. Apply thread only. */
final class TrashRestorer implements AutoCloseable {
    /** While reports keep arriving, a block that lacks replicas probably has them on a node that is about to report. */
    private static final Duration REPORT_PAUSE = Duration.ofSeconds(2);

    private final RestoredBlocks restored;
    private final ClusterView cluster;
    private final OrderSender orders;
    private final TrashSelector selector;
    private final Runnable accountingListener = this::onAccountingChanged;

    /** By node index. It stays empty unless a restored cluster lacks replicas. */
    private final List<TrashSurvey> surveys = new ArrayList<>();

    private long accountingChangeNanos;

    /** The nodes that have had a volume in this epoch which had not reported since the restore. */
    private final BitSet lateNodes = new BitSet();

    TrashRestorer(RestoredBlocks restored, OrderSender orders) {
        this.restored = restored;
        this.orders = orders;
        cluster = restored.cluster();
        selector = new TrashSelector(restored);
        accountingChangeNanos = restored.getNowNanos();
        cluster.accounting().addListener(accountingListener);
        recordLateNodes();
    }

    /** Call it before a returning volume's mark is removed. Feature version 4 has no such marks, so any node can be late. */
    void recordLateNodes() {
        boolean hasMarks = cluster.blocks().getFeatureVersion().isAtLeast(FeatureVersion.HOLDER_DIGESTS);
        for (RosterNode node : cluster.roster().getNodes()) {
            if (!hasMarks || cluster.roster().hasVolume(node, RosterVolume::restored)) {
                lateNodes.set(node.index());
            }
        }
    }

    /** Starts the surveys that are due. Returns false while one is running, or while they wait for reports. */
    boolean advanceSurveys() {
        if (cluster.accounting().hasUnaccountedVolume()
                && restored.getNowNanos() - accountingChangeNanos < REPORT_PAUSE.toNanos()) {
            return false;
        }
        while (surveys.size() < cluster.roster().getNodeCount()) {
            surveys.add(new TrashSurvey(restored, orders, selector, surveys.size()));
        }
        // A block without a replica may have one on an unreported node (I8), but a trash entry expires meanwhile.
        boolean startsAll = !restored.isHistoryDiscarded()
                || cluster.accounting().copyPossibleHolders().isEmpty();
        for (int nodeIndex = 0; nodeIndex < surveys.size(); nodeIndex++) {
            if (startsAll || lateNodes.get(nodeIndex)) {
                surveys.get(nodeIndex).startIfDue();
            }
        }
        return surveys.stream().noneMatch(TrashSurvey::isRunning);
    }

    /** Returns whether each rostered volume has been surveyed, or is declared lost. */
    boolean isComplete() {
        return surveys.size() == cluster.roster().getNodeCount()
                && surveys.stream().allMatch(TrashSurvey::isComplete);
    }

    /** Returns whether a node has failed to restore its replica of the block. */
    boolean hasFailed(long blockId) {
        return surveys.stream().anyMatch(survey -> survey.hasFailed(blockId));
    }

    @Override
    public void close() {
        cluster.accounting().removeListener(accountingListener);
    }

    private void onAccountingChanged() {
        accountingChangeNanos = restored.getNowNanos();
        surveys.forEach(TrashSurvey::dropInterruptedVolumes);
    }
}
