package org.keelfs.journal.node;

import java.util.List;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.log.DamagedRange;
import org.keelfs.journal.log.SegmentedLog;
import org.keelfs.journal.proto.Heartbeat;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.proto.ReadReply;
import org.keelfs.journal.protocol.LinkObserver;
import org.keelfs.journal.protocol.LogReader;
import org.keelfs.journal.protocol.MarkTable;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.NodeLinks;
import org.keelfs.journal.protocol.Positions;

/**
 * Fetches from the other journal nodes what this one lacks: committed batches that the writer no longer holds, and
 * damaged ranges. Its links include one to this node, which is how marks heard from peers reach {@link
 * LogReplica#verifyDisk}.
 */
final class PeerCatchUp implements LinkObserver {
    private final NodeRuntime runtime;
    private final LogReplica replica;
    private final SegmentedLog log;
    private final NodeLinks links;
    private final LogReader reader;
    private boolean fetching;
    private boolean repairing;

    PeerCatchUp(
            NodeRuntime runtime,
            EventLoop eventLoop,
            Configuration configuration,
            LogReplica replica,
            MarkTable marks) {
        this.runtime = runtime;
        this.replica = replica;
        this.log = replica.getLog();
        this.links = new NodeLinks(runtime.getNetwork(), eventLoop, configuration, marks, this);
        this.reader = new LogReader(links);
        links.disableIdentityDiscovery();
    }

    void start() {
        links.start();
    }

    NodeLinks getLinks() {
        return links;
    }

    /** Returns whether this node and the voting peers that it reaches are a majority. Fewer can all lag. */
    boolean reachesMajority() {
        int peerCount = links.count(link -> link.getIndex() != replica.getNodeIndex()
                && link.findUnfilteredReport().filter(NodeReport::getVoting).isPresent());
        return peerCount + 1 >= links.getMajority();
    }

    void close() {
        links.close();
    }

    @Override
    public void completeHeartbeat(Heartbeat.Builder heartbeat) {
        heartbeat
                .setRestoreEpoch(Math.max(heartbeat.getRestoreEpoch(), replica.getRestoreEpoch()))
                .setNodeIndex(replica.getNodeIndex())
                .setProcessId(replica.getProcessId());
    }

    @Override
    public void onTick() {
        if (links.getRestoreEpoch() != replica.getRestoreEpoch()) {
            return;
        }
        links.getAll().stream().filter(NodeLink::isReachable).forEach(link -> replica.learnCommit(link.getCommitted()));
        if (!repairing) {
            repairing = true;
            repairRanges(log.getDamagedRanges(), 0);
        }
        if (!fetching) {
            fetchCommitted();
        }
    }

    private void fetchCommitted() {
        fetching = replica.isMissingCommittedBatches() && !replica.hasUncommittedDamage();
        if (fetching) {
            reader.readCommitted(replica.getCommitted().getTransactionId() + 1, this::handleReply);
        }
    }

    private void handleReply(ReadReply reply) {
        fetching = false;
        if (links.getRestoreEpoch() != replica.getRestoreEpoch() || replica.hasUncommittedDamage()) {
            return;
        }
        if (reply.getResult() == ReadReply.Result.TRIMMED) {
            replica.handleTrimmedLog(reply.getLogBase());
        } else if (reply.getBatchesCount() > 0) {
            Position end = Positions.getEnd(reply.getBatchesList().getLast());
            boolean followsCommit = reply.getBatches(0).getFirstTransactionId()
                    == replica.getCommitted().getTransactionId() + 1;
            if (!replica.accept(reply.getBatchesList()) && followsCommit) {
                throw runtime.halt("The committed batches up to " + Positions.format(end)
                        + " do not continue this node's committed " + Positions.format(replica.getCommitted()));
            }
            fetching = true;
            replica.flush(() -> {
                replica.learnCommit(end);
                fetchCommitted();
            });
        }
    }

    private void repairRanges(List<DamagedRange> ranges, int rangeIndex) {
        if (rangeIndex == ranges.size()) {
            repairing = false;
            return;
        }
        DamagedRange range = ranges.get(rangeIndex);
        reader.readThrough(range.getFirstTransactionId(), range.end(), batches -> {
            if (!batches.isEmpty()) {
                log.repair(range, batches, () -> repairRanges(ranges, rangeIndex + 1));
                return;
            }
            if (isObsolete(range)) {
                replica.discardFrom(range);
            }
            repairRanges(ranges, rangeIndex + 1);
        });
    }

    /** Returns whether an uncommitted range that no peer can serve will never be needed from this node. */
    private boolean isObsolete(DamagedRange range) {
        return log.getDamagedRanges().contains(range)
                && Positions.isBefore(replica.getCommitted(), range.end())
                && links.count(link -> link.isVoting() && Positions.isBefore(range.end(), link.getCommitted()))
                        >= links.getMajority();
    }
}
