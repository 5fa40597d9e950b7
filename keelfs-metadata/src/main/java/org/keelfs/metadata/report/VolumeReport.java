package org.keelfs.metadata.report;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.Connection;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.proto.FullReportChunk;
import org.keelfs.core.report.proto.ReplicaChange;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.core.report.proto.ServerReportMessage;
import org.keelfs.core.report.proto.VolumeDigest;
import org.keelfs.metadata.block.BlockReportListener;
import org.keelfs.metadata.block.BufferedChunk;
import org.keelfs.metadata.block.Replica;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.membership.VolumeAccounting.ReportState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the replica map equal to one volume's inventory. Used on its node's serial executor only. */
final class VolumeReport {

    private static final Logger LOGGER = LoggerFactory.getLogger(VolumeReport.class);

    private enum Phase {
        /** The map may differ from the inventory, until a full report arrives. */
        INCOMPLETE,
        RECEIVING,
        /** The full report has ended, and the replicas that it lacks are being removed. */
        SWEEPING,
        /** The volume has failed or is lost, and all its replicas are being removed. */
        PURGING,
        COMPLETE
    }

    private final ReportContext context;
    private final Executor nodeExecutor;
    private final int volumeIndex;
    private final String volumeId;

    /** The digest of the volume's replicas in the map. */
    private final ReplicaDigest mappedDigest = new ReplicaDigest();

    private Phase phase = Phase.INCOMPLETE;
    private ReportState reportState = ReportState.UNREPORTED;
    private boolean expectsSweep;
    private boolean failed;
    private boolean failureAnnounced;
    private @Nullable FullBlockReport fullReport;
    private @Nullable Connection<ServerReportMessage> verdictConnection;

    VolumeReport(ReportContext context, Executor nodeExecutor, RosterVolume volume) {
        this.context = context;
        this.nodeExecutor = nodeExecutor;
        volumeIndex = volume.index();
        volumeId = volume.id();
    }

    String getVolumeId() {
        return volumeId;
    }

    boolean isLost() {
        return context.roster().getVolume(volumeIndex).isLost();
    }

    boolean isComplete() {
        return phase == Phase.COMPLETE;
    }

    /** Returns whether the map has replicas of the volume that no purge is removing yet. */
    boolean needsPurge() {
        return mappedDigest.getReplicaCount() > 0 && phase != Phase.PURGING;
    }

    void applyChange(ReplicaChange change) {
        long previousCount = mappedDigest.getReplicaCount();
        context.updater()
                .applyChange(
                        new Replica(
                                volumeIndex,
                                change.getBlockId(),
                                change.getStamp(),
                                change.getLength(),
                                change.getStatus()),
                        mappedDigest);
        if (fullReport != null) {
            boolean removed = change.getStatus() == ReplicaStatus.REPLICA_STATUS_REMOVED;
            boolean wasMapped = mappedDigest.getReplicaCount() < previousCount + (removed ? 0 : 1);
            fullReport.markChange(change.getBlockId(), wasMapped, removed);
        }
    }

    /** Starts a full report, whose verdict goes to {@code newVerdictConnection} unless that is null. */
    void beginFullReport(@Nullable Connection<ServerReportMessage> newVerdictConnection) {
        if (failed || context.roster().getVolume(volumeIndex).isOutsideBounds()) {
            context.accounting().getUncountedVolumes().addVolume(volumeIndex);
        }
        setFailureAnnounced(false);
        enterPhase(Phase.RECEIVING, new FullBlockReport(expectsSweep));
        verdictConnection = newVerdictConnection;
    }

    /** Ignores the chunks of a full report that a purge has cancelled. Returns the mismatched slot groups. */
    IntList applyChunk(FullReportChunk chunk) {
        return phase == Phase.RECEIVING && fullReport != null
                ? fullReport.applyChunk(chunk, context.updater(), volumeIndex, mappedDigest)
                : IntList.of();
    }

    /** Returns the full report whose chunks are arriving, or null. */
    @Nullable
    FullBlockReport findReceivingReport() {
        return phase == Phase.RECEIVING ? fullReport : null;
    }

    /** Hands {@code chunk} to the next range sweep, unless its {@code report} has been cancelled. */
    void claimChunk(FullBlockReport report, BufferedChunk chunk) {
        if (report == findReceivingReport()) {
            report.claimChunk(chunk, volumeIndex);
        }
    }

    /** Counts what a range sweep has put into the map, even if the report has been cancelled meanwhile. */
    void addSweptChunk(FullBlockReport report, BufferedChunk chunk) {
        chunk.updateMappedDigest(mappedDigest);
        report.addSweptChunk(chunk);
    }

    /** Returns false if the node has to send another full report, because this one is damaged or the map has more replicas. */
    boolean endFullReport(VolumeDigest digest) {
        if (phase != Phase.RECEIVING || fullReport == null) {
            return true;
        }
        boolean needsSweep = fullReport.needsSweep(mappedDigest.getReplicaCount());
        if (!fullReport.matches(digest) || (needsSweep && !fullReport.isSweepable())) {
            logMismatch(
                    fullReport.matches(digest) ? "the map after its full report" : "its received full report", digest);
            expectsSweep = true;
            invalidate();
            return false;
        }
        if (needsSweep) {
            startSweep(Phase.SWEEPING, fullReport);
        } else {
            completeFullReport();
        }
        return true;
    }

