package org.keelfs.hdfs.transfer;

import java.io.IOException;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.storage.order.LengthReporter;
import org.keelfs.storage.replica.ReplicaException;

/**
 * MEMBER_LENGTH: the length query of a metadata server of feature version 3, which this node must answer until that server is upgraded.
 * The request's pool id is the session id of a process that has served throughout the write, and its length is the one that a disk from
 * before the write would show. The response's status is the kind of answer, and its message the length.
 */
final class MemberLength {
    private MemberLength() {}

    static BlockOpResponseProto createResponse(TransferContext context, ExtendedBlockProto block) {
        ReplicaAccess replicas = context.replicas();
        LengthReporter reporter =
                new LengthReporter(replicas.store(), replicas.readGate(), context.fanOutBlocks()::containsBlock);
        try {
            OrderResult result = ReplicaAccess.retryUntilReady(
                    () -> reporter.queryLength(block.getBlockId(), block.getGenerationStamp()));
            return result.getOutcome() == Outcome.OUTCOME_DONE
                    ? encodeLength(
                            chooseStatus(replicas, block, result),
                            result.getReplica().getLength())
                    : encodeLength(Status.ERROR_CHECKSUM, 0);
        } catch (ReplicaException e) {
            return switch (e.getReason()) {
                case NOT_FOUND ->
                    encodeLength(
                            block.getNumBytes() == 0 && hasServedContinuously(replicas, block)
                                    ? Status.SUCCESS
                                    : Status.IN_PROGRESS,
                            0);
                case CORRUPT, MISMATCH -> encodeLength(Status.ERROR_CHECKSUM, 0);
                default -> WireFormat.encodeError(e).build();
            };
        } catch (IOException e) {
            return WireFormat.encodeError(e).build();
        }
    }

    private static Status chooseStatus(ReplicaAccess replicas, ExtendedBlockProto block, OrderResult result) {
        if (result.getPossiblyShort()) {
            return Status.IN_PROGRESS;
        }
        if (result.getOpenInPipeline()) {
            return result.getFanOut() ? Status.CHECKSUM_OK : Status.SUCCESS;
        }
        boolean recovered = result.getReplica().getGenerationStamp() > block.getGenerationStamp();
        if (result.getReplica().getLength() == block.getNumBytes()
                && (recovered || !hasServedContinuously(replicas, block))) {
            return Status.ERROR_EXISTS;
        }
        return recovered ? Status.IN_PROGRESS : Status.SUCCESS;
    }

    private static boolean hasServedContinuously(ReplicaAccess replicas, ExtendedBlockProto request) {
        return request.getPoolId().equals(Long.toString(replicas.sessionId()))
                && replicas.store().hasServedContinuously();
    }

    private static BlockOpResponseProto encodeLength(Status status, long length) {
        return BlockOpResponseProto.newBuilder()
                .setStatus(status)
                .setMessage(Long.toString(length))
                .build();
    }
}
