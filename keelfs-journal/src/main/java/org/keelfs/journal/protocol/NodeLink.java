package org.keelfs.journal.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.journal.proto.DirectoryTable;
import org.keelfs.journal.proto.Heartbeat;
import org.keelfs.journal.proto.LogReply;
import org.keelfs.journal.proto.LogRequest;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.proto.Read;
import org.keelfs.journal.proto.ReadReply;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection to one journal node that is redialled at every tick, and the node's last report on it. */
public final class NodeLink implements ConnectionHandler<LogReply> {
    private static final Logger LOG = LoggerFactory.getLogger(NodeLink.class);
    private static final int REDIAL_TICK_COUNT = 4 * Ticks.PER_LINK_TIMEOUT;
    private static final ReadReply READ_FAILURE = ReadReply.getDefaultInstance();

    private final int index;
    private final NodeAddress address;
    private final NodeLinks links;
    private final LinkObserver observer;
    private final Function<ConnectionHandler<LogReply>, Connection<LogRequest>> dialer;
    private final Map<Long, Consumer<ReadReply>> pendingReads = new LinkedHashMap<>();
    private @Nullable Connection<LogRequest> connection;
    private NodeReport report = NodeReport.getDefaultInstance();
    private boolean hasReport;
    private boolean refused;
    private boolean retired;
    private Position committed = Positions.ORIGIN;
    private int silentTickCount;
    private long lastRequestId;
    private int readWaitTickCount;
    private int readTimeoutCount;

    NodeLink(
            int index,
            NodeAddress address,
            NodeLinks links,
            LinkObserver observer,
            Function<ConnectionHandler<LogReply>, Connection<LogRequest>> dialer) {
        this.index = index;
        this.address = address;
        this.links = links;
        this.observer = observer;
        this.dialer = dialer;
    }

    public int getIndex() {
        return index;
    }

    NodeAddress getAddress() {
        return address;
    }

    /** Returns the last report of the current connection, or an empty one if there is none with the links' namespace id. */
    public NodeReport getReport() {
        return hasSameNamespace() ? report : NodeReport.getDefaultInstance();
    }

    /** Returns the last report of a node that answers in time, whatever its namespace id. */
    public Optional<NodeReport> findUnfilteredReport() {
        return isResponsive() ? Optional.of(report) : Optional.empty();
    }

    /** Returns the table that the node has synced, or an empty one while it saves a change. */
    public DirectoryTable getSavedDirectories() {
        return getReport().getDirectoriesSaved()
                ? getReport().getMarks().getDirectories()
                : DirectoryTable.getDefaultInstance();
    }

    public boolean hasSameNamespace() {
        return report.getNamespaceId() == links.getNamespaceId();
    }

    /** Returns the node's commit position, which read replies advance between reports. */
    public Position getCommitted() {
        return hasSameNamespace() ? committed : Positions.ORIGIN;
    }

    /** Returns whether the node answers in time, has this namespace, does not predate a restore, and is not a copy of another. */
    public boolean isReachable() {
        return isResponsive() && hasSameNamespace() && !refused && report.getRestoreEpoch() == links.getRestoreEpoch();
    }

    public int getSilentTickCount() {
        return silentTickCount;
    }

    public boolean isVoting() {
        return isReachable() && report.getVoting();
    }

    /** Sends {@code request} on the current connection, if there is one. */
    public void send(LogRequest request) {
        if (connection != null) {
            connection.send(request);
        }
    }

    void sendHeartbeat(Heartbeat heartbeat) {
        send(LogRequest.newBuilder()
                .setHeartbeat(heartbeat.toBuilder().setTargetIndex(index))
                .build());
    }

    /** Voids the promises and acknowledgements of a superseded directory. The next connection's first heartbeat ends its vote. */
    void disconnectIfSuperseded() {
        if (connection != null
                && getReport().getVoting()
                // The table of a replaced journal says nothing about a restored node.
                && report.getMarks().getIdentity().equals(links.getIdentity())
                && Directories.isNodeSuperseded(links.getDirectories(), index, report.getDirectoryId())) {
            connection.close();
            onClosed("it runs on a superseded directory");
        }
    }

    /** Finds out whether another node refuses the process behind this link, or a watermark that has verified it. */
    void updateRefusal() {
        if (report.hasWatermark()
                && Directories.hasLaterServerEntry(
                        links.getDirectories(), report.getMarks().getDirectories())) {
            report = report.toBuilder()
                    .clearWatermark()
                    .clearAllWatermarksReceived()
                    .build();
        }
        Long processId = report.getProcessId();
        refused = lacksDirectoryTable()
                || ProcessIds.isAbove(
                        ProcessIds.max(links.findHighestProcessId(index), observer.getMinProcessId(index)), processId)
                || links.count(other ->
                                other.getReport().getReplacedProcessIdsList().contains(processId)
                                        || (other.isResponsive()
                                                && other.getReport()
                                                        .getDuplicateProcessIdsList()
                                                        .contains(processId)))
                        > 0;
    }

