package org.keelfs.journal.log;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.protocol.Positions;

/**
 * The layout of one batch in a segment file. Integers are big-endian.
 *
 * <pre>
 * 0   int32  "KJF1": magic and format version
 * 4   int32  payload length
 * 8   int64  the length of the file's synced prefix when this frame was written
 * 16  int32  CRC32C of the payload
 * 20  int32  CRC32C of the node's salt and bytes 0 to 19
 * 24  the payload: a Batch
 * </pre>
 */
record FrameCodec(long salt) {
    private static final int MAGIC = 0x4b4a4631;
    private static final int HEADER_CHECKSUM_OFFSET = 20;
    static final int HEADER_BYTES = 24;

    /** Follows the last frame of the log at least once. It is neither 0x00 nor 0xff, which an erased sector returns. */
    static final byte PADDING_BYTE = 0x2e;

    record Frame(Batch batch, int byteCount, long syncedBytes) {}

    static int getFrameBytes(Batch batch) {
        return HEADER_BYTES + batch.getSerializedSize();
    }

    ByteBuffer encode(Batch batch, long syncedBytes) throws IOException {
        int payloadBytes = batch.getSerializedSize();
        byte[] frame = new byte[HEADER_BYTES + payloadBytes];
        batch.writeTo(CodedOutputStream.newInstance(frame, HEADER_BYTES, payloadBytes));
        ByteBuffer buffer =
                ByteBuffer.wrap(frame).putInt(MAGIC).putInt(payloadBytes).putLong(syncedBytes);
        buffer.putInt(computePayloadChecksum(frame, 0, payloadBytes));
        return buffer.putInt(computeHeaderChecksum(frame, 0)).rewind();
    }

    /** Returns the payload length of the header at {@code offset} of a heap buffer. It is negative if no intact header starts there. */
    int decodePayloadBytes(ByteBuffer contents, int offset) {
        boolean intact = contents.limit() - offset >= HEADER_BYTES
                && contents.getInt(offset) == MAGIC
                && contents.getInt(offset + HEADER_CHECKSUM_OFFSET) == computeHeaderChecksum(contents.array(), offset);
        return intact ? contents.getInt(offset + 4) : -1;
    }

    /** Returns the frame at {@code offset} of a heap buffer, or null if no intact frame starts there. */
    @Nullable
    Frame decode(ByteBuffer contents, int offset) {
        byte[] bytes = contents.array();
        int payloadBytes = decodePayloadBytes(contents, offset);
        if (payloadBytes < 0
                || payloadBytes > contents.limit() - offset - HEADER_BYTES
                || contents.getInt(offset + 16) != computePayloadChecksum(bytes, offset, payloadBytes)) {
            return null;
        }
        try {
            Batch batch = Batch.parser().parseFrom(bytes, offset + HEADER_BYTES, payloadBytes);
            return Positions.isWellFormed(batch)
                    ? new Frame(batch, HEADER_BYTES + payloadBytes, contents.getLong(offset + 8))
                    : null;
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
    }

    private int computeHeaderChecksum(byte[] bytes, int frameOffset) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, salt));
        checksum.update(bytes, frameOffset, HEADER_CHECKSUM_OFFSET);
        return (int) checksum.getValue();
    }

    private static int computePayloadChecksum(byte[] bytes, int frameOffset, int payloadBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, frameOffset + HEADER_BYTES, payloadBytes);
        return (int) checksum.getValue();
    }
}
