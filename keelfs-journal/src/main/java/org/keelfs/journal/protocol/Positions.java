package org.keelfs.journal.protocol;

import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.Position;

/** Operations on log positions, which are ordered by epoch and then by transaction id. */
public final class Positions {
    /** The end of an empty log. */
    public static final Position ORIGIN = Position.getDefaultInstance();

    private Positions() {}

    public static Position of(long epoch, long transactionId) {
        return Position.newBuilder()
                .setEpoch(epoch)
                .setTransactionId(transactionId)
                .build();
    }

    public static Position getPrevious(Batch batch) {
        return of(batch.getPreviousEpoch(), batch.getFirstTransactionId() - 1);
    }

    public static Position getEnd(Batch batch) {
        return of(batch.getEpoch(), getLastTransactionId(batch));
    }

    public static long getLastTransactionId(Batch batch) {
        return batch.getFirstTransactionId() + batch.getRecordsCount() - 1;
    }

    /** Starts the batch of {@code epoch} that follows {@code previous}. */
    public static Batch.Builder startBatch(long epoch, Position previous) {
        return Batch.newBuilder()
                .setEpoch(epoch)
                .setPreviousEpoch(previous.getEpoch())
                .setFirstTransactionId(previous.getTransactionId() + 1);
    }

    public static boolean isWellFormed(Batch batch) {
        return batch.getRecordsCount() > 0
                && batch.getFirstTransactionId() > 0
                && getLastTransactionId(batch) >= batch.getFirstTransactionId()
                && batch.getPreviousEpoch() >= 0
                && batch.getEpoch() >= Math.max(1, batch.getPreviousEpoch());
    }

    public static boolean isBefore(Position first, Position second) {
        return first.getEpoch() != second.getEpoch()
                ? first.getEpoch() < second.getEpoch()
                : first.getTransactionId() < second.getTransactionId();
    }

    public static Position max(Position first, Position second) {
        return isBefore(first, second) ? second : first;
    }

    public static String format(Position position) {
        return "transaction " + position.getTransactionId() + " of epoch " + position.getEpoch();
    }
}
