package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.net.ProtocolException;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.token.BlockToken;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.ReplicaWriter;

/**
 * WRITE_BLOCK: one member of a client's pipeline. The request is forwarded before the replica is opened, so all
 * members do that at the same time.
 */
final class PipelineWrite implements AutoCloseable {
    private final TransferContext context;
    private final DataSocket upstream;
    private final OpWriteBlockProto request;
    private final ExtendedBlockProto block;
    private @Nullable WriteTarget downstream;

    private PipelineWrite(TransferContext context, DataSocket upstream, OpWriteBlockProto request) {
        this.context = context;
        this.upstream = upstream;
        this.request = request;
        this.block = request.getHeader().getBaseHeader().getBlock();
    }

    /** Returns whether {@code upstream} can carry another request. */
    static boolean serveRequest(TransferContext context, DataSocket upstream, OpWriteBlockProto request)
            throws IOException {
        try (PipelineWrite write = new PipelineWrite(context, upstream, request)) {
            return write.runPipeline();
        }
    }

    @Override
    public void close() {
        if (downstream != null) {
            downstream.close();
        }
    }

    private boolean runPipeline() throws IOException {
        ChecksumFormat format = validateRequest();
        forwardRequest();
        try (ReplicaWriter writer = openWriter(format)) {
            awaitDownstreamSetup();
            upstream.writeMessage(WireFormat.SUCCESS);
            return request.getStage() != BlockConstructionStage.PIPELINE_CLOSE_RECOVERY
                    && new PacketLoop(context, request, upstream, downstream, writer, format).run();
        }
    }

    private ChecksumFormat validateRequest() throws IOException {
        try {
            long stamp = request.getStage() == BlockConstructionStage.PIPELINE_SETUP_CREATE
                    ? block.getGenerationStamp()
                    : request.getLatestGenerationStamp();
            BlockToken token =
                    context.replicas().verifyWriteToken(request.getHeader().getBaseHeader(), stamp);
            // Only the first member, to which no member forwarded the request, sees the whole pipeline.
            if (!request.hasSource() && request.getTargetsCount() + 1 < token.minReplicaCount()) {
                throw new IOException("Block " + block.getBlockId() + " needs " + token.minReplicaCount()
                        + " replicas, but its pipeline has " + (request.getTargetsCount() + 1));
            }
            return WireFormat.decodeChecksumFormat(request.getRequestedChecksum());
        } catch (IOException e) {
            throw RefusedRequestException.sendRefusal(upstream, WireFormat.encodeError(e));
        }
    }

    private void forwardRequest() throws IOException {
        if (request.getTargetsCount() == 0) {
            return;
        }
        DatanodeInfoProto next = request.getTargets(0);
        try {
            downstream = new WriteTarget(
                    context,
                    next.getId(),
                    request.toBuilder().removeTargets(0).setSource(next).build());
        } catch (IOException e) {
            throw refuseForDownstream(WireFormat.encodeError(e));
        }
    }

    private ReplicaWriter openWriter(ChecksumFormat format) throws IOException {
        try {
            return switch (request.getStage()) {
                case PIPELINE_SETUP_CREATE -> createReplica(format);
                case PIPELINE_SETUP_APPEND, PIPELINE_SETUP_APPEND_RECOVERY, PIPELINE_SETUP_STREAMING_RECOVERY ->
                    resumeReplica(request.getMaxBytesRcvd());
                case PIPELINE_CLOSE_RECOVERY -> {
                    try (ReplicaWriter writer = resumeReplica(request.getMinBytesRcvd())) {
                        writer.finalizeReplica();
                        yield writer;
                    }
                }
                default -> throw new ProtocolException("A pipeline cannot start in stage " + request.getStage());
            };
        } catch (IOException e) {
            throw RefusedRequestException.sendRefusal(upstream, WireFormat.encodeError(e));
        }
    }

    private ReplicaWriter createReplica(ChecksumFormat format) throws IOException {
        ReplicaStore store = context.replicas().store();
        try {
            return store.createReplica(block.getBlockId(), block.getGenerationStamp(), format);
        } catch (ReplicaException e) {
            if (e.getReason() != ReplicaException.Reason.EXISTS) {
                throw e;
            }
            // A client can repeat a failed setup with a new stamp and without the failed member.
            return store.resumeReplica(block.getBlockId(), 0, block.getGenerationStamp(), 0, 0);
        }
    }

    private ReplicaWriter resumeReplica(long maxLength) throws IOException {
        return context.replicas()
                .store()
                .resumeReplica(
                        block.getBlockId(),
                        block.getGenerationStamp(),
                        request.getLatestGenerationStamp(),
                        request.getMinBytesRcvd(),
                        maxLength);
    }

    private void awaitDownstreamSetup() throws IOException {
        BlockOpResponseProto response;
        try {
            response = downstream == null ? WireFormat.SUCCESS : downstream.readResponse();
        } catch (IOException e) {
            throw refuseForDownstream(WireFormat.encodeError(e));
        }
        if (response.getStatus() != Status.SUCCESS) {
            throw refuseForDownstream(response.toBuilder());
        }
    }

    /** The client drops the member that the response names, or the first member if it names none. */
    private RefusedRequestException refuseForDownstream(BlockOpResponseProto.Builder response) throws IOException {
        if (response.getFirstBadLink().isEmpty()) {
            response.setFirstBadLink(WireFormat.getAddress(request.getTargets(0).getId()));
        }
        return RefusedRequestException.sendRefusal(upstream, response);
    }
}
