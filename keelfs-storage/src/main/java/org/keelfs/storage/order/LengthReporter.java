package org.keelfs.storage.order;

import java.io.IOException;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;

/**
 * Describes this node's replica of an open block. The metadata server decides what that proves. Thread-safe.
 *
 * @param readGate whether an active metadata server has validated the replica
 * @param fanOutBlocks whether the block's writer has a pipeline of one to each member
 */
public record LengthReporter(ReplicaStore store, Predicate<Replica> readGate, LongPredicate fanOutBlocks) {
    /** Returns the result of a {@code QueryLengthOrder}. It opens no file unless the replica has been outside its pipeline. */
    public OrderResult queryLength(long blockId, long minStamp) throws IOException {
        Replica listed = store.findReplica(blockId);
        if (listed != null && listed.state() != ReplicaState.CORRUPT && listed.generationStamp() < minStamp) {
            return createResult(Outcome.OUTCOME_MISMATCH, blockId, listed.generationStamp(), listed.length())
                    .build();
        }
        if (listed != null && !readGate.test(listed)) {
            throw new ReplicaException(
                    ReplicaException.Reason.NOT_READY, "No active metadata server has accepted " + listed);
        }
        OptionalLong acknowledgedLength = store.getVisibleLength(blockId, minStamp);
        // Read after the length, so that a length which a recovery has finalized never passes for an acknowledged one.
        Replica replica = store.findVisibleReplica(blockId, minStamp);
        if (acknowledgedLength.isEmpty()) {
            try (ReplicaReader reader = store.openClientReader(blockId, minStamp)) {
                Replica stored = reader.getReplica();
                return createResult(Outcome.OUTCOME_DONE, blockId, stored.generationStamp(), stored.length())
                        .setPossiblyShort(true)
                        .build();
            }
        }
        boolean open = replica != null && replica.state() == ReplicaState.OPEN;
        long stamp = replica == null ? minStamp : replica.generationStamp();
        return createResult(Outcome.OUTCOME_DONE, blockId, stamp, acknowledgedLength.getAsLong())
                .setOpenInPipeline(open)
                .setFanOut(open && fanOutBlocks.test(blockId))
                .build();
    }

    private static OrderResult.Builder createResult(Outcome outcome, long blockId, long stamp, long length) {
        return OrderResult.newBuilder()
                .setOutcome(outcome)
                .setReplica(OrderProtocol.createVersion(blockId, stamp, length));
    }
}
