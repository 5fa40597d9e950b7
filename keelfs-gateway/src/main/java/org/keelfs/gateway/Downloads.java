package org.keelfs.gateway;

import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.io.IOUtils;
import org.apache.hadoop.security.AccessControlException;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Response;

/** Sends a file's bytes. The length and the bytes come from one stream, and a response that fails lacks its end. */
final class Downloads {
    private static final int BUFFER_BYTES = 256 << 10;

    private Downloads() {}

    /** Answers a plain GET or HEAD. A request for several ranges, or a conditional one, gets the whole file. */
    static void sendFile(Exchange exchange) throws IOException {
        HttpFields requestHeaders = exchange.request().getHeaders();
        Response response = exchange.response();
        try (DFSInputStream input = openFile(exchange)) {
            long fileLength = input.getFileLength();
            response.getHeaders().put(HttpHeader.ACCEPT_RANGES, "bytes");
            String rangeText = String.valueOf(requestHeaders.get(HttpHeader.RANGE));
            if (!rangeText.startsWith("bytes=")
                    || rangeText.contains(",")
                    || requestHeaders.contains(HttpHeader.IF_RANGE)) {
                sendBytes(exchange, input, 0, fileLength);
                return;
            }
            List<ByteRange> ranges = fileLength == 0 ? List.of() : ByteRange.parse(List.of(rangeText), fileLength);
            if (ranges.isEmpty()) {
                response.setStatus(HttpStatus.RANGE_NOT_SATISFIABLE_416);
                response.getHeaders().put(HttpHeader.CONTENT_RANGE, ByteRange.toNonSatisfiableHeaderValue(fileLength));
                return;
            }
            ByteRange range = ranges.getFirst();
            response.setStatus(HttpStatus.PARTIAL_CONTENT_206);
            response.getHeaders().put(HttpHeader.CONTENT_RANGE, range.toHeaderValue(fileLength));
            sendBytes(exchange, input, range.first(), range.getLength());
        }
    }

    /** Answers WebHDFS's OPEN. */
    static void sendRange(Exchange exchange) throws IOException {
        long offset = exchange.parameters().getLong("offset", 0);
        long length = exchange.parameters().getLong("length", Long.MAX_VALUE);
        if (offset < 0 || length < 0) {
            throw new IllegalArgumentException("offset and length must be >= 0, got " + offset + " and " + length);
        }
        try (DFSInputStream input = openFile(exchange)) {
            long fileLength = input.getFileLength();
            if (offset > fileLength) {
                throw new EOFException(
                        "offset " + offset + " is beyond the length " + fileLength + " of " + exchange.path());
            }
            sendBytes(exchange, input, offset, Math.min(length, fileLength - offset));
        }
    }

    private static DFSInputStream openFile(Exchange exchange) throws IOException {
        DFSClient client = exchange.fileSystem().getClient();
        try {
            return client.open(exchange.path().toString());
        } catch (AccessControlException e) {
            // An open below a file is denied even to a user whose status call finds nothing there.
            if (client.getFileInfo(exchange.path().toString()) == null) {
                throw new FileNotFoundException("File does not exist: " + exchange.path());
            }
            throw e;
        }
    }

    private static void sendBytes(Exchange exchange, DFSInputStream input, long offset, long length)
            throws IOException {
        Response response = exchange.response();
        response.getHeaders()
                .put(HttpHeader.CONTENT_TYPE, "application/octet-stream")
                .put(HttpHeader.CONTENT_LENGTH, length);
        if (HttpMethod.HEAD.is(exchange.request().getMethod())) {
            return;
        }
        byte[] buffer = new byte[(int) Math.min(length, BUFFER_BYTES)];
        if (length == buffer.length) {
            // A positional read asks the storage node for these bytes only, and keeps its connection.
            input.readFully(offset, buffer);
            Content.Sink.write(response, true, ByteBuffer.wrap(buffer));
            return;
        }
        input.seek(offset);
        for (long remainingBytes = length; remainingBytes > 0; ) {
            int byteCount = (int) Math.min(remainingBytes, buffer.length);
            IOUtils.readFully(input, buffer, 0, byteCount);
            remainingBytes -= byteCount;
            Content.Sink.write(response, remainingBytes == 0, ByteBuffer.wrap(buffer, 0, byteCount));
        }
    }
}
