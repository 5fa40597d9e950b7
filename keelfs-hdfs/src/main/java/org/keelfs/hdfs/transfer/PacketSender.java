package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.PacketHeaderProto;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams a range of a replica as packets. The data is sent without a copy. Any thread may end it. */
final class PacketSender {
    private static final Logger LOG = LoggerFactory.getLogger(PacketSender.class);

    /** The lengths of a packet without a payload, and a header of one byte, which is no valid protobuf tag. */
    private static final byte[] MALFORMED_PACKET = {0, 0, 0, Integer.BYTES, 0, 1, 0};

    private final DataSocket socket;
    private final DiskWatch disk;
    private final ReplicaReader reader;
    private final ChecksumFormat format;
    private final int packetDataBytes;
    private final ByteBuffer preamble;
    private long sequenceNumber;
    private boolean lastPacketSent;
    private volatile boolean endRequested;

    /** Packets follow {@code preamble}, and end at multiples of the whole chunks that fit in {@code maxDataBytes}. {@code format} has the replica's chunk size. */
    PacketSender(
            DataSocket socket,
            DiskWatch disk,
            ReplicaReader reader,
            ChecksumFormat format,
            ByteBuffer preamble,
            int maxDataBytes) {
        this.socket = socket;
        this.disk = disk;
        this.reader = reader;
        this.preamble = preamble;
        this.format = format;
        this.packetDataBytes = countChunks(format, maxDataBytes) * format.chunkBytes();
    }

    /**
     * Sends the packets from the chunk boundary {@code startOffset} to {@code endOffset}, and an empty last packet. With
     * {@code verifiesData}, no part of a packet with a wrong checksum is sent.
     */
    void sendRange(long startOffset, long endOffset, boolean verifiesData) throws IOException {
        int maxChecksumBytes = format.getChecksumBytes((int) Math.min(packetDataBytes, endOffset - startOffset));
        ByteBuffer output = ByteBuffer.allocate(
                        preamble.remaining() + Packet.PREFIX_BYTES + Packet.MAX_HEADER_BYTES + maxChecksumBytes)
                .put(preamble);
        for (long offset = startOffset; offset < endOffset; ) {
            int dataBytes = (int) Math.min(packetDataBytes - offset % packetDataBytes, endOffset - offset);
            Packet.putHeader(output, createHeader(sequenceNumber, offset, dataBytes), format);
            long packetOffset = offset;
            if (format.equals(reader.getChecksumFormat())
                    && getChunkEnd(reader, offset + dataBytes) == offset + dataBytes) {
                if (verifiesData) {
                    disk.runStep(() -> reader.verifyRange(packetOffset, dataBytes));
                }
                disk.runStep(() -> reader.readChecksums(packetOffset, dataBytes, output));
            } else {
                output.put(convertChecksums(packetOffset, dataBytes));
            }
            sendPacket(output, offset, dataBytes, endOffset);
            offset += dataBytes;
        }
        if (startOffset >= endOffset) {
            sendLastPacket(output, endOffset);
        }
    }

    /** Verifies a range against its stored checksums, and returns those of {@link #format}. */
    private ByteBuffer convertChecksums(long offset, int dataBytes) throws IOException {
        int storedBytes = (int) (getChunkEnd(reader, offset + dataBytes) - offset);
        ByteBuffer data = ByteBuffer.allocate(storedBytes);
        ByteBuffer storedChecksums = ByteBuffer.allocate(format.getChecksumBytes(storedBytes));
        disk.runStep(() -> reader.readVerified(offset, storedBytes, data, storedChecksums));
        return format.computeChecksums(data.flip().limit(dataBytes));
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

    /** Sends and clears {@code output}, then the data. The last packet follows the range's last data under the same lock. */
    private synchronized void sendPacket(ByteBuffer output, long offset, int dataBytes, long endOffset)
            throws IOException {
        if (endRequested) {
            endRange();
            throw new IOException("The read of " + reader.getReplica() + " was ended at offset " + offset);
        }
        try {
            socket.writeFully(output.flip());
            socket.writeReplicaData(reader, offset, dataBytes);
        } catch (IOException e) {
            // A client would read further bytes as the data of the incomplete packet.
            socket.abort();
            throw e;
        }
        output.clear();
        sequenceNumber++;
        if (offset + dataBytes == endOffset) {
            sendLastPacket(output, endOffset);
        }
    }

    private synchronized void sendLastPacket(ByteBuffer output, long offset) throws IOException {
        lastPacketSent = true;
        Packet.putHeader(output, createHeader(sequenceNumber, offset, 0), reader.getChecksumFormat());
        socket.writeFully(output.flip());
    }

    /** Returns how many chunks fit in {@code dataBytes}, but at least one, and no more than of the default size. */
    private static int countChunks(ChecksumFormat format, int dataBytes) {
        return Math.max(1, dataBytes / Math.max(format.chunkBytes(), ChecksumFormat.DEFAULT.chunkBytes()));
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
