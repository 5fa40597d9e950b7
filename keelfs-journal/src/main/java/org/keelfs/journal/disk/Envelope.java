package org.keelfs.journal.disk;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The layout of a file that holds one protobuf message. Integers are big-endian, and bytes after the message are
 * ignored.
 *
 * <pre>
 * 0   int32  CRC32C of bytes 4 to the end of the message
 * 4   int32  format version
 * 8   int32  message length
 * 12  the message
 * </pre>
 */
public final class Envelope {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 12;

    private Envelope() {}

    public static byte[] encode(MessageLite message) throws IOException {
        int messageBytes = message.getSerializedSize();
        byte[] contents = new byte[HEADER_BYTES + messageBytes];
        message.writeTo(CodedOutputStream.newInstance(contents, HEADER_BYTES, messageBytes));
        ByteBuffer header = ByteBuffer.wrap(contents).putInt(4, FORMAT_VERSION).putInt(8, messageBytes);
        header.putInt(0, computeChecksum(contents, messageBytes));
        return contents;
    }

    /**
     * Decodes the {@code contents} of {@code file}.
     *
     * @throws DamagedFileException if the length or the checksum is wrong
     * @throws IOException if an intact file has another format version
     */
    public static <M> M decode(Path file, byte[] contents, Parser<M> parser) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(contents);
        int messageBytes = contents.length < HEADER_BYTES ? -1 : header.getInt(8);
        if (messageBytes < 0 || messageBytes > contents.length - HEADER_BYTES) {
            throw new DamagedFileException(file, "its size of " + contents.length + " bytes contradicts its header");
        }
        if (header.getInt(0) != computeChecksum(contents, messageBytes)) {
            throw new DamagedFileException(file, "checksum mismatch");
        }
        if (header.getInt(4) != FORMAT_VERSION) {
            throw new IOException(file + " has format version " + header.getInt(4) + ", expected " + FORMAT_VERSION);
        }
        return parser.parseFrom(contents, HEADER_BYTES, messageBytes);
    }

    private static int computeChecksum(byte[] contents, int messageBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(contents, Integer.BYTES, HEADER_BYTES - Integer.BYTES + messageBytes);
        return (int) checksum.getValue();
    }
}
