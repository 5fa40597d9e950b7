package org.keelfs.core.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;

/** An open file with positional access. Every method blocks and is thread-safe. */
public interface DiskFile extends Closeable {
    /**
     * Fills the remainder of {@code target} from {@code position}.
     *
     * @throws java.io.EOFException if the file ends first
     */
    void readFully(ByteBuffer target, long position) throws IOException;

    /** Writes the whole remainder of {@code source} at {@code position}. */
    void write(ByteBuffer source, long position) throws IOException;

    /** Sends up to {@code byteCount} bytes to {@code target} without copying them, and returns how many were sent. */
    long transferTo(long position, long byteCount, WritableByteChannel target) throws IOException;

    long getSize() throws IOException;

    void truncate(long size) throws IOException;

    /** Hints that a range should be written to the device now, so that a later sync is short. It promises nothing. */
    default void startWriteback(long position, long byteCount) {}

    /** Makes the contents and the size durable ({@code fdatasync}). */
    void sync() throws IOException;
}
