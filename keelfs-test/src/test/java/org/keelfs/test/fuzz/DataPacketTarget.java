package org.keelfs.test.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.datatransfer.PacketHeader;
import org.keelfs.hdfs.transfer.Packet;
import org.keelfs.storage.replica.ChecksumFormat;

/** One packet of the data transfer protocol. An accepted packet's views must lie within it and match its header. */
final class DataPacketTarget implements FuzzTarget {
    private static final ChecksumFormat FORMAT = new ChecksumFormat(ChecksumFormat.Algorithm.CRC32C, 8);
    private static final int MAX_PACKET_BYTES = 1024;

    @Override
    public String getInstrumentedClasses() {
        return "org.keelfs.hdfs.**:org.keelfs.storage.**";
    }

    @Override
    public List<byte[]> createSeedInputs() {
        return Stream.of(0, 1, 8, 20).map(DataPacketTarget::createPacket).toList();
    }

    @Override
    public void runInput(byte[] input) {
        if (input.length < PacketHeader.PKT_LENGTHS_LEN) {
            return;
        }
        Packet packet;
        try {
            int frameLength = Packet.readFrameLength(ByteBuffer.wrap(input), MAX_PACKET_BYTES);
            assertThat(frameLength).isBetween(PacketHeader.PKT_LENGTHS_LEN, 2 * MAX_PACKET_BYTES);
            packet = Packet.parseFrame(ByteBuffer.wrap(Arrays.copyOf(input, frameLength)), FORMAT);
        } catch (IOException e) {
            return;
        }
        int dataBytes = packet.header().getDataLen();
        assertThat(packet.data().remaining()).isEqualTo(dataBytes);
        assertThat(packet.checksums().remaining()).isEqualTo(FORMAT.getChecksumBytes(dataBytes));
        assertThat(FORMAT.countValidBytes(packet.data(), packet.checksums())).isBetween(0, dataBytes);
    }

    private static byte[] createPacket(int dataBytes) {
        ByteBuffer checksums = FORMAT.computeChecksums(ByteBuffer.allocate(dataBytes));
        int payloadBytes = Integer.BYTES + checksums.remaining() + dataBytes;
        PacketHeader header = new PacketHeader(payloadBytes, 0, 1, dataBytes == 0, dataBytes, false);
        return ByteBuffer.allocate(header.getSerializedSize() + checksums.remaining() + dataBytes)
                .put(header.getBytes())
                .put(checksums)
                .array();
    }
}
