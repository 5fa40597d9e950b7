package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.PacketHeaderProto;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams a range of a replica as packets. Any thread may end it. */
final class PacketSender {
    private static final Logger LOG = LoggerFactory.getLogger(PacketSender.class);

    /** The lengths of a packet without a payload, and a header of one byte, which is no valid protobuf tag. */
    private static final byte[] MALFORMED_PACKET = {0, 0, 0, Integer.BYTES, 0, 1, 0};

    private static final int UNVERIFIED_PACKET_DATA_BYTES = 256 << 10;

    /** Fits a pooled buffer, and stays in the CPU's cache between its read, its verification and its send. */
    private static final int VERIFIED_PACKET_DATA_BYTES = 64 << 10;

    private static final ChecksumFormat PIECE_FORMAT =
            new ChecksumFormat(ChecksumFormat.Algorithm.CRC32C, VERIFIED_PACKET_DATA_BYTES);

    private interface PayloadReader {
        /** Appends a packet's checksums, and possibly its data, to the output. */
        DataSender readPayload(long offset, int dataBytes) throws IOException;
    }

    private interface DataSender {
        /** Sends the data of a packet that is not in the output. */
        void sendData() throws IOException;
    }

    private final DataSocket socket;
    private final DiskWatch disk;
    private final ReplicaReader reader;
    private final ChecksumFormat format;
    private final ByteBuffer preamble;
    private long sequenceNumber;
    private boolean lastPacketSent;
    private volatile boolean endRequested;

    /** Packets follow {@code preamble}. {@code format} has the replica's chunk size. */
    PacketSender(DataSocket socket, DiskWatch disk, ReplicaReader reader, ChecksumFormat format, ByteBuffer preamble) {
        this.socket = socket;
        this.disk = disk;
        this.reader = reader;
        this.preamble = preamble;
        this.format = format;
    }

    /**
     * Sends the packets from the chunk boundary {@code startOffset} to the chunk end {@code endOffset}, and an empty last packet. The data
     * is not copied, and the checksums are the stored ones.
     */
    void sendUnverifiedRange(long startOffset, long endOffset) throws IOException {
        int packetDataBytes = getPacketDataBytes(UNVERIFIED_PACKET_DATA_BYTES);
        ByteBuffer output = ByteBuffer.allocate(getHeadBytes((int) Math.min(packetDataBytes, endOffset - startOffset)));
        sendPackets(output, startOffset, endOffset, packetDataBytes, (offset, dataBytes) -> {
            disk.runStep(() -> reader.readChecksums(offset, dataBytes, output));
            return () -> socket.writeReplicaData(reader, offset, dataBytes);
        });
    }

    /** Like {@link #sendUnverifiedRange}, but sends no part of a packet with a wrong checksum, and can end inside a chunk. */
    void sendVerifiedRange(long startOffset, long endOffset, BufferPool buffers) throws IOException {
        int packetDataBytes = getPacketDataBytes(VERIFIED_PACKET_DATA_BYTES);
        ByteBuffer output = buffers.acquireSendBuffer();
        try {
            sendPackets(output, startOffset, endOffset, packetDataBytes, (offset, dataBytes) -> {
                if (packetDataBytes > VERIFIED_PACKET_DATA_BYTES) {
                    ByteBuffer pieceChecksums = verifyLargeChunk(output, offset, dataBytes, buffers);
                    return () -> sendPieces(output, offset, dataBytes, pieceChecksums);
                }
                putVerifiedPayload(output, offset, dataBytes);
                return () -> {};
            });
        } finally {
            buffers.releaseSendBuffer(output);
        }
    }

    /** Packets end at multiples of {@code packetDataBytes}. */
    private void sendPackets(
            ByteBuffer output, long startOffset, long endOffset, int packetDataBytes, PayloadReader payloadReader)
            throws IOException {
        output.put(preamble);
        for (long offset = startOffset; offset < endOffset; ) {
            int dataBytes = (int) Math.min(packetDataBytes - offset % packetDataBytes, endOffset - offset);
            Packet.putHeader(output, createHeader(sequenceNumber, offset, dataBytes), format);
            DataSender dataSender = payloadReader.readPayload(offset, dataBytes);
            offset += dataBytes;
            sendPacket(output, dataSender, offset, endOffset);
        }
        if (startOffset >= endOffset) {
            sendLastPacket(output, endOffset);
        }
    }

    /** Verifies a range against its stored checksums, and appends those of {@link #format} and the data to {@code output}. */
    private void putVerifiedPayload(ByteBuffer output, long offset, int dataBytes) throws IOException {
        int storedBytes = (int) (getChunkEnd(reader, offset + dataBytes) - offset);
        int dataPosition = output.position() + format.getChecksumBytes(dataBytes);
        ByteBuffer checksums = output.slice(output.position(), dataPosition - output.position());
        ByteBuffer data = output.slice(dataPosition, storedBytes);
        disk.runStep(() -> reader.readVerified(offset, storedBytes, data, checksums));
        if (storedBytes > dataBytes || !format.equals(reader.getChecksumFormat())) {
            checksums.clear().put(format.computeChecksums(data.clear().limit(dataBytes)));
        }
        output.position(dataPosition + dataBytes);
    }

