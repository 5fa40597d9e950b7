package org.keelfs.core.disk;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** The layouts of a file that holds one protobuf message. Each starts with a CRC32C of what follows. Integers are big-endian. */
public enum RecordFile {
    /** The checksum, and then the message to the end of the file. Volumes use it, and version the message itself. */
    PLAIN(4),

    /** The checksum, an int32 format version, an int32 length and the message. Further bytes are ignored. */
    VERSIONED(12);

    private static final int FORMAT_VERSION = 1;
    private static final int VERSION_OFFSET = 4;
    private static final int LENGTH_OFFSET = 8;

    private final int headerBytes;

    RecordFile(int headerBytes) {
        this.headerBytes = headerBytes;
    }

    /** Replaces {@code file} atomically and durably. */
    public void writeRecord(Disk disk, Path file, MessageLite message) throws IOException {
        disk.replaceFile(file, encode(message));
    }

    public <M> M readRecord(Disk disk, Path file, Parser<M> parser) throws IOException {
        return decode(file, disk.readAllBytes(file), parser);
    }

    public byte[] encode(MessageLite message) throws IOException {
        int messageBytes = message.getSerializedSize();
        byte[] contents = new byte[headerBytes + messageBytes];
        message.writeTo(CodedOutputStream.newInstance(contents, headerBytes, messageBytes));
        ByteBuffer header = ByteBuffer.wrap(contents);
        if (this == VERSIONED) {
            header.putInt(VERSION_OFFSET, FORMAT_VERSION).putInt(LENGTH_OFFSET, messageBytes);
        }
        header.putInt(0, computeChecksum(contents, messageBytes));
        return contents;
    }

    /**
     * Decodes the {@code contents} of {@code file}.
     *
     * @throws DamagedFileException if the length or the checksum is wrong
     * @throws IOException if an intact file has another format version
     */
    public <M> M decode(Path file, byte[] contents, Parser<M> parser) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(contents);
        int bodyBytes = contents.length - headerBytes;
        int messageBytes = this == VERSIONED && bodyBytes >= 0 ? header.getInt(LENGTH_OFFSET) : bodyBytes;
        // In the plain layout, four zero bytes would pass for an empty message.
        if (messageBytes < (this == PLAIN ? 1 : 0) || messageBytes > bodyBytes) {
            throw new DamagedFileException(file, "its size of " + contents.length + " bytes contradicts its header");
        }
        if (header.getInt(0) != computeChecksum(contents, messageBytes)) {
            throw new DamagedFileException(file, "checksum mismatch");
        }
        if (this == VERSIONED && header.getInt(VERSION_OFFSET) != FORMAT_VERSION) {
            throw new IOException(
                    file + " has format version " + header.getInt(VERSION_OFFSET) + ", expected " + FORMAT_VERSION);
        }
        return parser.parseFrom(contents, headerBytes, messageBytes);
    }

    private int computeChecksum(byte[] contents, int messageBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(contents, Integer.BYTES, headerBytes - Integer.BYTES + messageBytes);
        return (int) checksum.getValue();
    }
}
