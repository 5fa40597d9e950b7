package org.keelfs.s3.operation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.RetainableByteBuffer;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.jspecify.annotations.Nullable;
import org.keelfs.gateway.http.RequestLimits;
import org.keelfs.metadata.namespace.object.ObjectPaths;
import org.keelfs.metadata.s3.proto.ObjectStatus;
import org.keelfs.s3.cluster.ObjectReader;
import org.keelfs.s3.wire.S3Error;
import org.keelfs.s3.wire.S3Exception;
import org.keelfs.s3.wire.S3Request;
import org.keelfs.s3.wire.XmlWriter;

/** GetObject and HeadObject. */
final class ObjectReads {
    static final String PARAMETERS =
            "partNumber response-cache-control response-content-disposition response-content-encoding"
                    + " response-content-language response-content-type response-expires";

    private static final int BUFFER_BYTES = 256 << 10;
    private static final int MAX_ATTEMPT_COUNT = 5;

    private ObjectReads() {}

    static void getObject(Exchange exchange) throws IOException {
        S3Request request = exchange.request();
        // The boundaries of parts are not kept, so every object has one part.
        S3Error.INVALID_PART_NUMBER.require(
                request.getInteger("partNumber", 1, 1, ObjectPaths.MAX_PART_NUMBER) == 1, "An object has only part 1");
        RequestedRange range = RequestedRange.parseRange(request.getHeader("range"));
        RequestedRange expected = requireNonNullElse(range, RequestedRange.WHOLE);
        for (int attempt = 1; ; attempt++) {
            ObjectReader reader = new ObjectReader(
                    exchange.client(),
                    exchange.getName(),
                    expected.offset(),
                    isHead(exchange) ? 0 : expected.maxLength());
            try (reader) {
                sendObject(exchange, reader, range);
                return;
            } catch (S3Exception e) {
                if (!reader.isReplaced() || exchange.response().isCommitted() || attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    /** No object has tags. The AWS CLI asks for them before a multipart copy. */
    static void getTagging(Exchange exchange) throws IOException {
        var _ = exchange.client().getStatus(exchange.getName());
        XmlWriter.createResult("Tagging").beginElement("TagSet").sendDocument(exchange.response());
    }

    private static void sendObject(Exchange exchange, ObjectReader reader, @Nullable RequestedRange requested)
            throws IOException {
        ObjectStatus status = reader.getStatus();
        Response response = exchange.response();
        if (!ReadConditions.checkModified(exchange.request(), "", status)) {
            response.setStatus(HttpStatus.NOT_MODIFIED_304);
            putValidators(exchange, status);
            // Jetty would otherwise state a length of 0, which a cache would take for the object's.
            Content.Sink.write(response, false, BufferUtil.EMPTY_BUFFER);
            return;
        }
        String ifRange = exchange.request().findHeader("if-range");
        RequestedRange range = ifRange == null || ReadConditions.containsTag(ifRange, status) ? requested : null;
        long offset = range == null ? 0 : range.getStart(status.getLength());
        long length = range == null ? status.getLength() : range.getLength(status.getLength());
        if (range != null && length <= 0) {
            // The AWS Common Runtime recognizes an empty object by its size in this error.
            throw new S3Exception(
                    S3Error.INVALID_RANGE,
                    "The range is outside the object's " + status.getLength() + " bytes",
                    ImmutableMap.of(
                            "RangeRequested", exchange.request().getHeader("range"),
                            "ActualObjectSize", Long.toString(status.getLength())));
        }
        long remainingBytes = isHead(exchange) ? 0 : length;
        reader.selectRange(offset, remainingBytes);
        RetainableByteBuffer pooled = exchange.httpRequest()
                .getComponents()
                .getByteBufferPool()
                .acquire(Math.clamp(remainingBytes, 1, BUFFER_BYTES), true);
        try {
            ByteBuffer buffer = pooled.getByteBuffer();
            // The first read precedes the headers, so that another version can still take this one's place.
            remainingBytes -= Math.max(0, reader.read(buffer.clear()));
            if (!isHead(exchange)) {
                // The list of one window is small beside the buffers.
                RequestLimits.startDownload(
                        exchange.httpRequest(), exchange.caller().user(), /* blockCount= */ 0);
            }
            putHeaders(exchange, status, range == null);
            response.getHeaders().put(HttpHeader.CONTENT_LENGTH, length);
            if (range != null || (length > 0 && exchange.request().hasParameter("partNumber"))) {
                response.setStatus(HttpStatus.PARTIAL_CONTENT_206);
                exchange.putHeader(
                        "Content-Range", "bytes " + offset + "-" + (offset + length - 1) + "/" + status.getLength());
            }
            Content.Sink.write(response, remainingBytes == 0, buffer.flip());
            while (remainingBytes > 0) {
                remainingBytes -= reader.read(buffer.clear());
                Content.Sink.write(response, remainingBytes == 0, buffer.flip());
            }
        } finally {
            pooled.release();
        }
    }

    private static void putHeaders(Exchange exchange, ObjectStatus status, boolean isWhole) {
        exchange.response().getHeaders().remove(HttpHeader.CACHE_CONTROL);
        exchange.putHeader("Content-Type", "application/octet-stream");
        status.getAttributes().getHeadersList().stream()
                // A client of the metadata server can store any name.
                .filter(header -> ObjectHeaders.isStoredName(header.getName()))
                .forEach(header -> exchange.putHeader(header.getName(), header.getValue()));
        for (String name : ObjectHeaders.STANDARD_NAMES) {
            if (exchange.request().hasParameter("response-" + name)) {
                exchange.putHeader(
                        name,
                        new String(
                                exchange.request()
                                        .getParameter("response-" + name)
                                        .getBytes(UTF_8),
                                ISO_8859_1));
            }
        }
        exchange.putHeader("Accept-Ranges", "bytes");
        putValidators(exchange, status);
        if (isWhole && exchange.request().getHeader("x-amz-checksum-mode").equalsIgnoreCase("ENABLED")) {
            ObjectHeaders.putChecksum(exchange, status.getAttributes());
        }
    }

    private static void putValidators(Exchange exchange, ObjectStatus status) {
        ObjectHeaders.putETag(exchange, status.getAttributes());
        exchange.response().getHeaders().putDate(HttpHeader.LAST_MODIFIED, status.getModificationTime());
    }

    private static boolean isHead(Exchange exchange) {
        return exchange.request().method().equals("HEAD");
    }
}
