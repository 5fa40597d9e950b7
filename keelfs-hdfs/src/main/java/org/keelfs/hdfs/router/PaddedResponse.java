package org.keelfs.hdfs.router;

import com.google.protobuf.CodedInputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A response frame that is started before its contents are known, because any byte restarts a Java client's timeout. Its
 * header begins with repeated call id fields, which the real one overrides.
 *
 * <p>The client requires a body after a successful header, and rejects any byte after an error's. The first six bytes suit
 * both. The seventh completes the header's length, and leaves room for a body.
 */
final class PaddedResponse {
    private static final int HEADER_BYTES = 1 << 14;
    private static final int HEADER_LENGTH_BYTES = 3;

    /** An error's header also fills these bytes, which changes only the last byte of its length's varint. */
    private static final int BODY_BYTES = 1 << 14;

    private static final int PREFIX_BYTES = Integer.BYTES + HEADER_LENGTH_BYTES;

    /** The rest of the header is kept for an error message. */
    private static final int MAX_PADDING_BYTES = HEADER_BYTES / 2;

    private static final byte[] PADDING = {8, 0};
    private static final byte[] ODD_PADDING = {8, (byte) 0x80, 1};

    private int sentPrefixBytes;
    private int paddingBytes;

    /** Returns the next few bytes of the frame, or none once the padding is used up. */
    ByteBuf encodePadding() {
        ByteBuf bytes = Unpooled.buffer();
        if (sentPrefixBytes < PREFIX_BYTES) {
            bytes.writeByte(encodePrefix(HEADER_BYTES)[sentPrefixBytes++]);
        } else if (paddingBytes < MAX_PADDING_BYTES) {
            bytes.writeBytes(PADDING);
            paddingBytes += PADDING.length;
        }
        return bytes;
    }

    /** Returns the remaining bytes, with the contents of {@code frame}, or null if they do not fit. Releases {@code frame}. */
    @Nullable
    ByteBuf encodeRemainder(ByteBuf frame) {
        try {
            CodedInputStream input =
                    CodedInputStream.newInstance(frame.skipBytes(Integer.BYTES).nioBuffer());
            int headerBytes = input.readRawVarint32();
            int bodyBytes = frame.skipBytes(input.getTotalBytesRead()).readableBytes() - headerBytes;
            int paddedBodyBytes = bodyBytes == 0 ? 0 : BODY_BYTES;
            int paddedHeaderBytes = HEADER_BYTES + BODY_BYTES - paddedBodyBytes;
            int missingBytes = paddedHeaderBytes - paddingBytes - headerBytes;
            int unsentPrefixBytes = PREFIX_BYTES - sentPrefixBytes;
            if (missingBytes < ODD_PADDING.length
                    || bodyBytes > BODY_BYTES
                    || (bodyBytes == 0 && unsentPrefixBytes == 0)) {
                return null;
            }
            ByteBuf bytes = Unpooled.buffer(PREFIX_BYTES + HEADER_BYTES + BODY_BYTES)
                    .writeBytes(encodePrefix(paddedHeaderBytes), sentPrefixBytes, unsentPrefixBytes)
                    .writeBytes(missingBytes % 2 == 0 ? PADDING : ODD_PADDING);
            while (bytes.readableBytes() < unsentPrefixBytes + missingBytes) {
                bytes.writeBytes(PADDING);
            }
            return bytes.writeBytes(frame).writeZero(paddedBodyBytes - bodyBytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            frame.release();
        }
    }

    /** Returns the frame's length and the varint of {@code headerBytes}, which is a multiple of 2^14. */
    private static byte[] encodePrefix(int headerBytes) {
        return ByteBuffer.allocate(PREFIX_BYTES)
                .putInt(HEADER_LENGTH_BYTES + HEADER_BYTES + BODY_BYTES)
                .put(new byte[] {(byte) 0x80, (byte) 0x80, (byte) (headerBytes >> 14)})
                .array();
    }
}
