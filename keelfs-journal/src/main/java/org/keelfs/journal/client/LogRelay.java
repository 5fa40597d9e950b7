package org.keelfs.journal.client;

import org.keelfs.journal.proto.Append;
import org.keelfs.journal.proto.LogRequest;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.proto.ReadReply;
import org.keelfs.journal.protocol.LogReader;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.Positions;
import org.keelfs.journal.protocol.Ticks;

/** Sends committed batches from the writer to one lagging node that does not get them from its peers. Confined to one event loop. */
final class LogRelay {
    private static final int STALL_TICK_COUNT = 2 * Ticks.PER_LINK_TIMEOUT;

    private final NodeLink link;
    private final LogReader reader;
    private Position durable = Positions.ORIGIN;
    private Position lastRelayed = Positions.ORIGIN;
    private int stalledTickCount;

    LogRelay(NodeLink link, LogReader reader) {
        this.link = link;
        this.reader = reader;
    }

    void onTick(QuorumWriter writer) {
        NodeReport report = link.getReport();
        boolean advanced = !report.getDurable().equals(durable);
        durable = report.getDurable();
        boolean lagging =
                link.isReachable() && !report.getDiskStalled() && Positions.isBefore(durable, writer.getCommitted());
        stalledTickCount = lagging && !advanced ? stalledTickCount + 1 : 0;
        if (stalledTickCount > STALL_TICK_COUNT || (lagging && advanced && durable.equals(lastRelayed))) {
            stalledTickCount = 0;
            Position committed = durable.equals(lastRelayed) ? durable : report.getCommitted();
            reader.readCommitted(committed.getTransactionId() + 1, reply -> sendBatches(writer.getEpoch(), reply));
        }
    }

    /** The request has round 0, so its reply confirms no round. */
    private void sendBatches(long epoch, ReadReply reply) {
        if (reply.getResult() == ReadReply.Result.TRIMMED
                && link.isReachable()
                && link.getReport().getPeersUnreachable()) {
            link.send(LogRequest.newBuilder()
                    .setAppend(Append.newBuilder().setEpoch(epoch).setTrimmedBase(reply.getLogBase()))
                    .build());
        } else if (reply.getBatchesCount() > 0 && link.isReachable()) {
            lastRelayed = Positions.getEnd(reply.getBatchesList().getLast());
            link.send(LogRequest.newBuilder()
                    .setAppend(Append.newBuilder()
                            .setEpoch(epoch)
                            .addAllBatches(reply.getBatchesList())
                            .setCommitted(lastRelayed))
                    .build());
        }
    }
}
