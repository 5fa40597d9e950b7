package org.keelfs.hdfs.router;

import com.google.protobuf.CodedInputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * A response frame that is started before its contents are known, because any byte restarts a Java client's timeout. Its
 * header has a fixed length, and begins with repeated call id fields, which the real one overrides.
 */
final class PaddedResponse {
    private static final int HEADER_BYTES = 1 << 14;
    private static final byte[] HEADER_LENGTH_VARINT = {(byte) 0x80, (byte) 0x80, 1};
    private static final int BODY_BYTES = 1 << 10;

    /** The rest of the header is kept for an error message. */
    private static final int MAX_PADDING_BYTES = HEADER_BYTES / 2;

    private static final byte[] PADDING = {8, 0};
    private static final byte[] ODD_PADDING = {8, (byte) 0x80, 1};

    private int paddingBytes;

    /** Returns the next few bytes of the frame, or none once the padding is used up. */
    ByteBuf encodePadding() {
        ByteBuf bytes = Unpooled.buffer();
        if (paddingBytes == 0) {
            bytes.writeInt(HEADER_LENGTH_VARINT.length + HEADER_BYTES + BODY_BYTES)
                    .writeBytes(HEADER_LENGTH_VARINT);
        }
        if (paddingBytes < MAX_PADDING_BYTES) {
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
            int missingBytes = HEADER_BYTES - paddingBytes - headerBytes;
            if (missingBytes < ODD_PADDING.length || bodyBytes > BODY_BYTES) {
                return null;
            }
            ByteBuf bytes = Unpooled.buffer(HEADER_BYTES + BODY_BYTES)
                    .writeBytes(missingBytes % 2 == 0 ? PADDING : ODD_PADDING);
            while (bytes.readableBytes() < missingBytes) {
                bytes.writeBytes(PADDING);
            }
            return bytes.writeBytes(frame).writeZero(BODY_BYTES - bodyBytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            frame.release();
        }
    }
}
