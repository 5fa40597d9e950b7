package org.keelfs.journal.node;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.proto.Read;
import org.keelfs.journal.protocol.JournalIdentities;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.NodeLinks;
import org.keelfs.journal.protocol.Positions;

/**
 * Compares a journal node's namespace id with its peers'. It halts a node whose directory belongs to another file system
 * than the majority's. A node without an id takes a peer's once their logs agree. Confined to one event loop.
 */
final class NamespaceVerifier {
    private final NodeRuntime runtime;
    private final Path directory;
    private final LogReplica replica;
    private final NodeLinks links;
    private final LongPredicate confirmedByServer;

    /** The highest log base that a peer has reported. */
    private Position peerBase = Positions.ORIGIN;

    private boolean comparing;

    NamespaceVerifier(
            NodeRuntime runtime, Path directory, LogReplica replica, NodeLinks links, LongPredicate confirmedByServer) {
        this.runtime = runtime;
        this.directory = directory;
        this.replica = replica;
        this.links = links;
        this.confirmedByServer = confirmedByServer;
    }

    void tick() {
        if (replica.getNamespaceId() != 0) {
            links.findMajorityIdentity()
                    .filter(majority -> majority.getNamespaceId() != replica.getNamespaceId()
                            && JournalIdentities.hasPrecedence(majority, replica.getIdentity()))
                    .ifPresent(majority -> haltIfMajorityHas(majority.getNamespaceId()));
        } else if (!comparing) {
            links.getAll().stream()
                    .filter(link -> getReport(link).getNamespaceId() != 0)
                    .max(Comparator.comparingInt((NodeLink link) ->
                                    countNodesWith(getReport(link).getNamespaceId()))
                            .thenComparingLong(
                                    link -> getReport(link).getDurable().getTransactionId()))
                    .ifPresent(this::compareLogs);
        }
    }

    private void compareLogs(NodeLink peer) {
        NodeReport report = getReport(peer);
        long firstId = Math.max(replica.getLog().getBase().getTransactionId(), peerBase.getTransactionId()) + 1;
        long lastId = Math.min(
                replica.getCommitted().getTransactionId(), report.getCommitted().getTransactionId());
        if (firstId > lastId) {
            decideWithoutRecords(report);
            return;
        }
        comparing = true;
        peer.read(
                Read.newBuilder()
                        .setFromTransactionId(firstId)
                        .setAnchor(report.getCommitted())
                        .build(),
                reply -> {
                    peerBase = Positions.max(peerBase, reply.getLogBase());
                    if (reply.getBatchesCount() == 0
                            || firstId <= replica.getLog().getBase().getTransactionId()) {
                        comparing = false;
                        return;
                    }
                    replica.getLog().read(firstId, lastId, batches -> {
                        comparing = false;
                        compareBatches(report, batches, reply.getBatchesList());
                    });
                });
    }

    private void compareBatches(NodeReport peer, List<Batch> ownBatches, List<Batch> peerBatches) {
        int batchCount = Math.min(ownBatches.size(), peerBatches.size());
        if (batchCount == 0) {
            decideWithoutRecords(peer);
        } else if (ownBatches.subList(0, batchCount).equals(peerBatches.subList(0, batchCount))) {
            replica.adoptNamespaceId(peer.getNamespaceId());
        } else {
            haltIfMajorityHas(peer.getNamespaceId());
        }
    }

    /** A log that is empty, or ends before the peer's begins, is replaced when the node catches up. Any other could win an election. */
    private void decideWithoutRecords(NodeReport peer) {
        long namespaceId = peer.getNamespaceId();
        Position committed = replica.getCommitted();
        if (Positions.isBefore(peer.getDurable(), committed)
                || peer.getDurable().getTransactionId() < committed.getTransactionId()) {
            haltIfMajorityHas(namespaceId);
        } else if (countNodesWith(namespaceId) >= links.getMajority() || isUncontested(namespaceId)) {
            replica.adoptNamespaceId(namespaceId);
        }
    }

    /**
     * Returns whether a majority answers, and each other node among them has {@code namespaceId} or no committed record that
     * it can vouch for: an empty node may have copied this one's. A silent node may share this node's records, so giving them up also
     * takes a metadata server with {@code namespaceId}.
     */
    private boolean isUncontested(long namespaceId) {
        List<NodeReport> reports = links.getAll().stream()
                .flatMap(link -> link.findUnfilteredReport().stream())
                .toList();
        return reports.size() >= links.getMajority()
                && (reports.size() == links.getAll().size()
                        || replica.getLog().getLast().equals(Positions.ORIGIN)
                        || confirmedByServer.test(namespaceId))
                && reports.stream()
                        .allMatch(report -> report.getNodeIndex() == replica.getNodeIndex()
                                || report.getNamespaceId() == namespaceId
                                || (report.getNamespaceId() == 0
                                        && (report.getCommitted().equals(Positions.ORIGIN) || !report.getVoting())));
    }

    private void haltIfMajorityHas(long namespaceId) {
        int voterCount = links.count(
                link -> getReport(link).getVoting() && getReport(link).getNamespaceId() == namespaceId);
        if (voterCount >= links.getMajority()) {
            throw runtime.halt(directory + " holds the journal of another file system: it has "
                    + JournalIdentities.formatNamespaceId(replica.getNamespaceId())
                    + ", and a majority of the journal nodes have "
                    + JournalIdentities.formatNamespaceId(namespaceId)
                    + ". Start this node on its own directory, or move this one away and start it with an empty one.");
        }
    }

    private int countNodesWith(long namespaceId) {
        return links.count(link -> getReport(link).getNamespaceId() == namespaceId);
    }

    private static NodeReport getReport(NodeLink link) {
        return link.findUnfilteredReport().orElse(NodeReport.getDefaultInstance());
    }
}
