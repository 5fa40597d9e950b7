package org.keelfs.metadata.report;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.block.ReplicaUpdater;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.VolumeAccounting;

/**
 * What all report streams share.
 *
 * @param applyLoop the only place where {@code accounting}, {@code validator} and report listeners may be called
 * @param loaded whether the checkpoint is loaded, before which the roster and the block table must not be used
 * @param checkpointStamp the last stamp of the checkpoint that is being loaded, or {@link #UNKNOWN_STAMP}
 * @param barrierEpoch the argument of the last {@link ReportServer#requestBarrier}, or 0
 */
record ReportContext(
        Executor applyLoop,
        Roster roster,
        Liveness liveness,
        VolumeAccounting accounting,
        ReplicaLocations locations,
        ReplicaUpdater updater,
        SharedScan scan,
        SweepScheduler sweeps,
        ReturnPacer pacer,
        BlockReportValidator validator,
        BooleanSupplier loaded,
        LongSupplier checkpointStamp,
        LongSupplier barrierEpoch,
        int chunkWindow) {
    static final long UNKNOWN_STAMP = -1;
}
