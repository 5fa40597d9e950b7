package org.keelfs.metadata.server;

import java.util.List;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.admin.AuditTrail;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.checkpoint.DurableState;
import org.keelfs.metadata.history.ChangeHistory;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.proto.BalancerPolicy;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.EditRecordOrBuilder;
import org.keelfs.metadata.proto.HolderDigests;
import org.keelfs.metadata.proto.ReplicaBounds;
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

    /**
     * Returns whether {@code record} changes the namespace or is an operator's action. The loss of any other record is no
     * rollback: a server derives it again from the storage nodes, or it describes only a reader.
     */
    public static boolean isChange(EditRecordOrBuilder record) {
        return (record.hasNamespace()
                        && !record.getNamespace().hasPartialOpen()
                        && !record.getNamespace().hasPostponeCompaction())
                || record.hasOperatorAction();
    }

    /** Applies one record. The active, a standby and a restart all use this method (I3). */
    public void apply(EditRecord record) {
        switch (record.getEditCase()) {
            case NAMESPACE, S3_REGISTRY -> namespace.apply(record);
            case ROSTER -> {
                record.getRoster()
                        .getCopyTargets()
                        .getOrderedList()
                        .forEach(target -> blocks.recordCopyOrder(target.getBlockId(), target.getHolderDigest()));
                HolderDigests digests = record.getRoster().getHolderDigests();
                for (int index = 0; index < digests.getBlockIdsCount(); index++) {
                    blocks.setHolderDigest(digests.getBlockIds(index), digests.getDigests(index));
                }
                ReplicaBounds bounds = record.getRoster().getReplicaBounds();
                for (int index = 0; index < bounds.getBlockIdsCount(); index++) {
                    blocks.setReplicaBound(bounds.getBlockIds(index), bounds.getBounds(index));
                }
                roster.apply(record.getRoster());
            }
            case SAFE_MODE -> {
                if (record.getSafeMode().hasRollbackOverride()) {
                    namespace
                            .getInodes()
                            .setFileIdOffset(
                                    record.getSafeMode().getRollbackOverride().getFileIdOffset());
                    if (features.getVersion().isAtLeast(FeatureVersion.SEALED_BLOCKS)) {
                        // Only the incarnation that created a block may write it, so the writers are fenced.
                        namespace.getLeases().markAllRestored();
                    }
                    namespace.getChangeFeed().stopWatches();
                    if (features.getVersion().isAtLeast(FeatureVersion.RESTORE_ENDS_TOKENS)) {
                        // The discarded history can have cancelled any of them.
                        namespace.getDelegationTokens().removeAllTokens();
                    }
                    if (features.getVersion().isAtLeast(FeatureVersion.HOLDER_DIGESTS)) {
                        roster.markVolumesRestored();
                    }
                }
                safeMode.apply(record.getSafeMode());
            }
            case BALANCER -> balancer.apply(record.getBalancer());

            case FEATURE_VERSION -> {
                if (record.getFeatureVersion() >= FeatureVersion.SEALED_BLOCKS
                        && !features.getVersion().isAtLeast(FeatureVersion.SEALED_BLOCKS)) {
                    // An override sets the offset from feature version 3 on.
                    blocks.getStampCounter()
                            .excludeDivergentIncarnations(namespace.getInodes().getFileIdOffset() != 0);
                }
                features.apply(record.getFeatureVersion());
                if (blocks.getStampCounter().getIncarnation() > 0
                        && features.getVersion().isAtLeast(FeatureVersion.SEALED_BLOCKS)) {
                    namespace.getLeases().getLeases().stream()
                            .filter(this::wasOpenAtBackup)
                            .forEach(namespace.getLeases()::markRestored);
                }
            }
            case EDIT_NOT_SET -> {
                if (!record.hasOperatorAction()) {
                    throw new IllegalArgumentException("edit record has no known edit: " + record);
                }
            }
        }
        auditTrail.apply(record);
        history.apply(record, isChange(record));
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

    /** Finds the files that a restore before feature version 4 has left open. */
    private boolean wasOpenAtBackup(Lease lease) {
        long blockId = namespace.getFileBlocks().findOpenBlock(lease.getInode());
        return blockId != BlockTable.NO_BLOCK && blocks.wasOpenAtBackup(blockId);
    }

    /** The other records are rare, and have effects that cannot be taken back, such as dropping a lost volume's replicas. */
    private static boolean isUndoable(EditRecord record) {
        return !record.hasOperatorAction()
                && switch (record.getEditCase()) {
                    case NAMESPACE, BALANCER -> true;
                    case ROSTER ->
                        switch (record.getRoster().getChangeCase()) {
                            case ABSENT,
                                    CORRELATED,
                                    FAILED,
                                    RETURNED,
                                    RETURNED_UNCOUNTED,
                                    COPY_TARGETS,
                                    HOLDER_DIGESTS,
                                    REPLICA_BOUNDS,
                                    CHANGE_NOT_SET -> true;
                            default -> false;
                        };
                    default -> false;
                };
    }
}
