package org.keelfs.hdfs.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Arrays;
import org.apache.hadoop.thirdparty.protobuf.CodedOutputStream;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;

/**
 * Writes protobuf fields in one pass, without message objects. {@link CodedOutputStream} cannot, because it needs the
 * length of a nested message in advance. Not thread-safe.
 */
public final class MessageWriter {
    private static final int INITIAL_BYTES = 16 << 10;
    private static final int MAX_RETAINED_BYTES = 8 << 20;
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] buffer = new byte[INITIAL_BYTES];
    private int position;

    public MessageWriter() {}

    /** Writes a field of type uint64, uint32, int32 or enum. A uint32 must not be negative. */
    public void writeInteger(int fieldNumber, long value) {
        ensureCapacity(2 * MAX_VARINT_BYTES);
        position = putVarint(putVarint(position, fieldNumber << 3 | WireFormat.WIRETYPE_VARINT), value);
    }

    public void writeBoolean(int fieldNumber, boolean value) {
        writeInteger(fieldNumber, value ? 1 : 0);
    }

    public void writeString(int fieldNumber, String value) {
        // An ASCII string, such as the owner of each entry of a listing, needs no encoded copy.
        int startPosition = position;
        writeFieldHeader(fieldNumber, value.length());
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            if (character > Byte.MAX_VALUE) {
                position = startPosition;
                writeBytes(fieldNumber, value.getBytes(UTF_8));
                return;
            }
            buffer[position++] = (byte) character;
        }
    }

    /** Writes a field of type bytes, or an encoded nested message. */
    public void writeBytes(int fieldNumber, byte[] value) {
        writeFieldHeader(fieldNumber, value.length);
        writeRawBytes(value, 0, value.length);
    }

    public void writeBytes(int fieldNumber, ByteString value) {
        writeFieldHeader(fieldNumber, value.size());
        value.copyTo(buffer, position);
        position += value.size();
    }

    void writeBytes(int fieldNumber, org.apache.hadoop.thirdparty.protobuf.ByteString value) {
        writeFieldHeader(fieldNumber, value.size());
        value.copyTo(buffer, position);
        position += value.size();
    }

    /** Writes all fields of {@code message} into the current message. */
    public void writeFields(MessageLite message) {
        byte[] fields = message.toByteArray();
        writeRawBytes(fields, 0, fields.length);
    }

    /** Starts a nested message, and returns the argument of {@link #endMessage}. */
    public int beginMessage(int fieldNumber) {
        writeFieldHeader(fieldNumber, 0);
        return position;
    }

    /** Fills in the message's length, and moves its contents if the length needs more than one byte. */
    public void endMessage(int startPosition) {
        int length = position - startPosition;
        int extraBytes = CodedOutputStream.computeUInt32SizeNoTag(length) - 1;
        if (extraBytes > 0) {
            ensureCapacity(extraBytes);
            System.arraycopy(buffer, startPosition, buffer, startPosition + extraBytes, length);
            position += extraBytes;
        }
        putVarint(startPosition - 1, length);
    }

    /** Starts a top-level message, which has a length and no tag, and returns the argument of {@link #endMessage}. */
    int beginDelimitedMessage() {
        ensureCapacity(1);
        return ++position;
    }

    /** Returns a frame that holds what was written, and clears this writer. The caller owns the buffer. */
    ByteBuf takeFrame(ByteBufAllocator allocator) {
        ByteBuf frame =
                allocator.ioBuffer(Integer.BYTES + position).writeInt(position).writeBytes(buffer, 0, position);
        clear();
        return frame;
    }

    void clear() {
        position = 0;
        if (buffer.length > MAX_RETAINED_BYTES) {
            buffer = new byte[INITIAL_BYTES];
        }
    }

    /** Writes the tag and the length, and makes room for {@code length} bytes. */
    private void writeFieldHeader(int fieldNumber, int length) {
        ensureCapacity(2 * MAX_VARINT_BYTES + length);
        position = putVarint(putVarint(position, fieldNumber << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED), length);
    }

    /** Returns the number of bytes written. */
    public int getPosition() {
        return position;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, position);
    }

    /** Writes {@code bytes[start, end)}, which are encoded fields. */
    public void writeRawBytes(byte[] bytes, int start, int end) {
        ensureCapacity(end - start);
        System.arraycopy(bytes, start, buffer, position, end - start);
        position += end - start;
    }

    /** Returns the offset after the value. */
    private int putVarint(int offset, long value) {
        int nextOffset = offset;
        long remainder = value;
        for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
            buffer[nextOffset++] = (byte) (remainder | 0x80);
        }
        buffer[nextOffset] = (byte) remainder;
        return nextOffset + 1;
    }

    private void ensureCapacity(int byteCount) {
        if (buffer.length - position < byteCount) {
            buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, Math.addExact(position, byteCount)));
        }
    }
}
