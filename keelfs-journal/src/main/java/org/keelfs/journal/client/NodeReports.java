package org.keelfs.journal.client;

import java.util.Optional;
import java.util.OptionalInt;
import org.keelfs.journal.client.JournalStatus.NodeState;
import org.keelfs.journal.client.JournalStatus.NodeStatus;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.protocol.JournalIdentities;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.NodeLinks;

/** Derives the status that a server shows from the journal nodes' latest reports. */
final class NodeReports {
    private NodeReports() {}

    /** Returns the server other than {@code serverIndex} that a majority of the nodes hears as its writer. */
    static OptionalInt findOtherWriter(NodeLinks links, int serverIndex) {
        return links.getAll().stream()
                .mapToInt(link -> link.getReport().getWriterIndex())
                .filter(index -> index != serverIndex && countNodesWithWriter(links, index) >= links.getMajority())
                .findFirst();
    }

    /** Returns whether a record of the highest promised epoch is known to be committed, so that its writer is no candidate. */
    static boolean isEpochEstablished(NodeLinks links) {
        long epoch = links.getHighestPromisedEpoch();
        return links.count(link -> link.getCommitted().getEpoch() == epoch) > 0;
    }

    /** Describes why a server ignores a majority of the nodes: its directory names a namespace, and theirs do not. An empty one adopts theirs. */
    static Optional<String> findIdentityConflict(NodeLinks links) {
        return links.findMajorityIdentity()
                .filter(majority -> links.getNamespaceId() != 0 && majority.getNamespaceId() != links.getNamespaceId())
                .map(majority ->
                        "This server's directory has " + JournalIdentities.formatNamespaceId(links.getNamespaceId())
                                + ", but a majority of the journal nodes have "
                                + JournalIdentities.formatNamespaceId(majority.getNamespaceId()));
    }

    /** {@code lacksWatermark} says that no server is active, and that this one can verify no node without its watermark. */
    static NodeStatus describeNode(NodeLink link, boolean lacksWatermark) {
        NodeReport report = link.getReport();
        boolean verified = report.getAdmitted() || (report.hasWatermark() && !report.getTailRemoved());
        NodeState votingState = verified && !lacksWatermark ? NodeState.VOTING : NodeState.UNVERIFIED;
        NodeState writingState = report.getVoting() ? votingState : NodeState.RECOVERING;
        NodeState reachableState = report.getDiskStalled() ? NodeState.STALLED : writingState;
        return new NodeStatus(
                link.getIndex(),
                link.isReachable() ? reachableState : NodeState.UNREACHABLE,
                report.getPromisedEpoch(),
                report.getDurable().getTransactionId(),
                link.getCommitted().getTransactionId(),
                report.getCheckpointTransactionId(),
                report.getCheckpointMissing());
    }

    private static int countNodesWithWriter(NodeLinks links, int writerIndex) {
        return links.count(link -> link.isReachable()
                && link.getReport().hasWriterIndex()
                && link.getReport().getWriterIndex() == writerIndex);
    }
}
