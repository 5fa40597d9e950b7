package org.keelfs.hdfs.member;

import java.io.IOException;
import java.net.ConnectException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpTransferBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.hdfs.transfer.WireFormat;
import org.keelfs.metadata.recovery.OpenBlock;
import org.keelfs.metadata.recovery.Version3Members;

/** Reaches storage nodes of feature version 3 through MEMBER_LENGTH and TRANSFER_BLOCK on their data ports. Thread-safe. */
public record DataPortMembers(BlockTokens tokens) implements Version3Members {
    private static final int QUERY_TIMEOUT_MILLIS = 5_000;
    private static final int TRANSFER_TIMEOUT_MILLIS = 60_000;

    @Override
    public void queryLength(NodeAddress member, OpenBlock block, long sessionId, Consumer<OrderResult> callback) {
        boolean mayBeUnchanged =
                block.recordedLength() == 0 || (block.mayAppendWithoutNewStamp() && block.savedLength() > 0);
        ExtendedBlockProto request = ExtendedBlockProto.newBuilder()
                .setPoolId(sessionId == 0 ? "" : Long.toString(sessionId))
                .setBlockId(block.blockId())
                .setGenerationStamp(block.committedStamp())
                .setNumBytes(mayBeUnchanged ? block.savedLength() : -1)
                .build();
        sendRequest(
                member,
                WireFormat.MEMBER_LENGTH,
                request,
                QUERY_TIMEOUT_MILLIS,
                response -> decodeLength(block, response),
                callback);
    }

    @Override
    public void extendReplica(
            ReplicaVersion replica, NodeAddress source, NodeAddress target, Consumer<OrderResult> callback) {
        OpTransferBlockProto.Builder request = OpTransferBlockProto.newBuilder();
        var header = request.getHeaderBuilder().setClientName("").getBaseHeaderBuilder();
        header.getBlockBuilder()
                .setPoolId("")
                .setBlockId(replica.getBlockId())
                .setGenerationStamp(replica.getGenerationStamp())
                .setNumBytes(replica.getLength());
        header.getTokenBuilder()
                .setIdentifier(ByteString.copyFrom(
                        tokens.issueWriteToken(replica.getBlockId(), replica.getGenerationStamp(), 1, null)))
                .setPassword(ByteString.EMPTY)
                .setKind("")
                .setService("");
        request.addTargetsBuilder()
                .getIdBuilder()
                .setIpAddr(target.host())
                .setHostName(target.host())
                .setDatanodeUuid("")
                .setXferPort(target.getPort(Port.MAIN))
                .setInfoPort(0)
                .setIpcPort(0);
        sendRequest(
                source,
                WireFormat.TRANSFER_BLOCK,
                request.build(),
                TRANSFER_TIMEOUT_MILLIS,
                response -> OrderProtocol.createResult(
                        response.getStatus() == Status.SUCCESS ? Outcome.OUTCOME_DONE : Outcome.OUTCOME_FAILED,
                        response.getMessage()),
                callback);
    }

    /** The node has classified its answer itself, so this returns a result that the server classifies in the same way. */
    private static OrderResult decodeLength(OpenBlock block, BlockOpResponseProto response) {
        OrderResult.Builder result = OrderResult.newBuilder().setOutcome(Outcome.OUTCOME_DONE);
        switch (response.getStatus()) {
            case SUCCESS -> result.setOpenInPipeline(true);
            case CHECKSUM_OK -> result.setOpenInPipeline(true).setFanOut(true);
            case IN_PROGRESS -> result.setPossiblyShort(true);
            case ERROR_EXISTS -> {}
            case ERROR_CHECKSUM -> {
                return OrderProtocol.createResult(Outcome.OUTCOME_MISMATCH, "the replica is corrupt or stale");
            }
            default -> {
                return OrderProtocol.createResult(Outcome.OUTCOME_VOLUME_UNAVAILABLE, response.getMessage());
            }
        }
        long length = Long.parseLong(response.getMessage());
        return length == 0 && !result.getOpenInPipeline()
                ? OrderProtocol.createResult(Outcome.OUTCOME_NOT_FOUND, "")
                : result.setReplica(OrderProtocol.createVersion(block.blockId(), block.committedStamp(), length))
                        .build();
    }

    private static void sendRequest(
            NodeAddress node,
            int operation,
            MessageLite request,
            int timeoutMillis,
            Function<BlockOpResponseProto, OrderResult> decoder,
            Consumer<OrderResult> callback) {
        Thread.startVirtualThread(() -> {
            OrderResult result;
            try {
                result = decoder.apply(
                        DataPortClient.sendRequest(node, WireFormat.encodeRequest(operation, request), timeoutMillis));
            } catch (ConnectException e) {
                result = OrderProtocol.createResult(Outcome.OUTCOME_REFUSED, e.toString());
            } catch (IOException | NumberFormatException e) {
                result = OrderProtocol.createResult(Outcome.OUTCOME_UNKNOWN, e.toString());
            }
            callback.accept(result);
        });
    }
}
