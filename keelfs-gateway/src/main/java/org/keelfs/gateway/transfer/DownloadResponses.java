package org.keelfs.gateway.transfer;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.List;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpDateTime;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.namespace.Limits;

/** Answers a GET or HEAD of a file, with the preconditions and ranges of RFC 9110. */
public final class DownloadResponses {
    private DownloadResponses() {}

    /** Sends the file, or the part that the {@code Range} header names. A request for several ranges gets the whole file. */
    public static void sendFile(Request request, Response response, Download download) throws IOException {
        response.getHeaders().put(HttpHeader.ACCEPT_RANGES, "bytes");
        if (answerFailedPrecondition(request, response, download)) {
            return;
        }
        long fileLength = download.getLength();
        String rangeText = String.valueOf(request.getHeaders().get(HttpHeader.RANGE));
        String rangeTag = request.getHeaders().get(HttpHeader.IF_RANGE);
        if (!rangeText.startsWith("bytes=")
                || rangeText.contains(",")
                || (rangeTag != null && !rangeTag.equals(download.getEntityTag()))) {
            sendBytes(request, response, download, 0, fileLength);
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
        sendBytes(request, response, download, range.first(), range.getLength());
    }

    /**
     * Returns whether a precondition is false, in which case {@code response} is complete. {@code If-Modified-Since} always holds, because
     * an equal time does not prove equal bytes.
     */
    public static boolean answerFailedPrecondition(Request request, Response response, Download download)
            throws IOException {
        HttpFields headers = request.getHeaders();
        String tag = download.getEntityTag();
        if (headers.contains(HttpHeader.IF_MATCH)
                ? !containsTag(headers, HttpHeader.IF_MATCH, tag)
                : isModifiedSince(headers.get(HttpHeader.IF_UNMODIFIED_SINCE), download)) {
            response.setStatus(HttpStatus.PRECONDITION_FAILED_412);
        } else if (containsTag(headers, HttpHeader.IF_NONE_MATCH, tag)
                || containsTag(headers, HttpHeader.IF_NONE_MATCH, "W/" + tag)) {
            response.setStatus(HttpStatus.NOT_MODIFIED_304);
        } else {
            return false;
        }
        response.getHeaders().put(HttpHeader.ETAG, tag);
        if (response.getStatus() == HttpStatus.NOT_MODIFIED_304) {
            // Jetty would otherwise state a length of 0, which a cache would take for the file's.
            Content.Sink.write(response, false, BufferUtil.EMPTY_BUFFER);
        }
        return true;
    }

    /** Sends {@code byteCount} bytes from {@code offset}, which must lie within the file. */
    public static void sendBytes(Request request, Response response, Download download, long offset, long byteCount)
            throws IOException {
        response.getHeaders()
                .put(HttpHeader.ETAG, download.getEntityTag())
                .putDate(HttpHeader.LAST_MODIFIED, Limits.clampHttpTime(download.getModificationTime()))
                .put(HttpHeader.CONTENT_TYPE, "application/octet-stream")
                .put(HttpHeader.CONTENT_LENGTH, byteCount);
        if (!HttpMethod.HEAD.is(request.getMethod())) {
            download.writeRange(offset, byteCount, response);
        }
    }

    /** Returns false for an absent or malformed {@code date}, which HTTP ignores. */
    private static boolean isModifiedSince(@Nullable String date, Download download) throws IOException {
        long timeMillis = date == null ? -1 : HttpDateTime.parseToEpoch(date);
        return timeMillis >= 0 && Limits.clampHttpTime(download.fetchModificationTime()) / 1000 > timeMillis / 1000;
    }

    private static boolean containsTag(HttpFields headers, HttpHeader header, String tag) {
        // Jetty's list parser rejects weak tags. The gateway's own tags contain no comma.
        return headers.getValuesList(header).stream()
                .flatMap(Splitter.on(',').trimResults()::splitToStream)
                .anyMatch(candidate -> candidate.equals("*") || candidate.equals(tag));
    }
}
