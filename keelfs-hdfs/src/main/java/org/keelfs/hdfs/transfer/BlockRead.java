package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.net.ProtocolException;
import java.util.Arrays;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BaseHeaderProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpReadBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.ReadOpChecksumInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.core.token.InvalidTokenException;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaReader;

/** READ_BLOCK: sends the whole chunks that cover a range, always with checksums, for the client to verify. */
final class BlockRead {
    private static final int PACKET_DATA_BYTES = 256 << 10;

    /** The Go and Rust clients can return bytes with a wrong checksum, so the node verifies for every client but this. */
    private static final String JAVA_CLIENT_NAME_PREFIX = "DFSClient_";

    private BlockRead() {}

    static void serveRequest(TransferContext context, DataSocket socket, DiskWatch disk, OpReadBlockProto request)
            throws IOException {
        long requestedEnd = request.getOffset() + request.getLen();
        disk.setStallHandler(socket::abort);
        try (ReplicaReader reader = openReader(context.replicas(), socket, disk, request, requestedEnd)) {
            ChecksumFormat format = reader.getChecksumFormat();
            long startOffset = format.getChunkStart(request.getOffset());
            long endOffset = Math.min(
                    reader.getReplica().length(), format.getChunkStart(requestedEnd + format.chunkBytes() - 1));
            if (BlockTransfer.RUST_CLIENT_NAME
                    .matcher(request.getHeader().getClientName())
                    .matches()) {
                verifyBeforeResponse(socket, disk, reader, startOffset, endOffset);
            }
            BlockOpResponseProto response = BlockOpResponseProto.newBuilder()
                    .setStatus(Status.SUCCESS)
                    .setReadOpChecksumInfo(ReadOpChecksumInfoProto.newBuilder()
                            .setChecksum(WireFormat.encodeChecksumFormat(format))
                            .setChunkOffset(startOffset))
                    .build();
            PacketSender.sendRange(
                    socket,
                    disk,
                    DataSocket.encodeMessage(response),
                    reader,
                    startOffset,
                    endOffset,
                    PacketSender.countChunks(format, PACKET_DATA_BYTES),
                    !request.getHeader().getClientName().startsWith(JAVA_CLIENT_NAME_PREFIX));
            context.counters().readBytes().add(endOffset - startOffset);
        }
    }

    /** hdfs-native moves to another node after a refusal, but fails the read if a stream breaks. */
    private static void verifyBeforeResponse(
            DataSocket socket, DiskWatch disk, ReplicaReader reader, long startOffset, long endOffset)
            throws IOException {
        try {
            for (long offset = startOffset; offset < endOffset; offset += PACKET_DATA_BYTES) {
                long stepOffset = offset;
                disk.runStep(() -> reader.verifyRange(stepOffset, Math.min(PACKET_DATA_BYTES, endOffset - stepOffset)));
            }
        } catch (IOException e) {
            throw RefusedRequestException.sendRefusal(socket, WireFormat.encodeError(e));
        }
    }

    private static ReplicaReader openReader(
            ReplicaAccess replicas, DataSocket socket, DiskWatch disk, OpReadBlockProto request, long requestedEnd)
            throws IOException {
        BaseHeaderProto header = request.getHeader().getBaseHeader();
        try {
            replicas.verifyToken(header);
            if (request.getOffset() < 0 || request.getLen() < 0 || requestedEnd < 0) {
                throw new ProtocolException(
                        "Cannot read " + request.getLen() + " bytes at offset " + request.getOffset());
            }
            return ReplicaAccess.retryUntilReady(
                    () -> disk.runCall(() -> replicas.openReaderOnce(header.getBlock(), requestedEnd)));
        } catch (InvalidTokenException e) {
            // After ERROR_ACCESS_TOKEN, Hadoop's client asks for this block's locations, which is retryable while it is
            // unreported. After any other error it opens the file again, which compares the blocks and renews its
            // tokens.
            boolean placeholder = Arrays.equals(
                    header.getToken().getIdentifier().toByteArray(), BlockTokens.createPlaceholderToken());
            throw RefusedRequestException.sendRefusal(
                    socket,
                    WireFormat.encodeError(e).setStatus(placeholder ? Status.ERROR_ACCESS_TOKEN : Status.ERROR));
        } catch (IOException e) {
            throw RefusedRequestException.sendRefusal(socket, WireFormat.encodeError(e));
        }
    }
}
