package org.keelfs.storage.report;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.core.report.SlotGroup;
import org.keelfs.core.report.proto.FullReportBegin;
import org.keelfs.core.report.proto.FullReportChunk;
import org.keelfs.core.report.proto.NodeReportMessage;
import org.keelfs.core.report.proto.RecheckRequest;
import org.keelfs.core.report.proto.ReplicaChanges;
import org.keelfs.core.report.proto.ReportWelcome;
import org.keelfs.core.report.proto.ServerReportMessage;
import org.keelfs.core.report.proto.StreamStart;
import org.keelfs.core.report.proto.SweepResult;
import org.keelfs.core.report.proto.VolumeFailure;
import org.keelfs.storage.replica.InventorySnapshot;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;

/**
 * The sending side of one report connection; see report.proto. Changes always go before full report chunks, so an
 * incremental report waits behind at most one window of chunks.
 */
final class ReportStream {
    /**
     * A barrier reaches all nodes at once, when the new active server has its clients' backlog to serve. Only repair waits
     * for the answers, so the heartbeats that they need are spread over this time (journal/2620).
     */
    private static final Duration MAX_BARRIER_HEARTBEAT_DELAY = Duration.ofMillis(400);

    /**
     * A message that describes a volume as of one change. It is sent directly after that change, so the server never sees
     * a replica go back to an earlier state.
     */
    private record Marker(long sequence, NodeReportMessage message) {}

    private final ReportContext context;
    private final Connection<NodeReportMessage> connection;
    private final ChangeLog changeLog;
    private final List<VolumeStatus> volumes;
    private final int chunkWindow;

    /** The range size of the server's range sweep, or 0 if it has offered none. */
    private final int rangeBits;

    private final Queue<Marker> markers = new ArrayDeque<>();
    private final BitSet volumesNeedingFullReport = new BitSet();

    /** The full reports that have begun and not ended, oldest first. Without a range sweep there is at most one. */
    private final List<FullReportWriter> fullReports = new ArrayList<>();

    private long lastKnownStamp = Long.MAX_VALUE;
    private boolean awaitsStamp;
    private boolean allChunksSentPending;
    private long sentSequence;
    private long appliedSequence;
    private long sentChunkCount;

    /** The chunks that the server has applied or buffered. */
    private long releasedChunkCount;

    private long barrierEpoch;
    private boolean barrierPending;

    ReportStream(
            ReportContext context,
            Connection<NodeReportMessage> connection,
            ChangeLog changeLog,
            List<VolumeStatus> volumes,
            ReportWelcome welcome) {
        this.context = context;
        this.connection = connection;
        this.changeLog = changeLog;
        this.volumes = volumes;
        chunkWindow = welcome.getChunkWindow();
        rangeBits = welcome.getRangeBits();
        if (rangeBits < 0 || rangeBits > SlotGroup.MAX_RANGE_BITS) {
            throw new ProtocolViolationException(
                    "range_bits must be 0 to " + SlotGroup.MAX_RANGE_BITS + ", got " + rangeBits);
        }
        awaitsStamp = rangeBits != 0;
        allChunksSentPending = rangeBits != 0;

        boolean resumes = welcome.getResumable() && changeLog.canResumeAfter(welcome.getAppliedSequence());
        sentSequence = resumes ? welcome.getAppliedSequence() : changeLog.getLastSequence();
        appliedSequence = sentSequence;
        connection.send(NodeReportMessage.newBuilder()
                .setStreamStart(StreamStart.newBuilder().setNextSequence(sentSequence + 1))
                .build());
        for (VolumeStatus volume : volumes) {
            boolean isKnown = resumes
                    && volume.state().isServing()
                    && welcome.getCompleteVolumeIdsList().contains(volume.formatId())
                    && !changeLog.hasGap(volume.volumeIndex())
                    && context.readGate().isValidated(volume.volumeIndex());
            if (!isKnown) {
                announceVolume(volume);
            }
        }
        welcome.getCompleteVolumeIdsList().stream()
                .filter(volumeId -> findVolume(volumeId).isEmpty())
                .forEach(this::queueFailure);
    }

    long getSentSequence() {
        return sentSequence;
    }

    long getAppliedSequence() {
        return appliedSequence;
    }

    /** Returns whether {@link #sendAvailable} has left something unsent. */
    boolean isWaitingForCredit() {
        return !fullReports.isEmpty() || sentSequence < changeLog.getLastSequence();
    }

