package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.PacketHeaderProto;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaReader;

/** Streams a range of a replica as packets. The data is sent without a copy. */
final class PacketSender {
    private PacketSender() {}

    /**
     * Sends {@code preamble}, the packets from the chunk boundary {@code startOffset} to {@code endOffset}, and an
     * empty last packet. Packets end at multiples of {@code chunksPerPacket} chunks. With {@code verifiesData}, no part
     * of a packet with a wrong checksum is sent.
     */
    static void sendRange(
            DataSocket socket,
            DiskWatch disk,
            ByteBuffer preamble,
            ReplicaReader reader,
            long startOffset,
            long endOffset,
            int chunksPerPacket,
            boolean verifiesData)
            throws IOException {
        ChecksumFormat format = reader.getChecksumFormat();
        int packetDataBytes = chunksPerPacket * format.chunkBytes();
        int maxChecksumBytes = format.getChecksumBytes((int) Math.min(packetDataBytes, endOffset - startOffset));
        ByteBuffer output = ByteBuffer.allocate(
                        preamble.remaining() + Packet.PREFIX_BYTES + Packet.MAX_HEADER_BYTES + maxChecksumBytes)
                .put(preamble);
        long sequenceNumber = 0;
        for (long offset = startOffset; offset < endOffset; ) {
            int dataBytes = (int) Math.min(packetDataBytes - offset % packetDataBytes, endOffset - offset);
            Packet.putHeader(output, createHeader(sequenceNumber++, offset, dataBytes), format);
            long packetOffset = offset;
            if (verifiesData) {
                disk.runStep(() -> reader.verifyRange(packetOffset, dataBytes));
            }
            disk.runStep(() -> reader.readChecksums(packetOffset, dataBytes, output));
            socket.writeFully(output.flip());
            socket.writeReplicaData(reader, offset, dataBytes);
            output.clear();
            offset += dataBytes;
        }
        Packet.putHeader(output, createHeader(sequenceNumber, endOffset, 0), format);
        socket.writeFully(output.flip());
    }

    /** Returns how many chunks fit in {@code dataBytes}, but at least one, and no more than of the default size. */
    static int countChunks(ChecksumFormat format, int dataBytes) {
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