    /** Returns whether the node runs a release that neither reports its directory nor reveals a superseded one. */
    private boolean lacksDirectoryTable() {
        return hasReport
                && connection != null
                && connection.getWireVersion() < FeatureVersion.DIRECTORY_IDS
                && links.hasDirectoryTable();
    }

    /** Returns how many reads have timed out since the node last answered one in time. */
    int getReadTimeoutCount() {
        return readTimeoutCount;
    }

    /** Reads from a reachable node. If it stops being reachable or its disk hangs, the result is {@code UNAVAILABLE}. */
    public void read(Read read, Consumer<ReadReply> callback) {
        pendingReads.put(++lastRequestId, callback);
        send(LogRequest.newBuilder()
                .setRead(read.toBuilder().setRequestId(lastRequestId))
                .build());
    }

    void tick(Heartbeat heartbeat) {
        if (retired) {
            return;
        }

        silentTickCount++;
        if (connection != null && silentTickCount > REDIAL_TICK_COUNT) {
            connection.close();
            onClosed("no answer for " + REDIAL_TICK_COUNT + " heartbeats");
        }
        if (connection == null) {
            connection = dialer.apply(this);
            silentTickCount = 0;
        }
        sendHeartbeat(heartbeat);
        readWaitTickCount = pendingReads.isEmpty() ? 0 : readWaitTickCount + 1;
        // The timeout grows, so that a read still finishes when every node is slow.
        if (readWaitTickCount > (long) Ticks.PER_LINK_TIMEOUT << readTimeoutCount) {
            readTimeoutCount++;
            failReads();
        } else if (hasSameNamespace() ? !isReachable() : !isResponsive()) {
            failReads();
        }
    }

    /** Ends the link to a removed node. Its pending reads fail in a later task of {@code eventLoop}. */
    void retire(EventLoop eventLoop) {
        retired = true;
        hasReport = false;
        if (connection != null) {
            connection.close();
            connection = null;
        }
        eventLoop.execute(this::failReads);
    }

    void close() {
        pendingReads.clear();
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    @Override
    public void onMessage(LogReply reply) {
        silentTickCount = 0;
        switch (reply.getKindCase()) {
            case REPORT -> handleReport(reply.getReport());
            case PROMISE -> observer.onPromise(this, reply.getPromise());
            case APPEND -> observer.onAppendReply(this, reply.getAppend());
            case READ -> handleReadReply(reply.getRead());
            case KIND_NOT_SET -> throw new ProtocolViolationException("log reply has no known kind");
        }
    }

    @Override
    public void onClosed(String reason) {
        if (hasReport) {
            LOG.info("Lost the connection to journal-{}: {}", index, reason);
        }
        connection = null;
        hasReport = false;
        report = NodeReport.getDefaultInstance();
        committed = Positions.ORIGIN;
        readTimeoutCount = 0;
        observer.onDisconnected(this);
        failReads();
    }

    private boolean isResponsive() {
        return hasReport && silentTickCount <= Ticks.PER_LINK_TIMEOUT;
    }

    private void handleReport(NodeReport newReport) {
        if (newReport.getNodeIndex() != index) {
            throw new ProtocolViolationException(
                    "the address of journal-" + index + " is served by journal-" + newReport.getNodeIndex());
        }
        // Without a membership, a report has one mark for each node. Majorities of two different lists need not
        // overlap.
        int nodeCount = newReport.getMarks().getMarksCount();
        int configuredCount = links.getMembers().journalNodes().slotCount();
        if (nodeCount != configuredCount
                && links.getMembers().getVersion() == 0
                && !newReport.getMarks().hasMembership()) {
            throw new ProtocolViolationException("journal-" + index + " is one of " + nodeCount + " journal nodes, but "
                    + ClusterSettings.JOURNAL_NODES.name() + " here lists "
                    + configuredCount);
        }
        report = newReport;
        hasReport = true;
        committed = newReport.getCommitted();
        links.absorbReport(newReport);
        if (hasSameNamespace() && !retired) {
            observer.onReport(this);
        }
    }

    private void handleReadReply(ReadReply reply) {
        if (!reply.getBatchesList().stream().allMatch(Positions::isWellFormed)) {
            throw new ProtocolViolationException("read reply " + reply.getRequestId() + " has a malformed batch");
        }
        committed = Positions.max(committed, reply.getCommitted());
        Consumer<ReadReply> callback = pendingReads.remove(reply.getRequestId());
        if (callback != null) {
            readWaitTickCount = 0;
            readTimeoutCount = 0;
            callback.accept(reply);
        }
    }

    private void failReads() {
        readWaitTickCount = 0;
        for (long requestId : List.copyOf(pendingReads.keySet())) {
            Consumer<ReadReply> callback = pendingReads.remove(requestId);
            if (callback != null) {
                callback.accept(READ_FAILURE);
            }
        }
    }
}
