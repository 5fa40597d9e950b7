package org.keelfs.metadata.server;

import java.util.List;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.admin.AuditTrail;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.checkpoint.DurableState;
import org.keelfs.metadata.history.ChangeHistory;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.proto.BalancerPolicy;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.replication.BalancerState;
import org.keelfs.metadata.safemode.SafeMode;
import org.keelfs.metadata.table.TableMemory;
import org.keelfs.metadata.table.UndoLog;
import org.keelfs.metadata.upgrade.FeatureState;

/** All state that edit records change, with the replica locations that follow the block table. */
public record MetadataState(
        FeatureState features,
        BlockTable blocks,
        Roster roster,
        ReplicaLocations locations,
        SafeMode safeMode,
        NamespaceState namespace,
        AuditTrail auditTrail,
        BalancerState balancer,
        ChangeHistory history) {

    /** Returns the state before the first record. */
    public static MetadataState createEmpty(
            Configuration configuration, Clock clock, EventLoop applyLoop, TableMemory memory) {
        FeatureState features = new FeatureState();
        BlockTable blocks = new BlockTable(memory, features.getVersion());
        Roster roster = new Roster();
        ReplicaLocations locations = new ReplicaLocations(blocks, roster::getNodeIndexOfVolume);
        MetadataState state = new MetadataState(
                features,
                blocks,
                roster,
                locations,
                new SafeMode(configuration, clock, applyLoop, blocks, locations),
                new NamespaceState(memory, blocks),
                new AuditTrail(),
                new BalancerState(),
                new ChangeHistory(blocks.getUndoLog()));
        state.getDurableComponents().forEach(component -> component.getTables().forEach(blocks.getUndoLog()::addTable));
        return state;
    }

    /** Returns what a checkpoint stores, in dependency order. */
    public List<DurableState> getDurableComponents() {
        return List.of(features, blocks, roster, safeMode, namespace, auditTrail, balancer, history);
    }

    /** Applies one record. The active, a standby and a restart all use this method (I3). */
    public void apply(EditRecord record) {
        switch (record.getEditCase()) {
            case NAMESPACE -> namespace.apply(record);
            case ROSTER -> {
                record.getRoster()
                        .getCopyTargets()
                        .getOrderedList()
                        .forEach(target -> blocks.recordCopyOrder(target.getBlockId()));
                roster.apply(record.getRoster());
            }
            case SAFE_MODE -> {
                if (record.getSafeMode().hasRollbackOverride()) {
                    namespace
                            .getInodes()
                            .setFileIdOffset(
                                    record.getSafeMode().getRollbackOverride().getFileIdOffset());
                }
                safeMode.apply(record.getSafeMode());
            }
            case BALANCER -> balancer.apply(record.getBalancer());
            case FEATURE_VERSION -> features.apply(record.getFeatureVersion());
            case EDIT_NOT_SET -> {
                if (!record.hasOperatorAction()) {
                    throw new IllegalArgumentException("edit record has no known edit: " + record);
                }
            }
        }
        auditTrail.apply(record);
        history.apply(record);
    }

    /** Applies the active's own record {@code transactionId}, so that it can be undone until it has committed. */
    public void applyUncommitted(EditRecord record, long transactionId, long committedId) {
        UndoLog undoLog = blocks.getUndoLog();
        undoLog.discardThrough(committedId);
        if (isUndoable(record)) {
            undoLog.beginRecord(transactionId);
            if (record.hasRoster()) {
                roster.saveAbsencesForUndo(undoLog);
            } else if (record.hasBalancer()) {
                BalancerPolicy oldPolicy = balancer.getPolicy();
                undoLog.addAction(() -> balancer.apply(oldPolicy));
            } else {
                blocks.saveCountersForUndo();
            }
        }
        apply(record);
        undoLog.endRecord();
    }

    /** The other records are rare, and have effects that cannot be taken back, such as dropping a lost volume's replicas. */
    private static boolean isUndoable(EditRecord record) {
        return !record.hasOperatorAction()
                && switch (record.getEditCase()) {
                    case NAMESPACE, BALANCER -> true;
                    case ROSTER ->
                        switch (record.getRoster().getChangeCase()) {
                            case ABSENT, CORRELATED, RETURNED, COPY_TARGETS, CHANGE_NOT_SET -> true;
                            default -> false;
                        };
                    default -> false;
                };
    }
}
