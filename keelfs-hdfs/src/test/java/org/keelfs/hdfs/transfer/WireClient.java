package org.keelfs.hdfs.transfer;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.PacketHeaderProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.PipelineAckProto;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.keelfs.storage.replica.ChecksumFormat;

/** A data connection on which a test controls every byte. */
final class WireClient implements Closeable {
    private final Socket socket = new Socket();
    private final DataInputStream input;
    private long sequenceNumber;

    WireClient(InetSocketAddress address) throws IOException {
        socket.connect(address);
        socket.setSoTimeout(60_000);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(socket.getInputStream());
    }

    BlockOpResponseProto sendRequest(int operation, MessageLite request) throws IOException {
        sendBytes(WireFormat.encodeRequest(operation, request).array());
        return readResponse();
    }

    void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    /** Encodes {@code contents[start, end)} as the next packet; an empty range is the block's last packet. */
    byte[] encodePacket(byte[] contents, int start, int end) {
        return encodePacket(contents, start, end, false);
    }

    /** Like {@link #encodePacket}, as a writer with the checksum type NULL does. */
    byte[] encodePacketWithoutChecksums(byte[] contents, int start, int end) {
        ByteBuffer packet = ByteBuffer.wrap(encodePacket(contents, start, end));
        int headerEnd = Packet.PREFIX_BYTES + packet.getChar(Integer.BYTES);
        return ByteBuffer.allocate(headerEnd + end - start)
                .put(packet.putInt(0, Integer.BYTES + end - start).limit(headerEnd))
                .put(contents, start, end - start)
                .array();
    }

    /** Sends {@code contents[start, end)} as the packet that ends an {@code hsync}. */
    PipelineAckProto sendSyncPacket(byte[] contents, int start, int end) throws IOException {
        sendBytes(encodePacket(contents, start, end, true));
        return readPacketAck();
    }

    /** Skips the acks of heartbeats, as clients do. */
    PipelineAckProto readPacketAck() throws IOException {
        PipelineAckProto ack = readAck();
        return ack.getSeqno() == Packet.HEARTBEAT_SEQUENCE_NUMBER ? readPacketAck() : ack;
    }

    private byte[] encodePacket(byte[] contents, int start, int end, boolean syncBlock) {
        ByteBuffer data = ByteBuffer.wrap(contents, start, end - start);
        ByteBuffer frame = ByteBuffer.allocate(100 + 2 * data.remaining());
        PacketHeaderProto header = PacketHeaderProto.newBuilder()
                .setSeqno(sequenceNumber++)
                .setOffsetInBlock(start)
                .setDataLen(end - start)
                .setLastPacketInBlock(start == end && !syncBlock)
                .setSyncBlock(syncBlock)
                .build();
        Packet.putHeader(frame, header, ChecksumFormat.DEFAULT);
        frame.put(ChecksumFormat.DEFAULT.computeChecksums(data)).put(data).flip();
        byte[] bytes = new byte[frame.remaining()];
        frame.get(bytes);
        return bytes;
    }

    PipelineAckProto sendPacket(byte[] contents, int start, int end) throws IOException {
        sendBytes(encodePacket(contents, start, end));
        return readAck();
    }

    PipelineAckProto sendHeartbeat() throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(Packet.PREFIX_BYTES + Packet.MAX_HEADER_BYTES);
        Packet.putHeader(
                frame,
                PacketHeaderProto.newBuilder()
                        .setSeqno(Packet.HEARTBEAT_SEQUENCE_NUMBER)
                        .setOffsetInBlock(0)
                        .setDataLen(0)
                        .setLastPacketInBlock(false)
                        .build(),
                ChecksumFormat.DEFAULT);
        socket.getOutputStream().write(frame.array(), 0, frame.position());
        return readAck();
    }

    int getAvailableByteCount() throws IOException {
        return input.available();
    }

    BlockOpResponseProto readResponse() throws IOException {
        return BlockOpResponseProto.parseDelimitedFrom(input);
    }

    PipelineAckProto readAck() throws IOException {
        return PipelineAckProto.parseDelimitedFrom(input);
    }

    Packet readPacket() throws IOException {
        return readPacket(ChecksumFormat.DEFAULT);
    }

    Packet readPacket(ChecksumFormat format) throws IOException {
        byte[] prefix = input.readNBytes(Packet.PREFIX_BYTES);
        ByteBuffer frame = ByteBuffer.allocate(Packet.readFrameLength(ByteBuffer.wrap(prefix), 1 << 24));
        input.readFully(frame.put(prefix).array(), prefix.length, frame.remaining());
        return Packet.parseFrame(frame.clear(), format);
    }

    void shutdownOutput() throws IOException {
        socket.shutdownOutput();
    }

    boolean isClosedByPeer() throws IOException {
        return input.read() < 0;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
