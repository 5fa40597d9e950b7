package org.keelfs.metadata.replication;

import java.util.ArrayList;
import java.util.List;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.order.OrderSender.CopyCommand;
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
    private final OrderSender orders;
    private final List<CopyCommand> commands = new ArrayList<>();

    CopyJournal(EditLog editLog, VolumeAccounting accounting, OrderSender orders) {
        this.orders = orders;
        this.accounting = accounting;
        this.editLog = editLog;
    }

    /** Defers {@code command} until {@link #flushBatch}, which must follow in the same task. */
    void addOrder(CopyCommand command, int holderDigest) {
        targets.addOrdered(CopyTargets.Target.newBuilder()
                .setBlockId(command.replica().getBlockId())
                .setNodeIndex(command.targetNodeIndex())
                .setHolderDigest(holderDigest));
        commands.add(command);
    }

    void addFailure(long blockId, int targetNode) {
        targets.addFailed(CopyTargets.Target.newBuilder().setBlockId(blockId).setNodeIndex(targetNode));
        if (targets.getFailedCount() >= MAX_FAILURES_PER_RECORD) {
            flushBatch();
        }
    }

    void flushBatch() {
        if (targets.getOrderedCount() + targets.getFailedCount() == 0) {
            return;
        }

        appendEdit(RosterEdit.newBuilder().setCopyTargets(targets));
        if (!commands.isEmpty()) {
            orders.sendCopyOrders(commands);
            commands.clear();
        }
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
