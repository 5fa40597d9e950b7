package org.keelfs.metadata.replication;

import java.util.ArrayList;
import java.util.List;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.proto.CopyTargets;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.RosterEdit;
import org.keelfs.metadata.proto.VolumeSet;

/** Journals the targets of copies in batches, ahead of their orders, for a successor. Called on the apply thread. */
final class CopyJournal {
    private static final int MAX_FAILURES_PER_RECORD = 1000;

    private final EditLog editLog;
    private final VolumeAccounting accounting;
    private final CopyTargets.Builder targets = CopyTargets.newBuilder();
    private final List<Runnable> orderSenders = new ArrayList<>();

    CopyJournal(EditLog editLog, VolumeAccounting accounting) {
        this.accounting = accounting;
        this.editLog = editLog;
    }

    /** Defers {@code orderSender} until {@link #flushBatch}, which must follow in the same task. */
    void addOrder(long blockId, int targetNode, int holderDigest, Runnable orderSender) {
        targets.addOrderedBuilder().setBlockId(blockId).setNodeIndex(targetNode).setHolderDigest(holderDigest);
        orderSenders.add(orderSender);
    }

    void addFailure(long blockId, int targetNode) {
        targets.addFailedBuilder().setBlockId(blockId).setNodeIndex(targetNode);
        if (targets.getFailedCount() >= MAX_FAILURES_PER_RECORD) {
            flushBatch();
        }
    }

    void flushBatch() {
        if (targets.getOrderedCount() + targets.getFailedCount() == 0) {
            return;
        }

        appendEdit(RosterEdit.newBuilder().setCopyTargets(targets));
        orderSenders.forEach(Runnable::run);
        orderSenders.clear();
        targets.clear();
    }

    /** Appends an edit that can exclude failed volumes. Their failure precedes it, so that a restarted server counts them if they return. */
    void appendEdit(RosterEdit.Builder edit) {
        List<Integer> volumeIndexes = accounting.findUnjournaledFailures();
        if (!volumeIndexes.isEmpty()) {
            editLog.append(EditRecord.newBuilder()
                    .setRoster(RosterEdit.newBuilder()
                            .setFailed(VolumeSet.newBuilder().addAllVolumeIndexes(volumeIndexes))));
        }
        editLog.append(EditRecord.newBuilder().setRoster(edit));
    }
}
