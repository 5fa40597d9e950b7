package org.keelfs.journal.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.keelfs.core.member.MemberRegistry;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.journal.proto.Append;
import org.keelfs.journal.proto.AppendReply;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.Heartbeat;
import org.keelfs.journal.proto.LogReply;
import org.keelfs.journal.proto.LogRequest;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.proto.Prepare;
import org.keelfs.journal.proto.Promise;
import org.keelfs.journal.proto.Resign;
import org.keelfs.journal.proto.Watermark;
import org.keelfs.journal.protocol.Positions;
import org.keelfs.journal.protocol.ProcessIds;
import org.keelfs.journal.protocol.Ticks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Handles the requests of the log protocol. Confined to one event loop. */
final class LogService {
    private static final Logger LOG = LoggerFactory.getLogger(LogService.class);
    /** Closes the connections of machines that disappeared without a reset. */
    private static final int IDLE_TICK_COUNT = 120 * Ticks.PER_LINK_TIMEOUT;

    private final NodeRuntime runtime;
    private final EventLoop eventLoop;
    private final LogReplica replica;
    private final ReadService reads;
    private final Duration electionTimeout;
    private final MemberRegistry members;

    /** Gates the formats that this node writes. It is not stored, so it is 1 until a metadata server connects. */
    private final FeatureVersion featureVersion = new FeatureVersion();

    private final List<Session> sessions = new ArrayList<>();
    private final WriterMonitor writerMonitor = new WriterMonitor(sessions);
    private final ProcessRegistry processes;
    private final SuccessorDetector successorDetector;
    private WatermarkCollector watermarks;
    private long peerlessTickCount;

    LogService(
            NodeRuntime runtime,
            EventLoop eventLoop,
            LogReplica replica,
            ReadService reads,
            MemberRegistry members,
            Duration electionTimeout) {
        this.electionTimeout = electionTimeout;
        this.eventLoop = eventLoop;
        this.runtime = runtime;
        this.replica = replica;
        this.reads = reads;
        this.members = members;
        this.processes = new ProcessRegistry(members);
        this.successorDetector = new SuccessorDetector(replica);
        this.watermarks = new WatermarkCollector(replica, members.getMembers());
    }

    ConnectionHandler<LogRequest> accept(Connection<LogReply> connection) {
        Session session = new Session(connection);
        sessions.add(session);
        return new ConnectionHandler<>() {
            @Override
            public void onMessage(LogRequest request) {
                handleRequest(session, request);
            }

            @Override
            public void onClosed(String reason) {
                closeSession(session);
            }
        };
    }

    void tick() {
        processes.tick();
        Session silentWriter = writerMonitor.tick();
        if (silentWriter != null) {
            scheduleWriterTimeout(silentWriter);
        }
        sessions.stream()
                .filter(session -> session.getSilentTickCount() > IDLE_TICK_COUNT)
                .toList()
                .forEach(this::closeSession);
        reads.serveWaitingReads();
    }

    /** Called at every tick, with {@link PeerCatchUp#reachesMajority}. */
    void recordPeerContact(boolean reachesMajority) {
        peerlessTickCount = reachesMajority ? 0 : peerlessTickCount + 1;
    }

    private boolean arePeersUnreachable() {
        return peerlessTickCount > 2 * Ticks.PER_LINK_TIMEOUT;
    }

    boolean hasWriter() {
        return writerMonitor.hasWriter();
    }

    /** Returns whether a connected metadata server follows the journal of {@code namespaceId}. */
    boolean hasServerOfNamespace(long namespaceId) {
        return sessions.stream()
                .anyMatch(session -> session.isMetadataServer() && session.getNamespaceId() == namespaceId);
    }

    void closeSessions() {
        sessions.forEach(Session::close);
        sessions.forEach(writerMonitor::release);
        sessions.clear();
    }

    /**
     * The save precedes every later batch on the disk, and the reports precede every later promise. So whoever finds the next change
     * in this log has learned of this one.
     */
    void onMembersChanged() {
        replica.saveState();
        watermarks.onMembersChanged(members.getMembers());
        if (replica.isRemoved()) {
            LOG.warn("journal-{} has been removed from the cluster, and can be stopped", replica.getNodeIndex());
        }
        eventLoop.execute(() ->
                sessions.stream().filter(session -> session.getProcessId() != 0).forEach(this::sendReport));
    }

    /** Continues as a process that has just started, and so is unverified. */
    void renewProcess(long knownId) {
        LOG.warn("Another process has run as journal-{}, so this one must be verified again", replica.getNodeIndex());
        replica.renewProcessId(knownId);
        watermarks = new WatermarkCollector(replica, members.getMembers());
        closeSessions();
    }

