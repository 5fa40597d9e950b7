package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.ChecksumProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ChecksumTypeProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.keelfs.core.token.InvalidTokenException;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ChecksumFormat.Algorithm;
import org.keelfs.storage.replica.ReplicaException;

/** The protocol's constants and conversions. A request is a u16 version, a u8 operation and a delimited message. */
public final class WireFormat {
    static final int VERSION = 28;
    static final int WRITE_BLOCK = 80;
    static final int READ_BLOCK = 81;
    static final int BLOCK_CHECKSUM = 85;
    public static final int TRANSFER_BLOCK = 86;

    /** KeelFS's own operation, without a message: see {@link PeerMonitor}. */
    static final int PROBE = 127;

    /** The empty field makes it five bytes long; rclone reads that many before it decodes the length. */
    static final BlockOpResponseProto SUCCESS = BlockOpResponseProto.newBuilder()
            .setStatus(Status.SUCCESS)
            .setFirstBadLink("")
            .build();

    private WireFormat() {}

    public static ByteBuffer encodeRequest(int operation, MessageLite request) throws IOException {
        ByteBuffer message = DataSocket.encodeMessage(request);
        return ByteBuffer.allocate(Short.BYTES + 1 + message.remaining())
                .putShort((short) VERSION)
                .put((byte) operation)
                .put(message)
                .flip();
    }

    public static ByteBuffer encodeProbe() {
        return ByteBuffer.allocate(Short.BYTES + 1)
                .putShort((short) VERSION)
                .put((byte) PROBE)
                .flip();
    }

    static BlockOpResponseProto.Builder encodeError(IOException error) {
        return BlockOpResponseProto.newBuilder().setStatus(getStatus(error)).setMessage(error.toString());
    }

    /** Returns the text by which clients identify a pipeline member. */
    static String getAddress(DatanodeIDProto node) {
        return node.getIpAddr() + ":" + node.getXferPort();
    }

    static Status getStatus(IOException error) {
        return switch (error) {
            case InvalidTokenException _ -> Status.ERROR_ACCESS_TOKEN;
            case ProtocolException _ -> Status.ERROR_INVALID;
            case ReplicaException refusal
            when refusal.getReason() == ReplicaException.Reason.BAD_CHECKSUM -> Status.ERROR_CHECKSUM;
            default -> Status.ERROR;
        };
    }

    static ChecksumProto encodeChecksumFormat(ChecksumFormat format) {
        return ChecksumProto.newBuilder()
                .setType(
                        format.algorithm() == Algorithm.CRC32C
                                ? ChecksumTypeProto.CHECKSUM_CRC32C
                                : ChecksumTypeProto.CHECKSUM_CRC32)
                .setBytesPerChecksum(format.chunkBytes())
                .build();
    }

    /** Returns the format of a request's packets, after {@link PacketReceiver} has added the checksums that they lack. */
    static ChecksumFormat decodeChecksumFormat(ChecksumProto checksum) throws ProtocolException {
        Algorithm algorithm = switch (checksum.getType()) {
            case CHECKSUM_CRC32C, CHECKSUM_NULL -> Algorithm.CRC32C;
            case CHECKSUM_CRC32 -> Algorithm.CRC32;
        };
        try {
            return new ChecksumFormat(algorithm, checksum.getBytesPerChecksum());
        } catch (IllegalArgumentException e) {
            throw new ProtocolException("dfs.bytes-per-checksum is invalid: " + e.getMessage());
        }
    }
}
