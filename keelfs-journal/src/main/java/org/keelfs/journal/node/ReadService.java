package org.keelfs.journal.node;

import java.util.ArrayList;
import java.util.List;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.journal.log.SegmentedLog;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.LogReply;
import org.keelfs.journal.proto.Read;
import org.keelfs.journal.proto.ReadReply;

/** Answers reads of the log. A read at the end of the committed log waits for the next commit or tick. */
final class ReadService {
    private record WaitingRead(Session session, Read read) {}

    private final LogReplica replica;
    private final SegmentedLog log;
    private List<WaitingRead> waitingReads = new ArrayList<>();

    ReadService(LogReplica replica) {
        this.replica = replica;
        this.log = replica.getLog();
    }

    void handleRead(Session session, Read read) {
        if (read.getFromTransactionId() < 1) {
            throw new ProtocolViolationException("fromTransactionId must be >= 1, got " + read.getFromTransactionId());
        }
        if (!read.hasAnchor()
                && read.getFromTransactionId() > replica.getCommitted().getTransactionId()) {
            waitingReads.add(new WaitingRead(session, read));
        } else {
            serveRead(session, read);
        }
    }

    void serveWaitingReads() {
        if (!waitingReads.isEmpty()) {
            List<WaitingRead> reads = waitingReads;
            waitingReads = new ArrayList<>();
            reads.forEach(waiting -> serveRead(waiting.session(), waiting.read()));
        }
    }

    private void serveRead(Session session, Read read) {
        long fromId = read.getFromTransactionId();
        long lastId = (read.hasAnchor() ? read.getAnchor() : replica.getCommitted()).getTransactionId();
        if (fromId <= log.getBase().getTransactionId()) {
            sendReply(session, read, ReadReply.Result.TRIMMED, List.of());
        } else if (read.hasAnchor() && !log.containsDurably(read.getAnchor())) {
            sendReply(session, read, ReadReply.Result.UNAVAILABLE, List.of());
        } else if (fromId > lastId) {
            sendReply(session, read, ReadReply.Result.OK, List.of());
        } else {
            log.read(
                    fromId,
                    lastId,
                    batches -> sendReply(
                            session,
                            read,
                            batches.isEmpty() ? ReadReply.Result.UNAVAILABLE : ReadReply.Result.OK,
                            batches));
        }
    }

    private void sendReply(Session session, Read read, ReadReply.Result result, List<Batch> batches) {
        session.send(LogReply.newBuilder()
                .setRead(ReadReply.newBuilder()
                        .setRequestId(read.getRequestId())
                        .setResult(result)
                        .addAllBatches(batches)
                        .setCommitted(replica.getCommitted())
                        .setLogBase(log.getBase())));
    }
}