    /** Ticks count the silence, so that a pause of this node does not. A timer measures the last, partial tick. */
    private void scheduleWriterTimeout(Session writer) {
        long lastMessageNanos = writer.getLastMessageNanos();
        long silentNanos = runtime.getClock().nowNanos() - lastMessageNanos;
        eventLoop.schedule(Duration.ofNanos(Math.max(0, electionTimeout.toNanos() - silentNanos)), () -> {
            if (writer.getLastMessageNanos() == lastMessageNanos && writerMonitor.release(writer)) {
                LOG.info("The writer of epoch {} is silent", replica.getPromisedEpoch());
                broadcastReport();
            }
        });
    }

    private void closeSession(Session session) {
        session.close();
        sessions.remove(session);
        releaseWriter(session);
    }

    private void handleRequest(Session session, LogRequest request) {
        session.recordMessage(runtime.getClock().nowNanos());
        switch (request.getKindCase()) {
            case HEARTBEAT -> handleHeartbeat(session, request.getHeartbeat());
            case PREPARE -> handlePrepare(session, request.getPrepare());
            case APPEND -> handleAppend(session, request.getAppend());
            case READ -> reads.handleRead(session, request.getRead());
            case RESIGN -> handleResign(session, request.getResign());
            case KIND_NOT_SET -> throw new ProtocolViolationException("log request has no known kind");
        }
    }

    private void handleHeartbeat(Session session, Heartbeat heartbeat) {
        // A formatted node may begin a new file system, and a process of the former one may still dial it. So it learns
        // the
        // members only from its configured peers.
        if (replica.getNamespaceId() != 0 || !replica.isVoting()) {
            members.offerMembership(heartbeat.getMarks().getMembership());
        }
        // After a restart, this node would not wait for an unlisted server's watermark (invariant I11).
        int serverCount = members.getMembers().servers().slotCount();
        if (heartbeat.getServerIndex() >= serverCount && members.getMembers().getVersion() == 0) {
            throw new ProtocolViolationException("metadata-" + heartbeat.getServerIndex() + " is not among the "
                    + serverCount + " entries of this node's cluster.metadata-servers");
        }
        // The end of a second connection from the writer would look like the end of the writer.
        if (heartbeat.hasTargetIndex() && heartbeat.getTargetIndex() != replica.getNodeIndex()) {
            throw new ProtocolViolationException("the sender's cluster.journal-nodes lists journal-"
                    + heartbeat.getTargetIndex() + " at an address of journal-" + replica.getNodeIndex());
        }
        session.setHeartbeat(heartbeat);
        featureVersion.raiseTo(heartbeat.getFeatureVersion());
        replica.verifyDisk(heartbeat);
        long namedId = ProcessIds.getEntry(heartbeat.getWatermark().getNodeProcessIdsList(), replica.getNodeIndex());
        if (hasSuccessor(heartbeat.getWatermark(), namedId)) {
            renewProcess(namedId);
        }
        if (session.isClosed()) {
            return;
        }
        processes.registerProcess(session);
        if (isExcluded(session)) {
            session.clearRank();
        } else {
            watermarks.onHeartbeat(heartbeat);
            for (int nodeIndex = 0; nodeIndex < heartbeat.getNodeProcessIdsCount(); nodeIndex++) {
                if (nodeIndex != replica.getNodeIndex()) {
                    processes.recordNodeProcess(nodeIndex, heartbeat.getNodeProcessIds(nodeIndex));
                }
            }
        }
        // A server claims an epoch only while a majority answers it, which stands in for the peers. There is no record
        // to compare.
        if (arePeersUnreachable()
                && !isExcluded(session)
                && heartbeat.getClaimedEpoch() > 0
                && !replica.isVoting()
                && replica.getLog().getLast().equals(Positions.ORIGIN)) {
            replica.adoptNamespaceId(heartbeat.getCommittedNamespaceId());
        }
        if (isExcluded(session) || heartbeat.getClaimedEpoch() != replica.getPromisedEpoch()) {
            releaseWriter(session);
        } else if (heartbeat.getClaimedEpoch() > 0) {
            if (heartbeat.getFeatureVersion() < FeatureVersion.OLDEST_RUNNING
                    && heartbeat.getHealth().getSupportedVersion() == FeatureVersion.OLDEST_RUNNING) {
                throw runtime.halt(FeatureVersion.describeRefusedCluster(heartbeat.getFeatureVersion()));
            }
            writerMonitor.setWriter(session);
            if (replica.isAdmitted() && session.isAppender()) {
                replica.adoptNamespaceId(heartbeat.getCommittedNamespaceId());
            }
        }
        NodeReport.Builder report = createReport(session);
        if (heartbeat.hasSendNanos()) {
            report.setEchoedNanos(heartbeat.getSendNanos());
        }
        session.send(LogReply.newBuilder().setReport(report));
    }

