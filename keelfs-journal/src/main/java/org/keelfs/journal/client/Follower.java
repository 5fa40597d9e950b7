package org.keelfs.journal.client;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.keelfs.journal.proto.Append;
import org.keelfs.journal.proto.AppendReply;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.LogRequest;
import org.keelfs.journal.proto.NodeDirectoryEntry;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.protocol.LogProtocol;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.Positions;

/** The writer's record of one journal node, valid for one connection and one epoch. */
final class Follower {
    private static final long MAX_IN_FLIGHT_BYTES = 8 << 20;

    private final NodeLink link;
    private final NodeRegistrar registrar;
    private final long epoch;
    private final BatchWindow window;
    private final long firstRound;
    /** Whether the node voted for this epoch on this connection. */
    private final boolean trusted;
    /** Everything that this writer can have sent to the node before this connection. */
    private final long admissionId;

    private final Queue<Batch> inFlight = new ArrayDeque<>();
    private long inFlightBytes;
    private Position durable;
    private Position committed;
    private long acknowledgedRound;
    /** The next transaction to send, or 0 while the node's log does not reach the window. */
    private long nextId;
    /** A gap reported for an earlier round concerns batches that have been sent again since. */
    private long streamStartRound;

    private @Nullable NodeDirectoryEntry directoryEntry;

    Follower(NodeLink link, NodeRegistrar registrar, long epoch, BatchWindow window, long firstRound, boolean trusted) {
        this.link = link;
        this.registrar = registrar;
        this.epoch = epoch;
        this.window = window;
        this.firstRound = firstRound;
        this.admissionId = window.getLast().getTransactionId();
        this.trusted = trusted;
        // After a higher promise, the node may hold this epoch's batches only because a later writer has adopted them.
        this.durable =
                link.getReport().getPromisedEpoch() <= epoch ? link.getReport().getDurable() : Positions.ORIGIN;
        this.committed = link.getCommitted();
        startStream(firstRound);
    }

    /**
     * Returns whether the node's acknowledgements count towards a majority. A node that was verified in a later epoch may have
     * sent them after forgetting its promise of that epoch.
     */
    boolean isVoter() {
        NodeReport report = link.getReport();
        boolean verified = (report.getAdmitted() || report.hasWatermark()) && report.getPromisedEpoch() <= epoch;
        return report.getVoting() && (trusted || verified);
    }

    NodeLink getLink() {
        return link;
    }

    /** Returns the last transaction up to which the node's durable log equals the writer's, or 0 if that is unknown. */
    long getMatchedId() {
        return durable.getEpoch() == epoch ? durable.getTransactionId() : 0;
    }

    long getAcknowledgedRound() {
        return acknowledgedRound;
    }

    void tick(long nextRound) {
        if (nextId == 0) {
            startStream(nextRound);
        }
    }

    /**
     * Sends {@code round}, with the batches that fit if {@code withBatches}.
     *
     * <p>The node is admitted once it holds all that it can have acknowledged before, and a majority of voters has
     * confirmed this epoch after it connected: no promise that it has forgotten can then be part of a won election. A node
     * without a vote can be on a new directory, so a majority must also have saved that it supersedes the former one.
     */
    void sendRound(long round, boolean withBatches, long confirmedRound, Position writerCommitted) {
        if (!link.isReachable()) {
            return;
        }
        boolean verified = confirmedRound >= firstRound && getMatchedId() >= admissionId;
        if (verified && directoryEntry == null && registrar.needsEntry(link)) {
            directoryEntry = registrar.registerDirectory(link, epoch, round);
        }
        Append.Builder append = Append.newBuilder()
                .setEpoch(epoch)
                .setRound(round)
                .setCommitted(writerCommitted)
                .setAdmit(!link.getReport().getAdmitted() && verified && isDirectoryRegistered());
        if (withBatches && hasUnsentBatches()) {
            addBatches(append);
        }
        link.send(LogRequest.newBuilder().setAppend(append).build());
    }

    boolean hasUnsentBatches() {
        if (nextId < window.getFirstTransactionId()) {
            nextId = 0;
        }
        return nextId != 0
                && nextId <= window.getLast().getTransactionId()
                && inFlightBytes < MAX_IN_FLIGHT_BYTES
                && link.isReachable();
    }

    void onReply(AppendReply reply) {
        acknowledgedRound = Math.max(acknowledgedRound, reply.getRound());
        durable = reply.getDurable();
        committed = reply.getCommitted();
        while (!inFlight.isEmpty()
                && Positions.getLastTransactionId(inFlight.element()) <= durable.getTransactionId()) {
            inFlightBytes -= inFlight.remove().getSerializedSize();
        }
        if (reply.getGap() && reply.getRound() >= streamStartRound) {
            nextId = 0;
        }
    }

    private boolean isDirectoryRegistered() {
        return directoryEntry == null
                || link.getReport().getVoting()
                || registrar.isSavedByMajority(link.getIndex(), directoryEntry);
    }

    private void startStream(long round) {
        long candidateId =
                Math.max(window.getFirstTransactionId(), Math.max(getMatchedId(), committed.getTransactionId()) + 1);
        // A report can be a tick old, so the first attempt is made whatever it says.
        if (round == firstRound || durable.getTransactionId() >= candidateId - 1) {
            nextId = candidateId;
            streamStartRound = round;
            inFlight.clear();
            inFlightBytes = 0;
        }
    }

    private void addBatches(Append.Builder append) {
        long limitBytes = inFlightBytes + LogProtocol.TARGET_MESSAGE_BYTES;
        for (Batch batch : window.getFrom(nextId)) {
            append.addBatches(batch);
            inFlight.add(batch);
            inFlightBytes += batch.getSerializedSize();
            nextId = Positions.getLastTransactionId(batch) + 1;
            if (inFlightBytes >= limitBytes) {
                break;
            }
        }
    }
}
