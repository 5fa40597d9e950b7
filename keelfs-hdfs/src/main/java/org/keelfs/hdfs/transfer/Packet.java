package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.PacketHeaderProto;
import org.keelfs.storage.replica.ChecksumFormat;

/**
 * One packet, as views of a buffer. Big-endian:
 *
 * <pre>
 * i32 payload length: 4 + checksums + data | u16 header length | header | checksums | data
 * </pre>
 *
 * @param frame all of the packet's bytes
 */
public record Packet(PacketHeaderProto header, ByteBuffer frame, ByteBuffer checksums, ByteBuffer data) {
    static final int PREFIX_BYTES = Integer.BYTES + Short.BYTES;
    static final int MAX_HEADER_BYTES = 64;

    static final long HEARTBEAT_SEQUENCE_NUMBER = -1;

    private static final long CONFIRMATION_SEQUENCE_NUMBER = -3;
    private static final int MIN_FULL_DATA_BYTES = 48 << 10;

    /** Returns a heartbeat that makes every member sync. */
    static Packet createSyncPoint(ChecksumFormat format) throws IOException {
        return createEmpty(HEARTBEAT_SEQUENCE_NUMBER, 0, true, format);
    }

    /** Returns the packet that tells the next member that all earlier ones have synced {@code length} bytes. It gets no ack. */
    static Packet createConfirmation(long length, ChecksumFormat format) throws IOException {
        return createEmpty(CONFIRMATION_SEQUENCE_NUMBER, length, false, format);
    }

    private static Packet createEmpty(long sequenceNumber, long offset, boolean syncBlock, ChecksumFormat format)
            throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(PREFIX_BYTES + MAX_HEADER_BYTES);
        putHeader(
                frame,
                PacketHeaderProto.newBuilder()
                        .setSeqno(sequenceNumber)
                        .setOffsetInBlock(offset)
                        .setDataLen(0)
                        .setLastPacketInBlock(false)
                        .setSyncBlock(syncBlock)
                        .build(),
                format);
        return parseFrame(frame.flip(), format);
    }

    /** Returns the size of the packet whose first {@link #PREFIX_BYTES} bytes start {@code buffer}. */
    public static int readFrameLength(ByteBuffer buffer, long maxPacketBytes) throws ProtocolException {
        int payloadBytes = buffer.getInt(0);
        int headerBytes = buffer.getChar(Integer.BYTES);
        if (payloadBytes < Integer.BYTES
                || payloadBytes > Math.min(maxPacketBytes, 1 << 30)
                || headerBytes > MAX_HEADER_BYTES) {
            throw new ProtocolException("A packet has a payload of " + payloadBytes + " bytes and a header of "
                    + headerBytes + "; " + TransferSettings.MAX_PACKET_BYTES.name() + " is " + maxPacketBytes);
        }
        return Short.BYTES + headerBytes + payloadBytes;
    }

    /** Changes the prefix in {@code buffer} of a packet without checksums to that of one with them. Returns their size. */
    static int addChecksumLength(ByteBuffer buffer, ChecksumFormat format) {
        int payloadBytes = buffer.getInt(0);
        long dataBytes = Math.max(0, (long) payloadBytes - Integer.BYTES);
        long checksumBytes = Math.ceilDiv(dataBytes, format.chunkBytes()) * ChecksumFormat.CHECKSUM_BYTES;
        buffer.putInt(0, (int) Math.min(Integer.MAX_VALUE, payloadBytes + checksumBytes));
        return buffer.getInt(0) - payloadBytes;
    }

    /** Returns the offset of the checksums in the packet whose prefix starts {@code buffer}. */
    static int readHeaderEnd(ByteBuffer buffer) {
        return PREFIX_BYTES + buffer.getChar(Integer.BYTES);
    }

    /** Parses a whole packet, whose length {@link #readFrameLength} gave. */
    public static Packet parseFrame(ByteBuffer frame, ChecksumFormat format) throws IOException {
        byte[] headerBytes = new byte[frame.getChar(Integer.BYTES)];
        frame.get(PREFIX_BYTES, headerBytes);
        PacketHeaderProto header = PacketHeaderProto.parseFrom(headerBytes);
        int checksumsStart = PREFIX_BYTES + headerBytes.length;
        int dataBytes = header.getDataLen();
        long checksumBytes = (long) frame.limit() - checksumsStart - dataBytes;
        if (dataBytes < 0
                || checksumBytes
                        != Math.ceilDiv(dataBytes, format.chunkBytes()) * (long) ChecksumFormat.CHECKSUM_BYTES) {
            throw new ProtocolException(
                    "A packet of " + frame.limit() + " bytes cannot hold " + dataBytes + " data bytes with " + format);
        }
        return new Packet(
                header,
                frame,
                frame.slice(checksumsStart, (int) checksumBytes),
                frame.slice(frame.limit() - dataBytes, dataBytes));
    }

    /** Appends a packet's lengths and header to {@code target}; its checksums and data follow. */
    static void putHeader(ByteBuffer target, PacketHeaderProto header, ChecksumFormat format) {
        byte[] headerBytes = header.toByteArray();
        target.putInt(Integer.BYTES + format.getChecksumBytes(header.getDataLen()) + header.getDataLen())
                .putShort((short) headerBytes.length)
                .put(headerBytes);
    }

    long getEndOffset() {
        return header.getOffsetInBlock() + header.getDataLen();
    }

    /** Returns whether the packet has about the default size or more, so that its sender is probably streaming. */
    boolean isFull() {
        return header.getDataLen() >= MIN_FULL_DATA_BYTES;
    }

    /** Returns whether {@link #createSyncPoint} made this packet. No client sets {@code syncBlock} in a heartbeat. */
    boolean isInsertedSyncPoint() {
        return isHeartbeat() && header.getSyncBlock();
    }

    boolean isConfirmation() {
        return header.getSeqno() == CONFIRMATION_SEQUENCE_NUMBER;
    }

    boolean isHeartbeat() {
        return header.getSeqno() == HEARTBEAT_SEQUENCE_NUMBER;
    }
}
