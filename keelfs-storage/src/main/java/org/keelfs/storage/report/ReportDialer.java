package org.keelfs.storage.report;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.core.report.proto.NodeReportMessage;
import org.keelfs.core.report.proto.ReportHello;
import org.keelfs.core.report.proto.ServerReportMessage;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.storage.replica.VolumeStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a report connection to one metadata server, with a new {@link ReportStream} for each connection. */
final class ReportDialer implements ConnectionHandler<ServerReportMessage> {
    private static final Logger LOG = LoggerFactory.getLogger(ReportDialer.class);

    /** How many calls of {@link #checkProgress} may find the stream waiting for the server. */
    private static final int MAX_STALLED_CHECK_COUNT = 30;

    private final ReportContext context;
    private final NodeAddress server;
    private final ChangeLog changeLog;
    private final List<VolumeStatus> volumes;
    private final Runnable eventApplier;
    private @Nullable Connection<NodeReportMessage> connection;
    private @Nullable ReportStream stream;
    private Cancellable redialTimer = () -> {};
    private long appliedSequence;
    private int stalledCheckCount;

    /** {@code eventApplier} brings {@code changeLog} and {@code volumes} up to date. */
    ReportDialer(
            ReportContext context,
            NodeAddress server,
            ChangeLog changeLog,
            List<VolumeStatus> volumes,
            Runnable eventApplier) {
        this.eventApplier = eventApplier;
        this.context = context;
        this.server = server;
        this.changeLog = changeLog;
        this.volumes = volumes;
    }

    void setEnabled(boolean enabled) {
        disconnect();
        if (enabled) {
            connect();
        }
    }

    /** Returns the last change that the server is known to have applied. */
    long getAppliedSequence() {
        return appliedSequence;
    }

    /** Runs {@code action} if the stream is open, and then sends whatever the windows allow. */
    void runOnStream(Consumer<ReportStream> action) {
        ReportStream openStream = stream;
        if (openStream == null) {
            return;
        }
        if (!changeLog.canResumeAfter(openStream.getSentSequence())) {
            onClosed("the server is more than " + ChangeLog.MAX_CHANGE_COUNT + " changes behind");
            return;
        }
        action.accept(openStream);
        openStream.sendAvailable();
        appliedSequence = openStream.getAppliedSequence();
    }

    void checkProgress() {
        boolean waiting = connection != null && (stream == null || stream.isWaitingForCredit());
        stalledCheckCount = waiting ? stalledCheckCount + 1 : 0;
        if (stalledCheckCount > MAX_STALLED_CHECK_COUNT) {
            onClosed("the server has stopped answering");
        }
    }

    @Override
    public void onMessage(ServerReportMessage message) {
        stalledCheckCount = 0;
        if (message.hasWelcome() != (stream == null)) {
            throw new ProtocolViolationException("unexpected report message " + message.getMessageCase());
        }
        if (stream == null) {
            stream = new ReportStream(context, requireNonNull(connection), changeLog, volumes, message.getWelcome());
        }
        eventApplier.run();
        runOnStream(openStream -> openStream.handleMessage(message));
    }

    @Override
    public void onClosed(String reason) {
        if (stream != null) {
            LOG.info("Report connection to metadata server {} closed: {}", server, reason);
        }
        disconnect();
        redialTimer = context.loop().schedule(HeartbeatSender.REDIAL_DELAY, this::connect);
    }

    private void connect() {
        stalledCheckCount = 0;
        connection = context.runtime().getNetwork().connect(server, ReportProtocols.REPORT, context.loop(), this);
        connection.send(NodeReportMessage.newBuilder()
                .setHello(ReportHello.newBuilder()
                        .setNodeName(context.nodeName())
                        .setNamespaceId(context.namespaceId().getAsLong())
                        .setSessionId(changeLog.getSessionId()))
                .build());
    }

    private void disconnect() {
        redialTimer.cancel();
        if (connection != null) {
            connection.close();
        }
        connection = null;
        stream = null;
    }
}