    void handleMessage(ServerReportMessage message) {
        switch (message.getMessageCase()) {
            case ACKNOWLEDGEMENT -> {
                appliedSequence =
                        Math.clamp(message.getAcknowledgement().getAppliedSequence(), appliedSequence, sentSequence);
                long chunkNumber = message.getAcknowledgement().getAppliedChunkCount();
                releasedChunkCount = Math.max(releasedChunkCount, chunkNumber);
                lastKnownStamp = message.getAcknowledgement().getLastKnownStamp();
                fullReports.forEach(report -> report.handleAcknowledgement(message.getAcknowledgement()));
                queueBarrier(message.getAcknowledgement().getBarrierEpoch());
            }
            case LAST_KNOWN_STAMP -> {
                lastKnownStamp = message.getLastKnownStamp();
                awaitsStamp = false;
            }
            case BUFFERED_CHUNK_NUMBER -> {
                releasedChunkCount = message.getBufferedChunkNumber();
                fullReports.forEach(report -> report.markBuffered(message.getBufferedChunkNumber()));
            }
            case SWEEP_RESULT -> {
                for (SweepResult.Chunk result : message.getSweepResult().getChunksList()) {
                    fullReports.forEach(report -> report.handleSweepResult(result));
                }
            }
            case FULL_REPORT_REQUEST ->
                findVolume(message.getFullReportRequest().getVolumeId()).ifPresent(this::announceVolume);
            case FULL_REPORT_VERDICT ->
                findVolume(message.getFullReportVerdict().getVolumeId())
                        .ifPresent(volume ->
                                context.readGate().applyVerdict(volume.volumeIndex(), message.getFullReportVerdict()));
            case RECHECK_RESULT -> context.readGate().applyRecheckResult(message.getRecheckResult());
            case PROBE_NUMBER ->
                queueMarker(
                        changeLog.getLastSequence(),
                        NodeReportMessage.newBuilder().setAnsweredProbeNumber(message.getProbeNumber()));
            case RESET_ORDERS -> {
                NodeReportMessage.Builder answer =
                        NodeReportMessage.newBuilder().setOrdersReset(true);
                context.orderResetter().get().ifPresent(answer::setRunningOrders);
                queueMarker(changeLog.getLastSequence(), answer);
            }
            case WELCOME -> {}
            case MESSAGE_NOT_SET -> throw new ProtocolViolationException("report message is empty");
        }
    }

    /** Queues a full report of a serving volume, or the absence or failure of another. */
    void announceVolume(VolumeStatus volume) {
        fullReports.removeIf(report -> report.getVolumeIndex() == volume.volumeIndex());
        volumesNeedingFullReport.set(volume.volumeIndex(), volume.state().isServing());
        String volumeId = getVolumeId(volume.volumeIndex());
        if (volume.state() == VolumeState.TIMED_OUT) {
            queueMarker(
                    changeLog.getLastSequence(), NodeReportMessage.newBuilder().setAbsentVolumeId(volumeId));
        } else if (volume.state() == VolumeState.FAILED && volume.volumeId() != 0) {
            queueFailure(volumeId);
        }
    }

    /** Queues the digest of a volume, unless the stream is busy with full reports. */
    void queueDigest(int volumeIndex) {
        if (!fullReports.isEmpty() || !volumesNeedingFullReport.isEmpty() || !markers.isEmpty()) {
            return;
        }
        InventorySnapshot cursor = takeSnapshot(volumeIndex);
        if (cursor != null) {
            ReplicaDigest digest = new ReplicaDigest();
            while (cursor.advance()) {
                digest.add(
                        cursor.getBlockId(),
                        cursor.getGenerationStamp(),
                        cursor.getLength(),
                        ReportMessages.toStatus(cursor.getState()));
            }
            queueMarker(
                    cursor.getChangeNumber(),
                    NodeReportMessage.newBuilder().setDigestCheck(digest.toMessage(getVolumeId(volumeIndex))));
        }
    }

    /** Queues the answer to the pending barrier, once its epoch is saved. */
    void answerBarrier() {
        if (barrierPending) {
            context.runningOrders().apply(barrierEpoch).ifPresent(orders -> {
                barrierPending = false;
                queueMarker(
                        changeLog.getLastSequence(),
                        NodeReportMessage.newBuilder()
                                .setBarrierEpoch(barrierEpoch)
                                .setRunningOrders(orders));
            });
        }
    }

    void queueRecheck(RecheckRequest request) {
        if (markers.isEmpty()) {
            queueMarker(
                    changeLog.getLastSequence(), NodeReportMessage.newBuilder().setRecheckRequest(request));
        }
    }

    void sendAvailable() {
        while (sendChangesAndMarkers()) {
            FullReportWriter finished = findFullReport(FullReportWriter::isFinished);
            FullReportWriter sending = findFullReport(FullReportWriter::hasChunk);
            if (finished != null) {
                connection.send(NodeReportMessage.newBuilder()
                        .setFullReportEnd(finished.createEnd())
                        .build());
                fullReports.remove(finished);
            } else if (sending != null) {
                if (awaitsStamp || sentChunkCount - releasedChunkCount >= chunkWindow) {
                    return;
                }
                FullReportChunk chunk = sending.createChunk(++sentChunkCount, lastKnownStamp);
                connection.send(
                        NodeReportMessage.newBuilder().setFullReportChunk(chunk).build());
            } else if (!volumesNeedingFullReport.isEmpty()) {
                if (rangeBits == 0 && !fullReports.isEmpty()) {
                    return;
                }
                beginFullReport(volumesNeedingFullReport.nextSetBit(0));
            } else {
                sendAllChunksSent();
                return;
            }
        }
    }

