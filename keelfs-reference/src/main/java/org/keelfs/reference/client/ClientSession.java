package org.keelfs.reference.client;

import java.io.Closeable;
import java.io.IOException;

/**
 * One client with its own connection to the metadata service. It runs one operation at a time and adds no retry to those
 * of the client. Paths are absolute.
 *
 * <p>A missing path throws {@link java.io.FileNotFoundException}. An operation that exceeds the session's timeout throws
 * {@link java.net.SocketTimeoutException}; it may still take effect later, and the session must be replaced.
 */
public interface ClientSession extends Closeable {
    /**
     * Creates or overwrites a file and its parent directories, writes it and closes it. The Rust client writes a hidden
     * temporary file in the same directory and renames it; the Go client removes an existing file first.
     */
    void writeFile(String path, byte[] contents) throws IOException;

    byte[] readFile(String path) throws IOException;

    long getFileLength(String path) throws IOException;

    /** Renames a file, and replaces {@code targetPath} if it exists. */
    void renameFile(String path, String targetPath) throws IOException;

    void deleteFile(String path) throws IOException;

    /**
     * Writes to the session's output stream, which creates {@code path} if none is open. Only Java flushes the bytes to
     * the pipeline. A failure discards the stream.
     */
    void writeStream(String path, byte[] bytes) throws IOException;

    /**
     * Reads {@code byteCount} bytes, or fewer at the end of the file, from the session's input stream, which opens
     * {@code path} if none is open. A failure discards the stream.
     */
    byte[] readStream(String path, int byteCount) throws IOException;

    /** Closes the open streams. A normal return acknowledges the file of the output stream. */
    void closeStreams() throws IOException;
}
