package org.keelfs.journal.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.proto.Read;
import org.keelfs.journal.proto.ReadReply;

/** Reads batches from whichever journal node can serve them. A callback may run before its method returns. */
public final class LogReader {
    private final NodeLinks links;

    public LogReader(NodeLinks links) {
        this.links = links;
    }

    /**
     * Reads the next committed batches, starting with the one that contains {@code fromTransactionId}. The result is
     * {@code OK} with no batch if nothing committed within a tick, and {@code TRIMMED} if one node has trimmed that
     * transaction and no other has it.
     */
    public void readCommitted(long fromTransactionId, Consumer<ReadReply> callback) {
        Read read = Read.newBuilder().setFromTransactionId(fromTransactionId).build();
        readFromAny(read, new ArrayList<>(links.getAll()), ReadReply.getDefaultInstance(), callback);
    }

    /**
     * Reads all batches from the one that contains {@code fromTransactionId} to {@code anchor}, committed or not. The
     * result is empty if no reachable node has them.
     */
    public void readThrough(long fromTransactionId, Position anchor, Consumer<List<Batch>> callback) {
        continueReadThrough(fromTransactionId, anchor, new ArrayList<>(), callback);
    }

    /** Like {@link #readThrough}, but reads only as many batches as one reply holds. */
    public void readTowards(long fromTransactionId, Position anchor, Consumer<List<Batch>> callback) {
        Read read = Read.newBuilder()
                .setFromTransactionId(fromTransactionId)
                .setAnchor(anchor)
                .build();
        readFromAny(
                read,
                new ArrayList<>(links.getAll()),
                ReadReply.getDefaultInstance(),
                reply -> callback.accept(reply.getBatchesList()));
    }

    private void continueReadThrough(
            long fromTransactionId, Position anchor, List<Batch> batches, Consumer<List<Batch>> callback) {
        readTowards(fromTransactionId, anchor, nextBatches -> {
            if (nextBatches.isEmpty()) {
                callback.accept(List.of());
                return;
            }
            batches.addAll(nextBatches);
            long lastTransactionId = Positions.getLastTransactionId(batches.getLast());
            if (lastTransactionId >= anchor.getTransactionId()) {
                callback.accept(batches);
            } else {
                continueReadThrough(lastTransactionId + 1, anchor, batches, callback);
            }
        });
    }

    private void readFromAny(Read read, List<NodeLink> untried, ReadReply failure, Consumer<ReadReply> callback) {
        boolean isFirstAttempt = untried.size() == links.getAll().size();
        NodeLink source = untried.stream()
                .filter(link -> canServe(link, read, isFirstAttempt))
                .max(Comparator.comparing((NodeLink link) -> !isLagging(link, read))
                        .thenComparingInt(link -> -link.getReadTimeoutCount())
                        .thenComparingLong(link -> link.getCommitted().getTransactionId()))
                .orElse(null);
        if (source == null) {
            callback.accept(failure);
            return;
        }
        untried.remove(source);
        source.read(read, reply -> {
            if (reply.getResult() == ReadReply.Result.OK) {
                callback.accept(reply);
            } else {
                readFromAny(read, untried, reply.getResult() == ReadReply.Result.TRIMMED ? reply : failure, callback);
            }
        });
    }

    private static boolean canServe(NodeLink link, Read read, boolean isFirstAttempt) {
        if (read.hasAnchor()) {
            return link.isReachable();
        }
        // After a failure, a lagging node's empty answer would hide that the log is trimmed.
        return link.isVoting() && (isFirstAttempt || !isLagging(link, read));
    }

    private static boolean isLagging(NodeLink link, Read read) {
        return link.getCommitted().getTransactionId() < read.getFromTransactionId();
    }
}
