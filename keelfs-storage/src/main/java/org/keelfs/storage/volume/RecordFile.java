package org.keelfs.storage.volume;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.keelfs.core.disk.Disk;
import org.keelfs.storage.replica.ChecksumFormat;

/** A small file that is replaced atomically: a big-endian CRC32C, then the protobuf message that it covers. */
final class RecordFile {
    private RecordFile() {}

    static void writeRecord(Disk disk, Path file, MessageLite message) throws IOException {
        disk.replaceFile(file, encodeRecord(message));
    }

    static byte[] encodeRecord(MessageLite message) {
        byte[] payload = message.toByteArray();
        ByteBuffer contents = ByteBuffer.allocate(Integer.BYTES + payload.length)
                .putInt(ChecksumFormat.DEFAULT.computeChecksum(ByteBuffer.wrap(payload)))
                .put(payload);
        return contents.array();
    }

    static <M> M readRecord(Disk disk, Path file, Parser<M> parser) throws IOException {
        ByteBuffer contents = ByteBuffer.wrap(disk.readAllBytes(file));
        if (contents.remaining() <= Integer.BYTES
                || contents.getInt() != ChecksumFormat.DEFAULT.computeChecksum(contents)) {
            throw new IOException(file + " does not match its checksum");
        }
        return parser.parseFrom(contents);
    }
}