    /**
     * Verifies a chunk that exceeds a pooled buffer, and appends its checksum to {@code output}. Returns the checksums of its pieces, so
     * that a slow client holds no more memory than one piece.
     */
    private ByteBuffer verifyLargeChunk(ByteBuffer output, long offset, int dataBytes, BufferPool buffers)
            throws IOException {
        int payloadBytes = ChecksumFormat.CHECKSUM_BYTES + format.chunkBytes();
        try (BufferPool.Lease lease = buffers.leaseMemory(payloadBytes, BufferPool.READ_BUDGET_INDEX)) {
            ByteBuffer payload = lease.arena().allocate(payloadBytes).asByteBuffer();
            putVerifiedPayload(payload, offset, dataBytes);
            output.putInt(payload.flip().getInt());
            return PIECE_FORMAT.computeChecksums(payload.slice());
        }
    }

    /** Reads a verified chunk again, and sends each piece that is unchanged. */
    private void sendPieces(ByteBuffer buffer, long offset, int dataBytes, ByteBuffer pieceChecksums)
            throws IOException {
        for (int sentBytes = 0; sentBytes < dataBytes; sentBytes += VERIFIED_PACKET_DATA_BYTES) {
            buffer.clear().limit(Math.min(VERIFIED_PACKET_DATA_BYTES, dataBytes - sentBytes));
            reader.readData(offset + sentBytes, buffer);
            if (PIECE_FORMAT.computeChecksum(buffer.flip().duplicate()) != pieceChecksums.getInt()) {
                throw new IOException("The bytes of " + reader.getReplica() + " at offset " + (offset + sentBytes)
                        + " have changed since their verification");
            }
            socket.writeFully(buffer);
        }
    }

    /** Returns the most bytes that precede a packet's data. */
    private int getHeadBytes(int dataBytes) {
        return preamble.remaining()
                + Packet.PREFIX_BYTES
                + Packet.MAX_HEADER_BYTES
                + format.getChecksumBytes(dataBytes);
    }

    /** Rounds {@code offset} up to the end of a stored checksum's range. */
    static long getChunkEnd(ReplicaReader reader, long offset) {
        ChecksumFormat format = reader.getChecksumFormat();
        return Math.min(reader.getReplica().length(), format.getChunkStart(offset + format.chunkBytes() - 1));
    }

    /** Makes the sending thread call {@link #endRange} before its next packet. Never blocks. */
    void requestEnd() {
        endRequested = true;
    }

    /**
     * Ends the connection after the current packet, such that hdfs-native continues on the next node. Up to version 0.14.6,
     * that client repeats the error of a broken connection until it has used up every location. A malformed packet causes one
     * error, and a last packet then ends its reading.
     */
    synchronized void endRange() {
        try {
            if (sequenceNumber > 0 && !lastPacketSent) {
                ByteBuffer output = ByteBuffer.allocate(
                                MALFORMED_PACKET.length + Packet.PREFIX_BYTES + Packet.MAX_HEADER_BYTES)
                        .put(MALFORMED_PACKET);
                sendLastPacket(output, 0);
            }
        } catch (IOException e) {
            LOG.debug("Cannot end the read of {}: {}", reader.getReplica(), e.toString());
        }
        socket.abort();
    }

    /** Sends and clears {@code output}, then the rest of the packet's data. The last packet follows the range's last data under the same lock. */
    private synchronized void sendPacket(ByteBuffer output, DataSender dataSender, long packetEndOffset, long endOffset)
            throws IOException {
        if (endRequested) {
            endRange();
            throw new IOException("The read of " + reader.getReplica() + " was ended before offset " + packetEndOffset);
        }
        try {
            socket.writeFully(output.flip());
            dataSender.sendData();
        } catch (IOException e) {
            // A client would read further bytes as the data of the incomplete packet.
            socket.abort();
            throw e;
        }
        output.clear();
        sequenceNumber++;
        if (packetEndOffset == endOffset) {
            sendLastPacket(output, endOffset);
        }
    }

    private synchronized void sendLastPacket(ByteBuffer output, long offset) throws IOException {
        lastPacketSent = true;
        Packet.putHeader(output, createHeader(sequenceNumber, offset, 0), reader.getChecksumFormat());
        socket.writeFully(output.flip());
    }

    /** Returns the size of the chunks that fit in {@code maxDataBytes}: at least one, and no more than of the default size. */
    private int getPacketDataBytes(int maxDataBytes) {
        return Math.max(1, maxDataBytes / Math.max(format.chunkBytes(), ChecksumFormat.DEFAULT.chunkBytes()))
                * format.chunkBytes();
    }

    private static PacketHeaderProto createHeader(long sequenceNumber, long offset, int dataBytes) {
        return PacketHeaderProto.newBuilder()
                .setSeqno(sequenceNumber)
                .setOffsetInBlock(offset)
                .setDataLen(dataBytes)
                .setLastPacketInBlock(dataBytes == 0)
                .build();
    }
}
