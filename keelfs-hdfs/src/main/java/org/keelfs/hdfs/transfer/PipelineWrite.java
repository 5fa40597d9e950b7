package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.token.BlockToken;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.ReplicaWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * WRITE_BLOCK: one member of a client's pipeline. The request is forwarded before the replica is opened, so all
 * members do that at the same time.
 */
final class PipelineWrite implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PipelineWrite.class);
    private static final int DRAIN_BUFFER_BYTES = 8192;

    private record Authorization(ChecksumFormat format, int minReplicaCount, boolean earlyAcks) {}

    private final TransferContext context;
    private final DataSocket upstream;
    private final DiskWatch disk;
    private final PipelineClient client;
    private final OpWriteBlockProto request;
    private final ExtendedBlockProto block;
    private @Nullable WriteTarget downstream;
    private boolean verified;

    private PipelineWrite(TransferContext context, DataSocket upstream, DiskWatch disk, PipelineClient client) {
        this.context = context;
        this.upstream = upstream;
        this.disk = disk;
        this.client = client;
        this.request = client.request();
        this.block = request.getHeader().getBaseHeader().getBlock();
    }

    /** Returns whether {@code upstream} can carry another request. */
    static boolean serveRequest(TransferContext context, DataSocket upstream, DiskWatch disk, PipelineClient client)
            throws IOException {
        try (PipelineWrite write = new PipelineWrite(context, upstream, disk, client)) {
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
        Authorization authorization = validateRequest();
        ChecksumFormat format = authorization.format();
        boolean replaceable = client.canRecover() && request.getPipelineSize() > authorization.minReplicaCount();
        if (client.isFanOutWriter()) {
            context.fanOutBlocks().addBlock(block.getBlockId());
        }
        // Bytes with an early ack may be unsynced on every member, and resuming a replica shows them to readers.
        boolean resumesLast = authorization.earlyAcks() && client.isRecovering() && request.getMinBytesRcvd() > 0;
        if (resumesLast) {
            runSetupStep(this::syncReplica);
        }
        forwardRequest(
                format,
                SyncConfirmations.shouldOffer(
                        request, authorization.earlyAcks() || context.settings().syncOnFlush()));
        disk.setStallHandler(replaceable && !client.isRecovering() ? this::refuseForStalledDisk : null);
        BlockOpResponseProto earlyResponse = null;
        if (resumesLast) {
            runSetupStep(this::verifyReplica);
            earlyResponse = awaitDownstreamSetup();
        }
        try (ReplicaWriter writer = runSetupStep(() -> openWriter(format))) {
            SyncConfirmations confirmations = SyncConfirmations.negotiate(
                    request, earlyResponse == null ? awaitDownstreamSetup() : earlyResponse);
            // Closing resets the connection, which also frees a client that is blocked while it sends.
            disk.setStallHandler(replaceable ? upstream::close : null);
            upstream.writeMessage(confirmations.createResponse());
            return request.getStage() != BlockConstructionStage.PIPELINE_CLOSE_RECOVERY
                    && new PacketLoop(
                                    context,
                                    client,
                                    upstream,
                                    downstream,
                                    disk,
                                    writer,
                                    format,
                                    authorization.earlyAcks(),
                                    confirmations)
                            .run();
        }
    }

    private Authorization validateRequest() throws IOException {
        try {
            boolean creating = request.getStage() == BlockConstructionStage.PIPELINE_SETUP_CREATE;
            long stamp = creating ? block.getGenerationStamp() : request.getLatestGenerationStamp();
            BlockToken token =
                    context.replicas().verifyWriteToken(request.getHeader().getBaseHeader(), stamp);
            // Only the first member, to which no member forwarded the request, sees the whole pipeline.
            if (!client.isFanOutWriter()
                    && !request.hasSource()
                    && request.getTargetsCount() + 1 < token.minReplicaCount()) {
                throw new IOException("Block " + block.getBlockId() + " needs " + token.minReplicaCount()
                        + " replicas, but its pipeline has " + (request.getTargetsCount() + 1));
            }
            return new Authorization(
                    WireFormat.decodeChecksumFormat(request.getRequestedChecksum()),
                    token.minReplicaCount(),
                    // HBase's log bypasses its library's stream, and returns on the ack of every packet.
                    token.permitsEarlyAcks() && !client.isFanOutWriter());
        } catch (IOException e) {
            throw RefusedRequestException.sendRefusal(upstream, WireFormat.encodeError(e));
        }
    }

    private void refuseForStalledDisk() {
        try (upstream) {
            upstream.writeMessage(
                    WireFormat.encodeError(new IOException("The disk of block " + block.getBlockId() + " has stalled"))
                            .build());
        } catch (IOException e) {
            LOG.debug("Cannot refuse block {}: {}", block.getBlockId(), e.toString());
        }
    }

    private void forwardRequest(ChecksumFormat format, boolean offersConfirmations) throws IOException {
        if (request.getTargetsCount() == 0) {
            return;
        }
        DatanodeInfoProto next = request.getTargets(0);
        try {
            downstream = new WriteTarget(
                    context,
                    next.getId(),
                    request.toBuilder()
                            .removeTargets(0)
                            .setRequestedChecksum(WireFormat.encodeChecksumFormat(format))
                            .setSource(SyncConfirmations.createSource(next, offersConfirmations))
                            .build(),
                    client.canRecover());
        } catch (IOException e) {
            throw refuseForFailedConnection(e);
        }
    }

    /** Runs {@code step}, and refuses the request if it fails. */
    private <T> T runSetupStep(DiskWatch.DiskCall<T> step) throws IOException {
        try {
            return disk.runCall(step);
        } catch (IOException e) {
            if (e instanceof ReplicaException refusal
                    && refusal.getReason() == ReplicaException.Reason.NOT_FOUND
                    && client.isRecovering()) {
                context.missingReplicas().addBlock(block.getBlockId());
            }
            throw RefusedRequestException.sendRefusal(upstream, WireFormat.encodeError(e));
        }
    }

    private Replica syncReplica() throws IOException {
        return context.replicas()
                .store()
                .syncReplica(block.getBlockId(), block.getGenerationStamp(), request.getLatestGenerationStamp());
    }

    private ReplicaWriter openWriter(ChecksumFormat format) throws IOException {
        return switch (request.getStage()) {
            case PIPELINE_SETUP_CREATE -> createReplica(format);
            case PIPELINE_SETUP_STREAMING_RECOVERY -> resumeOrCreateReplica(format);
            case PIPELINE_SETUP_APPEND, PIPELINE_SETUP_APPEND_RECOVERY -> resumeReplica(request.getMaxBytesRcvd());
            case PIPELINE_CLOSE_RECOVERY -> {
                try (ReplicaWriter writer = resumeReplica(request.getMinBytesRcvd())) {
                    writer.finalizeReplica();
                    yield writer;
                }
            }
            default -> throw new ProtocolException("A pipeline cannot start in stage " + request.getStage());
        };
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

    /** hdfs-native recovers from a failed setup as from a failed stream, although the request never reached some members. */
    private ReplicaWriter resumeOrCreateReplica(ChecksumFormat format) throws IOException {
        try {
            return resumeReplica(request.getMaxBytesRcvd());
        } catch (ReplicaException e) {
            if (e.getReason() != ReplicaException.Reason.NOT_FOUND || request.getMinBytesRcvd() != 0) {
                throw e;
            }
            return context.replicas()
                    .store()
                    .createReplica(block.getBlockId(), request.getLatestGenerationStamp(), format);
        }
    }

    private void reportProgress() throws IOException {
        disk.recordProgress();
        upstream.sendKeepalive();
    }

    /** A holder outside the pipeline becomes stale, although its replica can be the only intact one. */
    private Replica verifyReplica() throws IOException {
        try (ReplicaReader reader =
                context.replicas().store().openReader(block.getBlockId(), block.getGenerationStamp())) {
            ReplicaAccess.verifyPrefix(reader, reader.getReplica().length(), this::reportProgress);
            verified = true;
            return reader.getReplica();
        }
    }

    private ReplicaWriter resumeReplica(long maxLength) throws IOException {
        if (!verified) {
            verifyReplica();
        }
        return context.replicas()
                .store()
                .resumeReplica(
                        block.getBlockId(),
                        block.getGenerationStamp(),
                        request.getLatestGenerationStamp(),
                        request.getMinBytesRcvd(),
                        maxLength,
                        this::reportProgress);
    }

    private BlockOpResponseProto awaitDownstreamSetup() throws IOException {
        BlockOpResponseProto response;
        try {
            response = downstream == null ? WireFormat.SUCCESS : downstream.readResponse(upstream::sendKeepalive);
        } catch (IOException e) {
            throw refuseForFailedConnection(e);
        }
        if (response.getStatus() != Status.SUCCESS) {
            throw refuseForDownstream(response.toBuilder());
        }
        return response;
    }

    /** A node that is partitioned from the others names itself, or the client would drop every healthy member in turn. */
    private RefusedRequestException refuseForFailedConnection(IOException error) throws IOException {
        // Wrong reports fail the write if they use up the attempts for a new block, or leave this member alone.
        boolean creating = request.getStage() == BlockConstructionStage.PIPELINE_SETUP_CREATE;
        if (!request.hasSource() && (creating || (client.isRecovering() && request.getTargetsCount() == 1))) {
            context.peers().awaitSuspicion();
        }
        return context.peers().isLocalNodeUnreachable()
                ? RefusedRequestException.sendRefusal(upstream, WireFormat.encodeError(error))
                : refuseForDownstream(WireFormat.encodeError(error));
    }

    /** The client drops the member that the response names, or the first member if it names none. */
    private RefusedRequestException refuseForDownstream(BlockOpResponseProto.Builder response) throws IOException {
        if (response.getFirstBadLink().isEmpty()) {
            response.setFirstBadLink(WireFormat.getAddress(request.getTargets(0).getId()));
        }
        RefusedRequestException refusal = RefusedRequestException.sendRefusal(upstream, response);
        if (!request.hasSource()) {
            repeatRefusalAsAck(response.getFirstBadLink());
        }
        return refusal;
    }

    /** hdfs-native ignores the response and sends its packets. Without an ack that names the member, it would drop this one. */
    private void repeatRefusalAsAck(String failedAddress) {
        List<String> addresses = request.getTargetsList().stream()
                .map(target -> WireFormat.getAddress(target.getId()))
                .toList();
        try {
            upstream.setTimeout(DataConnection.REQUEST_TIMEOUT);
            upstream.writeMessage(PipelineAcks.createFailureAck(addresses.indexOf(failedAddress) + 1));
            upstream.drainInput(ByteBuffer.allocate(DRAIN_BUFFER_BYTES));
        } catch (IOException e) {
            LOG.debug("The writer of block {} has left: {}", block.getBlockId(), e.toString());
        }
    }
}
