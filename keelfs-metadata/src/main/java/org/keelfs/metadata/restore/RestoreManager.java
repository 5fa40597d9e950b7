package org.keelfs.metadata.restore;

import com.google.protobuf.Empty;
import java.time.Duration;
import java.util.function.Consumer;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.SafeModeEdit;
import org.keelfs.metadata.recovery.BlockRecovery;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.safemode.SafeModeStatus;

/**
 * Completes a restore once an operator has accepted it: restores replicas from the trash, seals the open blocks, and then ends the
 * restore's safe mode, in which no write can purge the trash. It keeps no durable progress, so each active server starts again, and a
 * node that reports later is treated alike. It lives for one epoch. Apply thread only.
 */
public final class RestoreManager implements AutoCloseable {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private final ClusterView cluster;
    private final EditLog editLog;
    private final TrashRestorer trash;
    private final OpenBlockSealer sealer;
    private final Cancellable checkTimer;

    /** {@code editAppender} appends an edit on the server's own account. */
    public RestoreManager(
            ClusterView cluster,
            EditLog editLog,
            OrderSender orders,
            BlockRecovery recovery,
            NamespaceState namespace,
            Consumer<NamespaceEdit.Builder> editAppender) {
        this.cluster = cluster;
        this.editLog = editLog;
        RestoredBlocks restored = new RestoredBlocks(cluster, editLog);
        trash = new TrashRestorer(restored, orders);
        sealer = new OpenBlockSealer(restored, orders, recovery, namespace, editAppender, trash);
        checkTimer = cluster.applyLoop().scheduleRepeating(CHECK_INTERVAL, this::advanceRestore);
    }

    /** Returns the number of files that have been open since the restored backup. */
    public int countOpenFiles() {
        return sealer.countOpenFiles();
    }

    @Override
    public void close() {
        checkTimer.cancel();
        trash.close();
    }

    private void advanceRestore() {
        BlockTable blocks = cluster.blocks();
        if (blocks.getStampCounter().getIncarnation() == 0 || !editLog.isOpen()) {
            return;
        }
        trash.recordLateNodes();
        sealer.dropDeletedBlocks();
        SafeModeStatus safeMode = cluster.safeMode().getStatus();
        boolean lacksReplicas = safeMode.coveredBlockCount() < blocks.getClosedBlockCount();
        if (safeMode.rollbackEvidence() != null
                || !(safeMode.restoring() || lacksReplicas || cluster.leases().getRestoredCount() > 0)
                || !trash.advanceSurveys()) {
            return;
        }
        // A manual safe mode keeps the namespace as it is.
        boolean sealsBlocks = !safeMode.needsOperator();
        if (sealsBlocks) {
            sealer.startPass();
        }
        if (safeMode.restoring() && !(sealsBlocks && sealer.hasUntriedFile())) {
            editLog.append(EditRecord.newBuilder()
                    .setSafeMode(SafeModeEdit.newBuilder().setRestoreFinished(Empty.getDefaultInstance())));
        }
    }
}
