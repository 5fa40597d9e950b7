package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;

/**
 * Encodes a response in parts, so that a peer's read timeout restarts while a long request makes progress. The length prefix
 * comes first, then unknown fields that every protobuf parser skips, and last the message. Not thread-safe.
 */
final class PaddedResponse {
    private static final int TOTAL_BYTES = 16_383;

    /** {@link #TOTAL_BYTES} as a varint. */
    private static final byte[] LENGTH_PREFIX = {(byte) 0xff, 0x7f};

    /** Field 15, which the response does not define, with a value of one and of two bytes. */
    private static final byte[] SHORT_FIELD = {0x78, 0};

    private static final byte[] LONG_FIELD = {0x78, (byte) 0x80, 1};
    private static final int MAX_MESSAGE_BYTES = 4096;

    private int remainingBytes = TOTAL_BYTES;

    /** Returns the next bytes to send, which are none once only the space for the message is left. */
    ByteBuffer encodeKeepalive() {
        ByteBuffer bytes = ByteBuffer.allocate(LENGTH_PREFIX.length + SHORT_FIELD.length);
        if (remainingBytes == TOTAL_BYTES) {
            bytes.put(LENGTH_PREFIX);
        }
        if (remainingBytes > MAX_MESSAGE_BYTES + 2 * SHORT_FIELD.length) {
            bytes.put(SHORT_FIELD);
            remainingBytes -= SHORT_FIELD.length;
        }
        return bytes.flip();
    }

    /** Returns the rest of the response, after at least one {@link #encodeKeepalive}. */
    ByteBuffer encodeRemainder(MessageLite message) throws IOException {
        byte[] messageBytes = message.toByteArray();
        if (messageBytes.length > MAX_MESSAGE_BYTES) {
            throw new IOException(
                    "A response has " + messageBytes.length + " bytes; the limit is " + MAX_MESSAGE_BYTES);
        }
        ByteBuffer bytes = ByteBuffer.allocate(remainingBytes);
        while (bytes.remaining() > messageBytes.length) {
            bytes.put((bytes.remaining() - messageBytes.length) % 2 == 0 ? SHORT_FIELD : LONG_FIELD);
        }
        return bytes.put(messageBytes).flip();
    }
}
