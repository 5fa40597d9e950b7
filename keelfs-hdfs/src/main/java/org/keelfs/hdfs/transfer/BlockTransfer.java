package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BaseHeaderProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpTransferBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.token.BlockToken;
import org.keelfs.core.token.InvalidTokenException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaWriter;

/**
 * TRANSFER_BLOCK: seeds a pipeline's replacement node. The source sends a WRITE_BLOCK in stage TRANSFER_RBW and all
 * of its bytes; the target answers once more when it has synced them as an open replica, which the client then
 * resumes together with the others.
 */
final class BlockTransfer {
    private BlockTransfer() {}

    /** The source's side. */
    static void serveRequest(TransferContext context, DataSocket client, OpTransferBlockProto request)
            throws IOException {
        try {
            BaseHeaderProto header = request.getHeader().getBaseHeader();
            ExtendedBlockProto block = header.getBlock();
            BlockToken token = context.replicas().verifyWriteToken(header, block.getGenerationStamp());
            if (request.getTargetsCount() != 1) {
                throw new ProtocolException("A transfer needs 1 target, got " + request.getTargetsCount());
            }
            String targetAddress = WireFormat.getAddress(request.getTargets(0).getId());
            if (!token.permitsTransferTo(targetAddress)) {
                throw new InvalidTokenException(
                        "The token for block " + token.blockId() + " does not permit a transfer to " + targetAddress);
            }
            boolean rustClient =
                    ClientProfile.identifyDataClient(request.getHeader().getClientName()) == ClientProfile.RUST;
            try (ReplicaReader reader = context.replicas().openReader(block, 0)) {
                if (context.replicas().store().findReplica(block.getBlockId()) == null) {
                    throw new ReplicaException(Reason.NOT_FOUND, reader.getReplica() + " has been deleted");
                }
                // A short copy would fail the recovery, and the client would replace one member after another without
                // end.
                // hdfs-native names the length that it has buffered, not the acknowledged one.
                if (!rustClient && reader.getReplica().length() < block.getNumBytes()) {
                    throw new ReplicaException(
                            Reason.MISMATCH,
                            reader.getReplica() + " is shorter than the " + block.getNumBytes()
                                    + " acknowledged bytes");
                }
                sendReplica(context, request, reader);
            } catch (ReplicaException e) {
                // After a failed setup, hdfs-native asks a member that the request never reached, and fails its write
                // if refused.
                // There is nothing to send. The recovery creates both replicas, or fails if any byte was acknowledged.
                // After that failure, only a refusal ends the client's replacements.
                if (e.getReason() != Reason.NOT_FOUND
                        || !rustClient
                        || context.missingReplicas().containsBlock(block.getBlockId())) {
                    throw e;
                }
            }
        } catch (IOException e) {
            throw RefusedRequestException.sendRefusal(client, WireFormat.encodeError(e));
        }
        client.writeMessage(WireFormat.SUCCESS);
    }

    /** The target's side. */
    static void receiveReplica(TransferContext context, DataSocket source, OpWriteBlockProto request)
            throws IOException {
        try {
            BaseHeaderProto header = request.getHeader().getBaseHeader();
            ExtendedBlockProto block = header.getBlock();
            context.replicas().verifyWriteToken(header, block.getGenerationStamp());
            ChecksumFormat format = WireFormat.decodeChecksumFormat(request.getRequestedChecksum());
            try (ReplicaWriter writer = context.replicas()
                            .store()
                            .createCopy(block.getBlockId(), block.getGenerationStamp(), format);
                    PacketReceiver receiver =
                            new PacketReceiver(source, format, /* receivesChecksums= */ true, context, 0)) {
                source.writeMessage(WireFormat.SUCCESS);
                Packet packet;
                do {
                    packet = receiver.receivePacket();
                    writer.write(packet.header().getOffsetInBlock(), packet.data(), packet.checksums(), format);
                } while (!packet.header().getLastPacketInBlock());
                // An equal finalized replica, which a repair copy can have put here, is resumed in place.
                if (!isEqualReplicaFinalized(
                        context.replicas().store().findReplica(block.getBlockId()), block, writer.getLength())) {
                    writer.sync();
                }
            }
        } catch (IOException e) {
            throw RefusedRequestException.sendRefusal(source, WireFormat.encodeError(e));
        }
        source.writeMessage(WireFormat.SUCCESS);
    }

    private static boolean isEqualReplicaFinalized(@Nullable Replica existing, ExtendedBlockProto block, long length) {
        return existing != null
                && existing.state() == ReplicaState.FINALIZED
                && existing.generationStamp() == block.getGenerationStamp()
                && existing.length() == length;
    }

    private static void sendReplica(TransferContext context, OpTransferBlockProto request, ReplicaReader reader)
            throws IOException {
        ChecksumFormat format = reader.getChecksumFormat();
        long length = reader.getReplica().length();
        OpWriteBlockProto writeRequest = OpWriteBlockProto.newBuilder()
                .setHeader(request.getHeader())
                .setStage(BlockConstructionStage.TRANSFER_RBW)
                .setPipelineSize(1)
                .setMinBytesRcvd(length)
                .setMaxBytesRcvd(length)
                .setLatestGenerationStamp(0)
                .setRequestedChecksum(WireFormat.encodeChecksumFormat(format))
                .build();
        DatanodeIDProto targetId = request.getTargets(0).getId();
        try (WriteTarget target = new WriteTarget(context, targetId, writeRequest, true);
                DiskWatch disk = context.disks().openWatch()) {
            requireSuccess(target, targetId);
            new PacketSender(target.getSocket(), disk, reader, reader.getChecksumFormat(), ByteBuffer.allocate(0))
                    .sendVerifiedRange(0, length, context.buffers());
            requireSuccess(target, targetId);
        }
    }

    private static void requireSuccess(WriteTarget target, DatanodeIDProto targetId) throws IOException {
        BlockOpResponseProto response = target.readResponse();
        if (response.getStatus() != Status.SUCCESS) {
            throw new IOException(
                    "The transfer target " + WireFormat.getAddress(targetId) + " failed: " + response.getMessage());
        }
    }
}
