package org.keelfs.metadata.report;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.core.report.proto.FullReportBegin;
import org.keelfs.core.report.proto.FullReportChunk;
import org.keelfs.core.report.proto.FullReportRequest;
import org.keelfs.core.report.proto.NodeReportMessage;
import org.keelfs.core.report.proto.RecheckRequest;
import org.keelfs.core.report.proto.ReplicaChange;
import org.keelfs.core.report.proto.ReplicaChanges;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.core.report.proto.ReportAcknowledgement;
import org.keelfs.core.report.proto.ReportHello;
import org.keelfs.core.report.proto.ReportWelcome;
import org.keelfs.core.report.proto.RunningOrders;
import org.keelfs.core.report.proto.ServerReportMessage;
import org.keelfs.core.report.proto.SweepResult;
import org.keelfs.core.report.proto.VolumeDigest;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.block.BlockReportListener;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one node's report messages in order, across its connections. A message waits until the checkpoint is loaded
 * and the roster has its volume and its address, and while a range sweep applies the node's buffered slot groups. Every method
 * but {@link #getExecutor} is called on that executor.
 */
final class NodeReportStream implements SweepScheduler.Participant {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeReportStream.class);

    /** What may wait besides chunks: unacknowledged changes sent one by one, and a few messages for each volume. */
    private static final int MAX_WAITING_MESSAGE_COUNT =
            ReportProtocols.MAX_UNACKNOWLEDGED_CHANGE_COUNT + 8 * ReportProtocols.MAX_VOLUME_COUNT;

    /** Keeps a {@code SweepResult} within the protocol's message size. */
    private static final int MAX_RESULT_CHUNK_COUNT = 256;

    private static final int MAX_UNANSWERED_RESET_COUNT = 16;

    private final ReportContext context;
    private final String nodeName;
    private final Executor executor;
    private final Map<String, VolumeReport> volumesById = new LinkedHashMap<>();
    private final Deque<NodeReportMessage> waitingMessages = new ArrayDeque<>();
    private final PendingSweepChunks sweepChunks = new PendingSweepChunks();

    /** The volumes that were declared lost during the running range sweep. */
    private final List<RosterVolume> deferredLosses = new ArrayList<>();

    /** The session whose changes up to {@code appliedSequence} are in the map, or 0. */
    private long sessionId;

    private long appliedSequence;

    /** The next connection repeats this probe, unless it is 0. */
    private long unansweredProbeNumber;

    // The state of the latest connection.
    private @Nullable Connection<ServerReportMessage> connection;
    private final Deque<Consumer<RunningOrders>> resetCallbacks = new ArrayDeque<>();
    private ReportHello hello = ReportHello.getDefaultInstance();
    private boolean started;
    private boolean sweepOffered;
    private boolean stampPending;
    private boolean acknowledgementHeld;
    private long receivedChunkCount;
    private long lastBufferedChunkNumber;
    private long appliedChunkCount;
    private long acknowledgedSequence;

    /** {@code executor} runs its tasks one at a time, in order. */
    NodeReportStream(ReportContext context, String nodeName, Executor executor) {
        this.context = context;
        this.nodeName = nodeName;
        this.executor = executor;
    }

    @Override
    public Executor getExecutor() {
        return executor;
    }

    /** Makes {@code newConnection} the node's only one. What an older one had not had applied is dropped. */
    void openConnection(Connection<ServerReportMessage> newConnection, ReportHello newHello) {
        closeConnection(connection);
        connection = newConnection;
        hello = newHello;
        started = false;
        acknowledgementHeld = false;
        receivedChunkCount = 0;
        lastBufferedChunkNumber = 0;
        appliedChunkCount = 0;
        // A sweep is fast only for replicas that the map lacks.
        int rangeBits = volumesById.isEmpty() ? context.sweeps().getOfferedRangeBits() : 0;
        sweepOffered = rangeBits != 0;
        stampPending = sweepOffered;
        ReportWelcome.Builder welcome =
                ReportWelcome.newBuilder().setChunkWindow(context.chunkWindow()).setRangeBits(rangeBits);
        if (hello.getSessionId() == sessionId) {
            welcome.setResumable(true).setAppliedSequence(appliedSequence);
            volumesById.values().stream()
                    .filter(VolumeReport::isComplete)
                    .forEach(volume -> welcome.addCompleteVolumeIds(volume.getVolumeId()));
        }
        send(ServerReportMessage.newBuilder().setWelcome(welcome));
        announceStamp();
    }

    /** Sends the stamp that a node awaits before its first chunk of a range sweep, if it is known. */
    void announceStamp() {
        long stamp = context.loaded().getAsBoolean()
                ? context.updater().getLastIssuedStamp()
                : context.checkpointStamp().getAsLong();
        if (stampPending && stamp != ReportContext.UNKNOWN_STAMP) {
            stampPending = false;
            send(ServerReportMessage.newBuilder().setLastKnownStamp(stamp));
        }
    }

    void closeConnection(@Nullable Connection<ServerReportMessage> closedConnection) {
        if (closedConnection != null && closedConnection == connection) {
            closedConnection.close();
            connection = null;
            waitingMessages.clear();
            resetCallbacks.clear();
            sweepChunks.clear();
            volumesById.values().forEach(VolumeReport::interrupt);
        }
    }

    void resetConnection() {
        if (connection != null) {
            rejectConnection("the node refuses orders, and an incremental report is overdue");
        }
    }

    void receiveMessage(Connection<ServerReportMessage> source, NodeReportMessage message) {
        if (source != connection) {
            return;
        }
        receivedChunkCount += message.hasFullReportChunk() ? 1 : 0;
        long releasedChunkCount = Math.max(appliedChunkCount, lastBufferedChunkNumber);
        if (receivedChunkCount - releasedChunkCount > context.chunkWindow()
                || waitingMessages.size() - (releasedChunkCount - appliedChunkCount)
                        >= MAX_WAITING_MESSAGE_COUNT + context.chunkWindow()) {
            rejectConnection("it sent more than the server has granted credit for");
            return;
        }
        try {
            boolean bufferable =
                    sweepOffered && message.hasFullReportChunk() && receivedChunkCount == releasedChunkCount + 1;
            waitingMessages.add(bufferable ? bufferGroups(message) : message);
        } catch (ProtocolViolationException e) {
            rejectConnection(String.valueOf(e.getMessage()));
        }
        applyWaitingMessages();
    }

    @Override
    public void beginSweep(int batchNumber) {
        sweepChunks.beginSweep(batchNumber);
    }

    @Override
    public void endSweep(int batchNumber) {
        for (List<SweepResult.Chunk> results :
                Lists.partition(sweepChunks.endSweep(batchNumber), MAX_RESULT_CHUNK_COUNT)) {
            send(ServerReportMessage.newBuilder()
                    .setSweepResult(SweepResult.newBuilder().addAllChunks(results)));
        }
        deferredLosses.forEach(this::purgeLostVolume);
        deferredLosses.clear();
        applyWaitingMessages();
    }

    /** Applies the messages that no longer have to wait. */
    void applyWaitingMessages() {
        try {
            while (!waitingMessages.isEmpty() && isApplicable(waitingMessages.element())) {
                applyMessage(waitingMessages.remove());
            }
        } catch (ProtocolViolationException e) {
            // The message may be partly applied, so the stream cannot resume.
            sessionId = 0;
            rejectConnection(String.valueOf(e.getMessage()));
        }
    }

    void requestBarrier() {
        if (started && context.barrierEpoch().getAsLong() != 0) {
            sendAcknowledgement(IntList.of());
        }
    }

    void sendProbe(long probeNumber) {
        unansweredProbeNumber = probeNumber;
        if (started
                && probeNumber != 0
                && connection != null
                && connection.getWireVersion() >= FeatureVersion.REPORT_PROBES) {
            send(ServerReportMessage.newBuilder().setProbeNumber(probeNumber));
        }
    }

    void resetOrders(Consumer<RunningOrders> callback) {
        if (started
                && connection != null
                && connection.getWireVersion() >= FeatureVersion.ORDER_RESETS
                && resetCallbacks.size() < MAX_UNANSWERED_RESET_COUNT) {
            resetCallbacks.add(callback);
            send(ServerReportMessage.newBuilder().setResetOrders(true));
        }
    }

    /** Discards the replicas of a volume that is declared lost, and asks for them again in case the node is alive. */
    void purgeLostVolume(RosterVolume rosterVolume) {
        VolumeReport volume = volumesById.get(rosterVolume.id());
        if (sweepChunks.isSweepRunning()) {
            deferredLosses.add(rosterVolume);
        } else if (volume != null) {
            volume.purge(false);
            requestFullReport(volume);
        }
    }

    /** Discards what a lost volume has reported since, because it went away again before its return was journaled. */
    void purgeUnfinishedReturn(RosterVolume rosterVolume) {
        VolumeReport volume = volumesById.get(rosterVolume.id());
        if (volume != null && volume.needsPurge()) {
            purgeLostVolume(rosterVolume);
        }
    }

    /** Moves the slot groups of the chunk just received to the next range sweep if possible, and returns what remains. */
    private NodeReportMessage bufferGroups(NodeReportMessage message) {
        FullReportChunk chunk = message.getFullReportChunk();
        SweepScheduler.Receipt receipt =
                chunk.getSlotGroups().isEmpty() ? null : context.sweeps().tryBuffer(this, chunk);
        if (receipt == null) {
            return message;
        }
        lastBufferedChunkNumber = receivedChunkCount;
        sweepChunks.add(lastBufferedChunkNumber, receipt);
        send(ServerReportMessage.newBuilder().setBufferedChunkNumber(lastBufferedChunkNumber));
        return message.toBuilder()
                .setFullReportChunk(chunk.toBuilder().clearSlotGroups())
                .build();
    }

    private boolean isApplicable(NodeReportMessage message) {
        if (!context.loaded().getAsBoolean()
                || sweepChunks.isSweepRunning()
                || context.roster().getNamespaceId() == 0
                || context.liveness().isAtUnacceptedAddress(nodeName, hello.getSessionId())) {
            return false;
        }
        return switch (message.getMessageCase()) {
            case CHANGES ->
                message.getChanges().getChangesList().stream()
                        .allMatch(change -> findVolume(change.getVolumeId()) != null);
            case FULL_REPORT_BEGIN -> findVolume(message.getFullReportBegin().getVolumeId()) != null;
            default -> true;
        };
    }

    private void applyMessage(NodeReportMessage message) {
        if (started == message.hasStreamStart()) {
            throw new ProtocolViolationException(
                    "expected exactly one STREAM_START, first, got " + message.getMessageCase());
        }
        switch (message.getMessageCase()) {
            case STREAM_START -> startStream(message.getStreamStart().getNextSequence());
            case CHANGES -> applyChanges(message.getChanges());
            case FULL_REPORT_BEGIN -> {
                FullReportBegin begin = message.getFullReportBegin();
                getVolume(begin.getVolumeId()).beginFullReport(begin.getVerdictRequested() ? connection : null);
            }
            case FULL_REPORT_CHUNK -> {
                FullReportChunk chunk = message.getFullReportChunk();
                VolumeReport volume = getVolume(chunk.getVolumeId());
                long startNanos = context.pacer().beginChunk();
                IntList mismatchedGroups = volume.applyChunk(chunk);
                boolean isLost = volume.isLost();
                if (isLost) {
                    context.pacer().chargeChunk(startNanos);
                }
                if (++appliedChunkCount <= lastBufferedChunkNumber) {
                    sweepChunks.assignVolume(appliedChunkCount, volume);
                } else if (!(isLost && mismatchedGroups.isEmpty() && tryHoldAcknowledgement())) {
                    sendAcknowledgement(mismatchedGroups);
                }
            }
            case ALL_CHUNKS_SENT -> context.sweeps().recordAllChunksSent(nodeName);
            case FULL_REPORT_END -> {
                releaseAcknowledgement();
                VolumeDigest digest = message.getFullReportEnd().getDigest();
                if (!getVolume(digest.getVolumeId()).endFullReport(digest)) {
                    requestFullReport(getVolume(digest.getVolumeId()));
                }
            }
            case DIGEST_CHECK -> {
                VolumeReport volume = findVolume(message.getDigestCheck().getVolumeId());
                if (volume != null && !volume.checkDigest(message.getDigestCheck())) {
                    requestFullReport(volume);
                }
            }
            case VOLUME_FAILURE -> {
                VolumeReport volume = findVolume(message.getVolumeFailure().getVolumeId());
                if (volume != null) {
                    volume.purge(true);
                }
            }
            case ABSENT_VOLUME_ID -> {
                VolumeReport volume = findVolume(message.getAbsentVolumeId());
                if (volume != null) {
                    volume.invalidate();
                }
            }
            case BARRIER_EPOCH ->
                context.applyLoop().execute(() -> context.accounting().recordBarrier(nodeName, message));
            case ANSWERED_PROBE_NUMBER -> recordProbeAnswer(message.getAnsweredProbeNumber());
            case ORDERS_RESET -> {
                Consumer<RunningOrders> callback = resetCallbacks.poll();
                if (callback != null && message.hasRunningOrders()) {
                    context.applyLoop().execute(() -> callback.accept(message.getRunningOrders()));
                }
            }
            case RECHECK_REQUEST -> recheckReplicas(message.getRecheckRequest());
            case HELLO, MESSAGE_NOT_SET ->
                throw new ProtocolViolationException("unexpected " + message.getMessageCase());
        }
    }

    private void startStream(long nextSequence) {
        if (context.roster().isForeignNamespace(hello.getNamespaceId())) {
            throw new ProtocolViolationException("it holds data of namespace " + hello.getNamespaceId()
                    + ", but this cluster's namespace is " + context.roster().getNamespaceId());
        }
        boolean resumed = hello.getSessionId() == sessionId && nextSequence == appliedSequence + 1;
        volumesById.values().forEach(resumed ? VolumeReport::resume : VolumeReport::invalidate);
        started = true;
        sessionId = hello.getSessionId();
        appliedSequence = nextSequence - 1;
        acknowledgedSequence = appliedSequence;
        requestBarrier();
        sendProbe(unansweredProbeNumber);
    }

    private void recordProbeAnswer(long probeNumber) {
        if (probeNumber == unansweredProbeNumber) {
            unansweredProbeNumber = 0;
        }
        context.applyLoop().execute(() -> context.accounting().recordProbeAnswer(nodeName, probeNumber));
    }

    private void applyChanges(ReplicaChanges message) {
        List<ReplicaChange> changes = message.getChangesList();
        if (message.getFirstSequence() != appliedSequence + 1
                || changes.size() > ReportProtocols.MAX_MESSAGE_CHANGE_COUNT) {
            throw new ProtocolViolationException("expected at most " + ReportProtocols.MAX_MESSAGE_CHANGE_COUNT
                    + " changes from " + (appliedSequence + 1) + ", got " + changes.size() + " from "
                    + message.getFirstSequence());
        }
        for (ReplicaChange change : changes) {
            if (change.getStatus() == ReplicaStatus.UNRECOGNIZED) {
                throw new ProtocolViolationException("unknown replica status " + change.getStatusValue());
            }
            getVolume(change.getVolumeId()).applyChange(change);
            appliedSequence++;
        }
        context.applyLoop()
                .execute(() -> context.locations()
                        .notifyBlockReportListeners(
                                listener -> changes.forEach(change -> notifyChange(listener, change))));
        if (appliedSequence - acknowledgedSequence >= ReportProtocols.ACKNOWLEDGEMENT_CHANGE_COUNT) {
            sendAcknowledgement(IntList.of());
        }
    }

    /** Called on the apply thread. */
    private void notifyChange(BlockReportListener listener, ReplicaChange change) {
        RosterNode node = change.getStatus() == ReplicaStatus.REPLICA_STATUS_REMOVED
                ? context.roster().findNode(nodeName)
                : null;
        if (node != null) {
            listener.onReplicaRemoved(change.getBlockId(), node.index());
        }
        listener.onReplicaChanged(change.getBlockId());
    }

    private void recheckReplicas(RecheckRequest request) {
        if (request.getBlockIdsCount() > ReportProtocols.MAX_MESSAGE_CHANGE_COUNT) {
            throw new ProtocolViolationException("a recheck has at most " + ReportProtocols.MAX_MESSAGE_CHANGE_COUNT
                    + " block_ids, got " + request.getBlockIdsCount());
        }
        RosterNode node = context.roster().findNode(nodeName);
        Connection<ServerReportMessage> source = connection;
        if (node != null && source != null) {
            context.applyLoop().execute(() -> context.validator().recheckReplicas(node.index(), request, source));
        }
    }

    private void requestFullReport(VolumeReport volume) {
        send(ServerReportMessage.newBuilder()
                .setFullReportRequest(FullReportRequest.newBuilder().setVolumeId(volume.getVolumeId())));
    }

    /**
     * Lets a lost node await its turn after its first chunk. Once it has a complete volume it gets new replicas, which are unreadable
     * on its other volumes until their verdicts, so it is never held later. Any acknowledgement can replace the held one, which
     * lists no mismatched group. With a larger window it would have the number of another chunk.
     */
    private boolean tryHoldAcknowledgement() {
        if (appliedChunkCount > 1
                || context.chunkWindow() > 1
                || volumesById.values().stream().anyMatch(VolumeReport::isComplete)) {
            return false;
        }
        acknowledgementHeld = context.pacer().tryHoldNode(() -> executor.execute(this::releaseAcknowledgement));
        return acknowledgementHeld;
    }

    private void releaseAcknowledgement() {
        if (acknowledgementHeld) {
            acknowledgementHeld = false;
            sendAcknowledgement(IntList.of());
        }
    }

    private void sendAcknowledgement(IntList mismatchedGroups) {
        acknowledgedSequence = appliedSequence;
        send(ServerReportMessage.newBuilder()
                .setAcknowledgement(ReportAcknowledgement.newBuilder()
                        .setAppliedSequence(appliedSequence)
                        .setAppliedChunkCount(appliedChunkCount)
                        .addAllMismatchedGroups(mismatchedGroups)
                        .setLastKnownStamp(context.updater().getLastIssuedStamp())
                        .setBarrierEpoch(context.barrierEpoch().getAsLong())));
    }

    private void send(ServerReportMessage.Builder message) {
        if (connection != null) {
            connection.send(message.build());
        }
    }

    private void rejectConnection(String reason) {
        LOGGER.warn("Closing the report connection of {}: {}", nodeName, reason);
        closeConnection(Objects.requireNonNull(connection));
    }

    private VolumeReport getVolume(String volumeId) {
        VolumeReport volume = findVolume(volumeId);
        if (volume == null) {
            throw new ProtocolViolationException("volume '" + volumeId + "' has no full report in progress");
        }
        return volume;
    }

    /** Returns null if the roster does not have the volume yet. */
    private @Nullable VolumeReport findVolume(String volumeId) {
        return volumesById.computeIfAbsent(volumeId, _ -> {
            RosterNode node = context.roster().findNode(nodeName);
            RosterVolume volume = node == null ? null : context.roster().findVolume(node, volumeId);
            return volume == null ? null : new VolumeReport(context, executor, volume);
        });
    }
}