    private @Nullable FullReportWriter findFullReport(Predicate<FullReportWriter> condition) {
        for (FullReportWriter report : fullReports) {
            if (condition.test(report)) {
                return report;
            }
        }
        return null;
    }

    private void sendAllChunksSent() {
        if (allChunksSentPending && volumes.stream().noneMatch(volume -> volume.state() == VolumeState.SCANNING)) {
            allChunksSentPending = false;
            connection.send(
                    NodeReportMessage.newBuilder().setAllChunksSent(true).build());
        }
    }

    /** Returns whether every marker has been sent. */
    private boolean sendChangesAndMarkers() {
        for (Marker marker = markers.peek(); marker != null; marker = markers.peek()) {
            sendChangesThrough(marker.sequence());
            if (sentSequence < marker.sequence()) {
                return false;
            }
            connection.send(markers.remove().message());
        }
        sendChangesThrough(Long.MAX_VALUE);
        return true;
    }

    private void sendChangesThrough(long sequence) {
        long windowEnd = appliedSequence + ReportProtocols.MAX_UNACKNOWLEDGED_CHANGE_COUNT;
        long lastSequence = Math.min(sequence, Math.min(changeLog.getLastSequence(), windowEnd));
        while (sentSequence < lastSequence) {
            int count = (int) Math.min(lastSequence - sentSequence, ReportProtocols.MAX_MESSAGE_CHANGE_COUNT);
            connection.send(NodeReportMessage.newBuilder()
                    .setChanges(ReplicaChanges.newBuilder()
                            .setFirstSequence(sentSequence + 1)
                            .addAllChanges(changeLog.getChanges(sentSequence + 1, count)))
                    .build());
            sentSequence += count;
        }
    }

    private void beginFullReport(int volumeIndex) {
        volumesNeedingFullReport.clear(volumeIndex);
        InventorySnapshot cursor = takeSnapshot(volumeIndex);
        if (cursor != null) {
            fullReports.add(new FullReportWriter(volumeIndex, getVolumeId(volumeIndex), cursor, rangeBits));
            queueMarker(
                    cursor.getChangeNumber(),
                    NodeReportMessage.newBuilder()
                            .setFullReportBegin(FullReportBegin.newBuilder()
                                    .setVolumeId(getVolumeId(volumeIndex))
                                    .setVerdictRequested(!context.readGate().isValidated(volumeIndex))));
        }
    }

    /** Returns null unless the volume is serving: the empty snapshot of a failed volume must not pass for its inventory. */
    private @Nullable InventorySnapshot takeSnapshot(int volumeIndex) {
        if (!isServing(volumeIndex)) {
            return null;
        }
        InventorySnapshot cursor = context.inventory().takeSnapshot(volumeIndex);
        return isServing(volumeIndex) ? cursor : null;
    }

    /** Returns whether the same volume is serving in the inventory and according to the events handled so far. */
    private boolean isServing(int volumeIndex) {
        VolumeStatus announced = volumes.get(volumeIndex);
        VolumeStatus actual = context.inventory().getVolumes().get(volumeIndex);
        return announced.state().isServing() && actual.state().isServing() && announced.volumeId() == actual.volumeId();
    }

    private void queueFailure(String volumeId) {
        queueMarker(
                changeLog.getLastSequence(),
                NodeReportMessage.newBuilder()
                        .setVolumeFailure(VolumeFailure.newBuilder().setVolumeId(volumeId)));
    }

    private void queueBarrier(long epoch) {
        if (epoch != barrierEpoch) {
            barrierEpoch = epoch;
            barrierPending = true;
            answerBarrier();
            if (barrierPending) {
                Duration delay = Duration.ofNanos(changeLog.getSessionId() % MAX_BARRIER_HEARTBEAT_DELAY.toNanos());
                context.loop().schedule(delay, this::requestBarrierEpoch);
            }
        }
    }

    /** Sends a heartbeat, whose reply carries the barrier's epoch, unless a periodic one has fetched it meanwhile. */
    private void requestBarrierEpoch() {
        if (barrierPending) {
            context.heartbeatTrigger().run();
        }
    }

    private void queueMarker(long sequence, NodeReportMessage.Builder message) {
        markers.add(new Marker(sequence, message.build()));
    }

    private Optional<VolumeStatus> findVolume(String volumeId) {
        return volumes.stream()
                .filter(volume -> volume.formatId().equals(volumeId))
                .findFirst();
    }

    private String getVolumeId(int volumeIndex) {
        return volumes.get(volumeIndex).formatId();
    }
}