    /** The list of replaced processes still counts with a membership, because their ids from before it can be the higher ones. */
    private boolean hasSuccessor(Watermark watermark, long namedId) {
        return members.getMembers().getVersion() == 0
                ? successorDetector.checkWatermark(watermark, replica.isAdmitted() || watermarks.hasAnyWatermark())
                : ProcessIds.isAbove(namedId, replica.getProcessId())
                        || watermark.getReplacedProcessIdsList().contains(replica.getProcessId());
    }

    /** A server that is no member may read the log, so that it can catch up before it is added. */
    private boolean isExcluded(Session session) {
        return processes.isDuplicate(session)
                || (session.isMetadataServer()
                        && !members.getMembers().servers().contains(session.getServerIndex()));
    }

    private void handlePrepare(Session session, Prepare prepare) {
        long epoch = prepare.getEpoch();
        boolean granted = replica.isVoting()
                && !isExcluded(session)
                && (prepare.getConfirmation()
                        ? epoch == session.getGrantedEpoch() && epoch == replica.getPromisedEpoch()
                        : epoch > replica.getPromisedEpoch() && writerMonitor.acceptsCandidate(session));
        LogReply.Builder reply = LogReply.newBuilder()
                .setPromise(Promise.newBuilder()
                        .setEpoch(epoch)
                        .setConfirmation(prepare.getConfirmation())
                        .setGranted(granted)
                        .setLast(replica.getLog().getLast()));
        if (!granted || prepare.getConfirmation()) {
            session.send(reply);
            return;
        }
        session.setGrantedEpoch(epoch);
        writerMonitor.setWriter(session);
        replica.promise(epoch);
        replica.flush(() -> session.send(reply));
        broadcastReport();
        LOG.info("Promised epoch {} to metadata-{}", epoch, session.getServerIndex());
    }

    private void handleAppend(Session session, Append append) {
        for (Batch batch : append.getBatchesList()) {
            if (!Positions.isWellFormed(batch) || batch.getEpoch() > append.getEpoch()) {
                throw new ProtocolViolationException("round " + append.getRound() + " has a malformed batch");
            }
        }
        if (append.getEpoch() < replica.getPromisedEpoch()) {
            sendAppendReply(session, append, false);
            return;
        }
        session.recordAppend();
        if (append.getCommitted().getEpoch() == append.getEpoch()) {
            watermarks.onWriterEstablished();
        }
        replica.promise(append.getEpoch());
        if (append.hasTrimmedBase() && !replica.hasUncommittedDamage()) {
            replica.handleTrimmedLog(append.getTrimmedBase());
        }
        boolean connected = replica.accept(append.getBatchesList());
        if (append.getAdmit() && !replica.isAdmitted()) {
            replica.admit();
            // A server without a commit watermark rebuilds it from the reports of admitted nodes.
            broadcastReport();
        }
        if (append.getBatchesCount() == 0) {
            sendAppendReply(session, append, false);
        } else {
            replica.flush(() -> sendAppendReply(session, append, !connected));
        }
        replica.learnCommit(append.getCommitted());
    }

    private void sendAppendReply(Session session, Append append, boolean gap) {
        session.send(LogReply.newBuilder()
                .setAppend(AppendReply.newBuilder()
                        .setEpoch(append.getEpoch())
                        .setRound(append.getRound())
                        .setPromisedEpoch(replica.getPromisedEpoch())
                        .setGap(gap)
                        .setDurable(replica.getLog().getDurable())
                        .setCommitted(replica.getCommitted())));
    }

    private void handleResign(Session session, Resign resign) {
        replica.learnCommit(resign.getCommitted());
        if (resign.hasSuccessorIndex() && resign.getEpoch() == replica.getPromisedEpoch()) {
            writerMonitor.setSuccessor(resign.getSuccessorIndex());
        }
        releaseWriter(session);
    }

    private void releaseWriter(Session session) {
        if (writerMonitor.release(session)) {
            broadcastReport();
        }
    }

    void broadcastReport() {
        sessions.stream().filter(Session::isMetadataServer).forEach(this::sendReport);
    }

    private void sendReport(Session session) {
        session.send(LogReply.newBuilder().setReport(createReport(session)));
    }

    private NodeReport.Builder createReport(Session session) {
        NodeReport.Builder report = replica.createReport().setPeersUnreachable(arePeersUnreachable());
        writerMonitor.completeReport(report);
        watermarks.completeReport(report);
        processes.completeReport(report, session);
        return report;
    }
}