    /** Returns false if the map differs from the inventory, so that the node has to send a full report. */
    boolean checkDigest(VolumeDigest digest) {
        boolean consistent = phase != Phase.COMPLETE || mappedDigest.matches(digest);
        if (!consistent) {
            logMismatch("the map in a periodic check", digest);
            expectsSweep = true;
            invalidate();
        }
        return consistent;
    }

    /** Removes every replica of the volume from the map, because it has {@code failed} or else is declared lost. */
    void purge(boolean failed) {
        this.failed |= failed;
        setFailureAnnounced(failureAnnounced || failed);
        setReportState(ReportState.UNREPORTED);
        if (mappedDigest.getReplicaCount() == 0) {
            invalidate();
        } else if (phase != Phase.PURGING) {
            startSweep(Phase.PURGING, new FullBlockReport(true));
        }
    }

    /** The connection is gone. A complete full report stays valid in case the stream resumes. */
    void interrupt() {
        setFailureAnnounced(false);
        if (phase == Phase.COMPLETE) {
            setReportState(ReportState.INTERRUPTED);
        } else {
            invalidate();
        }
    }

    void resume() {
        if (phase == Phase.COMPLETE) {
            setReportState(ReportState.STREAMING);
        }
    }

    /** Requires a new full report. The known replicas keep counting until it ends, so counts never dip. */
    void invalidate() {
        if (phase != Phase.PURGING) {
            enterPhase(Phase.INCOMPLETE, null);
        }
    }

    private void logMismatch(String comparedState, VolumeDigest digest) {
        LOGGER.warn(
                "The digest of volume {} on {} does not match {}; requesting a full report. The digest has {} replicas, and the map {}.",
                volumeId,
                context.roster()
                        .getNode(context.roster().getNodeIndexOfVolume(volumeIndex))
                        .name(),
                comparedState,
                digest.getReplicaCount(),
                mappedDigest.getReplicaCount());
    }

    private void startSweep(Phase sweepPhase, FullBlockReport marks) {
        enterPhase(sweepPhase, marks);
        context.scan()
                .findBlocks(
                        volumeIndex,
                        mappedDigest.getReplicaCount(),
                        nodeExecutor,
                        blockIds -> finishSweep(marks, blockIds));
    }

    private void finishSweep(FullBlockReport marks, LongList mappedBlockIds) {
        if (fullReport != marks) {
            return;
        }
        LongSet unmarkedBlockIds = new LongOpenHashSet(mappedBlockIds);
        marks.removeMarkedBlocks(unmarkedBlockIds);
        for (long blockId : unmarkedBlockIds.toLongArray()) {
            if (isPurgeOutdated()) {
                expectsSweep = true;
                break;
            }
            Replica removal = new Replica(volumeIndex, blockId, 0, 0, ReplicaStatus.REPLICA_STATUS_REMOVED);
            context.updater().applyChange(removal, mappedDigest);
        }
        if (phase == Phase.SWEEPING) {
            completeFullReport();
        } else {
            enterPhase(Phase.INCOMPLETE, null);
            context.applyLoop()
                    .execute(() -> context.locations().notifyBlockReportListeners(BlockReportListener::onVolumePurged));
        }
    }

    /** Once the volume's return is applied, the holder digests include its replicas, so only a full report may remove them. */
    private boolean isPurgeOutdated() {
        return phase == Phase.PURGING
                && !failed
                && !context.roster().getVolume(volumeIndex).isLost();
    }

    private void completeFullReport() {
        expectsSweep = false;
        failed = false;
        enterPhase(Phase.COMPLETE, null);
        setReportState(ReportState.STREAMING);
        Connection<ServerReportMessage> connection = verdictConnection;
        context.applyLoop().execute(() -> {
            if (connection != null) {
                context.validator().requestVerdict(volumeIndex, volumeId, connection);
            }
            context.locations().notifyBlockReportListeners(listener -> listener.onFullReportApplied(volumeIndex));
        });
    }

    private void enterPhase(Phase newPhase, @Nullable FullBlockReport newFullReport) {
        phase = newPhase;
        fullReport = newFullReport;
        if (reportState == ReportState.STREAMING) {
            setReportState(ReportState.INTERRUPTED);
        }
    }

    private void setFailureAnnounced(boolean announced) {
        if (announced != failureAnnounced) {
            failureAnnounced = announced;
            context.applyLoop().execute(() -> context.accounting().setFailed(volumeIndex, announced));
        }
    }

    private void setReportState(ReportState state) {
        if (state != reportState) {
            reportState = state;
            context.accounting()
                    .recordStateChange(
                            context.roster().getNodeIndexOfVolume(volumeIndex),
                            context.updater().getLastIssuedStamp(),
                            context.liveness().getListeningNanos());
            context.applyLoop().execute(() -> context.accounting().setReportState(volumeIndex, state));
        }
    }
}
